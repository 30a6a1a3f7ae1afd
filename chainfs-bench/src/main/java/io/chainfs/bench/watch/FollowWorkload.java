package io.chainfs.bench.watch;

import io.chainfs.bench.support.Content;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.support.Tasks;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.DirectoryFollower;
import io.chainfs.client.DirectoryPosition;
import io.chainfs.client.LogUpdate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Flushes records to uneven logs at a fixed rate, while one consumer follows their directory. */
record FollowWorkload(ChainFsClient writer, ChainFsClient consumer, String root, ErrorLog errors) {
  private static final int RECORD_BYTES = 300;
  private static final int SETUP_THREAD_COUNT = 64;
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(60);

  /** The first record precedes the schedule. */
  private static final class Log {
    final ChainFsOutputStream output;
    final Content content;
    final List<Integer> recordIndexes = new ArrayList<>();
    long receivedLength;

    Log(ChainFsClient client, String path) throws IOException {
      output = client.create(path);
      content = new Content(path);
      writeRecord();
      output.flush();
    }

    void writeRecord() throws IOException {
      byte[] record = new byte[RECORD_BYTES];
      content.fillBuffer(output.getLength(), record, RECORD_BYTES);
      output.write(record);
    }
  }

  Report measureLag(int logCount, Supplier<Schedule> scheduleFactory)
      throws IOException, InterruptedException {
    Log[] logs = new Log[logCount];
    Tasks.runSetup(
        logCount, SETUP_THREAD_COUNT, index -> logs[index] = new Log(writer, root + "/" + index));
    Schedule schedule = scheduleFactory.get();
    Log[] recordLogs = new Log[schedule.totalCount()];
    Random random = new Random(logCount);
    for (int index = 0; index < recordLogs.length; index++) {
      // An eighth of the logs gets half of the records.
      recordLogs[index] = logs[(int) (Math.pow(random.nextDouble(), 3) * logCount)];
      recordLogs[index].recordIndexes.add(index);
    }
    long[] deliveryNanos = new long[recordLogs.length];
    long[] flushNanos = new long[recordLogs.length];
    Thread follower = Tasks.startTask("follow", errors, () -> receiveRecords(logs, deliveryNanos));
    List<CompletableFuture<?>> flushes = new ArrayList<>();
    for (Log log : recordLogs) {
      int index = flushes.size();
      schedule.waitUntilDue(index);
      log.writeRecord();
      flushes.add(log.output.flushAsync().thenRun(() -> flushNanos[index] = System.nanoTime()));
    }
    errors.runTask("flush", () -> flushes.forEach(CompletableFuture::join));
    Tasks.joinThreads(List.of(follower), System.nanoTime() + 2 * UPDATE_TIMEOUT.toNanos(), errors);
    Tasks.runSetup(logCount, SETUP_THREAD_COUNT, index -> logs[index].output.close());
    return new Report()
        .put("logs", logCount)
        .putPercentiles(
            "flush_latency_ms",
            schedule.recordLatencies(
                Histograms.createHistogram(), schedule::getDueNanos, flushNanos))
        .putPercentiles(
            "delivery_lag_ms",
            schedule.recordLatencies(
                Histograms.createHistogram(), index -> flushNanos[index], deliveryNanos));
  }

  /** Fails unless each byte arrives once and in order. */
  private void receiveRecords(Log[] logs, long[] deliveryNanos) throws IOException {
    Map<Long, Log> logsByFileId = new HashMap<>();
    for (Log log : logs) {
      logsByFileId.put(log.output.getFileId(), log);
    }
    long remainingBytes = (long) RECORD_BYTES * (logs.length + deliveryNanos.length);
    try (DirectoryFollower follower = consumer.followDirectory(root, new DirectoryPosition())) {
      long progressNanos = System.nanoTime();
      while (remainingBytes > 0) {
        for (LogUpdate update : follower.poll(UPDATE_TIMEOUT)) {
          Log log = logsByFileId.get(update.fileId());
          if (update.type() == LogUpdate.Type.DATA && log != null) {
            remainingBytes -= receiveData(log, update, deliveryNanos);
            progressNanos = System.nanoTime();
          }
        }
        if (System.nanoTime() - progressNanos > UPDATE_TIMEOUT.toNanos()) {
          throw new IOException(remainingBytes + " bytes of " + root + " are missing");
        }
      }
    }
  }

  private static int receiveData(Log log, LogUpdate update, long[] deliveryNanos)
      throws IOException {
    byte[] data = new byte[update.data().remaining()];
    update.data().get(data);
    log.content.verifyBuffer(log.receivedLength, data, data.length);
    long previousCount = log.receivedLength / RECORD_BYTES;
    log.receivedLength += data.length;
    for (long count = Math.max(1, previousCount);
        count < log.receivedLength / RECORD_BYTES;
        count++) {
      deliveryNanos[log.recordIndexes.get((int) count - 1)] = System.nanoTime();
    }
    return data.length;
  }
}
