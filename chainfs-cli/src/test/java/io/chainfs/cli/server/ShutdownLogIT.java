package io.chainfs.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.GatewayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class ShutdownLogIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  @Test
  void serversLogTheStartAndTheEndOfAShutdownBySigterm() throws IOException {
    try (GatewayProcess gateway = new GatewayProcess(CLUSTER.getUri())) {
      gateway.terminateAsync().join();
      assertShutdownLogged(gateway.readLog(), "gateway");
    }
    assertShutdownLogged(terminateNode("storage-0"), "storage node");
    assertShutdownLogged(terminateNode("metadata-0"), "metadata member");
  }

  /** Returns the node's log. */
  private static String terminateNode(String name) throws IOException {
    LocalNode node = CLUSTER.getCluster().getNode(name);
    node.terminate();
    return Files.readString(node.getLogFile());
  }

  private static void assertShutdownLogged(String log, String serverName) {
    assertThat(log)
        .containsSubsequence(
            "The " + serverName + " received a termination signal",
            "The " + serverName + " stopped after durationMillis=");
  }
}
