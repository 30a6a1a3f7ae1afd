package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MaintenanceWaitIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(5, 1, Map.of("repair.delay", "10min"));

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String PATH = "/file";

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

  @Test
  void waitEndsOnlyOnceEachBlockHasAHolderOutsideMaintenance() throws Exception {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      ChainFsAdmin admin = client.getAdmin();
      try (OutputStream output = client.create(PATH)) {
        output.write('x');
      }
      List<String> holders = client.getBlockLocations(PATH).get(0).addresses();
      List<LocalNode> spares =
          admin.listNodes().stream()
              .map(NodeInfo::getAddress)
              .filter(address -> !holders.contains(address))
              .map(CLUSTER::getNodeByAddress)
              .toList();
      for (String holder : holders.subList(0, 2)) {
        runner.expectSuccess("admin", "maintenance", "--wait", holder);
      }
      for (LocalNode spare : spares) {
        spare.kill();
      }
      CLUSTER.getNodeByAddress(holders.get(2)).kill();
      await().atMost(TIMEOUT).until(() -> countNodes(admin, NodeState.NODE_UNREACHABLE) == 3);

      FutureTask<List<String>> holdersAfterWait =
          new FutureTask<>(
              () -> {
                runner.expectSuccess("admin", "maintenance", "--wait", holders.get(2));
                return client.getBlockLocations(PATH).get(0).addresses();
              });
      new Thread(holdersAfterWait).start();
      await().atMost(TIMEOUT).until(() -> countNodes(admin, NodeState.NODE_MAINTENANCE) == 3);
      // The command polls once a second, and no copy has a target yet.
      await()
          .pollDelay(Duration.ofSeconds(3))
          .untilAsserted(() -> assertThat(holdersAfterWait).isNotDone());
      CLUSTER.getCluster().startNode(spares.get(0));

      assertThat(holdersAfterWait.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .contains(spares.get(0).getAddress());
    }
  }

  private static long countNodes(ChainFsAdmin admin, NodeState state) throws IOException {
    return admin.listNodes().stream().filter(node -> node.getState() == state).count();
  }
}
