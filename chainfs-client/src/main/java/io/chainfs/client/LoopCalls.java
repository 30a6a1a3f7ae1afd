package io.chainfs.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.error.Errors;
import io.chainfs.client.internal.CallTimeout;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs operations on an event loop for application threads, and waits for their results. */
final class LoopCalls {
  /** Keeps deadlines within the range of nanosecond arithmetic. */
  private static final Duration MAX_TIMEOUT = Duration.ofDays(36_500);

  private static final long LOOP_CHECK_INTERVAL_SECONDS = 1;
  private static final Map<CompletableFuture<?>, CallTimeout> pendingCalls =
      new ConcurrentHashMap<>();

  /** Stays set if the heap was too full to fail the pending calls. */
  private static volatile @Nullable Error unreportedError;

  private record StartedCall<T>(CompletableFuture<T> result, CompletableFuture<T> trackedResult) {}

  static {
    LoopMonitor.startThread();
  }

  private LoopCalls() {}

  /** {@code operation} must enforce {@code timeout} itself; see {@link #checkTimeouts}. */
  static <T> T call(EventLoop loop, Duration timeout, Supplier<CompletableFuture<T>> operation)
      throws IOException {
    return call(loop, timeout, operation, result -> {});
  }

  /** Passes the result to {@code disposer} if an interrupt keeps it from the caller. */
  static <T> T call(
      EventLoop loop,
      Duration timeout,
      Supplier<CompletableFuture<T>> operation,
      Consumer<T> disposer)
      throws IOException {
    return call(loop, new CallTimeout(timeout), operation, disposer);
  }

  static <T> T call(
      EventLoop loop,
      CallTimeout timeout,
      Supplier<CompletableFuture<T>> operation,
      Consumer<T> disposer)
      throws IOException {
    checkMayBlock(loop);
    StartedCall<T> call = start(loop, timeout, operation);
    try {
      return await(loop, call.trackedResult());
    } catch (IOException e) {
      call.result().thenAccept(disposer);
      throw e;
    }
  }

  static <T> T callCancelable(
      AsyncClient client, Function<AsyncClient, CompletableFuture<T>> operation)
      throws IOException {
    return callCancelable(client, operation, result -> {});
  }

  /**
   * Like {@link #call}, but the metadata calls of {@code operation} end when the caller stops
   * waiting.
   */
  static <T> T callCancelable(
      AsyncClient client,
      Function<AsyncClient, CompletableFuture<T>> operation,
      Consumer<T> disposer)
      throws IOException {
    AsyncClient scope = client.createScope();
    try {
      return call(
          client.getEventLoop(), scope.getCallTimeout(), () -> operation.apply(scope), disposer);
    } catch (IOException e) {
      scope.cancelCalls();
      throw e;
    }
  }

  static <T> CompletableFuture<T> submit(
      EventLoop loop, Duration timeout, Supplier<CompletableFuture<T>> operation) {
    return submit(loop, new CallTimeout(timeout), operation);
  }

  static <T> CompletableFuture<T> submit(
      EventLoop loop, CallTimeout timeout, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = start(loop, timeout, operation).trackedResult();
    LoopMonitor.watchOperation(loop, result, () -> {}, result::completeExceptionally);
    return result;
  }

  private static <T> StartedCall<T> start(
      EventLoop loop, CallTimeout timeout, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<CompletableFuture<T>> started = new CompletableFuture<>();
    CompletableFuture<T> result = started.thenCompose(future -> future);
    // An Error on the loop fails only the calls that are already tracked.
    StartedCall<T> call = new StartedCall<>(result, trackCall(result, timeout));
    try {
      started.completeAsync(() -> countWaiter(loop, operation.get()), loop);
    } catch (RejectedExecutionException e) {
      started.completeExceptionally(Errors.createTerminationError(e));
    }
    return call;
  }

  /** Returns a copy of {@code operation} that {@link #failPendingCalls} fails. */
  @SuppressWarnings("CollectionUndefinedEquality")
  private static <T> CompletableFuture<T> trackCall(
      CompletableFuture<T> operation, CallTimeout timeout) {
    CompletableFuture<T> call = operation.copy();
    pendingCalls.put(call, timeout);
    call.whenComplete((result, error) -> pendingCalls.remove(call));
    return call;
  }

  /** An {@link Error} on an event loop may have interrupted the completion of any call. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  static void failPendingCalls(Error error) {
    unreportedError = error;
    pendingCalls.keySet().forEach(call -> call.completeExceptionally(error));
    unreportedError = null;
  }

  /**
   * Runs once per second. A future swallows an {@link Error} of its callback, so a call can lose
   * both its completion and its timer without a trace.
   */
  static void checkTimeouts() {
    pendingCalls.forEach(
        (call, timeout) -> {
          if (timeout.countSecond()) {
            call.completeExceptionally(
                new ChainFsException(
                    ErrorCode.TIMEOUT,
                    "the call has outlasted its timeout, probably because the client ran out of memory; it may still take effect"));
          }
        });
  }

  /** Waits for {@code future}, but not beyond the end of the {@code loop} that completes it. */
  static <T> T await(EventLoop loop, CompletableFuture<T> future) throws IOException {
    // A pool worker that waits in Future.get runs other tasks, which could enter the caller's lock.
    CountDownLatch done = new CountDownLatch(1);
    future.whenComplete((result, error) -> done.countDown());
    try {
      while (!future.isDone() && !done.await(LOOP_CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
        checkLoop(loop);
      }
      return future.get();
    } catch (ExecutionException e) {
      throw Errors.createTypedException(e);
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  /** Takes a stream's lock, whose holder may be waiting for {@code loop}. */
  static void acquireLock(EventLoop loop, Lock lock) throws InterruptedIOException {
    if (!lock.tryLock()) {
      checkMayBlock(loop);
      try {
        lock.lockInterruptibly();
      } catch (InterruptedException e) {
        throw translateInterrupt(e);
      }
    }
  }

  private static <T> CompletableFuture<T> countWaiter(
      EventLoop loop, CompletableFuture<T> operation) {
    loop.addWaiters(1);
    operation.whenComplete((result, error) -> loop.execute(() -> loop.addWaiters(-1)));
    return operation;
  }

  static InterruptedIOException translateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    InterruptedIOException interruption =
        new InterruptedIOException("interrupted; the operation may still take effect");
    interruption.initCause(cause);
    return interruption;
  }

  private static void checkLoop(EventLoop loop) throws ChainFsException {
    Error error = unreportedError;
    if (error != null) {
      failPendingCalls(error);
    }
    try {
      loop.execute(() -> {});
    } catch (RejectedExecutionException e) {
      throw Errors.createTerminationError(e);
    }
  }

  /** Returns a future that fails with the exception types of the blocking methods. */
  static <T> CompletableFuture<T> translateFailure(CompletableFuture<T> future) {
    return future.exceptionallyCompose(error -> failedFuture(Errors.createTypedException(error)));
  }

  /** Includes an application thread that has borrowed {@code loop}. */
  static boolean isOnEventLoop(EventLoop loop) {
    return ClientRuntime.isEventLoopThread() || loop.inEventLoop();
  }

  static void checkMayBlock(EventLoop loop) {
    if (isOnEventLoop(loop)) {
      throw new IllegalStateException(
          "a blocking ChainFS call would deadlock the event loop thread %s; run the callback on an executor, for example with thenRunAsync"
              .formatted(Thread.currentThread().getName()));
    }
  }

  static Duration clampTimeout(Duration timeout) {
    return timeout.isNegative() ? Duration.ZERO : Collections.min(List.of(timeout, MAX_TIMEOUT));
  }
}
