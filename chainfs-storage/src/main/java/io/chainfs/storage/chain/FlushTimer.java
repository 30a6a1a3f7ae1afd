package io.chainfs.storage.chain;

import java.time.Duration;

/**
 * Times one packet of a stream at a time, from its arrival at the head to its ack.
 *
 * <p>A writer without credit waits through several such round trips, so they add up. Otherwise an
 * overloaded cluster would report short flushes, and the leader would take its queues for faults.
 */
final class FlushTimer {
  /** Bounds the delay that the leader tolerates under overload, and for some time after it. */
  private static final long MAX_CREDIT_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private long sampledLength;
  private long startNanos;
  private long endNanos;
  private long creditWaitNanos;
  private boolean creditExhausted;

  boolean isRunning() {
    return sampledLength != 0;
  }

  boolean isCompletedBy(long ackedLength) {
    return isRunning() && ackedLength >= sampledLength;
  }

  void startSample(long length, long nowNanos) {
    // A writer that was waiting for credit answers the ack at once.
    if (nowNanos - endNanos > creditWaitNanos) {
      creditWaitNanos = 0;
    }
    sampledLength = length;
    startNanos = nowNanos;
    creditExhausted = false;
  }

  void cancelSample() {
    sampledLength = 0;
  }

  void recordExhaustedCredit() {
    creditExhausted = true;
  }

  /** Adds the wait between the last sample's ack and new credit. */
  void recordAdmission(long nowNanos) {
    if (!isRunning() && creditWaitNanos > 0) {
      creditWaitNanos = Math.min(creditWaitNanos + nowNanos - endNanos, MAX_CREDIT_WAIT_NANOS);
      endNanos = nowNanos;
    }
  }

  /** Returns the latency in nanoseconds. */
  long finishSample(long nowNanos) {
    long latencyNanos = creditWaitNanos + nowNanos - startNanos;
    creditWaitNanos = creditExhausted ? Math.min(latencyNanos, MAX_CREDIT_WAIT_NANOS) : 0;
    sampledLength = 0;
    endNanos = nowNanos;
    return latencyNanos;
  }
}
