package io.chainfs.cli.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.chainfs.client.ChainFsInputStream;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the small increments of open logs as they are flushed, without a thread per log. Anything
 * else, such as an error, a close or a burst, stops a log and becomes a job. Only the running job
 * of a path may add or remove its log.
 */
final class OpenLogs {
  private static final int MAX_INCREMENT_BYTES = 1 << 20;
  private static final int MAX_BUFFERED_BYTES = 64 << 20;

  /** A poll also times out if the source is unreachable, which only a job finds out. */
  private static final long MIN_IDLE_MILLIS = 10_000;

  private static final long MAX_IDLE_MILLIS = 30_000;

  /** Many logs pause between their increments, so that together they flush 5,000 times a second. */
  private static final long PAUSE_MICROS_PER_LOG = 200;

  private static final long MAX_PAUSE_MICROS = 400_000;

  private final NavigableMap<String, Log> logs = new ConcurrentSkipListMap<>();
  private final AtomicInteger logCount = new AtomicInteger();
  private final Semaphore bufferPermits = new Semaphore(MAX_BUFFERED_BYTES);
  private final Consumer<Job> jobSubmitter;

  OpenLogs(Consumer<Job> jobSubmitter) {
    this.jobSubmitter = jobSubmitter;
  }

  /** Takes the ownership of {@code input}, whose opening started at {@code openNanos}. */
  void startLog(String path, FileCopy copy, ChainFsInputStream input, long openNanos) {
    Log log = new Log(path, copy, input, openNanos);
    logs.put(path, log);
    logCount.incrementAndGet();
    log.awaitIncrement();
  }

  Optional<FileCopy> findCopy(String path) {
    return Optional.ofNullable(logs.get(path)).map(log -> log.copy);
  }

  /** Returns the earliest time of a flush that the log of {@code path} may lack. */
  long getChangeNanos(String path) {
    Log log = logs.get(path);
    return log == null ? Job.NO_CHANGE : log.getChangeNanos();
  }

  /** Returns once the log no longer uses its copy, which stays open. */
  void stopLog(String path) {
    Log log = logs.get(path);
    if (log != null) {
      log.stop();
      logs.remove(path);
      logCount.decrementAndGet();
    }
  }

  List<String> listPathsBelow(String path) {
    // '0' follows '/'.
    return List.copyOf(logs.subMap(path + "/", path + "0").keySet());
  }

  int getLogCount() {
    return logCount.get();
  }

  /** Returns the earliest time of a flush in the source that the destination may lack. */
  long findOldestChangeNanos() {
    return logs.values().stream().mapToLong(Log::getChangeNanos).min().orElse(Job.NO_CHANGE);
  }

  private final class Log {
    final String path;
    final FileCopy copy;
    final ChainFsInputStream input;
    private final long openNanos;
    private final long startNanos = System.nanoTime();
    private CompletableFuture<?> increment = completedFuture(null);
    private boolean stopped;

    Log(String path, FileCopy copy, ChainFsInputStream input, long openNanos) {
      this.path = path;
      this.copy = copy;
      this.input = input;
      this.openNanos = openNanos;
    }

    /** The log awaits an offset only after it has flushed the copy up to that offset. */
    long getChangeNanos() {
      long caughtUpNanos = System.nanoTime() - input.getFollowerLag().toNanos();
      // Until a poll has answered, the stream counts from the end of its opening.
      return caughtUpNanos > startNanos ? caughtUpNanos : openNanos;
    }

    synchronized void awaitIncrement() {
      if (!stopped) {
        long idleMillis = ThreadLocalRandom.current().nextLong(MIN_IDLE_MILLIS, MAX_IDLE_MILLIS);
        input
            .awaitDataAsync(copy.getLength(), Duration.ofMillis(idleMillis))
            .whenComplete(this::copyIncrement);
      }
    }

    private synchronized void copyIncrement(@Nullable Long length, @Nullable Throwable error) {
      if (stopped) {
        return;
      }
      long missingBytes = length == null ? 0 : length - copy.getLength();
      if (missingBytes <= 0
          || missingBytes > MAX_INCREMENT_BYTES
          || !bufferPermits.tryAcquire((int) missingBytes)) {
        submitJob();
        return;
      }
      increment = copy.copyBytesAsync(input, (int) missingBytes);
      increment.whenComplete(
          (flushed, copyError) -> {
            bufferPermits.release((int) missingBytes);
            if (copyError == null) {
              long pauseMicros = Math.min(MAX_PAUSE_MICROS, PAUSE_MICROS_PER_LOG * getLogCount());
              CompletableFuture.delayedExecutor(pauseMicros, MICROSECONDS, Runnable::run)
                  .execute(this::awaitIncrement);
            } else {
              submitJob();
            }
          });
    }

    private void submitJob() {
      jobSubmitter.accept(new Job(path, Job.Pool.LIVE, getChangeNanos()));
    }

    void stop() {
      CompletableFuture<?> lastIncrement;
      synchronized (this) {
        stopped = true;
        lastIncrement = increment;
      }
      input.close();
      // A failed write also fails the job's next use of the copy.
      lastIncrement.handle((flushed, error) -> true).join();
    }
  }
}
