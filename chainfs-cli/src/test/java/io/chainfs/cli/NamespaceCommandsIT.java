package io.chainfs.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.QuotaExceededException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamespaceCommandsIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER =
      new ClusterFixture(3, 1, Map.of("block.size", "64KiB", "expiry.interval", "200ms"));

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
  private final Random random = new Random(1);
  private ChainFsClient client;

  @TempDir Path directory;

  @BeforeEach
  void connectClient() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void editedFileSurvivesARestart() throws IOException {
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    expected.write(writeFile("/edited/target", 200_000), 0, 70_001);
    expected.write(writeFile("/edited/source", 100_000), 0, 513);
    runner.expectSuccess("truncate", "--size", "70001", "/edited/target");
    client.truncate("/edited/source", 513);
    runner.expectSuccess("concat", "/edited/target", "/edited/source");
    try (OutputStream output = client.append("/edited/target")) {
      output.write(7);
      expected.write(7);
    }

    CLUSTER.getCluster().kill();
    CLUSTER.getCluster().start();

    assertThat(readFile("/edited/target")).isEqualTo(expected.toByteArray());
    assertThat(client.getUsage("/edited"))
        .isEqualTo(new DirectoryUsage(expected.size(), 1, 1, Quota.UNLIMITED, null));
    assertThat(runner.expectError(1, "truncate", "--size", "1MiB", "/edited/target"))
        .contains("0 to 70515");
  }

  @Test
  void readerNeverSeesTheBytesThatReplacedTruncatedOnes() throws IOException {
    byte[] content = new byte[70 * 4096];
    try (OutputStream output =
        client.create("/replaced", CreateOptions.DEFAULT.withBlockSize(4096))) {
      output.write(content);
    }
    try (InputStream input = client.open("/replaced")) {
      client.truncate("/replaced", content.length - 100);
      try (OutputStream output = client.append("/replaced")) {
        output.write("x".repeat(100).getBytes(UTF_8));
      }

      assertThatThrownBy(input::readAllBytes).hasMessageContaining("truncated after it was opened");
    }
  }

  @Test
  void removedDirectoryReturnsWithTheFlushedBytesOfItsFencedWriter() throws IOException {
    ChainFsOutputStream log = client.create("/removed/log");
    log.write(1);
    log.flush();
    runner.expectSuccess("rm", "-r", "/removed");
    assertThatThrownBy(() -> client.getStatus("/removed"))
        .isInstanceOf(PathNotFoundException.class);
    assertThatThrownBy(
            () -> {
              log.write(2);
              log.flush();
            })
        .isInstanceOf(LeaseLostException.class);
    log.abort();

    assertThat(runner.expectSuccess("trash", "list", "/removed"))
        .hasLineCount(1)
        .contains("deleted");
    assertThat(runner.expectError(1, "trash", "restore", "/removed/log"))
        .contains("ancestor /removed");
    runner.expectSuccess("trash", "restore", "/removed");
    assertThat(readFile("/removed/log")).containsExactly(1);

    runner.expectSuccess("rm", "/removed/log");
    runner.expectSuccess("rm", "--skip-trash", "/removed");
    assertThat(runner.expectJson("trash", "empty", "/removed").get("entry_count").asInt()).isOne();
    assertThat(runner.expectError(1, "trash", "restore", "/removed/log"))
        .contains("not in the trash");
  }

  @Test
  void exhaustedQuotaStopsOnlyItsOwnDirectory() throws IOException {
    client.createDirectories("/batch");
    runner.expectSuccess("quota", "set", "/batch", "--bytes", "150000");
    runner.expectSuccess("quota", "set", "/batch", "--entries", "1");
    Path tooLarge = Files.write(directory.resolve("large"), new byte[150_001]);

    try (OutputStream log = client.create("/unlimited")) {
      assertThat(runner.expectError(1, "put", tooLarge, "/batch"))
          .contains("quota exceeded for /batch/large", "150000 bytes");

      byte[] content = writeFile("/batch/exact", 150_000);
      log.write(content);
      log.flush();
      assertThat(readFile("/batch/exact")).isEqualTo(readFile("/unlimited"));
    }

    assertThatThrownBy(() -> client.createDirectories("/batch/second"))
        .isInstanceOf(QuotaExceededException.class);
    assertThat(runner.expectJson("quota", "get", "/batch").get("used_bytes").asLong())
        .isEqualTo(150_000);
    assertThat(runner.expectError(1, "append", tooLarge, "/batch/exact")).contains("quota");
    assertThat(client.getStatus("/batch/exact").open()).isFalse();
    runner.expectSuccess("quota", "clear", "/batch");
    runner.expectSuccess("put", tooLarge, "/batch");
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "cp", "mv"})
  void replacedFileGoesToTheTrashUnlessSkipped(String command) throws IOException {
    String path = "/replaced-by-" + command + "/file";
    byte[] oldContent = writeFile(path, 10);
    Path localSource = Files.write(directory.resolve("new"), new byte[3]);
    Object source = command.equals("put") ? localSource : path + ".new";

    runner.expectSuccess("put", localSource, path + ".new");
    runner.expectSuccess(command, "-f", source, path);
    assertThat(client.getStatus(path).length()).isEqualTo(3);
    runner.expectSuccess("trash", "restore", "--to", path + ".old", path);
    try (InputStream input = client.open(path + ".old")) {
      assertThat(input).hasBinaryContent(oldContent);
    }

    runner.expectSuccess("put", "-f", "--skip-trash", localSource, path + ".new");
    runner.expectSuccess(command, "-f", "--skip-trash", source, path);
    assertThat(client.getTrash().purge(path)).isZero();
  }

  @Test
  void trashUsesQuotaUntilItIsEmptied() throws IOException {
    client.createDirectories("/recycled");
    runner.expectSuccess("quota", "set", "/recycled", "--bytes", "150000");
    Path source = Files.write(directory.resolve("file"), new byte[100_000]);
    runner.expectSuccess("put", source, "/recycled");
    assertThat(runner.expectError(1, "put", "-f", source, "/recycled")).contains("quota");
    runner.expectSuccess("put", "-f", "--skip-trash", source, "/recycled");
    runner.expectSuccess("rm", "/recycled/file");

    assertThat(runner.expectError(1, "put", source, "/recycled"))
        .contains("100000 of them are in the trash", "trash empty");
    assertThat(runner.expectJson("quota", "get", "/recycled").get("trash_bytes").asLong())
        .isEqualTo(100_000);

    runner.expectSuccess("trash", "empty", "/recycled");
    runner.expectSuccess("put", source, "/recycled");
  }

  @Test
  void expiredFilesCanBeRestored() throws IOException {
    byte[] content = writeFile("/retained/2026/old", 10);
    writeFile("/retained/recent", 10);
    client.setTimes("/retained/2026/old", Instant.now().minus(Duration.ofDays(8)), null);

    runner.expectSuccess("retention", "set", "/retained", "--age", "7d");
    await().atMost(TIMEOUT).until(() -> client.listDirectory("/retained/2026").isEmpty());

    assertThat(client.getUsage("/retained").fileCount()).isOne();
    assertThat(runner.expectSuccess("retention", "get", "/retained/2026")).contains("7d");
    runner.expectSuccess("retention", "clear", "/retained");
    runner.expectSuccess("trash", "restore", "-r", "/retained");
    assertThat(readFile("/retained/2026/old")).isEqualTo(content);
  }

  @Test
  void copiedTreeHasTheSameContentAndModes() throws IOException {
    byte[] content = writeFile("/original/nested/file", 100_000);
    client.setMode("/original/nested/file", 0600);

    runner.expectSuccess("cp", "/original", "/copy");

    assertThat(readFile("/copy/nested/file")).isEqualTo(content);
    assertThat(client.getStatus("/copy/nested/file").mode()).isEqualTo(0600);
    assertThat(runner.expectError(1, "cp", "/original", "/original/nested"))
        .contains("into itself");
    assertThat(runner.expectError(1, "cp", "/original/nested", "/copy")).contains("already exists");
  }

  @Test
  void findCombinesConditions() throws IOException {
    writeFile("/found/a.wal", 10);
    writeFile("/found/b.txt", 2000);
    writeFile("/found/c/line\nbreak.wal", 2000);
    client.setTimes("/found/a.wal", Instant.EPOCH, null);

    assertThat(
            runner.expectSuccess(
                "find", "/found", "--name", "*.wal", "--min-size", "1KiB", "--print0"))
        .isEqualTo("/found/c/line\nbreak.wal\0");
    assertThat(
            runner.expectSuccess(
                "find", "/found", "-type", "f", "-maxdepth", "1", "--newer-than", "1d"))
        .isEqualTo("/found/b.txt\n");
    assertThat(runner.expectJson("find", "/found", "--older-than", "1d").findValuesAsText("path"))
        .containsExactly("/found/a.wal");
  }

  @Test
  void totalIncludesFlushedBytesWithoutAListing() throws IOException {
    writeFile("/total/a/closed", 10);
    try (OutputStream log = client.append("/total/a/closed");
        OutputStream otherLog = client.create("/total-other")) {
      for (OutputStream output : List.of(log, otherLog)) {
        output.write(new byte[5]);
        output.flush();
      }

      assertThat(client.findFlushedUsage("/total")).map(DirectoryUsage::length).contains(15L);
      assertThat(runner.expectSuccess("du", "-s", "/total")).startsWith("15 ");
    }
  }

  @Test
  void listingMarksTheLengthOfAnUnavailableFile() throws IOException {
    writeFile("/partial/closed", 10);
    OutputStream log = client.create("/partial/open");
    log.write(1);
    log.flush();
    for (LocalNode node : CLUSTER.getCluster().getNodes(ServerRole.STORAGE)) {
      node.kill();
    }

    assertThat(runner.expectSuccess("ls", "/partial"))
        .containsPattern(" 10 .*closed\n.* >=0 .*open");
    assertThat(runner.expectSuccess("du", "-s", "/partial")).startsWith(">=10 ");

    String timeout = "--set=client.read.timeout=2s";
    for (String condition : List.of("--min-size=1", "--max-size=10")) {
      CommandRunner.Result result = runner.runCommand("find", "/partial", condition, timeout);
      assertThat(result.output()).isEqualTo("/partial/closed\n");
      assertThat(result.errorOutput()).contains("cannot establish the length", "/partial/open");
      assertThat(result.exitCode()).isEqualTo(1);
    }
    assertThat(runner.expectSuccess("find", "/partial", "--min-size=1", "--name=c*", timeout))
        .isEqualTo("/partial/closed\n");
    for (String command : List.of("stat", "cat", "tail", "checksum")) {
      assertThat(runner.expectError(1, command, "/partial/open", timeout))
          .contains("cannot establish the length");
    }
    runner.expectError(1, "get", "/partial/open", directory, timeout);
    runner.expectError(1, "cp", "/partial/open", "/partial/copy", timeout);
    assertThat(directory).isEmptyDirectory();
    assertThat(runner.expectSuccess("find", "/partial", "--name=copy")).isEmpty();
  }

  @Test
  void fsckFindsMissingBlocksInTheTrash() throws IOException {
    for (int length : List.of(10, 100_000)) {
      writeFile("/checked/directory/nested/file", length);
      client.getTrash().delete("/checked/directory", /* recursive= */ true);
    }
    writeFile("/checked/file", 10);
    client.getTrash().delete("/checked/file", /* recursive= */ false);
    assertThat(runner.expectSuccess("fsck", "/checked/directory")).contains("\n2 files, 3 blocks");
    assertThat(runner.expectError(1, "fsck", "/checked/absent")).contains("no such file");

    for (LocalNode node : CLUSTER.getCluster().getNodes(ServerRole.STORAGE)) {
      node.kill();
    }
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(runner.runCommand("fsck", "/checked").output())
                    .contains(
                        "/checked/directory/nested/file (trash ID ",
                        "3 files, 4 blocks: 4 missing"));
  }

  @Test
  void namesArePrintedUnambiguously() throws IOException {
    for (String name : List.of("a\n", "a\\x0a", "a" + (char) 0x202e)) {
      client.createDirectories("/escaped/" + name);
    }

    assertThat(runner.expectSuccess("ls", "/escaped"))
        .containsSubsequence("/a\\x0a\n", "/a\\\\x0a\n", "/a\\" + "u202e\n");
  }

  @Test
  void httpPortIsRecognized() throws IOException {
    String address = CLUSTER.getCluster().getNode("metadata-0").getHttpAddress();

    assertThat(
            runner.expectError(
                1, "ls", "--set=client.metadata.timeout=3s", "chainfs://" + address + "/"))
        .contains("HTTP");
  }

  @Test
  void putNamesAnUndecodableFileName() throws IOException {
    new ProcessBuilder("sh", "-c", "touch valid \"$(printf 'caf\\351')\"")
        .directory(directory.toFile())
        .start()
        .onExit()
        .join();

    assertThat(runner.expectError(1, "put", directory, "/encoded")).contains("not valid UTF-8");
    assertThat(client.listDirectory("/encoded")).map(FileStatus::getName).containsExactly("valid");
  }

  private byte[] writeFile(String path, int length) throws IOException {
    byte[] content = new byte[length];
    random.nextBytes(content);
    try (OutputStream output = client.create(path)) {
      output.write(content);
    }
    return content;
  }

  private byte[] readFile(String path) throws IOException {
    try (InputStream input = client.open(path)) {
      return input.readAllBytes();
    }
  }
}
