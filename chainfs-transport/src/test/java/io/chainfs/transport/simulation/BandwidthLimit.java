package io.chainfs.transport.simulation;

/** A device that transfers bytes at a fixed rate, in the order of their arrival. */
public final class BandwidthLimit {
  private final long bytesPerSecond;
  private long busyUntilNanos;

  public BandwidthLimit(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns the time from {@code nowNanos} to the end of the transfer. */
  public long reserveBytes(long nowNanos, long byteCount) {
    busyUntilNanos =
        Math.max(busyUntilNanos, nowNanos) + byteCount * 1_000_000_000 / bytesPerSecond;
    return busyUntilNanos - nowNanos;
  }
}
