package io.chainfs.storage.standby;

import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the standbys of a shard to the journal bandwidth that its logs leave. Rounds start in FIFO
 * order, at a byte rate that falls while the journal is congested. See journal/standby-pacing.md.
 */
final class StandbyPacer {
  private static final long ADJUSTMENT_NANOS = Duration.ofMillis(50).toNanos();

  /** Exceeds what the standbys of 15 chains need, which cannot be the cause of a congestion. */
  static final long MIN_BYTES_PER_SECOND = 512 << 10;

  private static final long MAX_BYTES_PER_SECOND = 128 << 20;

  /** Above this, no round starts. Hundreds of nodes on one device exceed it at the least rate. */
  static final double MAX_CONGESTION = 8;

  /**
   * A congestion that outlasts such a pause is that of a slow device. Rounds then resume, at a
   * least rate in inverse proportion to it.
   */
  static final Duration MAX_PAUSE = Duration.ofSeconds(30);

  private static final double DECREASE_FACTOR = 0.6;
  private static final double INCREASE_FACTOR = 1.1;

  /** An additive step lets the rates of the shards on one device converge. */
  private static final long INCREMENT_BYTES_PER_SECOND = 128 << 10;

  /** Covers a late timer. More credit would start a burst of rounds. */
  private static final double MAX_CREDIT_SECONDS = 0.004;

  private final EventLoop loop;
  private final DoubleSupplier congestion;
  private final ArrayDeque<IntSupplier> waitingRounds = new ArrayDeque<>();
  private double bytesPerSecond = MAX_BYTES_PER_SECOND;
  private double creditBytes;
  private long creditNanos;
  private long adjustmentNanos;
  private @Nullable Long pauseStartNanos;
  private boolean timerScheduled;

  /**
   * @param congestion returns the journal's delay as a multiple of the tolerated one, or infinity
   *     if no round may start
   */
  StandbyPacer(EventLoop loop, DoubleSupplier congestion) {
    this.loop = loop;
    this.congestion = congestion;
    creditNanos = loop.nanoTime();
    adjustmentNanos = creditNanos;
  }

  /** Calls {@code round}, possibly at once. It returns the bytes that it expects to log. */
  void submitRound(IntSupplier round) {
    waitingRounds.add(round);
    if (!timerScheduled) {
      startRounds();
    }
  }

  /** Returns whether the journal has had no recent congestion. */
  boolean isUnlimited() {
    return bytesPerSecond >= MAX_BYTES_PER_SECOND;
  }

  /** Corrects the expectation of a round by {@code byteCount}, which may be negative. */
  void chargeBytes(long byteCount) {
    creditBytes -= (double) byteCount;
  }

  private void startRounds() {
    double currentCongestion = congestion.getAsDouble();
    updateCredit(currentCongestion);
    if (currentCongestion <= MAX_CONGESTION) {
      pauseStartNanos = null;
    } else if (pauseStartNanos == null) {
      pauseStartNanos = loop.nanoTime();
    }
    boolean paused =
        Double.isInfinite(currentCongestion)
            || (pauseStartNanos != null && loop.nanoTime() - pauseStartNanos < MAX_PAUSE.toNanos());
    while (!paused && creditBytes >= 0 && !waitingRounds.isEmpty()) {
      chargeBytes(waitingRounds.remove().getAsInt());
    }
    timerScheduled = !waitingRounds.isEmpty();
    if (timerScheduled) {
      long debtNanos = paused ? ADJUSTMENT_NANOS : (long) (-creditBytes / bytesPerSecond * 1e9) + 1;
      loop.schedule(Duration.ofNanos(Math.min(ADJUSTMENT_NANOS, debtNanos)), this::startRounds);
    }
  }

  private void updateCredit(double currentCongestion) {
    long nowNanos = loop.nanoTime();
    creditBytes =
        Math.min(
            bytesPerSecond * MAX_CREDIT_SECONDS,
            creditBytes + bytesPerSecond * (double) (nowNanos - creditNanos) / 1e9);
    creditNanos = nowNanos;
    if (nowNanos - adjustmentNanos >= ADJUSTMENT_NANOS) {
      adjustmentNanos = nowNanos;
      double floorFactor =
          Double.isInfinite(currentCongestion)
              ? 1
              : Math.min(1, MAX_CONGESTION / currentCongestion);
      bytesPerSecond =
          currentCongestion > 1
              ? Math.max(floorFactor * MIN_BYTES_PER_SECOND, bytesPerSecond * DECREASE_FACTOR)
              : Math.min(
                  MAX_BYTES_PER_SECOND,
                  bytesPerSecond * INCREASE_FACTOR + INCREMENT_BYTES_PER_SECOND);
    }
  }
}
