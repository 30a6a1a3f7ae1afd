/**
 * Decides whether a member may rely on its disk, and founds, joins and changes the group. Runs on
 * the thread member-lifecycle, and answers peers on the Raft port's event loop.
 *
 * <p>The findings of a start have these results:
 *
 * <ul>
 *   <li>The member is current or lags: it keeps its ID, and votes only for candidates that hold
 *       every witnessed entry.
 *   <li>No reachable member holds a witnessed entry: it waits, and stops if all have shorter logs.
 *   <li>The log is torn above the acknowledged index, or the vote file is empty: it repairs the
 *       file.
 *   <li>Acknowledged data is damaged or missing, or the digest differs from the majority's: it
 *       rejoins under a new ID. In a group of one or two it stops.
 *   <li>The directory is empty, or the member was removed: it takes a new ID.
 *   <li>A file is unreadable, member.properties is damaged, or the group has another UUID or was
 *       restored since: it stops and keeps its files.
 * </ul>
 */
package io.chainfs.metadata.log.member;
