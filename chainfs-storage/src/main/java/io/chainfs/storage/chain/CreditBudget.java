package io.chainfs.storage.chain;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The unacked bytes that a group of streams may have: the rate at which they are acked, times a
 * delay. By Little's law, a full budget then takes that delay to serve, whichever disk, core or
 * link of their chains is the limit. While serving takes less, each measurement enlarges the
 * budget.
 */
final class CreditBudget {
  /**
   * @param initialBytes the least budget until a backlog has shown the capacity
   * @param totalDelay the delay that all clients together may cause
   * @param clientDelay the delay that one client may cause
   */
  record Policy(
      long minBytes, long initialBytes, long maxBytes, Duration totalDelay, Duration clientDelay) {}

  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** No delay is shorter than this multiple of the base latency, which would idle the chain. */
  private static final int BASE_LATENCY_FACTOR = 2;

  /** Below 2, so that one client's backlog does not double the latency of the others. */
  private static final double CLIENT_LATENCY_FACTOR = 1.75;

  /**
   * Heads that share a bottleneck would keep any ratio of their rates. An addition that grows with
   * the number of backlogged clients makes them converge to similar rates per client.
   */
  private static final int ADDED_BYTES_PER_SQUARE_ROOT = 16 << 10;

  /** Fewer slow intervals may be the start of streams, or one failure. */
  private static final int MIN_SLOW_INTERVAL_COUNT = 5;

  /** The bytes of a stalled stream can yield a delay of hours, which only later acks correct. */
  private static final long MAX_RETAINED_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  private final LongSupplier clock;
  private final Policy policy;
  private long totalBytes;
  private long clientBytes;
  private long unackedBytes;
  private long changeNanos;

  /** The time from a byte's arrival to its ack. It rises slowly, and never during a backlog. */
  private long baseLatencyNanos;

  private int backloggedClientCount;
  private long slowIntervalCount;
  private boolean overloaded;
  private long lastOverloadNanos;

  // The current interval.
  private long startNanos;
  private long ackedBytes;
  private double unackedByteNanos;
  private boolean alwaysBacklogged;
  private boolean neverBacklogged;

  CreditBudget(LongSupplier clock, Policy policy) {
    this.clock = clock;
    this.policy = policy;
    totalBytes = clampBytes(policy.initialBytes());
    clientBytes = totalBytes;
    startNanos = clock.getAsLong();
    changeNanos = startNanos;
  }

  /** Returns a budget that bounds only memory. */
  static CreditBudget createFixed(long byteCount) {
    return new CreditBudget(
        () -> 0, new Policy(byteCount, byteCount, byteCount, Duration.ZERO, Duration.ZERO));
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long getClientBytes() {
    return clientBytes;
  }

  /** Returns the expected time in which a full budget is served. */
  long getDelayNanos() {
    return computeDelayNanos(policy.totalDelay(), BASE_LATENCY_FACTOR);
  }

  /** Without a backlog, the rate shows the demand and not the capacity. */
  void setBackloggedClientCount(int count) {
    backloggedClientCount = count;
    alwaysBacklogged &= count > 0;
    neverBacklogged &= count == 0;
  }

  /** Called when bytes take longer than the policy's delay, or wait for the total budget. */
  void recordOverload() {
    overloaded = true;
    lastOverloadNanos = clock.getAsLong();
  }

  /** Returns the delay while the group is overloaded, and otherwise 0. */
  long getOverloadNanos() {
    if (unackedBytes > totalBytes) {
      recordOverload();
    }
    long retentionNanos = 2 * INTERVAL_NANOS + Math.min(getDelayNanos(), MAX_RETAINED_DELAY_NANOS);
    overloaded = overloaded && clock.getAsLong() - lastOverloadNanos < retentionNanos;
    return overloaded ? getDelayNanos() : 0;
  }

  /** A negative {@code byteCount} removes the bytes of an ended stream. */
  void addUnackedBytes(long byteCount) {
    long nowNanos = clock.getAsLong();
    unackedByteNanos += (double) unackedBytes * (nowNanos - changeNanos);
    unackedBytes += byteCount;
    changeNanos = nowNanos;
  }

  void recordAck(long byteCount) {
    addUnackedBytes(-byteCount);
    ackedBytes += byteCount;
    if (ackedBytes > 0 && changeNanos - startNanos >= INTERVAL_NANOS) {
      finishInterval(changeNanos - startNanos);
    }
  }

  private void finishInterval(long intervalNanos) {
    long latencyNanos = (long) (unackedByteNanos / ackedBytes);
    long maxBaseNanos = baseLatencyNanos + (neverBacklogged ? baseLatencyNanos / 4 : 0);
    baseLatencyNanos = baseLatencyNanos == 0 ? latencyNanos : Math.min(latencyNanos, maxBaseNanos);
    slowIntervalCount = getDelayNanos() > policy.totalDelay().toNanos() ? slowIntervalCount + 1 : 0;
    if (slowIntervalCount >= MIN_SLOW_INTERVAL_COUNT) {
      recordOverload();
    }
    double bytesPerNano = (double) ackedBytes / intervalNanos;
    totalBytes =
        adjustBytes(
            totalBytes,
            bytesPerNano * getDelayNanos()
                + ADDED_BYTES_PER_SQUARE_ROOT * Math.sqrt(backloggedClientCount));
    clientBytes =
        adjustBytes(
            clientBytes,
            bytesPerNano * computeDelayNanos(policy.clientDelay(), CLIENT_LATENCY_FACTOR));
    startNanos = changeNanos;
    ackedBytes = 0;
    unackedByteNanos = 0;
    alwaysBacklogged = backloggedClientCount > 0;
    neverBacklogged = !alwaysBacklogged;
  }

  private long adjustBytes(long currentBytes, double targetBytes) {
    long smoothedBytes = (long) Math.max(targetBytes, (currentBytes + targetBytes) / 2);
    return clampBytes(Math.max(smoothedBytes, alwaysBacklogged ? 0 : policy.initialBytes()));
  }

  private long computeDelayNanos(Duration delay, double latencyFactor) {
    return Math.max(delay.toNanos(), (long) (latencyFactor * baseLatencyNanos));
  }

  private long clampBytes(long byteCount) {
    return Math.min(policy.maxBytes(), Math.max(policy.minBytes(), byteCount));
  }
}
