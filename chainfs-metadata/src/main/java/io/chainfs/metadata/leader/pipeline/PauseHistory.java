package io.chainfs.metadata.leader.pipeline;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Derives the least silence that shows a failure from the pauses of suspects that answered in the
 * end. It is 0 unless several nodes have paused lately. See journal/pause-history.md.
 */
final class PauseHistory {
  /** A shorter pause ends before the log entry of the change that it would cause. */
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(15).toNanos();

  /** A longer pause in a cluster without shorter ones is a fault, which a change shortens. */
  private static final long MAX_ISOLATED_PAUSE_NANOS = Duration.ofMillis(60).toNanos();

  /** A longer pause is a freeze in any cluster, and must not delay the next one's detection. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(250).toNanos();

  private static final int TIMEOUT_FACTOR = 2;

  /** Bounds what the pauses add to the stall of a real freeze. */
  private static final long MAX_TIMEOUT_NANOS = Duration.ofMillis(125).toNanos();

  // The typical pause is one that this many nodes, and one in this many, have reached.
  private static final int MIN_NODE_COUNT = 3;
  private static final int NODE_COUNT_DIVISOR = 8;

  /** Halves a pause in about 60 s. */
  private static final double DECAY_PER_TICK = 0.99885;

  private final Map<Long, Long> longestNanosByStorageId = new HashMap<>();
  private long typicalNanos;

  long getTimeoutNanos() {
    return Math.min(MAX_TIMEOUT_NANOS, TIMEOUT_FACTOR * typicalNanos);
  }

  void recordPause(long storageId, long pauseNanos) {
    long maxNanos = typicalNanos == 0 ? MAX_ISOLATED_PAUSE_NANOS : MAX_PAUSE_NANOS;
    if (pauseNanos >= MIN_PAUSE_NANOS && pauseNanos <= maxNanos) {
      longestNanosByStorageId.merge(storageId, Math.min(pauseNanos, MAX_TIMEOUT_NANOS), Math::max);
    }
  }

  /** Must be called once per tick. */
  void updateTimeout(int nodeCount) {
    longestNanosByStorageId.replaceAll((storageId, nanos) -> (long) (nanos * DECAY_PER_TICK));
    longestNanosByStorageId.values().removeIf(nanos -> nanos < MIN_PAUSE_NANOS / 2);
    typicalNanos =
        longestNanosByStorageId.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(Math.max(MIN_NODE_COUNT, nodeCount / NODE_COUNT_DIVISOR) - 1)
            .findFirst()
            .orElse(0L);
  }
}
