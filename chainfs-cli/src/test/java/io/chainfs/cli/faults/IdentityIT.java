package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.Directories;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.metadata.server.MetadataServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Starts storage nodes under a metadata service, or beside a process, that they do not belong to.
 */
@Timeout(240)
class IdentityIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(4, 1, Map.of());

  private static final int FLUSHED_LENGTH = TestFile.BLOCK_BYTES + 700;

  @Test
  void metadataFormattedFromTheSameConfigurationRefusesTheNodes() throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    LocalNode member = cluster.getNode("metadata-0");
    Path savedDirectory = member.getDataDirectory().resolveSibling("saved");
    try (ChainFsClient client = TestFile.connectClient(cluster, Map.of())) {
      TestFile file = new TestFile(client);
      file.createAndFlush(FLUSHED_LENGTH).close();
      cluster.kill();
      Files.move(member.getDataDirectory(), savedDirectory);
      MetadataServer.format(member.getSettings());

      for (LocalNode node : cluster.getNodes()) {
        cluster.startNode(node);
      }
      for (LocalNode node : cluster.getNodes(ServerRole.STORAGE)) {
        assertExitsWith(node, "clusterUuid=");
      }
      assertThat(cluster.findLeader()).contains(member);

      member.kill();
      Directories.deleteRecursively(member.getDataDirectory());
      Files.move(savedDirectory, member.getDataDirectory());
      cluster.start();
      assertThat(file.verifyContent()).isEqualTo(FLUSHED_LENGTH);
      file.awaitFullReplication();
    }
  }

  @Test
  void copyOfARunningNodeIsRefused() throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    LocalNode original = cluster.getNode("storage-0");
    LocalNode copy = cluster.getNode("storage-3");
    copy.kill();
    original.kill();
    Directories.deleteRecursively(copy.getDataDirectory());
    try (Stream<Path> paths = Files.walk(original.getDataDirectory())) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, copy.getDataDirectory().resolve(original.getDataDirectory().relativize(path)));
      }
    }
    cluster.startNode(original);
    cluster.awaitReady(original);

    cluster.startNode(copy);

    assertExitsWith(copy, "is in use by the running node at " + original.getAddress());
    assertThat(original.isRunning()).isTrue();
    Directories.deleteRecursively(copy.getDataDirectory());
    cluster.startNode(copy);
    cluster.acceptDirectories(copy);
  }

  private static void assertExitsWith(LocalNode node, String expectedMessage) throws IOException {
    assertThat(Polling.waitUntil(Duration.ofSeconds(60), () -> !node.isRunning()))
        .as("%s has exited", node)
        .isTrue();
    assertThat(node.getLogFile().resolveSibling("console.log")).content().contains(expectedMessage);
  }
}
