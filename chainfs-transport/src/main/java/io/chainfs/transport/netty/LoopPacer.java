package io.chainfs.transport.netty;

import io.chainfs.protocol.FrameType;
import java.time.Duration;

/**
 * Spaces the iterations of a loop that carries many flushes. The loop then waits on a timer instead
 * of its sockets, so senders do not pay for waking it and each iteration has a larger batch. Light
 * load and RPCs never activate it. See journal/flush-path.md.
 */
final class LoopPacer {
  private static final long WINDOW_NANOS = Duration.ofMillis(10).toNanos();

  /** Pacing is active after a window in which packets and acks arrived this often on average. */
  private static final long MAX_FRAME_GAP_NANOS = 50_000;

  private final long intervalNanos;
  private long windowStartNanos;
  private long windowFrameCount;
  private long iterationStartNanos;
  private boolean active;

  LoopPacer(Duration interval, long nowNanos) {
    intervalNanos = interval.toNanos();
    windowStartNanos = nowNanos;
    iterationStartNanos = nowNanos;
  }

  void recordFrame(byte frameType) {
    if (frameType == FrameType.PACKET || frameType == FrameType.ACK) {
      windowFrameCount++;
    }
  }

  boolean isActive() {
    return active;
  }

  /** Returns the delay before the next iteration, in nanoseconds. */
  long finishIteration(long nowNanos) {
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      active = windowFrameCount * MAX_FRAME_GAP_NANOS >= windowNanos;
      windowStartNanos = nowNanos;
      windowFrameCount = 0;
    }
    long delayNanos =
        active ? Math.max(0, intervalNanos - Math.max(0, nowNanos - iterationStartNanos)) : 0;
    iterationStartNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
