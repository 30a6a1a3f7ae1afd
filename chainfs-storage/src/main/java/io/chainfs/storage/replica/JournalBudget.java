package io.chainfs.storage.replica;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;

import io.chainfs.storage.log.SegmentPool;
import io.chainfs.storage.log.SegmentedLog;
import io.chainfs.storage.volume.Volume;

/**
 * How much space one shard's log may take. <i>Pinned</i> segments are those that only the bytes of
 * replicas keep. Half of the preallocated size is left for those that replay needs, and spares.
 */
final class JournalBudget {
  private final Volume volume;
  private final SegmentPool segments;
  private final LogResidents residents;
  private final int shardCount;
  private final long minBytes;
  private final long maxBytes;
  private final int maxRelocationBytes;

  JournalBudget(
      Volume volume, SegmentedLog log, LogResidents residents, long maxNodeBytes, int shardCount) {
    this.volume = volume;
    this.residents = residents;
    this.shardCount = shardCount;
    segments = log.getSegments();
    minBytes = log.getLayout().minBytes();
    maxBytes = maxNodeBytes / shardCount;
    maxRelocationBytes = log.getLayout().getMaxRelocationBytes();
  }

  /** The journal takes at most half of the space that would be free without it. */
  long getRoomBytes() {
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
    long shareBytes = getTargetBytes() / 2 / Math.max(1, residents.countOpenReplicas());
    return Math.min(maxRelocationBytes, shareBytes);
  }

  /** No file can take the partial last chunk of an open replica. Its batch may double it. */
  private long getPartialChunkBytes() {
    return 2L * CHUNK_BYTES * residents.countOpenReplicas();
  }
}
