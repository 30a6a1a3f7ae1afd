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
  /** Bounds the memory and checkpoint size that small files take. */
  private static final int MAX_SEALED_COUNT = 4096;

  private final EventLoop loop;
  private final SegmentedLog log;
  private final SegmentPool segments;
  private final LogResidents residents;
  private final Relocator relocator;
  private final JournalBudget budget;
  private final long rewriteDelayNanos;
  private long nextRunBytes;
  private boolean urgent;
  private boolean overLimit;

  Compactor(
      EventLoop loop,
      SegmentedLog log,
      LogResidents residents,
      Relocator relocator,
      JournalBudget budget,
      Duration rewriteDelay) {
    this.loop = loop;
    this.log = log;
    this.residents = residents;
    this.relocator = relocator;
    this.budget = budget;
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
    long excessBytes = segments.getPinnedBytes() - budget.getTargetBytes();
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
    long pinnedBytes = segments.getPinnedBytes();
    long limitBytes = budget.getLimitBytes();
    int sealedCount = residents.getSealNanosByWriter().size();
    urgent = pinnedBytes > limitBytes / 8 * 7 || sealedCount > 2 * MAX_SEALED_COUNT;
    overLimit = pinnedBytes > limitBytes || sealedCount > 4 * MAX_SEALED_COUNT;
  }
}
