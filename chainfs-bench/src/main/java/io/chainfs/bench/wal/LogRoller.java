package io.chainfs.bench.wal;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Rolls logs in the background: creates the next file, lets the writer switch between two flushes,
 * and retires the previous file. A writer has at most two files at a time.
 */
final class LogRoller {
  private static final int CREATE_THREAD_COUNT = 256;
  private static final int RETIRE_THREAD_COUNT = 32;
  private static final int WARM_UP_ROLL_COUNT = 32;

  private final WalOptions options;
  private final LogFiles files;
  private final Window window;
  private final ErrorLog errors;
  private final LongAdder rollCount = new LongAdder();
  private final ExecutorService retireExecutor =
      Executors.newFixedThreadPool(RETIRE_THREAD_COUNT, Tasks.createDaemonFactory("retire"));

  /** Discards the rolls that are scheduled after shutdown. */
  private final ScheduledThreadPoolExecutor createExecutor =
      new ScheduledThreadPoolExecutor(
          CREATE_THREAD_COUNT,
          Tasks.createDaemonFactory("roll"),
          new ThreadPoolExecutor.DiscardPolicy());

  LogRoller(WalOptions options, LogFiles files, Window window, ErrorLog errors) {
    this.options = options;
    this.files = files;
    this.window = window;
    this.errors = errors;
  }

  /**
   * A JVM's first roll deoptimizes its flush path, so the warm-up's first quarter includes some.
   */
  void scheduleWarmUp(BackendClient client, int writerIndex) {
    if (writerIndex < WARM_UP_ROLL_COUNT
        && !options.warmup.isZero()
        && !options.rollInterval.isZero()) {
      long time =
          window.loadStart() + options.warmup.toNanos() / 4 * writerIndex / WARM_UP_ROLL_COUNT;
      createExecutor.schedule(
          () -> errors.runTask("warm-up roll", () -> files.cycleWarmUpFile(client, writerIndex)),
          time - System.nanoTime(),
          TimeUnit.NANOSECONDS);
    }
  }

  /** Schedules the switch of a writer to its file number {@code generation}. */
  void scheduleRoll(LogWriter writer, BackendClient client, int writerIndex, int generation) {
    double phase =
        options.rollSimultaneously ? 0 : (double) writerIndex / options.writerCount - 0.5;
    long time = window.loadStart() + (long) ((generation + phase) * options.rollInterval.toNanos());
    if (!options.rollInterval.isZero() && time < window.end()) {
      createExecutor.schedule(
          () -> errors.runTask("roll", () -> rollLog(writer, client, writerIndex, generation)),
          time - System.nanoTime(),
          TimeUnit.NANOSECONDS);
    }
  }

  /** Waits for the rolls in progress and returns the roll count. All writers must have stopped. */
  long awaitRolls() throws InterruptedException {
    awaitTermination(createExecutor);
    awaitTermination(retireExecutor);
    return rollCount.sum();
  }

  private void rollLog(LogWriter writer, BackendClient client, int writerIndex, int generation)
      throws IOException {
    LogFile previous = writer.getFile();
    LogFile next = files.createFile(client, writerIndex, generation);
    if (!writer.offerNextFile(next)) {
      files.discardFile(next);
      return;
    }
    previous.successor.thenRunAsync(
        () -> {
          errors.runTask("verify", () -> files.retireFile(previous));
          rollCount.increment();
          scheduleRoll(writer, client, writerIndex, generation + 1);
        },
        retireExecutor);
  }

  private static void awaitTermination(ExecutorService executor) throws InterruptedException {
    executor.shutdown();
    executor.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
  }
}
