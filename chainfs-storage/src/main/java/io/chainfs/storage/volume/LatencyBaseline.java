package io.chainfs.storage.volume;

/** The latency that logs have without background work, from about one sample per second. */
final class LatencyBaseline {
  /** The weight that the earlier samples keep after each new one. */
  private static final double DECAY_FACTOR = 0.75;

  /** A device that is slow for ten seconds must not teach the baseline that this is normal. */
  private static final double MAX_GROWTH_FACTOR = 1.1;

  // Logs that saturate a device are slow by themselves, but leave nothing for background work. So
  // the baseline stays near the least latency, which follows a lasting change within minutes.
  private static final double SATURATION_FACTOR = 3;
  private static final double MIN_SATURATION_DELAY_NANOS = 3_000_000;
  private static final double LEAST_GROWTH_FACTOR = 1.005;

  private double meanNanos;
  private double leastNanos;
  private double baselineNanos;

  /** Returns 0 before the first sample. */
  double getNanos() {
    return baselineNanos;
  }

  void addSample(double nanos) {
    if (baselineNanos == 0) {
      meanNanos = nanos;
      leastNanos = nanos;
      baselineNanos = nanos;
      return;
    }
    meanNanos = nanos + DECAY_FACTOR * (meanNanos - nanos);
    leastNanos = Math.min(meanNanos, leastNanos * LEAST_GROWTH_FACTOR);
    double saturationNanos =
        Math.max(leastNanos * SATURATION_FACTOR, leastNanos + MIN_SATURATION_DELAY_NANOS);
    baselineNanos =
        Math.min(meanNanos, Math.min(saturationNanos, baselineNanos * MAX_GROWTH_FACTOR));
  }

  /** Adds a sample that background work may have raised. It can only lower the baseline. */
  void addUpperBound(double nanos) {
    if (baselineNanos == 0 || nanos < baselineNanos) {
      addSample(nanos);
    }
  }
}
