package io.chainfs.metadata.log;

import io.chainfs.config.ConfigurationException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Passes work between event loops and threads that may block. */
public final class Tasks {
  /** A task without a result. */
  public interface Action {
    void run() throws IOException;
  }

  private Tasks() {}

  /** Returns a single daemon thread with a bounded queue. */
  public static ExecutorService createWorker(String threadName, int queueCapacity) {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(queueCapacity),
        new DefaultThreadFactory(threadName, true));
  }

  /** Runs the task on {@code executor}. The future fails if the executor is full or stopped. */
  public static <T> CompletableFuture<T> submit(Executor executor, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      executor.execute(
          () -> {
            try {
              result.complete(task.call());
            } catch (Throwable e) {
              result.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(
          new ChainFsException(ErrorCode.OVERLOADED, "the task queue is full or closed", e));
    }
    return result;
  }

  /** Starts an asynchronous call on {@code executor} and returns its result. */
  public static <T> CompletableFuture<T> startCall(
      Executor executor, Callable<CompletableFuture<T>> call) {
    return submit(executor, call).thenCompose(Function.identity());
  }

  /** Runs the action on {@code executor} and waits for it. */
  public static void runAndWait(Executor executor, Action action) throws IOException {
    await(
        submit(
            executor,
            () -> {
              action.run();
              return true;
            }));
  }

  /** Returns a future with the same outcome that completes on {@code loop}. */
  public static <T> CompletableFuture<T> completeOn(EventLoop loop, CompletableFuture<T> future) {
    return future.whenCompleteAsync((result, error) -> {}, loop);
  }

  public static <T> T await(CompletableFuture<T> future) throws IOException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ConfigurationException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : ChainFsException.from(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw (IOException)
          new InterruptedIOException("interrupted while waiting for a task").initCause(e);
    }
  }
}
