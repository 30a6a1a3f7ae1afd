package io.chainfs.storage.replica;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Limits the fraction of time that bulk writes occupy a disk while flushes are frequent. */
final class BulkWritePacer {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** Exceeds the journaled appends that bulk streams cause at their block boundaries. */
  private static final int MIN_APPENDS_PER_WINDOW = 16;

  /** Keeps a slow write from causing a pause that writers would take for a stalled disk. */
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  private final LongSupplier clock;
  private final int diskTimePercent;
  private long windowStartNanos;
  private long appendCount;
  private boolean flushesFrequent;

  BulkWritePacer(LongSupplier clock, int diskTimePercent) {
    this.clock = clock;
    this.diskTimePercent = diskTimePercent;
    windowStartNanos = clock.getAsLong();
  }

  void recordJournaledAppend() {
    appendCount++;
  }

  /** Returns whether bulk writes must run one at a time, with a delay after each. */
  boolean isActive() {
    return areFlushesFrequent() && diskTimePercent < 100;
  }

  boolean areFlushesFrequent() {
    long nowNanos = clock.getAsLong();
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      flushesFrequent = appendCount >= elapsedNanos / (WINDOW_NANOS / MIN_APPENDS_PER_WINDOW);
      appendCount = 0;
      windowStartNanos += elapsedNanos;
    }
    return flushesFrequent;
  }

  /** Returns the delay after a paced write that took {@code writeNanos}. */
  Duration computeDelay(long writeNanos) {
    return Duration.ofNanos(
        Math.min(MAX_DELAY_NANOS, writeNanos * (100 - diskTimePercent) / diskTimePercent));
  }
}
