package io.chainfs.storage.log;

import java.time.Duration;

/**
 * Compares the duration of a log's recent writes with the least that its device has shown. With
 * group commit, that duration grows in inverse proportion to the device's unused bandwidth.
 */
final class WriteDelayMeter {
  private static final int SMOOTHING_DIVISOR = 16;

  /** Above the delay that busy cores and paced bulk writes add to a write on a fast device. */
  private static final long MIN_TARGET_DELAY_NANOS = Duration.ofMillis(3).toNanos();

  private static final int TARGET_BASELINE_FACTOR = 2;

  private long meanNanos;
  private long baselineNanos = Long.MAX_VALUE;

  void recordWrite(long durationNanos) {
    meanNanos += meanNanos == 0 ? durationNanos : (durationNanos - meanNanos) / SMOOTHING_DIVISOR;
    baselineNanos = Math.min(baselineNanos, meanNanos);
  }

  /** Returns the writes' delay above the baseline, as a multiple of the tolerated delay. */
  double getCongestion() {
    return meanNanos <= baselineNanos
        ? 0
        : (double) (meanNanos - baselineNanos)
            / Math.max(MIN_TARGET_DELAY_NANOS, TARGET_BASELINE_FACTOR * baselineNanos);
  }
}
