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

/** Follows the restore procedure of docs/operate/disaster-recovery.md. */
public final class ClusterRestore {
  private ClusterRestore() {}

  /** Returns the addresses of the nodes, which answer a restore but cannot register yet. */
  static List<String> startStorageNodes(LocalCluster cluster) throws IOException {
    List<LocalNode> nodes = cluster.getNodes(ServerRole.STORAGE);
    for (LocalNode node : nodes) {
      cluster.startNode(node);
    }
    for (LocalNode node : nodes) {
      cluster.awaitListening(node);
    }
    return nodes.stream().map(LocalNode::getAddress).toList();
  }

  /** Restores the empty directory of a member that has run before, and returns the output. */
  public static String restoreFirstMember(LocalCluster cluster, Path source) throws IOException {
    Path nodeListFile =
        Files.write(cluster.getDirectory().resolve("nodes.txt"), startStorageNodes(cluster));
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
