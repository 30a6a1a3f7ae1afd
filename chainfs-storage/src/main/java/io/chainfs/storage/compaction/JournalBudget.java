package io.chainfs.storage.compaction;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;

import io.chainfs.storage.log.SegmentPool;
import io.chainfs.storage.log.SegmentedLog;
import io.chainfs.storage.replica.UnfinalizedReplicas;
import io.chainfs.storage.volume.Volume;

/**
 * How much space one shard's log may take. <i>Pinned</i> segments are those that only the bytes of
 * replicas keep. Half of the minimum size is left for those that replay needs, and spares.
 */
public final class JournalBudget {
  private final Volume volume;
  private final SegmentPool segments;
  private final UnfinalizedReplicas unfinalized;
  private final int shardCount;
  private final long minBytes;
  private final long maxBytes;
  private final int maxRelocationBytes;

  public JournalBudget(
      Volume volume,
      SegmentedLog log,
      UnfinalizedReplicas unfinalized,
      long maxNodeBytes,
      int shardCount) {
    this.volume = volume;
    this.unfinalized = unfinalized;
    this.shardCount = shardCount;
    segments = log.getSegments();
    minBytes = log.getLayout().minBytes();
    maxBytes = maxNodeBytes / shardCount;
    maxRelocationBytes = log.getLayout().getMaxRelocationBytes();
  }

  /** The journal takes at most half of the space that would be free without it. */
  public long getRoomBytes() {
    long freeBytes = segments.getAllocatedBytes() + volume.getAvailableBytes() / shardCount;
    return Math.max(minBytes, Math.min(maxBytes, freeBytes / 2));
  }

  /** Returns the pinned bytes beyond which the oldest segments are freed. */
  long getTargetBytes() {
    return Math.max(
        Math.max(minBytes / 2, getPartialChunkBytes()), (getRoomBytes() - minBytes / 2) / 4 * 3);
  }

  /** Returns the pinned bytes beyond which flushes wait for rewrites. */
  long getLimitBytes() {
    boolean growingIntoReserve = !segments.hasFreeSegment() && volume.getAvailableBytes() == 0;
    return Math.max(
        minBytes / 2 + getPartialChunkBytes(),
        growingIntoReserve ? 0 : Math.max(minBytes, maxBytes - minBytes / 2));
  }

  /** Relocated bytes stay in the log, so unless they fit the target, relocation would never end. */
  long getRelocationBytes() {
    long shareBytes = getTargetBytes() / 2 / Math.max(1, unfinalized.countOpenReplicas());
    return Math.min(maxRelocationBytes, shareBytes);
  }

  /** No file can take the partial last chunk of an open replica. Its batch may double it. */
  private long getPartialChunkBytes() {
    return 2L * CHUNK_BYTES * unfinalized.countOpenReplicas();
  }
}
