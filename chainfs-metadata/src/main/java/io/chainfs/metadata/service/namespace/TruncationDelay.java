package io.chainfs.metadata.service.namespace;

import io.chainfs.protocol.Limits;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Withholds the response to a truncation, and to each call that could extend the file afterward,
 * until the readers' earlier checks have expired. A mount then needs one metadata call for each
 * {@link Limits#TRUNCATION_CHECK_INTERVAL_MILLIS} instead of one for each read.
 */
final class TruncationDelay {
  /** The margin allows for different clock rates. */
  private static final Duration DELAY =
      Duration.ofMillis(Limits.TRUNCATION_CHECK_INTERVAL_MILLIS + 1);

  private final EventLoop loop;
  private long endNanos;

  /** The previous leader may just have committed a truncation. */
  TruncationDelay(EventLoop loop) {
    this.loop = loop;
    endNanos = loop.nanoTime() + DELAY.toNanos();
  }

  <T> CompletableFuture<T> delayTruncation(T result) {
    endNanos = loop.nanoTime() + DELAY.toNanos();
    return delayExtension(result);
  }

  <T> CompletableFuture<T> delayExtension(T result) {
    long remainingNanos = endNanos - loop.nanoTime();
    if (remainingNanos <= 0) {
      return CompletableFuture.completedFuture(result);
    }
    CompletableFuture<T> delayed = new CompletableFuture<>();
    loop.schedule(Duration.ofNanos(remainingNanos), () -> delayed.complete(result));
    return delayed;
  }
}
