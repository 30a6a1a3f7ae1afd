/** Answers operators' calls and reports on the cluster. Handlers run on the serving loop. */
package io.chainfs.metadata.leader.admin;
