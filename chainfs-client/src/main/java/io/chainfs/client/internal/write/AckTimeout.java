package io.chainfs.client.internal.write;

import java.time.Duration;

/**
 * The wait for an ack that is unusual for a client's streams of one class. It follows their longest
 * recent wait, so that overload, which delays every ack, raises no suspicion.
 */
final class AckTimeout {
  private static final int WAIT_FACTOR = 3;
  private static final long HALF_LIFE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_ADAPTIVE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long INITIAL_NANOS = Duration.ofMillis(500).toNanos();

  private final long minNanos;
  private boolean measured;
  private long peakWaitNanos;
  private long peakTimeNanos;

  AckTimeout(Duration minTimeout) {
    minNanos = minTimeout.toNanos();
  }

  void recordWait(long startNanos, long endNanos) {
    if (!measured || endNanos - startNanos >= getPeakWaitNanos(endNanos)) {
      measured = true;
      peakWaitNanos = endNanos - startNanos;
      peakTimeNanos = endNanos;
    }
  }

  /** Returns the timeout of a wait that started at {@code startNanos}. */
  long getNanos(long startNanos) {
    return Math.max(
        minNanos,
        measured
            ? Math.min(MAX_ADAPTIVE_NANOS, WAIT_FACTOR * getPeakWaitNanos(startNanos))
            : INITIAL_NANOS);
  }

  private long getPeakWaitNanos(long timeNanos) {
    long halfLifeCount = Math.max(0, timeNanos - peakTimeNanos) / HALF_LIFE_NANOS;
    return peakWaitNanos >> Math.min(Long.SIZE - 1, halfLifeCount);
  }
}
