/** Sends commands and queries to storage nodes, on the loop of the calling job. */
package io.chainfs.metadata.leader.call;
