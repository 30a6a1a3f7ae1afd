package io.chainfs.transport.simulation;

/** The CPU time that each event loop of a process spends on its sockets. Other work is free. */
public record CpuCosts(long systemCallNanos, long frameNanos, long byteNanos) {
  public static final CpuCosts NONE = new CpuCosts(0, 0, 0);

  long computeNanos(int frameCount, long byteCount) {
    return systemCallNanos + frameCount * frameNanos + byteCount * byteNanos;
  }
}
