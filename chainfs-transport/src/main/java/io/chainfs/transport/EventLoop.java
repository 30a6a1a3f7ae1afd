package io.chainfs.transport;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * The thread, clock and random source of a state machine. Only {@link #execute}, {@link
 * #inEventLoop}, {@link #tryRunUntil} and the clock methods may be called from other threads.
 */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Has no effect after it has run. */
    void cancel();
  }

  /** Monotonic time with an arbitrary origin. */
  long nanoTime();

  /** Wall-clock time, which may jump. */
  long currentTimeMillis();

  RandomGenerator getRandom();

  boolean inEventLoop();

  /** Runs the task later, in submission order, and never inside this call. */
  @Override
  void execute(Runnable task);

  /**
   * Runs the task once the current batch of input has been processed, and before queued frames are
   * written to sockets. Group commit and cumulative acks use this.
   */
  void executeAfterBatch(Runnable task);

  Timer schedule(Duration delay, Runnable task);

  /**
   * Adjusts the number of operations whose callers wait for this loop's I/O. The loop is lent only
   * while there are none.
   */
  default void addWaiters(int count) {}

  /** Asks the loop's thread to sleep once it is idle, so that {@link #tryRunUntil} succeeds. */
  default void offerToCallers() {}

  /**
   * If the loop is offered, runs {@code task} and then the loop on the calling thread, which saves
   * the two thread handoffs of a blocking call. It returns when {@code done} holds, but earlier if
   * another thread submits a task, the caller is interrupted or the wait is long.
   *
   * @return whether {@code task} has run
   */
  default boolean tryRunUntil(Runnable task, BooleanSupplier done) {
    return false;
  }

  /**
   * Wraps a callback of {@link CompletableFuture#whenComplete}, so that what it throws is treated
   * like the exception of a task. A future would store the exception, and nobody would see it.
   */
  default <T> BiConsumer<T, Throwable> guardCallback(BiConsumer<T, Throwable> callback) {
    return (result, error) -> {
      try {
        callback.accept(result, error);
      } catch (RuntimeException | Error e) {
        execute(
            () -> {
              throw e;
            });
      }
    };
  }

  /** Returns a future that completes on this loop after the delay. */
  default CompletableFuture<Void> sleep(Duration delay) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    schedule(delay, () -> future.complete(null));
    return future;
  }
}
