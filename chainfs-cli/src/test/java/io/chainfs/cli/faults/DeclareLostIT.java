package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The members of an abandoned log reboot, and one does not return. */
@Timeout(180)
class DeclareLostIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(4, 1, Map.of());

  @Test
  void openFileWaitsForTheDeclarationOfAMissingMember() throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    try (ChainFsClient client =
        TestFile.connectClient(cluster, Map.of("client.read.timeout", "12s"))) {
      TestFile file = new TestFile(client);
      file.createAndFlush(700).abort();
      List<LocalNode> members = file.listHolders(CLUSTER, 0);
      cluster.kill();
      for (LocalNode node : cluster.getNodes()) {
        if (!members.contains(node)) {
          cluster.startNode(node);
        }
      }
      for (var node : client.getAdmin().listNodes()) {
        deleteWitness(node.getStorageId());
      }
      for (LocalNode node : members.subList(1, 3)) {
        cluster.startNode(node);
        cluster.awaitReady(node);
      }

      String lostAddress = members.get(0).getAddress();
      assertThatThrownBy(file::verifyContent)
          .hasMessageContainingAll(lostAddress, "admin declare-lost");
      CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
      assertThat(runner.runCommand("fsck").output())
          .containsSubsequence(
              "is under-replicated: 2 live",
              "its length is undecided",
              lostAddress,
              "0 missing, 0 corrupt, 1 under-replicated, 0 unverified\n",
              "1 of these blocks have an undecided length");
      assertThat(countUndecidedBlocks(runner)).isOne();
      assertThat(runner.expectSuccess("admin", "declare-lost", lostAddress))
          .contains("Declared 1 ");
      assertThat(countUndecidedBlocks(runner)).isZero();
      assertThat(file.verifyContent()).isEqualTo(700);
      client.recoverLease(file.getPath());
      file.awaitFullReplication();
    }
  }

  private static long countUndecidedBlocks(CommandRunner runner) throws IOException {
    return CommandRunner.parseJson(runner.runCommand("fsck", "--json").output())
        .get("undecided_block_count")
        .asLong();
  }

  private static void deleteWitness(long storageId) throws IOException {
    Path directory = Path.of("/dev/shm/chainfs-" + Files.getOwner(Path.of("/proc/self")).getName());
    try (var paths = Files.newDirectoryStream(directory, storageId + "-*")) {
      for (Path path : paths) {
        Files.delete(path);
      }
    }
  }
}
