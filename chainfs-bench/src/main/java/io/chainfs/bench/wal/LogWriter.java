package io.chainfs.bench.wal;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.explain.SlowFlushes;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One open-loop log writer with at most one outstanding flush. A batch consists of all records that
 * are due when it starts.
 *
 * <p>One thread at a time alternates {@link #writeBatch} and {@link #completeBatch}. The monitor is
 * uncontended except for a log roll or a timeout, and is never held during I/O.
 */
final class LogWriter {
  /** After a stall, the buffer of every writer has this size. */
  private static final int MAX_BUFFER_SIZE = 16 * 1024;

  private final RecordSchedule schedule;
  private final WriterStatistics statistics;
  private final ErrorLog errors;
  private final long slowFlushNanos;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private Window window = new Window(0, 0, 0);
  private LogFile file;
  private @Nullable LogFile nextFile;
  private byte[] buffer = new byte[1024];
  private long flushedRecordCount;
  private long writtenRecordCount;
  private long batchStart;
  private long previousBatchEnd = Long.MIN_VALUE;

  LogWriter(
      RecordSchedule schedule,
      LogFile file,
      WriterStatistics statistics,
      ErrorLog errors,
      long slowFlushNanos) {
    this.slowFlushNanos = slowFlushNanos;
    this.schedule = schedule;
    this.file = file;
    this.statistics = statistics;
    this.errors = errors;
  }

  /** Anchors the schedule. Stops the writer if none of its records is due before the end. */
  synchronized void start(Window runWindow) {
    window = runWindow;
    stopIfFinished();
  }

  boolean isStopped() {
    return stopSignal.getCount() == 0;
  }

  /** Returns the due time of the first record that has not been written. */
  long getNextDueTime() {
    return getDueTime(writtenRecordCount);
  }

  /** Runs the whole schedule on the calling thread, with blocking flushes. */
  void runBlocking() {
    try {
      while (!isStopped()) {
        Tasks.sleepUntil(getNextDueTime());
        writeBatch(System.nanoTime()).flush();
        completeBatch(System.nanoTime());
      }
    } catch (IOException | InterruptedException | RuntimeException error) {
      fail(error);
    }
  }

  /** Writes the records that are due at {@code now} and returns the output to flush. */
  BackendClient.Output writeBatch(long now) throws IOException {
    long length = beginBatch(now);
    if (length > buffer.length && buffer.length < MAX_BUFFER_SIZE) {
      buffer = new byte[(int) Math.min(MAX_BUFFER_SIZE, 2 * length)];
    }
    file.appendContent(length, buffer);
    return file.output;
  }

  /** Records that the flush of the current batch returned at {@code now}. */
  synchronized void completeBatch(long now) {
    if (isStopped()) {
      return;
    }
    statistics.addFlushCall(window, batchStart, now);
    recordIfSlow(now);
    statistics.addThroughput(
        window,
        now,
        writtenRecordCount - flushedRecordCount,
        file.writtenLength - file.flushedLength);
    for (; flushedRecordCount < writtenRecordCount; flushedRecordCount++) {
      statistics.addRecord(window, getDueTime(flushedRecordCount), now);
    }
    file.flushedLength = file.writtenLength;
    stopIfFinished();
  }

  /** Stops the writer. Each unflushed record counts with its current age, a lower bound. */
  synchronized void fail(Throwable error) {
    if (isStopped()) {
      return;
    }
    errors.addError("write " + file.path, error);
    long now = System.nanoTime();
    if (writtenRecordCount > flushedRecordCount) {
      statistics.addFlushCall(window, batchStart, now);
    }
    for (long index = flushedRecordCount; isDue(index, now); index++) {
      statistics.addRecord(window, getDueTime(index), now);
    }
    stop();
  }

  /** Waits for the end of the schedule, and fails the writer if it is blocked at the deadline. */
  void awaitStop(long deadline) throws InterruptedException {
    if (!stopSignal.await(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      fail(new TimeoutException("the flush is still blocked at the drain timeout"));
    }
  }

  /**
   * Makes the writer switch to {@code replacement} before its next batch, or when it stops. Returns
   * false if it has already stopped.
   */
  synchronized boolean offerNextFile(LogFile replacement) {
    if (isStopped()) {
      return false;
    }
    nextFile = replacement;
    return true;
  }

  synchronized LogFile getFile() {
    return file;
  }

  synchronized void addStatisticsTo(WalResult result) {
    statistics.addTo(result);
  }

  /** Returns the length of the batch in bytes. */
  private synchronized long beginBatch(long now) throws IOException {
    if (isStopped()) {
      throw new IOException("the writer has stopped");
    }
    switchFile();
    batchStart = now;
    long length = 0;
    while (isDue(writtenRecordCount, now)) {
      length += schedule.getSize(writtenRecordCount++);
    }
    return length;
  }

  private void recordIfSlow(long now) {
    long readyTime = Math.max(previousBatchEnd, getDueTime(flushedRecordCount));
    previousBatchEnd = now;
    if (now - readyTime > slowFlushNanos && window.contains(readyTime)) {
      file.slowFlushes.addFlush(
          new SlowFlushes.Flush(
              readyTime,
              batchStart,
              now,
              file.flushedLength,
              file.writtenLength,
              file.flushedLength == file.headerLength));
    }
  }

  private void switchFile() {
    LogFile replacement = nextFile;
    if (replacement != null) {
      LogFile previous = file;
      file = replacement;
      nextFile = null;
      previous.successor.complete(Optional.of(replacement));
    }
  }

  private void stopIfFinished() {
    if (getNextDueTime() >= window.end()) {
      stop();
    }
  }

  private void stop() {
    switchFile();
    file.successor.complete(Optional.empty());
    stopSignal.countDown();
  }

  private boolean isDue(long recordIndex, long now) {
    return getDueTime(recordIndex) <= Math.min(now, window.end() - 1);
  }

  private long getDueTime(long recordIndex) {
    return window.loadStart() + schedule.getDueOffset(recordIndex);
  }
}
