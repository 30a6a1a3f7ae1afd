/**
 * Decides whether a member may rely on its disk, and founds, joins and changes the group. Runs on
 * the thread member-lifecycle, and answers peers on the Raft port's event loop.
 */
package io.chainfs.metadata.log.member;
