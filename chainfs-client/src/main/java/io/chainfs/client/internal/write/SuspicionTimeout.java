package io.chainfs.client.internal.write;

import java.time.Duration;

/**
 * How long one block's writer waits for a suspected member. After the early timeout it asks the
 * leader, which may decline. After the final one it requires a new chain.
 */
final class SuspicionTimeout {
  private static final long MIN_FINAL_NANOS = Duration.ofMillis(600).toNanos();
  private static final long NANOS_PER_BACKOFF_MILLI = Duration.ofMillis(4).toNanos();
  private static final long MIN_EXTENSION_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_EXTENSION_NANOS = Duration.ofSeconds(40).toNanos();
  private static final int WAIT_FACTOR = 3;

  /** An early change costs two log entries, which many flapping chains must not multiply. */
  private static final int BURST_COUNT = 8;

  private static final long REFILL_NANOS = Duration.ofSeconds(2).toNanos();

  private final WriteContext context;
  private final WriteDemand demand;
  private final FailureHistory failures;

  /**
   * The length of the current wait when the leader last declined a change, or one did not end it.
   */
  private long declinedWaitNanos;

  /** The time at which the whole burst of early changes is available again. */
  private long refillEndNanos;

  /** Added to the final timeout once every chain has stalled, until acks arrive quickly again. */
  private long extensionNanos;

  private long lastProgressNanos;

  SuspicionTimeout(WriteContext context, WriteDemand demand, FailureHistory failures) {
    this.context = context;
    this.demand = demand;
    this.failures = failures;
    refillEndNanos = context.loop().nanoTime();
    lastProgressNanos = refillEndNanos;
  }

  long getEarlyNanos() {
    boolean allowed =
        !demand.bulk
            && refillEndNanos - context.loop().nanoTime() <= (BURST_COUNT - 1) * REFILL_NANOS;
    long waitNanos = Math.max(context.ackWait().getNanos(), declinedWaitNanos);
    return allowed ? computeNanos(WAIT_FACTOR * waitNanos) : getFinalNanos();
  }

  long getFinalNanos() {
    return computeNanos(MIN_FINAL_NANOS) + extensionNanos;
  }

  /** A disk is suspected only after a multiple of the timeout, which must not compound. */
  void recordDeclined(ChainFault fault) {
    declinedWaitNanos =
        fault.getEarlyWaitNanos()
            / (fault.kind() == ChainFault.Kind.STALLED ? ChainMonitor.DISK_TIMEOUT_FACTOR : 1);
  }

  void recordProgress() {
    declinedWaitNanos = 0;
    if (extensionNanos > 0) {
      long nowNanos = context.loop().nanoTime();
      if (nowNanos - lastProgressNanos < MIN_FINAL_NANOS) {
        extensionNanos = 0;
      }
      lastProgressNanos = nowNanos;
    }
  }

  /**
   * A pipeline that was left before its commit may only have been slow, as its successor may be.
   */
  void recordChange(ChainFault fault, boolean committed) {
    declinedWaitNanos = committed ? 0 : fault.getEarlyWaitNanos();
    if (fault.kind() == ChainFault.Kind.STALLED && failures.hasMaxBackoff()) {
      extensionNanos =
          Math.min(MAX_EXTENSION_NANOS, Math.max(MIN_EXTENSION_NANOS, 2 * extensionNanos));
    }
    if (fault.isEarly()) {
      long nowNanos = context.loop().nanoTime();
      refillEndNanos = nowNanos + Math.max(0, refillEndNanos - nowNanos) + REFILL_NANOS;
    }
  }

  private long computeNanos(long minNanos) {
    return Math.max(minNanos, context.options().ackTimeout().toNanos())
        + failures.getBackoffMillis() * NANOS_PER_BACKOFF_MILLI;
  }
}
