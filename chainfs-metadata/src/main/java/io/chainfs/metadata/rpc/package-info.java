/** Declares each method of a member's client port and its policy. Immutable, for any thread. */
package io.chainfs.metadata.rpc;
