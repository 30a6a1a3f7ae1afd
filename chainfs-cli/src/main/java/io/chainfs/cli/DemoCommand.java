package io.chainfs.cli;

import io.chainfs.bench.support.Report;
import io.chainfs.bench.wal.WalBenchmark;
import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalClusterLauncher;
import io.chainfs.cli.cluster.TemporaryCluster;
import io.chainfs.config.Setting;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description = "Start a cluster, kill a node under load, and verify every flushed byte.",
    footer = "  chainfs demo --directory /mnt/ssd")
final class DemoCommand implements Callable<Integer> {
  private static final Setting<Duration> DURATION =
      Setting.ofDuration("--duration", "20s", "").withRange("2s", "10min");

  /** Leaves most of each core to the stream, and to nine JVMs that are still compiling. */
  private static final int WRITERS_PER_CORE = 2;

  private static final int MAX_WRITER_COUNT = 60;

  @Spec CommandSpec spec;

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIRECTORY",
      description = "The parent of the temporary cluster directory. Default: ${DEFAULT-VALUE}.")
  Path parentDirectory = Path.of("/var/tmp"); // /tmp is often a tmpfs, where a sync does nothing.

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The measured time. Default: ${DEFAULT-VALUE}.")
  String duration = DURATION.defaultText();

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of the cluster's 21 ports. Default: a free range.")
  int basePort = ClusterSpec.ANY_PORT;

  @Option(names = "--json", description = "Print the complete report as one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long durationMillis = DURATION.parse(duration).toMillis();
    int writerCount =
        Math.min(MAX_WRITER_COUNT, WRITERS_PER_CORE * Runtime.getRuntime().availableProcessors());
    ClusterSpec shape = ClusterSpec.DEFAULT.withBasePort(basePort);
    PrintWriter progress = spec.commandLine().getErr();
    progress.printf(
        "Starting %d metadata and %d storage processes under %s%n",
        shape.metadataNodeCount(), shape.storageNodeCount(), parentDirectory);
    Report report;
    try (TemporaryCluster cluster = TemporaryCluster.start(parentDirectory, shape)) {
      progress.printf(
          "%d log writers flush every 5 ms beside a streamed file, and one storage node is killed%n",
          writerCount);
      report =
          WalBenchmark.run(
              LocalClusterLauncher.createControl(cluster.getCluster()),
              progress,
              "--writers=" + writerCount,
              "--warmup=" + durationMillis / 4 + "ms",
              "--duration=" + durationMillis + "ms",
              "--stream-writers=1",
              "--stream-size=128MiB",
              "--fault=kill@" + durationMillis / 2 + "ms");
    }
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      output.println(report.toJson());
    } else {
      DemoSummary.printSummary(report, output);
    }
    return report.hasViolations() ? ExitCode.SOFTWARE : ExitCode.OK;
  }
}
