package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.bench.support.Directories;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.faults.ClusterRestore;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.CommandRunner.Result;
import io.chainfs.client.ChainFsClient;
import io.chainfs.transport.netty.LoopbackFixture;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class AdminCommandsIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(4, 1, Map.of("repair.delay", "10min"));

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

  @Test
  void fsckFailsWhileReplicaIsUnreachable() throws IOException {
    String address = createFile("/checked").get(0);
    assertThat(runner.expectJson("fsck", "/checked").get("block_count").asInt()).isEqualTo(1);

    CLUSTER.getNodeByAddress(address).kill();

    Result result =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> runner.runCommand("fsck", "/checked", "--json"), run -> run.exitCode() == 1);
    assertThat(CommandRunner.parseJson(result.output()).findValuesAsText("kind"))
        .containsExactly("under-replicated");
    assertThat(runner.expectJson("admin", "nodes").findValuesAsText("state"))
        .hasSize(4)
        .containsOnlyOnce("unreachable");
  }

  @Test
  void decommissionWaitsUntilReplicasHaveMoved() throws IOException {
    String address = createFile("/moved").get(0);

    runner.expectSuccess("admin", "decommission", "--wait", address);

    assertThat(runner.expectJson("stat", "--blocks", "/moved").at("/blocks/0/addresses"))
        .extracting(JsonNode::asText)
        .hasSize(3)
        .doesNotContain(address);
    assertThat(
            runner.expectJson("admin", "decommission", "--cancel", address).get("state").asText())
        .isEqualTo("healthy");
  }

  @Test
  void maintenanceMovesWriterAndEndsOnRequest() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        OutputStream output = client.create("/maintained")) {
      output.write('x');
      output.flush();
      String address = client.getBlockLocations("/maintained").get(0).addresses().get(0);

      runner.expectSuccess("admin", "maintenance", "--duration", "2h", "--wait", address);

      assertThat(runner.expectJson("admin", "maintenance").findValuesAsText("address"))
          .containsExactly(address);
      output.write('y');
      output.flush();
      assertThat(client.getBlockLocations("/maintained", 1, 1).get(0).addresses())
          .doesNotContain(address);
      assertThat(
              runner.expectJson("admin", "maintenance", "--cancel", address).get("state").asText())
          .isEqualTo("healthy");
    }
  }

  @Test
  void reportsOpenFilesAndMembers() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        OutputStream unused = client.create("/open")) {
      assertThat(runner.expectJson("admin", "open-files").findValuesAsText("path"))
          .containsExactly("/open");
      assertThat(runner.expectJson("admin", "recoveries").get("recoveries")).isEmpty();
      assertThat(runner.expectJson("admin", "status").get("open_file_count").asInt()).isEqualTo(1);
      assertThat(runner.expectJson("admin", "members").findValuesAsText("role"))
          .containsExactly("leader");
    }
  }

  @Test
  void membersOmitsASilentAddressThatOnlyTheUriNames() throws IOException {
    String address = runner.expectJson("admin", "members").findValuesAsText("address").get(0);
    String uri = "chainfs://%s,%s".formatted(address, LoopbackFixture.findFreeAddress());

    assertThat(runner.expectJson("admin", "members", "--uri", uri).findValuesAsText("address"))
        .containsExactly(address);
  }

  @Test
  void removalOfAnUnknownMemberFails() throws IOException {
    String address = runner.expectJson("admin", "members").findValuesAsText("address").get(0);
    String alias = address.replace("127.0.0.1", "localhost");

    assertThat(runner.expectError(1, "admin", "replace-member", "--remove", alias))
        .contains(alias + " is not one of the members [" + address + "]");
  }

  @Test
  void backupRestoresLostMetadata(@TempDir Path backupDirectory) throws IOException {
    createFile("/saved");
    runner.expectSuccess("access-key", "create", "alice");
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        OutputStream log = client.create("/open-in-backup")) {
      runner.expectSuccess("admin", "backup", backupDirectory);
      log.write('x');
    }
    createFile("/later");
    LocalCluster cluster = CLUSTER.getCluster();
    Path dataDirectory = cluster.getNode("metadata-0").getDataDirectory();
    cluster.kill();
    Directories.deleteRecursively(dataDirectory);

    CommandRunner.Result withoutList =
        runner.runCommand(
            "metadata",
            "--config",
            dataDirectory.resolveSibling("node.properties"),
            "--restore",
            backupDirectory);
    assertThat(withoutList.exitCode()).isEqualTo(2);
    assertThat(withoutList.output()).contains(cluster.getNode("storage-0").getAddress());

    assertThat(ClusterRestore.restoreFirstMember(cluster, backupDirectory))
        .contains("modes, owners, quotas and retention policies return", "block-ID")
        .contains("May be shortened: /open-in-backup", "who still need one: alice");
    cluster.start();

    assertThat(runner.expectSuccess("cat", "/saved")).isEqualTo("x");
    // The quarantined later file would make the decommission of another test wait.
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                runner.runCommand("admin", "quarantine", "--purge", "--confirm", "1000").exitCode()
                    == 0);
  }

  /** Creates a file with one block and returns the addresses of its replicas. */
  private static List<String> createFile(String path) throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      try (OutputStream output = client.create(path)) {
        output.write('x');
      }
      return client.getBlockLocations(path).get(0).addresses();
    }
  }
}
