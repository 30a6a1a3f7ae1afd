package io.chainfs.cli.support;

import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs a bounded number of tasks on different files at once, so that their round trips overlap. */
public final class TaskQueue implements Closeable {
  /** The work on one file. */
  public interface Task {
    void runTask() throws IOException;
  }

  private final int totalPermitCount;
  private final Consumer<IOException> errorReporter;
  private final ThreadPoolExecutor executor;
  private final Semaphore permits;
  private final CompletableFuture<Void> fatalFailure = new CompletableFuture<>();

  /** {@code errorReporter} gets the errors that affect only one task, on that task's thread. */
  public TaskQueue(int totalPermitCount, Consumer<IOException> errorReporter) {
    this(totalPermitCount, errorReporter, Executors.defaultThreadFactory());
  }

  TaskQueue(
      int totalPermitCount, Consumer<IOException> errorReporter, ThreadFactory threadFactory) {
    executor =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            threadFactory,
            new ThreadPoolExecutor.CallerRunsPolicy());
    this.totalPermitCount = totalPermitCount;
    this.errorReporter = errorReporter;
    permits = new Semaphore(totalPermitCount);
  }

  /**
   * Blocks until {@code permitCount} permits are free, and starts {@code task}.
   *
   * @throws IOException if an earlier task timed out, because this one would too
   */
  public void submit(int permitCount, Task task) throws IOException {
    throwFatalFailure();
    permits.acquireUninterruptibly(permitCount);
    try {
      executor.execute(() -> runTask(task, permitCount));
    } catch (OutOfMemoryError e) {
      // The process has reached its thread limit. Half remains for the client and the shutdown
      // hooks.
      executor.setMaximumPoolSize(Math.max(1, executor.getPoolSize() / 2));
      runTask(task, permitCount);
    }
  }

  /** Waits for the running tasks. */
  @Override
  public void close() throws IOException {
    executor.shutdown();
    permits.acquireUninterruptibly(totalPermitCount);
    throwFatalFailure();
  }

  private void runTask(Task task, int permitCount) {
    try {
      if (!fatalFailure.isDone()) {
        task.runTask();
      }
    } catch (UnavailableException e) {
      if (e.getCode() == ErrorCode.BLOCK_UNAVAILABLE) {
        errorReporter.accept(e);
      } else {
        fatalFailure.completeExceptionally(e);
      }
    } catch (InterruptedIOException | RuntimeException | Error e) {
      fatalFailure.completeExceptionally(e);
    } catch (IOException e) {
      errorReporter.accept(e);
    } finally {
      permits.release(permitCount);
    }
  }

  private void throwFatalFailure() throws IOException {
    try {
      fatalFailure.getNow(null);
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw new IOException(cause.getMessage(), cause);
      }
      throw e;
    }
  }
}
