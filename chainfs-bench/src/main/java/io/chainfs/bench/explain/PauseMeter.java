package io.chainfs.bench.explain;

import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import java.time.Duration;

/**
 * Finds the intervals in which this process did not run, from the lateness of a sleeping thread.
 * They include JVM pauses and waits for a core. Read it after {@link #measurePauses} has returned.
 */
public final class PauseMeter {
  private static final long PERIOD_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(2).toNanos();

  private final IntervalSet pauses = new IntervalSet();
  private long maxNanos;
  private long totalNanos;

  /** Blocks until the window ends. */
  public void measurePauses(Window window) throws InterruptedException {
    Tasks.sleepUntil(window.start());
    while (!window.hasEnded()) {
      long dueNanos = System.nanoTime() + PERIOD_NANOS;
      Tasks.sleepUntil(dueNanos);
      recordDelay(dueNanos, System.nanoTime());
    }
  }

  public long getMaxNanos() {
    return maxNanos;
  }

  public long getTotalNanos() {
    return totalNanos;
  }

  void recordDelay(long startNanos, long endNanos) {
    if (endNanos - startNanos >= MIN_PAUSE_NANOS) {
      pauses.addInterval(startNanos, endNanos);
      maxNanos = Math.max(maxNanos, endNanos - startNanos);
      totalNanos += endNanos - startNanos;
    }
  }

  IntervalSet getPauses() {
    return pauses;
  }
}
