/**
 * The storage engine's interface, its start and its scrubber.
 *
 * <p>A start logs the bytes of the last batch again, because after a kill or a failed sync they may
 * be only in a cache. The sequence number then stays constant until the registration, so that local
 * writes cannot hide a decrease. Until the leader has accepted the node, it writes and verifies no
 * replica file. The start's findings have these results:
 *
 * <ul>
 *   <li>The journal is older than the markers: the node registers the later journal as lost, and
 *       then this one as complete. Open replicas count if they were invalidated with this journal.
 *   <li>A checkpoint or the log after it is missing or corrupt, or a shard's log is older than
 *       recorded: the node registers with {@code journal_lost}. Only finalized replicas are
 *       unaffected.
 *   <li>A data directory is replaced or older than recorded: its open replicas are unavailable
 *       until they are verified, and inventory comparison finds the missing sealed ones.
 *   <li>A replica has an outdated file: an open file is removed, and a sealed one only if the
 *       journal confirms its deletion.
 *   <li>A replica file or an older segment is short or corrupt: the replica is damaged. If the file
 *       is missing, the replica is unavailable.
 *   <li>A directory belongs to another node, is a copy of another configured one, is unreadable or
 *       locked, or has a newer format: the start fails.
 * </ul>
 */
package io.chainfs.storage.store;
