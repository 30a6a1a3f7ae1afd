package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.transport.netty.Addresses;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandIT {
  private final CommandRunner runner = new CommandRunner(Map.of());

  @TempDir Path directory;

  @AfterEach
  void killCluster() throws IOException {
    if (Files.exists(directory.resolve("cluster.json"))) {
      LocalCluster.open(directory).kill();
    }
  }

  @Test
  void restartKeepsDataShapeAndSettings(@TempDir Path localDirectory) throws IOException {
    JsonNode status =
        runner.expectJson(
            "cluster", "start", "-d", directory, "--storage-nodes=3", "--set=block.size=1mib");
    String uri = status.get("uri").asText();
    assertThat(selectNames(status, "running")).hasSize(6);
    assertThat(selectNames(status, "leader")).singleElement().asString().startsWith("metadata-");
    Path source = Files.writeString(localDirectory.resolve("source"), "content");
    runner.expectSuccess("put", source, uri + "/before");

    runner.expectSuccess("cluster", "stop", "-d", directory);
    assertThat(listRunningNodes()).isEmpty();
    runner.expectSuccess("cluster", "start-node", "metadata-1", "-d", directory);
    runner.expectSuccess("cluster", "start-node", "storage-2", "-d", directory);
    assertThat(listRunningNodes()).containsExactly("metadata-1", "storage-2");
    runner.expectSuccess("cluster", "start", "-d", directory);

    assertThat(listRunningNodes()).hasSize(6);
    assertThat(runner.expectSuccess("cat", uri + "/before")).isEqualTo("content");
    runner.expectSuccess("put", source, uri + "/after");
    assertThat(runner.expectJson("stat", uri + "/after").get("block_size").asLong())
        .isEqualTo(1 << 20);
    assertThat(runner.expectError(1, "cluster", "start", "-d", directory, "--storage-nodes=4"))
        .contains("has 3 storage nodes");
  }

  @Test
  void failedStartNamesTheNodeAndLeavesNoProcess() throws IOException {
    runner.expectSuccess(
        "cluster", "start", "-d", directory, "--storage-nodes=3", "--metadata-nodes=1");
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.kill();
    String address = cluster.getNode("storage-1").getAddress();

    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(Addresses.parse(address));
      assertThat(runner.expectError(1, "cluster", "start", "-d", directory))
          .contains("storage-1", address);
    }

    assertThat(listRunningNodes()).isEmpty();
  }

  @Test
  void clusterFilesAreAccessibleOnlyToTheirOwner() throws IOException {
    runner.expectSuccess(
        "cluster", "start", "-d", directory, "--tls", "--storage-nodes=3", "--metadata-nodes=1");
    LocalCluster.open(directory).kill();

    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.skip(1).toList()) {
        if (Stream.of("ca.pem", "certificate.pem", "crl.pem").noneMatch(path::endsWith)) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
              .as(path.toString())
              .endsWith("------");
        }
      }
    }
  }

  @Test
  void refusesDirectoryWithOtherContent() throws IOException {
    Files.createFile(directory.resolve("notes.txt"));

    assertThat(runner.expectError(1, "cluster", "start", "-d", directory))
        .contains("neither empty nor a cluster directory");
    assertThat(directory.toFile().list()).containsExactly("notes.txt");
  }

  @Test
  void demoSurvivesKilledNodeAndDeletesItsCluster() throws IOException {
    JsonNode report = runner.expectJson("demo", "--directory", directory, "--duration=4s");

    assertThat(report.at("/recoveries/count").asLong()).isPositive();
    assertThat(report.get("verified_bytes").asLong()).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void demoEndsWithCompleteSummary() throws IOException {
    assertThat(runner.expectSuccess("demo", "--directory", directory, "--duration=2s"))
        .containsPattern("Flushes +[1-9]")
        .contains("OK: no writer saw an error")
        .doesNotContain("NaN");
  }

  private List<String> listRunningNodes() throws IOException {
    return selectNames(runner.expectJson("cluster", "status", "-d", directory), "running");
  }

  private static List<String> selectNames(JsonNode status, String flag) {
    return status
        .get("nodes")
        .valueStream()
        .filter(node -> node.path(flag).asBoolean())
        .map(node -> node.get("name").asText())
        .toList();
  }
}
