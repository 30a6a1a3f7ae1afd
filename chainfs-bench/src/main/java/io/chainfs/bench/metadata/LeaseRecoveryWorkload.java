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
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Takes over flushed, open files from their writers, then appends to them and verifies them. */
final class LeaseRecoveryWorkload {
  private static final int SETUP_THREAD_COUNT = 64;
  private static final int APPEND_LENGTH = 100;

  private final BackendClient client;
  private final String directory;
  private final long fileSize;
  private final ErrorLog errors;
  private int roundCount;

  LeaseRecoveryWorkload(BackendClient client, String directory, long fileSize, ErrorLog errors) {
    this.client = client;
    this.directory = directory;
    this.fileSize = fileSize;
    this.errors = errors;
  }

  /** Opens one file per element of {@code writers} and recovers all leases concurrently. */
  Report recoverFiles(List<BackendClient> writers) throws IOException, InterruptedException {
    String prefix = directory + "/open-" + roundCount++ + "-";
    List<String> paths =
        IntStream.range(0, writers.size()).mapToObj(index -> prefix + index).toList();
    Output[] outputs = new Output[paths.size()];
    Tasks.runSetup(
        paths.size(),
        SETUP_THREAD_COUNT,
        index -> outputs[index] = createOpenFile(writers.get(index), paths.get(index)));
    Report report = measureRecovery(paths);
    Tasks.runParallel(
        "verify",
        paths.size(),
        SETUP_THREAD_COUNT,
        errors,
        index -> {
          outputs[index].abort();
          appendAndVerify(paths.get(index));
        });
    return report;
  }

  private Output createOpenFile(BackendClient writer, String path) throws IOException {
    Output output = writer.create(path, BackendClient.DEFAULT_BLOCK_SIZE);
    ContentFiles.writeContent(output, new Content(path), fileSize, length -> true);
    output.flush();
    return output;
  }

  private Report measureRecovery(List<String> paths) throws InterruptedException {
    Histogram latency = Histograms.createHistogram();
    Phaser startBarrier = new Phaser(paths.size());
    LongAccumulator firstStart = new LongAccumulator(Math::min, Long.MAX_VALUE);
    LongAccumulator lastEnd = new LongAccumulator(Math::max, Long.MIN_VALUE);
    Tasks.runParallel(
        "recover",
        paths.size(),
        paths.size(),
        errors,
        index -> {
          startBarrier.arriveAndAwaitAdvance();
          long start = System.nanoTime();
          client.recoverLease(paths.get(index));
          long end = System.nanoTime();
          firstStart.accumulate(start);
          lastEnd.accumulate(end);
          synchronized (latency) {
            latency.recordValue(Histograms.toMicros(end - start));
          }
        });
    boolean complete = latency.getTotalCount() == paths.size();
    return new Report()
        .put("total_ms", complete ? (lastEnd.get() - firstStart.get()) / 1e6 : Double.NaN)
        .putPercentiles("latency_ms", latency);
  }

  private void appendAndVerify(String path) throws IOException {
    byte[] buffer = new byte[APPEND_LENGTH];
    new Content(path).fillBuffer(fileSize, buffer, buffer.length);
    try (Output output = client.append(path)) {
      output.write(buffer, buffer.length);
    }
    ContentFiles.verifyFile(client, path, fileSize + APPEND_LENGTH);
  }
}
