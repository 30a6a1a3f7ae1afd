package io.chainfs.cli.cluster;

import io.chainfs.cli.support.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} commands. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, with one process per node.",
    footer = {
      "  chainfs cluster start --directory /var/tmp/chainfs",
      "  chainfs cluster stop --directory /var/tmp/chainfs"
    })
public final class ClusterCommand {
  static final class DirectoryOption {
    @Option(
        names = {"-d", "--directory"},
        required = true,
        paramLabel = "DIRECTORY",
        description = "The directory with the cluster's data, configuration and logs.")
    Path path;
  }

  static final class SpecOptions {
    @Option(names = "--storage-nodes", paramLabel = "COUNT", description = "Default: 6.")
    Optional<Integer> storageNodeCount = Optional.empty();

    @Option(
        names = "--metadata-nodes",
        paramLabel = "COUNT",
        description = "1, 3 or 5. Default: 3.")
    Optional<Integer> metadataNodeCount = Optional.empty();

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description =
            "The first of 3 ports per metadata node and 2 per storage node. Default: a free range.")
    int basePort = ClusterSpec.ANY_PORT;

    @Option(
        names = "--set",
        paramLabel = "[NODE:]KEY=VALUE",
        description = "A setting for all nodes or for one. It persists across restarts.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--tls", description = "Create a CA in DIRECTORY/tls and require mutual TLS.")
    boolean tls;

    ClusterSpec createSpec(ClusterSpec defaults) {
      return new ClusterSpec(
          storageNodeCount.orElse(defaults.storageNodeCount()),
          metadataNodeCount.orElse(defaults.metadataNodeCount()),
          basePort,
          settings,
          tls || defaults.tls());
    }
  }

  @Command(
      name = "start",
      description = "Create or restart a cluster, and wait until it accepts writes.",
      footer = {
        "  chainfs cluster start -d /var/tmp/chainfs --storage-nodes 12",
        "  chainfs cluster start -d /var/tmp/chainfs --set block.size=128MiB",
        "  chainfs cluster start -d /var/tmp/chainfs --set storage-0:node.rack=rack-1"
      })
  void startCluster(
      @Mixin DirectoryOption directory, @Mixin SpecOptions options, @Mixin OutputOptions output)
      throws IOException {
    ClusterSpec defaults =
        ClusterManifest.read(directory.path).map(ClusterManifest::spec).orElse(ClusterSpec.DEFAULT);
    LocalCluster cluster =
        LocalCluster.prepare(directory.path, options.createSpec(defaults), /* temporary= */ false);
    cluster.start();
    printStatus(directory, output);
  }

  @Command(
      name = "status",
      description = "List the nodes and the cluster's URI.",
      footer = "  chainfs cluster status -d /var/tmp/chainfs --json")
  void printStatus(@Mixin DirectoryOption directory, @Mixin OutputOptions output)
      throws IOException {
    ClusterStatus status = ClusterStatus.collect(LocalCluster.open(directory.path));
    output.printReport(status, status::printText);
  }

  @Command(
      name = "start-node",
      description = "Start one stopped node, without waiting for a quorum.",
      footer = "  chainfs cluster start-node storage-2 -d /var/tmp/chainfs")
  void startNode(
      @Parameters(paramLabel = "NAME", description = "The node.") String name,
      @Mixin DirectoryOption directory)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(directory.path);
    LocalNode node = cluster.getNode(name);
    cluster.startNode(node);
    cluster.awaitListening(node);
  }

  @Command(
      name = "stop-node",
      description = "Drain and stop one node.",
      footer = "  chainfs cluster stop-node storage-2 --kill -d /var/tmp/chainfs")
  void stopNode(
      @Parameters(paramLabel = "NAME", description = "The node.") String name,
      @Option(names = "--kill", description = "Send SIGKILL instead of SIGTERM.") boolean kill,
      @Mixin DirectoryOption directory)
      throws IOException {
    LocalNode node = LocalCluster.open(directory.path).getNode(name);
    if (kill) {
      node.kill();
    } else {
      node.terminate();
    }
  }

  @Command(
      name = "stop",
      description = "Stop all nodes. The data stays.",
      footer = "  chainfs cluster stop -d /var/tmp/chainfs")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    LocalCluster.open(directory.path).stop();
  }
}
