package io.chainfs.bench.chaos;

import com.sun.management.UnixOperatingSystemMXBean;
import io.chainfs.bench.chaos.check.HistoryChecker;
import io.chainfs.bench.chaos.fault.FaultKind;
import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.FaultInjected;
import io.chainfs.bench.chaos.history.Event.FaultsEnded;
import io.chainfs.bench.chaos.history.Event.RunStarted;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.bench.chaos.history.HistoryFile;
import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.bench.proxy.ProxyNetwork;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterLauncher;
import io.chainfs.bench.support.OptionValues;
import io.chainfs.bench.support.Report;
import io.chainfs.protocol.Limits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The fault test.
 *
 * <p>A run has three phases: load under faults; completion of all calls and a read of every file;
 * and an fsck. The last two share {@code --progress-timeout}. Under injected faults, any error that
 * the workload did not cause is a violation. The stored data is about {@code --writers} times
 * {@code --log-size}, plus 768 MiB.
 *
 * <p>A round combines faults on up to two storage nodes and one metadata member. Stored data is
 * destroyed only after earlier losses are repaired, and corruption, which can stay undetected,
 * always hits storage-0. Partitions use loopback proxies, which take about 21 file descriptors per
 * writer; {@code --faults} without partition omits them.
 */
@Command(
    name = "chaos",
    description = "Run clients under faults and check their history against every promise.",
    sortOptions = false,
    showDefaultValues = true,
    footer = {
      "  chainfs chaos --duration 5m --writers 200",
      "  chainfs chaos --uri chainfs://127.0.0.1:7400 --output-directory run-1",
      "  chainfs chaos --check run-1/history.jsonl.gz"
    })
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
public final class ChaosCommand implements Callable<Integer> {
  private static final long PROXY_DESCRIPTORS_PER_WRITER = 21;
  private static final List<String> LOCAL_CLUSTER_OPTIONS =
      List.of(
          "--storage-nodes", "--metadata-nodes", "--set", "--faults", "--fault-duration", "--seed");

  /** Short delays and logs make repair, scrubbing and snapshots overlap with the faults. */
  private static final Map<String, String> DEFAULT_SERVER_SETTINGS =
      Map.of(
          "repair.delay", "4s", "storage.scrub.delay", "10s", "metadata.snapshot.log.size", "1MiB");

  private final ClusterLauncher launcher;

  @Spec CommandSpec spec;

  @Option(
      names = "--uri",
      description = "Use a running cluster and inject no faults. Default: a temporary cluster.")
  @Nullable URI uri;

  @Option(names = "--check", paramLabel = "FILE", description = "Only check a saved history.")
  @Nullable Path savedHistory;

  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      description =
          "For the history, the logs and the temporary cluster. Default: a new temporary directory.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--storage-nodes",
      paramLabel = "COUNT",
      description = "Storage nodes of the temporary cluster.")
  int storageNodeCount = 6;

  @Option(
      names = "--metadata-nodes",
      paramLabel = "COUNT",
      description = "Metadata members of the temporary cluster.")
  int metadataNodeCount = 3;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A server setting of the temporary cluster.")
  Map<String, String> serverSettings = new LinkedHashMap<>();

  @Mixin ChaosOptions options = new ChaosOptions();

  @Option(names = "--json", description = "Print the report as one JSON object.")
  boolean json;

  public ChaosCommand(ClusterLauncher launcher) {
    this.launcher = launcher;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      validateOptions();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    HistoryChecker checker = new HistoryChecker();
    Path historyPath = savedHistory;
    if (historyPath != null) {
      HistoryFile.readEntries(historyPath, checker::checkEntry);
    } else {
      historyPath = recordHistory(checker);
    }
    Report report = checker.finishReport().put("history", historyPath.toString());
    report.printJsonOrText(spec.commandLine().getOut(), json);
    return checker.hasViolations() ? 1 : 0;
  }

  private void validateOptions() {
    options.validateValues();
    OptionValues.checkRange("--storage-nodes", storageNodeCount, Limits.REPLICA_COUNT, 1000);
    OptionValues.checkRange("--metadata-nodes", metadataNodeCount, 1, 5);
    if (uri == null && options.faults.getKinds().contains(FaultKind.PARTITION)) {
      long requiredCount = PROXY_DESCRIPTORS_PER_WRITER * options.workload.logWriterCount;
      long limit =
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount();
      OptionValues.checkArgument(
          requiredCount <= limit,
          "partitions need about %d open files, above the limit of %d: reduce --writers or omit partition from --faults"
              .formatted(requiredCount, limit));
    }
    OptionValues.checkArgument(
        !serverSettings.containsKey("lease.timeout"), "set lease.timeout with --lease-timeout");
    OptionValues.checkArgument(
        uri == null || uri.getAuthority() != null,
        "invalid uri=" + uri + ": expected chainfs://host:port");
    for (var option : spec.commandLine().getParseResult().matchedOptions()) {
      String name = option.longestName();
      OptionValues.checkArgument(
          savedHistory == null || List.of("--check", "--json").contains(name),
          name + " cannot be combined with --check");
      OptionValues.checkArgument(
          uri == null || !LOCAL_CLUSTER_OPTIONS.contains(name),
          name + " cannot be combined with --uri");
    }
  }

  /** Runs the test and returns the path of its history. */
  private Path recordHistory(HistoryChecker checker) throws IOException, InterruptedException {
    Path directory =
        outputDirectory == null
            ? Files.createTempDirectory("chainfs-chaos-")
            : Files.createDirectories(outputDirectory);
    Path historyPath = directory.resolve("history.jsonl.gz");
    try (HistoryFile file = new HistoryFile(historyPath)) {
      spec.commandLine().getErr().println("Recording to " + historyPath);
      Consumer<HistoryEntry> listener = checker::checkEntry;
      ChaosRun run =
          new ChaosRun(options, new Recorder(file, listener.andThen(this::printProgress)), checker);
      if (uri != null) {
        run.runWithExternalFaults(uri);
      } else {
        try (ProxyNetwork network = new ProxyNetwork();
            ClusterControl cluster = startCluster(directory, network)) {
          run.runWithInjectedFaults(cluster, network, directory.resolve("logs"));
        }
      }
    }
    return historyPath;
  }

  private ClusterControl startCluster(Path directory, ProxyNetwork network) throws IOException {
    Map<String, String> settings = new HashMap<>(DEFAULT_SERVER_SETTINGS);
    settings.put("lease.timeout", options.leaseTimeout.toMillis() + "ms");
    settings.putAll(serverSettings);
    if (options.faults.getKinds().contains(FaultKind.PARTITION)) {
      settings.putAll(network.startProxies(storageNodeCount, metadataNodeCount));
    }
    return launcher.startTemporary(directory, storageNodeCount, metadataNodeCount, settings);
  }

  private void printProgress(HistoryEntry entry) {
    Event event = entry.event();
    if (event instanceof RunStarted
        || event instanceof FaultInjected
        || event instanceof FaultsEnded) {
      spec.commandLine().getErr().println(Instant.ofEpochMilli(entry.timeMillis()) + " " + event);
    }
  }
}
