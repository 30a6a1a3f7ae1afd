/** Chooses the nodes of chains and copies, on the loop of the caller. */
package io.chainfs.metadata.leader.placement;
