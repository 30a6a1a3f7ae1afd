package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.support.Tasks;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Writes a series of logs with its own client. A shared pacer thread appends the records without
 * blocking; the writer's own thread sleeps except to roll the log.
 */
final class LogWriter {
  static final int MAX_RECORD_BYTES = 600;

  private static final int MAX_PENDING_FLUSH_COUNT = 4;
  private static final double CRASH_PROBABILITY = 0.25;

  /** An abandoned log stays open for up to this long, so that faults precede its recovery. */
  private static final long MAX_RECOVERY_DELAY_MILLIS = 15_000;

  private final WorkloadContext context;
  private final FilePool files;
  private final RecordingClient client;
  private final long maxLogBytes;
  private final Semaphore rollSignal = new Semaphore(0);

  /** The pacer owns the log while this field refers to it. */
  private volatile @Nullable RecordingWriter activeLog;

  private volatile long rollLength;

  LogWriter(WorkloadContext context, FilePool files, long maxLogBytes) throws IOException {
    this.context = context;
    this.files = files;
    this.maxLogBytes = maxLogBytes;
    client = context.connectRecordingClient();
  }

  /** Runs until the workload stops. Needs calls to {@link #appendRecord} until it returns. */
  void writeLogs() throws InterruptedException {
    Thread recovery = null;
    while (!context.isStopping()) {
      RecordingWriter log = files.createFile(client, "log");
      rollLength = ThreadLocalRandom.current().nextLong(maxLogBytes);
      activeLog = log;
      rollSignal.acquire();
      if ((recovery == null || !recovery.isAlive())
          && ThreadLocalRandom.current().nextDouble() < CRASH_PROBABILITY) {
        log.abandonFile();
        recovery =
            Tasks.startTask(
                "log-recovery",
                context.getErrors(),
                () -> {
                  context.sleepRandomly(MAX_RECOVERY_DELAY_MILLIS);
                  files.recoverFile(client, log);
                });
      } else {
        files.closeFile(client, log);
      }
    }
    if (recovery != null) {
      recovery.join();
    }
  }

  /** Appends and flushes one record unless the log is stalled or rolling. Never blocks. */
  void appendRecord(byte[] buffer) {
    RecordingWriter log = activeLog;
    if (log == null || log.getPendingFlushCount() >= MAX_PENDING_FLUSH_COUNT) {
      return;
    }
    log.tryWriteBytes(buffer, 1 + ThreadLocalRandom.current().nextInt(MAX_RECORD_BYTES));
    log.flushAsync();
    if (log.getLength() >= rollLength || log.hasFailed() || context.isStopping()) {
      activeLog = null;
      rollSignal.release();
    }
  }
}
