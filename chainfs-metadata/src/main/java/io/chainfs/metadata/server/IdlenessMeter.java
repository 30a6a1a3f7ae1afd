package io.chainfs.metadata.server;

import java.time.Duration;

/** Compares a total of busy time with the time between its samples. Thread-safe. */
final class IdlenessMeter {
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_BUSY_PERCENT = 10;

  private long startNanos = System.nanoTime();
  private long startBusyNanos;
  private boolean idle;

  /** Returns the verdict on the last complete window. */
  synchronized boolean isIdle(long busyNanos) {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      idle = 100 * (busyNanos - startBusyNanos) < MAX_BUSY_PERCENT * elapsedNanos;
      startNanos += elapsedNanos;
      startBusyNanos = busyNanos;
    }
    return idle;
  }
}
