package io.chainfs.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients that are configured for one cluster and given the name of another. */
@Timeout(180)
class ClusterSelectionIT {
  @RegisterExtension static final ClusterFixture PRODUCTION = new ClusterFixture(3, 3, Map.of());

  @RegisterExtension static final ClusterFixture BACKUP = new ClusterFixture(3, 1, Map.of());

  @BeforeEach
  void createDirectories() throws IOException {
    for (ClusterFixture cluster : List.of(PRODUCTION, BACKUP)) {
      try (ChainFsClient client = ChainFsClient.connect(cluster.getUri())) {
        client.createDirectories("/data");
      }
    }
  }

  @Test
  void addressOfAnUnavailableClusterNeverReachesTheConfiguredOne() throws IOException {
    String uri = "chainfs://" + formatMembers(BACKUP);
    String productionMembers = formatMembers(PRODUCTION);
    BACKUP.getCluster().getNode("metadata-0").pause();

    try (ChainFsClient client =
        ChainFsClient.connect(
            uri,
            Map.of("metadata.addresses", productionMembers, "client.metadata.timeout", "1500ms"))) {
      assertThatThrownBy(() -> client.delete("/data")).isInstanceOf(UnavailableException.class);
    }
    new CommandRunner(Map.of())
        .expectError(
            1,
            "rm",
            "-r",
            uri + "/data",
            "--set",
            "metadata.addresses=" + productionMembers,
            "--set",
            "client.metadata.timeout=1500ms");

    checkDirectoryExists(PRODUCTION);
  }

  @Test
  void logicalNameSelectsOnlyItsOwnCluster() throws IOException {
    Map<String, String> settings =
        Map.of(
            "metadata.addresses",
            formatMembers(PRODUCTION),
            "chainfs.clusters.backup.addresses",
            formatMembers(BACKUP));
    String productionName;
    try (ChainFsClient client = ChainFsClient.connect(PRODUCTION.getUri())) {
      productionName = client.getAdmin().getClusterSummary().getClusterId();
    }

    try (ChainFsClient undeclared = ChainFsClient.connect("chainfs://archive", settings);
        ChainFsClient backup = ChainFsClient.connect("chainfs://backup", settings);
        ChainFsClient production = ChainFsClient.connect("chainfs://" + productionName, settings)) {
      assertThatThrownBy(() -> undeclared.delete("/data"))
          .hasMessageContaining("chainfs.clusters.archive.addresses");
      backup.delete("/data");
      assertThat(production.getStatus("/data").directory()).isTrue();
    }
  }

  @Test
  void serversRefuseTheClientOfAnotherCluster() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(BACKUP.getUri())) {
      client.getStatus("/");
      for (LocalNode node : PRODUCTION.getCluster().getNodes()) {
        assertThatThrownBy(
                () ->
                    client
                        .getAdmin()
                        .callServer(
                            node.getAddress(),
                            GroupMethods.GET_MEMBER_STATUS,
                            Empty.getDefaultInstance(),
                            Duration.ofSeconds(30)))
            .hasMessageContaining("belongs to another cluster");
      }
    }
  }

  @Test
  void configuredMembersReplaceTheUrisMemberOfTheSameCluster() throws IOException {
    LocalNode member = PRODUCTION.getCluster().getNode("metadata-0");
    member.pause();

    try (ChainFsClient client =
        ChainFsClient.connect(
            "chainfs://" + member.getAddress(),
            Map.of("metadata.addresses", formatMembers(PRODUCTION)))) {
      assertThat(client.getStatus("/data").directory()).isTrue();
    }
  }

  private static void checkDirectoryExists(ClusterFixture cluster) throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(cluster.getUri())) {
      assertThat(client.getStatus("/data").directory()).isTrue();
    }
  }

  private static String formatMembers(ClusterFixture cluster) {
    return cluster.getCluster().getNodes(ServerRole.METADATA).stream()
        .map(LocalNode::getAddress)
        .collect(Collectors.joining(","));
  }
}
