package io.chainfs.bench.wal;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.fault.FaultEvent;
import io.chainfs.bench.fault.FaultSchedule;
import io.chainfs.bench.support.ClientPool;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import io.chainfs.bench.workload.Target;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** Coordinates one run of the log workload: writer groups, background streams and faults. */
public final class WalBenchmark {
  /** The time for all threads of all processes to receive the start signal. */
  private static final Duration START_DELAY = Duration.ofMillis(300);

  private final WalOptions options;
  private final Target target;
  private final Backend backend;
  private final PrintWriter progress;
  private final List<WriterGroup> groups = new ArrayList<>();
  private final WalResult result;

  WalBenchmark(WalOptions options, Target target, Backend backend, PrintWriter progress) {
    this.options = options;
    this.target = target;
    this.backend = backend;
    this.progress = new PrintWriter(progress, true);
    result = new WalResult(options.duration);
  }

  /** Runs the workload on {@code cluster}, given the workload options of {@code bench wal}. */
  public static Report run(ClusterControl cluster, PrintWriter progress, String... arguments)
      throws IOException, InterruptedException {
    WalOptions options = CommandLine.populateCommand(new WalOptions(), arguments);
    options.validate();
    Target target = Target.forCluster(cluster);
    return new WalBenchmark(options, target, target.backend().createBackend(), progress).run();
  }

  Report run() throws IOException, InterruptedException {
    FaultSchedule faults = new FaultSchedule(target.cluster(), target.network(), options.faults);
    target.checkFreeSpace(estimatePeakBytes());
    try (ClientPool clients = new ClientPool(backend);
        Closeable unused = () -> Tasks.closeAll(groups)) {
      BackendClient cleanupClient = clients.connect();
      progress.printf("Creating %d logs%n", options.writerCount);
      BackgroundStreams streams =
          new BackgroundStreams(options, clients, target.runDirectory(), result.errors);
      streams.prepare();
      prepareGroups();

      Window window = startGroups();
      streams.start(window);
      faults.start(window, result.errors, progress);
      progress.printf("Warming up for %.1f s%n", options.warmup.toMillis() / 1e3);
      Tasks.sleepUntil(window.start());
      progress.printf("Measuring for %.1f s%n", window.getSeconds());
      ResourceUsage usage =
          ResourceUsage.measure(window, groups.stream().map(WriterGroup::getPid).toList(), target);

      progress.println("Verifying");
      List<FaultEvent> events = faults.awaitEvents();
      for (WriterGroup group : groups) {
        result.addAll(group.awaitResult());
      }
      result.verifiedBytes += streams.awaitVerification();
      target.deleteRunDirectory(cleanupClient, result.errors);
      result.errors.runTask("write output files", () -> writeOutputFiles(events));
      return createReport(window, usage, streams, events);
    }
  }

  /** Estimates the largest total length of the files that exist at one time. */
  private long estimatePeakBytes() {
    Duration retention = options.warmup.plus(options.duration);
    if (!options.rollInterval.isZero()) {
      // With staggered rolls, the mean log age peaks at 5/8 of the interval.
      Duration age =
          options.rollInterval.multipliedBy(options.rollSimultaneously ? 8 : 5).dividedBy(8);
      retention = age.compareTo(retention) < 0 ? age : retention;
    }
    long byteCount =
        (2L * options.streamWriterCount + options.streamReaderCount) * options.streamSize;
    for (int index = 0; index < options.writerCount; index++) {
      byteCount +=
          LogFiles.getPrefillLength(options, index)
              + new RecordSchedule(options, index).estimateBytes(retention);
    }
    return byteCount;
  }

  private void prepareGroups() throws IOException, InterruptedException {
    groups.add(new LocalWriterGroup(options, 0, backend, target.runDirectory()));
    for (int index = 1; index < options.processCount; index++) {
      groups.add(new WorkerProcess(options, index, target));
    }
    for (WriterGroup group : groups) {
      group.prepare();
    }
  }

  private Window startGroups() throws IOException {
    Instant now = Instant.now();
    Instant loadStart = options.startTime == null ? now.plus(START_DELAY) : options.startTime;
    if (loadStart.isBefore(now)) {
      throw new IOException("--start-at=" + loadStart + " precedes the end of the setup at " + now);
    }
    for (WriterGroup group : groups) {
      group.start(loadStart);
    }
    return Window.startAt(loadStart, options.warmup, options.duration);
  }

  private void writeOutputFiles(List<FaultEvent> events) throws IOException {
    if (options.plotFile != null) {
      result.timeline.writePlot(options.plotFile, events);
    }
    if (options.timelineFile != null) {
      result.timeline.writeCsv(options.timelineFile);
    }
    if (options.histogramFile != null) {
      Histograms.writeLog(result.recordLatency, options.histogramFile);
    }
  }

  private Report createReport(
      Window window, ResourceUsage usage, BackgroundStreams streams, List<FaultEvent> events) {
    double seconds = window.getSeconds();
    double offeredRate =
        IntStream.range(0, options.writerCount)
            .mapToDouble(index -> new RecordSchedule(options, index).getRecordsPerSecond())
            .sum();
    Report report =
        new Report()
            .put("workload", "wal")
            .put(
                "configuration",
                new Report()
                    .put("backend", target.backend().name())
                    .put("mode", options.mode.toString())
                    .put("writers", options.writerCount)
                    .put("processes", options.processCount)
                    .put("record_size", options.recordSizes.toString())
                    .put("duration_s", seconds)
                    .put("java", Runtime.version().feature()))
            .put("offered_records_per_s", Math.round(offeredRate))
            .put("records_per_s", result.recordCount / seconds)
            .put("flushes_per_s", result.flushCount / seconds)
            .put("mb_per_s", result.byteCount / 1e6 / seconds)
            .putPercentiles("latency_ms", result.recordLatency)
            .put("worst_writer_p99_ms", result.worstWriterP99Micros / 1e3)
            .putPercentiles("flush_call_ms", result.flushLatency)
            .put("longest_stall_ms", result.flushLatency.getMaxValue() / 1e3);
    usage.addFiguresTo(report, result, window);
    report.put(
        "driver_pauses",
        new Report()
            .put("max_ms", result.maxDriverPauseNanos / 1e6)
            .put("percent", result.totalDriverPauseNanos / 1e7 / seconds / options.processCount));
    if (options.slowFlushThreshold != null) {
      report.put("slow_flushes", result.explanation.createReport());
    }
    if (options.followerCount > 0) {
      report.putPercentiles("follower_latency_ms", result.followerLatency);
    }
    streams.addRatesTo(report, window);
    return report
        .putReports("faults", createFaultReports(events, seconds))
        .put("recoveries", RecoverySummary.createReport(result, events))
        .put("rolled_logs", result.rollCount)
        .put("verified_bytes", result.verifiedBytes)
        .putErrors(result.errors);
  }

  /** Attributes to each fault the records that were due between it and the next fault. */
  private List<Report> createFaultReports(List<FaultEvent> events, double durationSeconds) {
    List<Report> reports = new ArrayList<>();
    double bucketSeconds = result.timeline.getBucketNanos() / 1e9;
    for (int index = 0; index < events.size(); index++) {
      double start = events.get(index).seconds();
      // Excludes the last buckets, whose records may be in flight when the next fault starts.
      double end =
          index + 1 < events.size()
              ? Math.max(start, events.get(index + 1).seconds() - 2 * bucketSeconds)
              : durationSeconds;
      reports.add(
          events
              .get(index)
              .toReport()
              .put("max_latency_ms", result.timeline.getMaxMillis(start - bucketSeconds, end))
              .put(
                  "settling_s",
                  result.timeline.getSettlingSeconds(events.get(0).seconds(), start, end)));
    }
    return reports;
  }
}
