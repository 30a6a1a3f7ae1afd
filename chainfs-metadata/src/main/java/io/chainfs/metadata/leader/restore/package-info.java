/**
 * What a leader does after a restore: it waits for the storage nodes, and closes the files that
 * were open in the restored state. Runs on the leader's event loop. See journal/restore.md.
 */
package io.chainfs.metadata.leader.restore;
