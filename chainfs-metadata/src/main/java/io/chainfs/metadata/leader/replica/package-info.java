/** Decides whether a replica counts and what its block needs. It holds no mutable state. */
package io.chainfs.metadata.leader.replica;
