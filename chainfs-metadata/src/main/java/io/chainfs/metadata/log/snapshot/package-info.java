/**
 * Stores, receives and scrubs checkpoints of the state. Blocks the calling thread: raft-request for
 * a transfer, and otherwise member-lifecycle.
 */
package io.chainfs.metadata.log.snapshot;
