package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.error.LeaseHeldException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills every process while one file has a live writer and another has a crashed one. */
@Timeout(180)
class ClusterRestartIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(5, 3, Map.of("repair.delay", "2s"));

  private static final int FLUSHED_LENGTH = TestFile.BLOCK_BYTES + 700;

  @Test
  void openFilesSurviveRestart() throws IOException {
    restartWithOpenFiles(0);
  }

  @Test
  void openFilesSurviveRestartWithoutTwoStorageNodes() throws IOException {
    restartWithOpenFiles(2);
  }

  private static void restartWithOpenFiles(int lostNodeCount) throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    try (ChainFsClient client = TestFile.connectClient(cluster, Map.of())) {
      TestFile abandonedFile = new TestFile(client);
      abandonedFile.createAndFlush(FLUSHED_LENGTH).abort();
      TestFile closedFile = new TestFile(client);
      closedFile.createAndFlush(4 * TestFile.BLOCK_BYTES).close();
      TestFile liveFile = new TestFile(client);
      ChainFsOutputStream liveOutput = liveFile.createAndFlush(FLUSHED_LENGTH);
      List<LocalNode> lostNodes = abandonedFile.listHolders(CLUSTER, 1).subList(0, lostNodeCount);

      cluster.kill();
      for (LocalNode node : cluster.getNodes()) {
        if (!lostNodes.contains(node)) {
          cluster.startNode(node);
        }
      }

      liveFile.writeBytes(liveOutput, 900);
      liveOutput.close();
      assertThat(liveFile.verifyContent()).isEqualTo(FLUSHED_LENGTH + 900);
      assertThat(closedFile.verifyContent()).isEqualTo(4 * TestFile.BLOCK_BYTES);

      assertThatThrownBy(() -> client.append(abandonedFile.getPath()))
          .isInstanceOf(LeaseHeldException.class);
      assertThat(abandonedFile.verifyContent()).isEqualTo(FLUSHED_LENGTH);
      client.recoverLease(abandonedFile.getPath());
      try (ChainFsOutputStream output = client.append(abandonedFile.getPath())) {
        abandonedFile.writeBytes(output, 100);
      }
      assertThat(abandonedFile.verifyContent()).isEqualTo(FLUSHED_LENGTH + 100);

      for (TestFile file : List.of(abandonedFile, closedFile, liveFile)) {
        file.awaitFullReplication();
      }
    }
  }
}
