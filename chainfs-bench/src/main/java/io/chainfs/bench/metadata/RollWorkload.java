package io.chainfs.bench.metadata;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.backend.BackendClient.Output;
import io.chainfs.bench.support.Content;
import io.chainfs.bench.support.ContentFiles;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.support.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;

/**
 * Bursts in which all logs are closed, renamed and created again, beside open-loop reads of a small
 * file. Latencies count from the time at which an operation was due.
 */
final class RollWorkload {
  private static final int SETUP_THREAD_COUNT = 64;
  private static final int READER_COUNT = 64;
  private static final long READ_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
  private static final long START_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private final BackendClient reader;
  private final List<BackendClient> writers;
  private final String directory;
  private final long fileSize;
  private final ErrorLog errors;
  private final Output[] outputs;
  private volatile long dueNanos;

  RollWorkload(
      BackendClient reader,
      List<BackendClient> writers,
      String directory,
      long fileSize,
      ErrorLog errors) {
    this.reader = reader;
    this.writers = writers;
    this.directory = directory;
    this.fileSize = fileSize;
    this.errors = errors;
    outputs = new Output[writers.size()];
  }

  /** Returns a report for each burst, and verifies all rolled files. */
  List<Report> measureBursts(int burstCount) throws IOException, InterruptedException {
    ContentFiles.writeFile(
        reader, getSmallFilePath(), BackendClient.DEFAULT_BLOCK_SIZE, fileSize, length -> true);
    Tasks.runSetup(outputs.length, SETUP_THREAD_COUNT, this::createLog);
    List<Report> reports = new ArrayList<>();
    while (reports.size() < burstCount && errors.getCount() == 0) {
      int burstIndex = reports.size();
      Tasks.runSetup(outputs.length, SETUP_THREAD_COUNT, index -> flushRecord(index, burstIndex));
      reports.add(measureBurst(burstIndex));
    }
    Tasks.runParallel(
        "verify",
        outputs.length,
        SETUP_THREAD_COUNT,
        errors,
        index -> {
          outputs[index].close();
          for (int burstIndex = 0; burstIndex < reports.size(); burstIndex++) {
            ContentFiles.verifyFile(reader, getRolledPath(index, burstIndex), fileSize);
          }
        });
    return reports;
  }

  private Report measureBurst(int burstIndex) throws InterruptedException {
    Histogram closeLatency = Histograms.createHistogram();
    Histogram rollLatency = Histograms.createHistogram();
    Histogram readLatency = Histograms.createHistogram();
    AtomicInteger pendingCount = new AtomicInteger(outputs.length);
    int threadCount = outputs.length + READER_COUNT;
    Phaser barrier =
        new Phaser(threadCount) {
          @Override
          protected boolean onAdvance(int phase, int partyCount) {
            dueNanos = System.nanoTime() + START_DELAY_NANOS;
            return false;
          }
        };
    Tasks.runParallel(
        "roll",
        threadCount,
        threadCount,
        errors,
        index -> {
          barrier.arriveAndAwaitAdvance();
          try {
            if (index < outputs.length) {
              measureCall(
                  dueNanos,
                  rollLatency,
                  () -> rollLog(index, burstIndex, pendingCount, closeLatency));
            } else {
              readDuringBurst(index - outputs.length, pendingCount, readLatency);
            }
          } finally {
            // Exiting threads would compete with the rest of the burst.
            barrier.arriveAndAwaitAdvance();
          }
        });
    return new Report()
        .putPercentiles("latency_ms", rollLatency)
        .putPercentiles("close_latency_ms", closeLatency)
        .putPercentiles("read_latency_ms", readLatency);
  }

  private void rollLog(
      int index, int burstIndex, AtomicInteger pendingCount, Histogram closeLatency)
      throws IOException, InterruptedException {
    try {
      measureCall(dueNanos, closeLatency, outputs[index]::close);
      writers.get(index).rename(getLogPath(index), getRolledPath(index, burstIndex));
      createLog(index);
    } finally {
      pendingCount.decrementAndGet();
    }
  }

  private void readDuringBurst(int readerIndex, AtomicInteger pendingCount, Histogram latency)
      throws IOException, InterruptedException {
    for (long readIndex = readerIndex; ; readIndex += READER_COUNT) {
      long readDueNanos = dueNanos + readIndex * READ_INTERVAL_NANOS;
      Tasks.sleepUntil(readDueNanos);
      if (pendingCount.get() == 0) {
        return;
      }
      measureCall(
          readDueNanos,
          latency,
          () -> ContentFiles.verifyFile(reader, getSmallFilePath(), fileSize));
    }
  }

  private static void measureCall(long startNanos, Histogram latency, Tasks.Task call)
      throws IOException, InterruptedException {
    Tasks.sleepUntil(startNanos);
    call.run();
    int micros = Histograms.toMicros(System.nanoTime() - startNanos);
    synchronized (latency) {
      latency.recordValue(micros);
    }
  }

  private void createLog(int index) throws IOException {
    outputs[index] = writers.get(index).create(getLogPath(index), BackendClient.DEFAULT_BLOCK_SIZE);
  }

  private void flushRecord(int index, int burstIndex) throws IOException {
    Content content = new Content(getRolledPath(index, burstIndex));
    ContentFiles.writeContent(outputs[index], content, fileSize, length -> true);
    outputs[index].flush();
  }

  private String getSmallFilePath() {
    return directory + "/small-file";
  }

  private String getLogPath(int index) {
    return directory + "/log-" + index;
  }

  private String getRolledPath(int index, int burstIndex) {
    return getLogPath(index) + "." + burstIndex;
  }
}
