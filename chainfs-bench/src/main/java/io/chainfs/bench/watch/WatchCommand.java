package io.chainfs.bench.watch;

import static io.chainfs.bench.support.OptionValues.checkArgument;
import static io.chainfs.bench.support.OptionValues.checkPositive;
import static io.chainfs.bench.support.OptionValues.checkRange;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendConfiguration;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.OptionValues.DurationConverter;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.workload.Target;
import io.chainfs.bench.workload.WorkloadCommand;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench watch}. */
@Command(
    name = "watch",
    description = "Measure the delivery of events to watchers, and of logs to one follower.",
    footerHeading = "%nExamples:%n",
    footer = {"  chainfs bench watch --watchers 0,100,0,100 --whole-tree --logs 0"})
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
public final class WatchCommand extends WorkloadCommand {
  /** The driver keeps the time of each operation, for each watcher. */
  private static final long MAX_SAMPLE_COUNT = 20_000_000;

  @Option(
      names = "--watchers",
      paramLabel = "COUNT",
      split = ",",
      defaultValue = "0,100,0,100,0,100",
      description = "The number of watchers in each measurement of mutations.")
  private List<Integer> watcherCounts;

  @Option(names = "--whole-tree", description = "Each watcher gets all events, not a hundredth.")
  private boolean wholeTree;

  @Option(
      names = "--mutation-rate",
      paramLabel = "COUNT",
      defaultValue = "1000",
      description = "New directories per second.")
  private int mutationRate;

  @Option(
      names = "--logs",
      paramLabel = "COUNT",
      defaultValue = "2000",
      description = "Logs that one consumer follows; 0 omits this measurement.")
  private int logCount;

  @Option(
      names = "--flush-rate",
      paramLabel = "COUNT",
      defaultValue = "10000",
      description = "Flushes per second of all logs together.")
  private int flushRate;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "Time under load before each measurement.")
  private Duration warmup;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "Length of each measurement.")
  private Duration duration;

  @Override
  protected void validateOptions() {
    checkRange("--mutation-rate", mutationRate, 1, 100_000);
    checkRange("--flush-rate", flushRate, 1, 1_000_000);
    checkRange("--logs", logCount, 0, 10_000);
    checkPositive("--duration", duration);
    long secondCount = warmup.plus(duration).toSeconds() + 1;
    for (int watcherCount : watcherCounts) {
      checkRange("--watchers", watcherCount, 0, 1000);
      checkArgument(
          Math.max(flushRate, (watcherCount + 1L) * mutationRate) <= MAX_SAMPLE_COUNT / secondCount,
          "a measurement exceeds " + MAX_SAMPLE_COUNT + " samples; lower a rate or --duration");
    }
  }

  @Override
  protected Report runWorkload(Target target, Backend backend, PrintWriter progress)
      throws IOException, InterruptedException {
    BackendConfiguration configuration = target.backend();
    if (!configuration.name().equals(BackendConfiguration.CHAINFS)) {
      throw new IOException("bench watch needs --backend=" + BackendConfiguration.CHAINFS);
    }
    Map<String, String> settings = configuration.clientSettings();
    ErrorLog errors = new ErrorLog();
    Report report = new Report().put("workload", "watch");
    try (ChainFsClient client = ChainFsClient.connect(configuration.uri(), settings);
        ChainFsClient consumer = client.createSibling(settings)) {
      List<Report> measurements = new ArrayList<>();
      for (int watcherCount : watcherCounts) {
        progress.println("Measuring mutations with " + watcherCount + " watchers");
        String root = target.runDirectory() + "/events-" + measurements.size();
        measurements.add(
            new EventWorkload(client, settings, root, target.listServerPids(), wholeTree, errors)
                .measureEvents(watcherCount, () -> Schedule.start(mutationRate, warmup, duration)));
      }
      report.putReports("events", measurements);
      if (logCount > 0) {
        progress.println("Measuring a follower of " + logCount + " logs");
        report.put(
            "follower",
            new FollowWorkload(client, consumer, target.runDirectory() + "/logs", errors)
                .measureLag(logCount, () -> Schedule.start(flushRate, warmup, duration)));
      }
      if (errors.getCount() == 0) {
        client.delete(target.runDirectory(), /* recursive= */ true);
      }
    }
    return report.putErrors(errors);
  }
}
