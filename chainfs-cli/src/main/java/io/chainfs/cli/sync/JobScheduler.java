package io.chainfs.cli.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the jobs of different paths concurrently and those of one path in order, and repeats the
 * failed ones. Thread-safe.
 */
final class JobScheduler implements Closeable {
  /** The errors that a concurrent change of either tree causes. */
  private static final Set<ErrorCode> CONFLICT_CODES =
      Set.of(
          ErrorCode.FILE_NOT_FOUND,
          ErrorCode.FILE_ALREADY_EXISTS,
          ErrorCode.FILE_TRUNCATED,
          ErrorCode.IS_A_DIRECTORY,
          ErrorCode.NOT_A_DIRECTORY,
          ErrorCode.LEASE_HELD,
          ErrorCode.LEASE_LOST,
          ErrorCode.PRECONDITION_FAILED,
          ErrorCode.STALE_STAMP);

  private static final int MAX_CONFLICT_COUNT = 8;

  /** The deferral of a job can repeat if its target is renamed or concatenated meanwhile. */
  private static final int MAX_DEFERRAL_COUNT = 4;

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(5);

  /** A job that is delayed, queued or running. Until it runs, later jobs are merged into it. */
  private static final class Task {
    Job job;

    Task(Job job) {
      this.job = job;
    }
  }

  private final IoConsumer<Job> worker;
  private final Consumer<IOException> errorReporter;
  private final boolean unlimitedRetries;
  private final Map<Job.Pool, ThreadPoolExecutor> executors = new EnumMap<>(Job.Pool.class);
  private final Set<Task> unfinishedTasks = new HashSet<>();
  private final Map<String, Task> delayedTasks = new HashMap<>();
  private final Map<String, Task> queuedTasks = new HashMap<>();
  private final NavigableMap<String, Task> runningTasks = new TreeMap<>();
  private final NavigableMap<String, CompletableFuture<Void>> lastCompletions = new TreeMap<>();
  private final Map<String, Integer> failureCounts = new HashMap<>();
  private final Set<String> reportedPaths = new HashSet<>();
  private final Map<String, PendingConcatException> deferredPaths = new TreeMap<>();
  private @Nullable Throwable fatalError;
  private boolean closed;

  JobScheduler(
      IoConsumer<Job> worker, Consumer<IOException> errorReporter, boolean unlimitedRetries) {
    this.worker = worker;
    this.errorReporter = errorReporter;
    this.unlimitedRetries = unlimitedRetries;
    for (Job.Pool pool : Job.Pool.values()) {
      executors.put(
          pool,
          new ThreadPoolExecutor(
              pool.threadCount, pool.threadCount, 0, NANOSECONDS, new LinkedBlockingQueue<>()));
    }
  }

  synchronized void submit(Job job) {
    Task queued = queuedTasks.get(job.path());
    if (queued != null && job.previousPath() == null) {
      queued.job = queued.job.merge(job);
      return;
    }
    Task task = new Task(job);
    unfinishedTasks.add(task);
    // A rename is ordered with the jobs of both paths.
    List<String> paths =
        job.previousPath() == null ? List.of(job.path()) : List.of(job.path(), job.previousPath());
    paths.forEach(queuedTasks::remove);
    queuedTasks.put(job.path(), task);
    CompletableFuture<?>[] predecessors =
        paths.stream()
            .flatMap(path -> Stream.ofNullable(lastCompletions.get(path)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture<Void> completion = new CompletableFuture<>();
    paths.forEach(path -> lastCompletions.put(path, completion));
    CompletableFuture.allOf(predecessors)
        .thenRunAsync(() -> runTask(task, paths, completion), executors.get(job.pool()));
  }

  synchronized void submitAfter(Duration delay, Job job) {
    Task delayed = delayedTasks.get(job.path());
    if (delayed != null) {
      delayed.job = delayed.job.merge(job);
      return;
    }
    Task task = new Task(job);
    unfinishedTasks.add(task);
    delayedTasks.put(job.path(), task);
    CompletableFuture.delayedExecutor(delay.toNanos(), NANOSECONDS, Runnable::run)
        .execute(() -> submitDelayedTask(task));
  }

  /** Returns whether a job below {@code path} is queued or running. */
  synchronized boolean hasJobsBelow(String path) {
    String next = lastCompletions.ceilingKey(path + "/");
    return next != null && next.startsWith(path + "/");
  }

  synchronized List<String> listRunningPathsBelow(String path) {
    // '0' follows '/'.
    return List.copyOf(runningTasks.subMap(path + "/", path + "0").keySet());
  }

  /** Returns the {@link Job#changeNanos} of the running job of {@code path}. */
  synchronized long getChangeNanos(String path) {
    return requireNonNull(runningTasks.get(path)).job.changeNanos();
  }

  /** Makes the running job of {@code path}, and its retries, cover the changes since then. */
  synchronized void addChange(String path, long changeNanos) {
    Task task = requireNonNull(runningTasks.get(path));
    task.job = task.job.merge(new Job(path, task.job.pool(), false, changeNanos, null));
  }

  /** Returns whether jobs wait for a thread of {@link Job.Pool#SCAN}. */
  boolean isScanning() {
    return !requireNonNull(executors.get(Job.Pool.SCAN)).getQueue().isEmpty();
  }

  /** Returns the earliest {@link Job#changeNanos} of the unfinished jobs. */
  synchronized long findOldestChangeNanos() {
    return unfinishedTasks.stream()
        .mapToLong(task -> task.job.changeNanos())
        .min()
        .orElse(Job.NO_CHANGE);
  }

  /**
   * Without {@code unlimitedRetries}, repeats the jobs that wait for a concat's target, after a job
   * of that target. Reports those that still wait.
   */
  void finishDeferredJobs() throws IOException {
    for (int round = 0; round < MAX_DEFERRAL_COUNT; round++) {
      List<String> paths = submitConcatTargets();
      awaitIdle();
      paths.forEach(path -> submit(new Job(path, Job.Pool.SCAN, Job.NO_CHANGE)));
      awaitIdle();
    }
    synchronized (this) {
      deferredPaths.forEach(this::reportFailure);
    }
  }

  /** Returns the deferred paths. */
  private synchronized List<String> submitConcatTargets() {
    for (PendingConcatException deferral : List.copyOf(deferredPaths.values())) {
      if (deferral.targetPath != null && !reportedPaths.contains(deferral.targetPath)) {
        submit(new Job(deferral.targetPath, Job.Pool.SCAN, Job.NO_CHANGE));
      }
    }
    return List.copyOf(deferredPaths.keySet());
  }

  /** Returns the number of paths that have not succeeded since their reported error. */
  synchronized int getFailedPathCount() {
    return reportedPaths.size();
  }

  synchronized void awaitIdle() throws IOException {
    try {
      while (fatalError == null && !unfinishedTasks.isEmpty()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the sync");
    }
    throwFatalError();
  }

  synchronized void throwFatalError() throws IOException {
    if (fatalError instanceof IOException error) {
      throw error;
    }
    if (fatalError != null) {
      throw new IllegalStateException(fatalError);
    }
  }

  /** Starts no further job. */
  @Override
  public synchronized void close() {
    closed = true;
    executors.values().forEach(ExecutorService::shutdown);
  }

  private synchronized void submitDelayedTask(Task task) {
    delayedTasks.remove(task.job.path());
    unfinishedTasks.remove(task);
    submit(task.job);
  }

  private void runTask(Task task, List<String> paths, CompletableFuture<Void> completion) {
    Job job;
    synchronized (this) {
      if (closed || fatalError != null) {
        return;
      }
      job = task.job;
      queuedTasks.remove(job.path(), task);
      runningTasks.put(job.path(), task);
    }
    Throwable failure = null;
    try {
      worker.accept(job);
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
    }
    synchronized (this) {
      deferredPaths.remove(job.path());
      if (failure == null) {
        failureCounts.remove(job.path());
        reportedPaths.remove(job.path());
      } else if (!closed) {
        handleFailure(task.job, failure);
      }
      runningTasks.remove(job.path());
      paths.forEach(path -> lastCompletions.remove(path, completion));
      unfinishedTasks.remove(task);
      if (unfinishedTasks.isEmpty() || fatalError != null) {
        notifyAll();
      }
    }
    completion.complete(null);
  }

  private void reportFailure(String path, IOException error) {
    if (reportedPaths.add(path)) {
      errorReporter.accept(error);
    }
  }

  private void handleFailure(Job job, Throwable failure) {
    ErrorCode code = failure instanceof ChainFsException error ? error.getCode() : null;
    boolean outage = failure instanceof UnavailableException && code != ErrorCode.BLOCK_UNAVAILABLE;
    if (!(failure instanceof IOException error)
        || error instanceof SourceHistory.UnconfirmedException
        || (outage && !unlimitedRetries)) {
      fatalError = fatalError == null ? failure : fatalError;
      return;
    }
    if (error instanceof PendingConcatException deferral && !unlimitedRetries) {
      deferredPaths.put(job.path(), deferral);
      return;
    }
    int failureCount = failureCounts.merge(job.path(), 1, Integer::sum);
    boolean transientConflict =
        code != null && CONFLICT_CODES.contains(code) && failureCount < MAX_CONFLICT_COUNT;
    // The target's own job reports why a concat is pending.
    if (!transientConflict && !(error instanceof PendingConcatException)) {
      reportFailure(job.path(), error);
    }
    if (transientConflict || unlimitedRetries) {
      Duration backoff = MIN_RETRY_DELAY.multipliedBy(1L << Math.min(failureCount, 16));
      // Another sync has taken the file. Taking it back at once would stall both.
      boolean maximal = code == ErrorCode.LEASE_LOST || backoff.compareTo(MAX_RETRY_DELAY) > 0;
      long changeNanos = Math.min(job.changeNanos(), System.nanoTime());
      submitAfter(
          maximal ? MAX_RETRY_DELAY : backoff,
          new Job(job.path(), job.pool(), job.recursive(), changeNanos, null));
    }
  }
}
