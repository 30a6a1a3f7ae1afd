package io.chainfs.bench.watch;

import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Tasks;
import java.time.Duration;
import java.util.function.IntToLongFunction;
import org.HdrHistogram.Histogram;

/** Operations that are due at a fixed rate. The first {@code warmupCount} are not measured. */
record Schedule(long startNanos, int ratePerSecond, int warmupCount, int totalCount) {
  static Schedule start(int ratePerSecond, Duration warmup, Duration duration) {
    return new Schedule(
        System.nanoTime(),
        ratePerSecond,
        (int) (warmup.toMillis() * ratePerSecond / 1000),
        (int) (warmup.plus(duration).toMillis() * ratePerSecond / 1000));
  }

  long getDueNanos(int index) {
    return startNanos + index * 1_000_000_000L / ratePerSecond;
  }

  void waitUntilDue(int index) throws InterruptedException {
    Tasks.sleepUntil(getDueNanos(index));
  }

  /** Adds the measured operations whose {@code endNanos} is not 0 to {@code histogram}. */
  Histogram recordLatencies(Histogram histogram, IntToLongFunction originNanos, long[] endNanos) {
    for (int index = warmupCount; index < totalCount; index++) {
      if (endNanos[index] != 0) {
        histogram.recordValue(
            Histograms.toMicros(endNanos[index] - originNanos.applyAsLong(index)));
      }
    }
    return histogram;
  }
}
