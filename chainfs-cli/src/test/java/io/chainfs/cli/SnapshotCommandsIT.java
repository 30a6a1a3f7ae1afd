package io.chainfs.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SnapshotCommandsIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("block.size", "64KiB"));

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
  private ChainFsClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void snapshotOfAnOpenLogSurvivesItsDeletionAndARestart() throws IOException {
    String content = "0123456789\n".repeat(10_000);
    ChainFsOutputStream log = writeLog("/data/logs/open", content);
    client.setMode("/data/logs/open", 0660);
    client.setOwner("/data/logs/open", "alice", "staff");
    client.setMode("/data/logs", 0570);
    FileStatus file = client.getStatus("/data/logs/open");
    FileStatus directory = client.getStatus("/data/logs");
    assertThat(runner.expectSuccess("snapshot", "create", "/data", "first"))
        .isEqualTo("/data/.snapshot/first\n");
    log.write("later".getBytes(UTF_8));
    log.flush();
    String saved = "/data/.snapshot/first/logs/open";
    assertThat(runner.expectSuccess("cat", saved)).isEqualTo(content);
    assertThat(client.getChecksum(saved))
        .isEqualTo(client.getChecksum(file.path(), content.length()));

    runner.expectSuccess("rm", "-r", "--skip-trash", "/data/logs");
    log.abort();
    CLUSTER.getCluster().kill();
    CLUSTER.getCluster().start();

    assertThat(runner.expectSuccess("tail", "-F", "-n", "1", saved)).isEqualTo("0123456789\n");
    assertThat(runner.expectError(1, "tail", "-F", saved + "/absent")).contains("no such file");
    assertThat(runner.expectError(1, "rm", saved)).contains("read-only");
    assertThat(runner.expectError(1, "watch", "/data/.snapshot/first")).contains("read-only");
    assertThat(runner.expectError(1, "rm", "-r", "/data")).contains("has snapshots");
    assertThat(client.listDirectory("/data")).isEmpty();
    assertThat(client.getUsage("/data/.snapshot/first", LengthMode.FLUSHED).length())
        .isEqualTo(content.length());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                client.getSnapshots().list("/data").get(0).retainedBytes() == content.length() + 5);
    for (String path : List.of("/data", "/data/.snapshot", saved)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> runner.runCommand("fsck", path).exitCode() == 0);
      assertThat(runner.expectJson("fsck", path).get("block_count").asInt()).as(path).isEqualTo(2);
    }
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () -> !runner.expectJson("admin", "status").get("snapshots_unchecked").asBoolean()))
        .as("the check of the snapshots")
        .isTrue();
    assertThat(runner.expectJson("admin", "status").get("snapshot_bytes").asLong())
        .isEqualTo(content.length() + 5);

    runner.expectSuccess("cp", "-p", "/data/.snapshot/first/logs", "/data/");
    assertThat(client.getStatus(file.path()).modificationTime())
        .as("the time of a file that was being written")
        .isEqualTo(client.getSnapshots().list("/data").get(0).creationTime());
    assertThat(client.getStatus(directory.path()).modificationTime())
        .isEqualTo(directory.modificationTime());
    runner.expectSuccess("snapshot", "delete", "/data", "first");
    assertThat(runner.expectSuccess("cat", file.path())).isEqualTo(content);
    for (FileStatus expected : List.of(file, directory)) {
      assertThat(client.getStatus(expected.path()))
          .usingRecursiveComparison()
          .comparingOnlyFields("mode", "owner", "group")
          .isEqualTo(expected);
    }
    awaitNoSnapshotBytes();
  }

  @Test
  void fileAtBothPathLimitsIsRestored() throws IOException {
    String directory = "/limits" + ("/" + "d".repeat(31)).repeat(Limits.MAX_PATH_DEPTH - 2);
    String path = directory + "/" + "f".repeat(Limits.MAX_PATH_BYTES - directory.length() - 1);
    String name = "s".repeat(255);
    String saved = path.replace("/limits", "/limits/.snapshot/" + name);
    writeLog(path, "content").close();
    runner.expectSuccess("snapshot", "create", "/limits", name);

    client.delete(path);
    runner.expectSuccess("cp", "-p", saved, path);
    assertThat(runner.expectSuccess("cat", path)).isEqualTo("content");

    client.delete(path);
    runner.expectSuccess("sync", "--snapshot", name, "/limits", "/limits");
    assertThat(runner.expectSuccess("cat", path)).isEqualTo("content");
    runner.expectSuccess("fsck", "/limits/.snapshot");
    assertThat(runner.expectJson("fsck", saved).get("block_count").asInt()).isOne();

    runner.expectSuccess("snapshot", "delete", "/limits", name);
    awaitNoSnapshotBytes();
  }

  @Test
  void scheduleIsListedAndCleared() throws IOException {
    client.createDirectories("/scheduled");
    runner.expectError(2, "snapshot", "schedule", "--every", "1h", "/scheduled");
    runner.expectSuccess("snapshot", "schedule", "--every", "1h", "--keep", "24", "/scheduled");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !client.getSnapshots().list("/scheduled").isEmpty());
    assertThat(runner.expectSuccess("snapshot", "list", "/scheduled"))
        .contains("auto-", "Schedule: --every 1h --keep 24");

    runner.expectSuccess("snapshot", "schedule", "--clear", "/scheduled");
    JsonNode report = runner.expectJson("snapshot", "list", "/scheduled");
    assertThat(report.at("/snapshots/0/scheduled").asBoolean()).isTrue();
    assertThat(report.hasNonNull("keep_count")).isFalse();
  }

  private ChainFsOutputStream writeLog(String path, String content) throws IOException {
    ChainFsOutputStream log = client.create(path);
    log.write(content.getBytes(UTF_8));
    log.flush();
    return log;
  }

  /** The tests share the cluster, and so its total. */
  private void awaitNoSnapshotBytes() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.getAdmin().getClusterSummary().getSnapshotBytes() == 0);
  }
}
