package io.chainfs.bench.compare;

import static io.chainfs.bench.support.OptionValues.checkArgument;
import static io.chainfs.bench.support.OptionValues.checkRange;

import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterLauncher;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Report;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** {@code bench compare}. */
@Command(
    name = "compare",
    description = "Run the same workloads alternately on ChainFS, HDFS and BookKeeper.",
    sortOptions = false,
    showDefaultValues = true,
    abbreviateSynopsis = true,
    footerHeading = "%nExamples:%n",
    footer = {
      "  chainfs bench compare --nodes 3 --workload 'wal --writers 60'",
      "  chainfs bench compare --nodes 12 --workload 'wal --writers 60' --fault kill@5s"
    })
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
public final class CompareCommand implements Callable<Integer> {
  private static final int METADATA_NODE_COUNT = 3;

  @Spec private CommandSpec spec;
  @ParentCommand private ClusterLauncher.Provider parent;

  @Option(
      names = "--workload",
      paramLabel = "ARGUMENTS",
      split = ";",
      defaultValue = "wal --writers=2000;stream;stream --streams=4;metadata",
      converter = Workload.Converter.class,
      description = "A bench subcommand with its workload options; repeatable.")
  private List<Workload> workloads;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description =
          "A fault of storage nodes in each log workload, as in 'bench wal'; repeatable. Actions: kill, terminate, freeze, pause, freeze-client.")
  private List<String> faults = new ArrayList<>();

  @Option(
      names = "--systems",
      paramLabel = "SYSTEM",
      split = ",",
      defaultValue =
          "chainfs,bookkeeper,hdfs,chainfs-shared-client,bookkeeper-own-clients,chainfs-async,bookkeeper-async,hdfs-hflush",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Variant> variants;

  @Option(
      names = "--nodes",
      paramLabel = "COUNT",
      split = ",",
      defaultValue = "3,12",
      description = "Storage node counts of the local clusters.")
  private List<Integer> nodeCounts;

  @Option(
      names = "--rounds",
      paramLabel = "COUNT",
      defaultValue = "3",
      description = "Runs of each system per workload and node count.")
  private int roundCount;

  @Option(
      names = "--target",
      paramLabel = "PRODUCT=URI",
      description =
          "A running chainfs, hdfs or bookkeeper cluster, in place of local clusters; repeatable.")
  private Map<Product, URI> targets = new LinkedHashMap<>();

  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      description =
          "An empty directory for results, logs and the local clusters' data. Default: a new temporary directory.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--base-port",
      paramLabel = "COUNT",
      defaultValue = "21000",
      description = "First port of a local HDFS or BookKeeper cluster.")
  private int basePort;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A server setting of ChainFS.")
  private Map<String, String> chainFsSettings = new LinkedHashMap<>();

  @Option(
      names = "--driver-jvm-options",
      paramLabel = "OPTION",
      split = " ",
      defaultValue = "-Xms8g -Xmx8g -XX:+UseG1GC -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages",
      description = "JVM options of the driver, for all systems.")
  private List<String> driverJvmOptions;

  @Mixin private PeerOptions peerOptions;

  @Option(names = "--json", description = "Print the summary as one JSON object.")
  private boolean json;

  private final List<DriverLauncher> drivers = new ArrayList<>();
  private final ErrorLog errors = new ErrorLog();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      workloads = workloads.stream().map(workload -> workload.withFaults(faults)).toList();
      validateOptions();
    } catch (IllegalArgumentException error) {
      throw new ParameterException(spec.commandLine(), error.getMessage(), error);
    }
    for (Variant variant : new LinkedHashSet<>(variants)) {
      drivers.add(new DriverLauncher(variant, peerOptions, driverJvmOptions));
    }
    Path directory = createOutputDirectory();
    List<Report> comparisons = new ArrayList<>();
    Map<String, List<Comparison>> walComparisonsByCluster = new LinkedHashMap<>();
    for (Workload workload : workloads) {
      for (int nodeCount : targets.isEmpty() ? nodeCounts : List.of(0)) {
        String label = targets.isEmpty() ? nodeCount + "-nodes" : "remote";
        String name = (comparisons.size() + 1) + "-" + workload.getCommand() + "-" + label;
        Comparison comparison = new Comparison(workload, label);
        runRounds(comparison, workload, nodeCount, directory.resolve(name));
        comparisons.add(comparison.toReport());
        if (workload.isWal()) {
          List<Comparison> series =
              walComparisonsByCluster.computeIfAbsent(label, key -> new ArrayList<>());
          series.add(comparison);
          if (series.size() > 1) {
            LoadPlots.writePlots(series, label, directory);
          }
        }
        if (!json) {
          comparison.printTable(spec.commandLine().getOut());
        }
      }
    }
    Report summary = new Report().put("output_directory", directory.toString()).putErrors(errors);
    if (!json) {
      summary.printText(spec.commandLine().getOut().printf("%n"));
    }
    String summaryJson = summary.putReports("comparisons", comparisons).toJson();
    Files.writeString(directory.resolve("summary.json"), summaryJson);
    if (json) {
      spec.commandLine().getOut().println(summaryJson);
    }
    return summary.hasViolations() ? 1 : 0;
  }

  private void validateOptions() {
    checkRange("--rounds", roundCount, 1, 100);
    for (int nodeCount : nodeCounts) {
      checkRange("--nodes", nodeCount, 3, 1000);
      checkRange("--base-port", basePort, 1024, 65_536 - (nodeCount + 1L) * Peer.PORTS_PER_SERVER);
    }
    for (Variant variant : variants) {
      checkArgument(
          targets.isEmpty() || targets.containsKey(variant.product),
          "--systems includes " + variant + ", but there is no --target for " + variant.product);
    }
    checkArgument(
        faults.isEmpty() || workloads.stream().anyMatch(Workload::isWal),
        "--fault needs a --workload that starts with wal");
    for (Workload workload : workloads) {
      checkArgument(
          targets.isEmpty() || workload.faults().isEmpty(),
          "--fault needs local clusters, so it excludes --target");
      checkArgument(
          variants.stream().anyMatch(variant -> variant.supportsWorkload(workload)),
          "none of --systems supports --workload='" + workload + "'");
    }
  }

  private Path createOutputDirectory() throws IOException {
    if (outputDirectory == null) {
      return Files.createTempDirectory("chainfs-compare-");
    }
    Path directory = Files.createDirectories(outputDirectory.toAbsolutePath());
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new IOException("--output-directory=" + directory + " is not empty");
      }
    }
    return directory;
  }

  private void runRounds(Comparison comparison, Workload workload, int nodeCount, Path directory)
      throws IOException {
    List<DriverLauncher> supported =
        drivers.stream().filter(driver -> driver.getVariant().supportsWorkload(workload)).toList();
    for (int round = 1; round <= roundCount; round++) {
      for (DriverLauncher driver : supported) {
        Variant variant = driver.getVariant();
        Path runDirectory = Files.createDirectories(directory.resolve(variant + "-" + round));
        spec.commandLine().getErr().println("Running " + runDirectory);
        errors.runTask(
            runDirectory.toString(),
            () -> {
              Report report = runOnCluster(driver, workload, nodeCount, runDirectory);
              comparison.addRun(variant, report);
              if (report.hasViolations()) {
                errors.addError(runDirectory + ": excluded because report.json lists errors");
              } else if (workload.isWal()) {
                comparison.addLatencies(
                    variant,
                    Histograms.readLog(runDirectory.resolve(DriverLauncher.HISTOGRAM_FILE)));
              }
            });
      }
    }
    if (workload.isWal()) {
      comparison.writePlot(directory.resolve("latency.svg"));
    }
  }

  /** Each local run gets a new cluster, so that no run inherits another's write-back or caches. */
  private Report runOnCluster(
      DriverLauncher driver, Workload workload, int nodeCount, Path runDirectory)
      throws IOException, InterruptedException {
    Product product = driver.getVariant().product;
    URI remoteUri = targets.get(product);
    if (remoteUri != null) {
      return driver.runOnRemoteCluster(workload, remoteUri, runDirectory);
    }
    if (product == Product.CHAINFS) {
      try (ClusterControl cluster =
          parent
              .getLauncher()
              .startTemporary(runDirectory, nodeCount, METADATA_NODE_COUNT, chainFsSettings)) {
        return driver.runOnLocalCluster(
            workload, cluster.getUri(), cluster.listNodes(), runDirectory);
      }
    }
    Peer peer = Peer.create(product, peerOptions);
    try (LocalPeerCluster cluster = new LocalPeerCluster(peer, runDirectory)) {
      URI uri = cluster.start(nodeCount, basePort);
      return driver.runOnLocalCluster(workload, uri, cluster.listNodes(), runDirectory);
    }
  }
}
