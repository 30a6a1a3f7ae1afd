package io.chainfs.cli.faults;

import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Follows the runbook's restore procedure. */
public final class ClusterRestore {
  private ClusterRestore() {}

  /**
   * Starts the storage nodes, restores the first member's empty directory, and returns the output.
   */
  public static String restoreFirstMember(LocalCluster cluster, Path source) throws IOException {
    List<LocalNode> nodes = cluster.getNodes(ServerRole.STORAGE);
    for (LocalNode node : nodes) {
      cluster.startNode(node);
    }
    for (LocalNode node : nodes) {
      cluster.awaitListening(node);
    }
    Path nodeListFile =
        Files.write(
            cluster.getDirectory().resolve("nodes.txt"),
            nodes.stream().map(LocalNode::getAddress).toList());
    return new CommandRunner(Map.of())
        .expectSuccess(
            "metadata",
            "--config",
            cluster.getNode("metadata-0").getDataDirectory().resolveSibling("node.properties"),
            "--restore",
            source,
            "--storage-nodes",
            nodeListFile);
  }
}
