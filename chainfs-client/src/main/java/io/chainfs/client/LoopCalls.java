package io.chainfs.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.error.Errors;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs operations on an event loop for application threads, and waits for their results. */
final class LoopCalls {
  /** Keeps deadlines within the range of nanosecond arithmetic. */
  private static final Duration MAX_TIMEOUT = Duration.ofDays(36_500);

  private LoopCalls() {}

  static <T> T call(EventLoop loop, Supplier<CompletableFuture<T>> operation) throws IOException {
    return call(loop, operation, result -> {});
  }

  /** Passes the result to {@code disposer} if an interrupt keeps it from the caller. */
  static <T> T call(EventLoop loop, Supplier<CompletableFuture<T>> operation, Consumer<T> disposer)
      throws IOException {
    checkMayBlock();
    CompletableFuture<T> result = submit(loop, operation);
    try {
      return await(result);
    } catch (InterruptedIOException e) {
      result.thenAccept(disposer);
      throw e;
    }
  }

  static <T> CompletableFuture<T> submit(EventLoop loop, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, loop).thenCompose(result -> result);
  }

  static <T> T await(CompletableFuture<T> future) throws IOException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw Errors.createTypedException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      InterruptedIOException interruption =
          new InterruptedIOException("interrupted; the operation may still take effect");
      interruption.initCause(e);
      throw interruption;
    }
  }

  /** Returns a future that fails with the exception types of the blocking methods. */
  static <T> CompletableFuture<T> translateFailure(CompletableFuture<T> future) {
    return future.exceptionallyCompose(error -> failedFuture(Errors.createTypedException(error)));
  }

  static void checkMayBlock() {
    if (ClientRuntime.isEventLoopThread()) {
      throw new IllegalStateException(
          "a blocking ChainFS call would deadlock the event loop thread %s; run the callback on an executor, for example with thenRunAsync"
              .formatted(Thread.currentThread().getName()));
    }
  }

  static Duration clampTimeout(Duration timeout) {
    return timeout.isNegative() ? Duration.ZERO : Collections.min(List.of(timeout, MAX_TIMEOUT));
  }
}
