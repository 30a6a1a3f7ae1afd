package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.CommandRunner.Result;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class WrongRestoreIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(4, 1, Map.of("block.size", "1MiB"));

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
  private final byte[] content = new byte[2_500_000];

  @Test
  void restoreOfTheCurrentDirectoryUndoesRestoreOfAnOldBackup(
      @TempDir Path backupDirectory, @TempDir Path exportDirectory) throws IOException {
    new Random(1).nextBytes(content);
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      writeFile(client, "/deleted").close();
      writeFile(client, "/undeleted").close();
      client.getTrash().delete("/undeleted", /* recursive= */ false);
      ChainFsOutputStream pendingInBackup = client.create("/pending");
      runner.expectSuccess("admin", "backup", backupDirectory);
      client.getTrash().restore("/undeleted");
      client.delete("/deleted");
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  client.getAdmin().listNodes().stream()
                          .mapToLong(node -> node.getLoad().getReplicaCount())
                          .sum()
                      <= 12);
      pendingInBackup.write(content);
      pendingInBackup.close();
      writeFile(client, "/closed").close();
      ChainFsOutputStream open = writeFile(client, "/open");
      CLUSTER.getCluster().kill();
      open.abort();
    }

    Path currentDirectory = restoreMetadata(backupDirectory, "current");
    Result fsck = runner.runCommand("fsck", "/deleted");
    assertThat(fsck.exitCode()).isEqualTo(1);
    assertThat(fsck.output()).doesNotContain("3 corrupt");
    runner.expectSuccess("trash", "empty");
    runner.expectSuccess("recover-lease", "/pending");
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runner.expectJson("admin", "quarantine").get("bytes").asLong()
                    == 12L * content.length);
    assertThat(runner.expectError(1, "admin", "quarantine", "--purge")).contains("--confirm");
    ByteArrayOutputStream exported = new ByteArrayOutputStream();
    List<Long> exportedBlockIds = new ArrayList<>();
    for (JsonNode block :
        runner.expectJson("admin", "quarantine", "--export", exportDirectory).get("blocks")) {
      Files.copy(Path.of(block.get("file").asText()), exported);
      exportedBlockIds.add(block.get("block_id").asLong());
    }
    // The three blocks of /open are the newest, and the last of them is not sealed.
    assertThat(exported.toByteArray()).hasSize(4 * content.length).endsWith(content);

    restoreMetadata(currentDirectory, "wrong");
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      client.recoverLease("/open");
      for (String path : List.of("/undeleted", "/pending", "/closed", "/open")) {
        try (ChainFsInputStream input = client.open(path)) {
          assertThat(input.readAllBytes()).as(path).isEqualTo(content);
        }
      }
    }
    await().atMost(TIMEOUT).until(() -> runner.runCommand("fsck").exitCode() == 0);
    // Of the original replicas, only the sources of the recovery of /open remain.
    assertThat(runner.expectJson("admin", "quarantine").get("replicas"))
        .filteredOn(replica -> replica.get("replica_id").asLong() < 1L << 40)
        .map(replica -> replica.get("block_id").asLong())
        .isSubsetOf(exportedBlockIds.subList(exportedBlockIds.size() - 3, exportedBlockIds.size()));
  }

  private ChainFsOutputStream writeFile(ChainFsClient client, String path) throws IOException {
    ChainFsOutputStream output = client.create(path);
    output.write(content);
    output.flush();
    return output;
  }

  /** Restarts the cluster from {@code source}, and returns the replaced metadata directory. */
  private Path restoreMetadata(Path source, String replacedDirectoryName) throws IOException {
    Path directory = CLUSTER.getCluster().getNode("metadata-0").getDataDirectory();
    CLUSTER.getCluster().kill();
    Path replacedDirectory = Files.move(directory, directory.resolveSibling(replacedDirectoryName));
    ClusterRestore.restoreFirstMember(CLUSTER.getCluster(), source);
    CLUSTER.getCluster().start();
    return replacedDirectory;
  }
}
