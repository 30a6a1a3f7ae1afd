/** The status of storage nodes, as both of the leader's loops see it. */
package io.chainfs.metadata.leader.node;
