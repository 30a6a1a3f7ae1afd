package io.chainfs.bench.wal;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.support.ContentFiles;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Window;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.HdrHistogram.Histogram;

/** Follows one writer across its files, verifies the bytes and measures their delivery latency. */
final class Follower {
  private final BackendClient client;
  private final RecordSchedule schedule;
  private final Histogram latency = Histograms.createHistogram();
  private final byte[] buffer = new byte[64 * 1024];
  private Optional<LogFile> currentFile;
  private long recordIndex;

  Follower(BackendClient client, RecordSchedule schedule, LogFile firstFile) {
    this.client = client;
    this.schedule = schedule;
    currentFile = Optional.of(firstFile);
  }

  /** Returns after the writer's last file. After an error, only releases the remaining files. */
  void run(Window window, ErrorLog errors) {
    boolean healthy = true;
    while (currentFile.isPresent()) {
      LogFile file = currentFile.get();
      healthy = healthy && errors.runTask("follow " + file.path, () -> followFile(file, window));
      file.activeFollowers.countDown();
      currentFile = file.successor.join();
    }
  }

  synchronized void addStatisticsTo(WalResult result) {
    result.followerLatency.add(latency);
  }

  private void followFile(LogFile file, Window window) throws IOException {
    long offset = 0;
    long recordOffset = file.headerLength;
    try (InputStream input = client.follow(file.path)) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        long now = System.nanoTime();
        file.content.verifyBuffer(offset, buffer, count);
        offset += count;
        while (recordOffset + schedule.getSize(recordIndex) <= offset) {
          recordLatency(window, now);
          recordOffset += schedule.getSize(recordIndex++);
        }
      }
    }
    if (!file.successor.isDone()) {
      throw new IOException("EOF at offset=" + offset + " while the file is open");
    }
    ContentFiles.checkLength(file.path, offset, file.flushedLength, file.writtenLength);
  }

  private synchronized void recordLatency(Window window, long now) {
    long dueTime = window.loadStart() + schedule.getDueOffset(recordIndex);
    if (window.contains(dueTime)) {
      latency.recordValue(Histograms.toMicros(now - dueTime));
    }
  }
}
