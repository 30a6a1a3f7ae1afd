package io.chainfs.storage.replica;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;

import io.chainfs.storage.log.SegmentPool;
import io.chainfs.storage.log.SegmentedLog;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.Map;

/**
 * Decides when bytes leave a shard's log and cache. They leave as late as possible, because those
 * that are deleted first are never written again.
 */
final class Compactor {
  /** A log with less live data is cheaper to rewrite than to grow. */
  private static final int MAX_SPACE_AMPLIFICATION = 4;

  /** Bounds the memory and checkpoint size that small files take. */
  private static final int MAX_SEALED_COUNT = 4096;

  private final EventLoop loop;
  private final SegmentedLog log;
  private final SegmentPool segments;
  private final LogResidents residents;
  private final Relocator relocator;
  private final long maxLogBytes;
  private final long rewriteDelayNanos;
  private long nextRunBytes;
  private boolean urgent;
  private boolean overLimit;

  Compactor(
      EventLoop loop,
      SegmentedLog log,
      LogResidents residents,
      Relocator relocator,
      long maxLogBytes,
      Duration rewriteDelay) {
    this.loop = loop;
    this.log = log;
    this.residents = residents;
    this.relocator = relocator;
    this.maxLogBytes = Math.max(maxLogBytes, log.getLayout().minBytes());
    segments = log.getSegments();
    rewriteDelayNanos = rewriteDelay.toNanos();
  }

  /** Returns whether flushes will have to wait unless rewrites get more of the disk. */
  boolean isUrgent() {
    return urgent;
  }

  /** Returns whether logged appends must wait for the rewrites of their volume. */
  boolean isOverLimit() {
    return overLimit;
  }

  void onLogProgress() {
    if (log.getClosedBytes() >= nextRunBytes) {
      runCompaction();
    } else if (urgent) {
      updatePressure();
    }
  }

  void runCompaction() {
    nextRunBytes =
        log.getClosedBytes()
            + Math.min(log.getLayout().segmentBytes(), residents.getCacheCapacityBytes() / 32);
    finalizeOldReplicas();
    freeOldSegments();
    limitCache();
    updatePressure();
  }

  private void finalizeOldReplicas() {
    int excessCount = residents.getSealNanosByWriter().size() - MAX_SEALED_COUNT;
    long nowNanos = loop.nanoTime();
    for (Map.Entry<ReplicaWriter, Long> entry : residents.getSealNanosByWriter().entrySet()) {
      if (excessCount-- <= 0 && nowNanos - entry.getValue() < rewriteDelayNanos) {
        return;
      }
      entry.getKey().requestRewrite(Integer.MAX_VALUE);
    }
  }

  private void freeOldSegments() {
    long excessBytes = segments.getPinnedBytes() - computeTargetBytes();
    if (excessBytes <= 0) {
      return;
    }
    int lastNumber = segments.findPinnedSegment(excessBytes);
    for (ReplicaWriter writer : residents.getWriters()) {
      int end = writer.getContent().extents.findEndOffset(lastNumber);
      if (end == 0) {
        continue;
      }
      if (writer.getReplica().isSealed()) {
        writer.requestRewrite(Integer.MAX_VALUE);
      } else if (!relocator.tryRelocate(writer)) {
        writer.requestRewrite(Math.min(writer.getLength(), end + CHUNK_BYTES - 1));
      }
    }
  }

  /** The other half of the preallocated log holds the segments that replay needs, and spares. */
  private long computeTargetBytes() {
    long liveBytes =
        residents.getLoggedBytes() + (long) CHUNK_BYTES * residents.getWriters().size();
    long maxBytes = segments.isShortOfSpace() ? 0 : maxLogBytes / 4 * 3;
    return Math.max(
        log.getLayout().minBytes() / 2,
        Math.min(MAX_SPACE_AMPLIFICATION * liveBytes, maxBytes + getRelocationAllowance()));
  }

  /** Relocated bytes stay in the log, so without room for them relocation would never end. */
  private long getRelocationAllowance() {
    int openCount = residents.getWriters().size() - residents.getSealNanosByWriter().size();
    return 2L * openCount * log.getLayout().getMaxRelocationBytes();
  }

  /** A disk that is too slow for the rewrites costs cache hits, and never delays a flush. */
  private void limitCache() {
    if (!residents.isCacheNearlyFull()) {
      return;
    }
    evictBytes(
        /* includeLogged= */ false, residents.getCachedBytes() - residents.getCacheExcessBytes());
    long excessBytes = residents.getCacheExcessBytes();
    // A slow log frees too little memory for a file sync.
    long minBytes =
        Math.max(
            log.getLayout().getMaxRelocationBytes(),
            residents.getCachedBytes() / residents.getWriters().size());
    for (ReplicaWriter writer : residents.getWriters()) {
      if (excessBytes <= 0) {
        break;
      }
      if (writer.getReplica().isSealed() || writer.getCachedBytes() >= minBytes) {
        excessBytes -= writer.getCachedBytes();
        writer.requestRewrite(
            writer.getReplica().isSealed() ? Integer.MAX_VALUE : writer.getLength());
      }
    }
    evictBytes(/* includeLogged= */ true, residents.getCacheCapacityBytes());
  }

  private void evictBytes(boolean includeLogged, long targetBytes) {
    for (ReplicaWriter writer : residents.getWriters()) {
      if (residents.getCachedBytes() <= targetBytes) {
        return;
      }
      if (writer.getCachedBytes() > 0) {
        writer.evictBytes(includeLogged);
      }
    }
  }

  private void updatePressure() {
    long pinnedBytes = segments.getPinnedBytes() - getRelocationAllowance();
    long limitBytes =
        segments.isGrowingIntoReserve() ? log.getLayout().minBytes() / 2 : maxLogBytes;
    int sealedCount = residents.getSealNanosByWriter().size();
    urgent = pinnedBytes > limitBytes / 8 * 7 || sealedCount > 2 * MAX_SEALED_COUNT;
    overLimit = pinnedBytes > limitBytes || sealedCount > 4 * MAX_SEALED_COUNT;
  }
}
