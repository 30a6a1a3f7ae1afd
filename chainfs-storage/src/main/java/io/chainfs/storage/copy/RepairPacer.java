package io.chainfs.storage.copy;

import io.chainfs.protocol.message.CopyPurpose;
import io.chainfs.transport.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/** Limits the rate of the repair and standby copies of all shards. Thread-safe. */
public final class RepairPacer {
  /** A copy delays those of its own and of later purposes. */
  private static final List<CopyPurpose> PURPOSES =
      List.of(CopyPurpose.COPY_URGENT_REPAIR, CopyPurpose.COPY_STANDBY, CopyPurpose.COPY_REPAIR);

  private final EventLoop clock;
  private final LongSupplier bytesPerSecond;
  private final long[] nextNanos = new long[PURPOSES.size()];

  public RepairPacer(EventLoop clock, LongSupplier bytesPerSecond) {
    this.clock = clock;
    this.bytesPerSecond = bytesPerSecond;
    Arrays.fill(nextNanos, clock.nanoTime());
  }

  /** Returns the nanoseconds to wait before reading {@code byteCount} bytes. */
  synchronized long reserveBandwidth(CopyPurpose purpose, int byteCount) {
    long nowNanos = clock.nanoTime();
    int purposeIndex = PURPOSES.indexOf(purpose);
    long delayNanos = Math.max(0, nextNanos[purposeIndex] - nowNanos);
    long durationNanos = byteCount * 1_000_000_000L / bytesPerSecond.getAsLong();
    for (int index = purposeIndex; index < nextNanos.length; index++) {
      nextNanos[index] = nowNanos + Math.max(0, nextNanos[index] - nowNanos) + durationNanos;
    }
    return delayNanos;
  }
}
