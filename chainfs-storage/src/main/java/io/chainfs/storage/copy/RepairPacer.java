package io.chainfs.storage.copy;

import io.chainfs.transport.EventLoop;
import java.util.function.LongSupplier;

/** Limits the rate of the repair copies of all shards. Thread-safe. */
public final class RepairPacer {
  private final EventLoop clock;
  private final LongSupplier bytesPerSecond;
  private long nextNanos;

  public RepairPacer(EventLoop clock, LongSupplier bytesPerSecond) {
    this.clock = clock;
    this.bytesPerSecond = bytesPerSecond;
    nextNanos = clock.nanoTime();
  }

  /** Returns the nanoseconds to wait before reading {@code byteCount} bytes. */
  synchronized long reserveBandwidth(int byteCount) {
    long nowNanos = clock.nanoTime();
    long delayNanos = Math.max(0, nextNanos - nowNanos);
    nextNanos = nowNanos + delayNanos + byteCount * 1_000_000_000L / bytesPerSecond.getAsLong();
    return delayNanos;
  }
}
