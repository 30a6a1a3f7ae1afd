package io.chainfs.transport.chain;

import io.chainfs.protocol.message.LinkLatency;

/** Times the pings of one link, one at a time. */
public final class RoundTripMeter {
  private boolean pending;
  private boolean answered;
  private long lastPongNanos;
  private long startNanos;
  private long totalNanos;
  private int sampleCount;

  boolean startSample(long nowNanos) {
    if (pending) {
      return false;
    }
    pending = true;
    startNanos = nowNanos;
    return true;
  }

  void finishSample(long nowNanos) {
    if (pending) {
      pending = false;
      totalNanos += nowNanos - startNanos;
      sampleCount++;
      answered = true;
      lastPongNanos = nowNanos;
    }
  }

  /** Returns the time since the last pong, or {@code Long.MAX_VALUE} before the first. */
  public long getSilenceNanos(long nowNanos) {
    return answered ? nowNanos - lastPongNanos : Long.MAX_VALUE;
  }

  /** Returns the age of the unanswered ping, or 0. */
  public long getPendingNanos(long nowNanos) {
    return pending ? nowNanos - startNanos : 0;
  }

  /** Returns the latency since the previous call. */
  public LinkLatency.Builder collectLatency(long nowNanos) {
    long meanNanos = totalNanos / Math.max(1, sampleCount);
    LinkLatency.Builder latency =
        LinkLatency.newBuilder()
            .setRoundTripMicros(Math.max(meanNanos, getPendingNanos(nowNanos)) / 1000)
            .setSampleCount(Math.max(sampleCount, pending ? 1 : 0));
    totalNanos = 0;
    sampleCount = 0;
    return latency;
  }
}
