package io.chainfs.client.internal.read;

import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The timing of an operation that repeats rounds over a block's replicas. */
final class RetrySchedule {
  private static final long MAX_BACKOFF_MILLIS = 250;
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(2);

  /** A slow link raises the hedge delay without bound, but a silent node must still time out. */
  private static final long MAX_HEDGE_ALLOWANCE_NANOS = Duration.ofSeconds(20).toNanos();

  private final EventLoop loop;
  private final long startNanos;
  private long backoffMillis;

  RetrySchedule(EventLoop loop) {
    this.loop = loop;
    startNanos = loop.nanoTime();
  }

  boolean hasElapsed(Duration duration) {
    return loop.nanoTime() - startNanos >= duration.toNanos();
  }

  /**
   * Grows with the elapsed time, so that a call over a slow link eventually completes. The last
   * call ends with {@code totalTimeout}, because no time would remain for another one.
   */
  Duration getCallTimeout(Duration hedgeDelay, Duration totalTimeout) {
    long minNanos =
        MIN_CALL_TIMEOUT.toNanos() + Math.min(hedgeDelay.toNanos(), MAX_HEDGE_ALLOWANCE_NANOS);
    long elapsedNanos = loop.nanoTime() - startNanos;
    long remainingNanos = totalTimeout.toNanos() - elapsedNanos;
    long grownNanos = minNanos + elapsedNanos / 2;
    return Duration.ofNanos(
        Math.max(minNanos, remainingNanos < grownNanos + minNanos ? remainingNanos : grownNanos));
  }

  /** The first retry is immediate, because outdated locations are the usual cause of a failure. */
  CompletableFuture<Void> awaitBackoff() {
    long delayMillis = loop.getRandom().nextLong(backoffMillis / 2, backoffMillis + 1);
    backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 2 * backoffMillis + 2);
    return loop.sleep(Duration.ofMillis(delayMillis));
  }
}
