package io.chainfs.bench.stream;

import static io.chainfs.bench.support.OptionValues.checkRange;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.support.ClientPool;
import io.chainfs.bench.support.ClosedLoop;
import io.chainfs.bench.support.Content;
import io.chainfs.bench.support.ContentFiles;
import io.chainfs.bench.support.CpuMeter;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.OptionValues.DurationConverter;
import io.chainfs.bench.support.OptionValues.SizeConverter;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import io.chainfs.bench.workload.Target;
import io.chainfs.bench.workload.WorkloadCommand;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench stream}. */
@Command(
    name = "stream",
    description = "Write large files, read them sequentially, then read at random positions.",
    footerHeading = "%nExample:%n",
    footer = "  chainfs bench stream --storage-nodes 12 --streams 4")
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
public final class StreamCommand extends WorkloadCommand {
  @Option(
      names = "--streams",
      paramLabel = "COUNT",
      defaultValue = "1",
      description = "Concurrent streams, each with its own client and file.")
  private int streamCount;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      defaultValue = "2GiB",
      converter = SizeConverter.class,
      description = "Size of each file.")
  private long fileSize;

  @Option(
      names = "--warmup-size",
      paramLabel = "SIZE",
      defaultValue = "512MiB",
      converter = SizeConverter.class,
      description =
          "Bytes that each stream writes and reads before the measurement, at most --size.")
  private long warmupSize;

  @Option(
      names = "--block-size",
      paramLabel = "SIZE",
      defaultValue = "0B",
      converter = SizeConverter.class,
      description = "Block size of the files; 0B selects the cluster's.")
  private long blockSize;

  @Option(
      names = "--read-delay",
      paramLabel = "DURATION",
      defaultValue = "0s",
      converter = DurationConverter.class,
      description = "Delay between writing and reading, in which the page cache can be dropped.")
  private Duration readDelay;

  @Option(
      names = "--positioned-duration",
      paramLabel = "DURATION",
      defaultValue = "5s",
      converter = DurationConverter.class,
      description = "Length of the positioned read measurement; 0s skips it.")
  private Duration positionedDuration;

  @Option(
      names = "--positioned-size",
      paramLabel = "SIZE",
      defaultValue = "4KiB",
      converter = SizeConverter.class,
      description = "Size of a positioned read.")
  private long positionedSize;

  @Option(
      names = "--positioned-threads",
      paramLabel = "COUNT",
      defaultValue = "16",
      description = "Threads that issue positioned reads.")
  private int positionedThreadCount;

  private final ErrorLog errors = new ErrorLog();

  @Override
  protected void validateOptions() {
    checkRange("--streams", streamCount, 1, 1024);
    checkRange("--size", fileSize, 1, 1L << 40);
    checkRange("--positioned-threads", positionedThreadCount, 1, 4096);
    if (!positionedDuration.isZero()) {
      checkRange("--positioned-size", positionedSize, 1, Math.min(fileSize, 64 << 20));
    }
  }

  @Override
  protected Report runWorkload(Target target, Backend backend, PrintWriter progress)
      throws IOException, InterruptedException {
    target.checkFreeSpace(streamCount * (fileSize + Math.min(warmupSize, fileSize)));
    Report report =
        new Report()
            .put("workload", "stream")
            .put(
                "configuration",
                new Report()
                    .put("backend", target.backend().name())
                    .put("streams", streamCount)
                    .put("file_bytes", fileSize));
    try (ClientPool pool = new ClientPool(backend)) {
      List<BackendClient> clients = pool.connect(streamCount);
      progress.println("Warming up");
      Tasks.runSetup(
          streamCount,
          streamCount,
          index -> warmUp(clients.get(index), getPath(target, index) + "-warmup"));
      progress.println("Writing");
      report.put(
          "write",
          measureTransfer(
              "write",
              target,
              index -> writeFile(clients.get(index), getPath(target, index), fileSize)));
      if (!readDelay.isZero()) {
        progress.println("Waiting for --read-delay");
        Thread.sleep(readDelay.toMillis());
      }
      progress.println("Reading");
      report.put(
          "read",
          measureTransfer(
              "read",
              target,
              index ->
                  ContentFiles.verifyFile(clients.get(index), getPath(target, index), fileSize)));
      if (!positionedDuration.isZero() && errors.getCount() == 0) {
        progress.println("Reading at random positions");
        report.put("positioned_read", measurePositionedReads(target, clients));
      }
      target.deleteRunDirectory(clients.get(0), errors);
    }
    return report.putErrors(errors);
  }

  /** The file remains until the end, so that its deletion does not overlap the measurement. */
  private void warmUp(BackendClient client, String path) throws IOException {
    long length = Math.min(warmupSize, fileSize);
    writeFile(client, path, length);
    ContentFiles.verifyFile(client, path, length);
  }

  private void writeFile(BackendClient client, String path, long length) throws IOException {
    ContentFiles.writeFile(client, path, blockSize, length, chunkLength -> true);
  }

  /** The rates are null after an error, because fewer bytes were transferred. */
  private Report measureTransfer(String name, Target target, Tasks.IndexedTask transfer)
      throws IOException, InterruptedException {
    List<Long> clientPids = List.of(ProcessHandle.current().pid());
    List<Long> serverPids = target.listServerPids();
    CpuMeter clientMeter = new CpuMeter(clientPids);
    CpuMeter serverMeter = new CpuMeter(serverPids);
    long start = System.nanoTime();
    Tasks.runParallel(name, streamCount, streamCount, errors, transfer);
    double seconds = (System.nanoTime() - start) / 1e9;
    double megabytes = errors.getCount() == 0 ? streamCount * fileSize / 1e6 : Double.NaN;
    return new Report()
        .put("mb_per_s", megabytes / seconds)
        .put("client_cpu_us_per_mb", clientMeter.sampleNanos(clientPids) / 1e3 / megabytes)
        .put(
            "server_cpu_us_per_mb",
            serverPids.isEmpty()
                ? Double.NaN
                : serverMeter.sampleNanos(serverPids) / 1e3 / megabytes);
  }

  private Report measurePositionedReads(Target target, List<BackendClient> clients)
      throws IOException, InterruptedException {
    List<PositionedReader> readers = new ArrayList<>();
    try (Closeable unused = () -> Tasks.closeAll(readers)) {
      for (int index = 0; index < positionedThreadCount; index++) {
        String path = getPath(target, index % streamCount);
        readers.add(
            new PositionedReader(
                clients.get(index % streamCount).openPositioned(path),
                new Content(path),
                (int) positionedSize));
      }
      Window window =
          Window.startAt(Instant.now(), positionedDuration.dividedBy(2), positionedDuration);
      return ClosedLoop.measureOperation(
          "positioned-read",
          readers.size(),
          window,
          errors,
          index -> readers.get(index).readRandomRange(fileSize));
    }
  }

  private static String getPath(Target target, int index) {
    return target.runDirectory() + "/stream-" + index;
  }
}
