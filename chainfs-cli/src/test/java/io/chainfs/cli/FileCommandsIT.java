package io.chainfs.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.CommandRunner.Execution;
import io.chainfs.cli.testing.CommandRunner.Result;
import io.chainfs.cli.testing.MovingTrees;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.client.error.PathNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileCommandsIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("block.size", "1MiB"));

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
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

  /** Storage nodes recognize a full disk by the text of the error. */
  @Test
  void systemErrorsAreNotTranslated() throws IOException {
    Path invalidPath = Files.createFile(directory.resolve("file")).resolve("child");
    CommandRunner germanRunner = new CommandRunner(Map.of("LANGUAGE", "de"));

    assertThat(germanRunner.runCommand("ls", "--config", invalidPath, "/").errorOutput())
        .contains("Not a directory");
  }

  @Test
  void directoryTreeSurvivesRoundTrip() throws IOException {
    byte[] content = new byte[(3 << 20) + 17];
    new Random(1).nextBytes(content);
    Path source = directory.resolve("source");
    Files.createDirectories(source.resolve("a b/empty"));
    Files.write(source.resolve("a b/@large %20*.bin"), content);
    Files.createFile(source.resolve("line\nbreak"));
    Path copy = directory.resolve("copy");

    runner.expectSuccess("put", "-r", source, "/tree/");
    runner.expectSuccess("get", "-r", "/tree/source", copy);

    assertThat(copy.toFile().list()).containsExactlyInAnyOrder("a b", "line\nbreak");
    assertThat(copy.resolve("a b/@large %20*.bin")).hasBinaryContent(content);
    assertThat(copy.resolve("a b/empty")).isEmptyDirectory();
    assertThat(runner.expectSuccess("ls", "-Rh", "/tree"))
        .hasLineCount(5)
        .contains("3.0 MiB", "/tree/source/line\\x0abreak");
    assertThat(runner.expectJson("du", "/tree").get("length").asLong()).isEqualTo(content.length);
  }

  @Test
  void nonAsciiNamesSurviveRoundTripWithoutLocale() throws IOException {
    writeFile("/names/données-日本語", "content");

    runner.expectSuccess("get", "/names", directory);
    runner.expectSuccess("put", directory.resolve("names"), "/names-copy");

    assertThat(runner.expectJson("ls", "/names-copy").findValuesAsText("path"))
        .containsExactly("/names-copy/données-日本語");
  }

  @Test
  void existingFileIsReplacedOnlyWithForce() throws IOException {
    writeFile("/existing", "remote");
    Path localFile = Files.writeString(directory.resolve("existing"), "local");

    assertThat(runner.expectError(1, "put", localFile, "/")).contains("/existing already exists");
    assertThat(runner.expectError(1, "get", "/existing", directory)).contains("already exists");
    assertThat(readFile("/existing")).isEqualTo("remote");

    runner.expectSuccess("put", "-f", localFile, "/");
    assertThat(readFile("/existing")).isEqualTo("local");
  }

  @Test
  void forcedGetKeepsModeAndLinks() throws IOException {
    writeFile("/forced", "new");
    Path target = Files.writeString(directory.resolve("target"), "old content");
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-r-----"));
    Path symbolicLink = Files.createSymbolicLink(directory.resolve("symbolic"), target);
    Path linkedFile = Files.writeString(directory.resolve("linked"), "old content");
    Path hardLink = Files.createLink(directory.resolve("hard"), linkedFile);
    Path dangling = Files.createSymbolicLink(directory.resolve("dangling"), Path.of("absent"));

    runner.expectSuccess("get", "-f", "/forced", symbolicLink);
    runner.expectSuccess("get", "-f", "/forced", hardLink);

    assertThat(symbolicLink).isSymbolicLink();
    assertThat(target).hasContent("new");
    assertThat(readPermissions(target)).isEqualTo("rw-r-----");
    assertThat(linkedFile).hasContent("new");
    assertThat(runner.expectError(1, "get", "-f", "/forced", dangling))
        .contains("dangling symbolic link");
  }

  @Test
  void privateFileStaysPrivateThroughPutAndGet() throws IOException {
    writeFile("/private/key", "old");
    client.setMode("/private", 0700);
    client.setMode("/private/key", 0640);
    client.setOwner("/private/key", "alice", "staff");

    runner.expectSuccess(
        "put", "-f", Files.writeString(directory.resolve("key"), "new"), "/private");
    runner.expectSuccess("get", "/private", directory);

    assertThat(client.getStatus("/private/key"))
        .extracting(FileStatus::mode, FileStatus::owner, FileStatus::group)
        .containsExactly(0640, "alice", "staff");
    assertThat(readPermissions(directory.resolve("private"))).isEqualTo("rwx------");
    assertThat(readPermissions(directory.resolve("private/key"))).isEqualTo("rw-r-----");
  }

  @Test
  void createdEntriesFollowTheUmask() throws IOException {
    CommandRunner restrictive =
        new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()), "077");
    Path source = Files.writeString(directory.resolve("source"), "content");

    restrictive.expectSuccess("put", source, "/umask-put/file");
    restrictive.expectSuccess("append", source, "/umask-append/file");
    restrictive.expectSuccess("mkdir", "-p", "/umask-mkdir/child");

    for (String path : List.of("/umask-put", "/umask-append", "/umask-mkdir")) {
      assertThat(client.getStatus(path).mode()).as(path).isEqualTo(0700);
      assertThat(client.listDirectory(path).get(0).mode() & 0077).as(path).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"770,644,770", "755,600,700", "755,640,750", "1777,644,755", "777,666,777"})
  void missingParentsInheritTheAncestorsMode(
      String ancestorMode, String fileMode, String expectedMode) throws IOException {
    String ancestor = "/inherited-" + ancestorMode + "-" + fileMode;
    client.createDirectories(ancestor, Integer.parseInt(ancestorMode, 8));

    client
        .create(
            ancestor + "/a/b/file", CreateOptions.DEFAULT.withMode(Integer.parseInt(fileMode, 8)))
        .close();

    for (String parent : List.of("/a", "/a/b")) {
      assertThat(Integer.toOctalString(client.getStatus(ancestor + parent).mode()))
          .isEqualTo(expectedMode);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ls", "du", "stat", "fsck"})
  void jsonReportNamesTheError(String command) throws IOException {
    Result result = runner.runCommand(command, "--json", "/absent");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(CommandRunner.parseJson(result.output()).path("error").asText())
        .isEqualTo("no such file or directory: /absent");
  }

  @Test
  void interruptedPutLeavesNoFile() throws IOException {
    client.createDirectories("/interrupted");
    try (Execution put = runner.startCommand("put", "-", "/interrupted/file")) {
      put.writeInput("partial");
      await().atMost(TIMEOUT).until(() -> client.getUsage("/interrupted").reservedBytes() > 0);
      assertThat(client.listDirectory("/interrupted")).isEmpty();

      put.process().toHandle().destroy();
      put.process().onExit().join();
    }

    assertThat(client.listDirectory("/interrupted")).isEmpty();
    assertThat(client.getUsage("/interrupted").reservedBytes()).isZero();
  }

  @Test
  void recoverLeaseReleasesThePathOfAnUnfinishedUpload() throws IOException {
    try (StagedFile upload = client.createStaged("/unfinished", CreateOptions.DEFAULT)) {
      assertThat(runner.expectSuccess("recover-lease", "/unfinished")).contains("Released");

      client.create("/unfinished").close();
      assertThatThrownBy(upload::publish).isInstanceOf(LeaseLostException.class);
    }
  }

  @Test
  void tailFollowsPipedAppendsOfSuccessiveWriters() throws IOException {
    writeFile("/followed", "0\n1\n");
    try (Execution tail = runner.startCommand("tail", "-f", "-n", "1", "/followed")) {
      String expected = "1\n";
      await().atMost(TIMEOUT).until(tail::readOutput, expected::equals);
      for (String line : List.of("2\n", "3\n")) {
        try (Execution append = runner.startCommand("append", "-", "/followed")) {
          append.writeInput(line);
          expected += line;
          await().atMost(TIMEOUT).until(tail::readOutput, expected::equals);
          assertThat(append.awaitResult().exitCode()).isZero();
        }
      }
    }
  }

  @Test
  void tailCountsLinesAcrossScanBuffers() throws IOException {
    String lastLines = "x".repeat(200_000) + "\nunterminated";
    writeFile("/lines", "first\n" + lastLines);

    assertThat(runner.expectSuccess("tail", "-n", "2", "/lines")).isEqualTo(lastLines);
    assertThat(runner.expectSuccess("tail", "-c", "5", "/lines")).isEqualTo("nated");
  }

  @Test
  void recoverLeaseKeepsTheBytesOfKilledAppend() throws IOException {
    writeFile("/abandoned", "");
    try (Execution append = runner.startCommand("append", "/abandoned")) {
      append.writeInput("flushed");
      await().atMost(TIMEOUT).until(() -> readFile("/abandoned"), "flushed"::equals);
    }
    assertThat(runner.expectError(1, "append", "/abandoned")).contains("/abandoned");

    assertThat(runner.expectJson("recover-lease", "/abandoned").get("length").asLong())
        .isEqualTo(7);

    assertThat(client.getStatus("/abandoned").open()).isFalse();
  }

  @Test
  void errorForOnePathDoesNotStopTheOthers() throws IOException {
    writeFile("/present", "content");

    Result result = runner.runCommand("cat", "/absent", "/present");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).isEqualTo("content");
    assertThat(result.errorOutput()).contains("/absent").hasLineCount(1);
  }

  @Test
  void secondSourceWithTheSameNameDoesNotReplaceTheFirst() throws IOException {
    writeFile("/first/same", "1");
    writeFile("/second/same", "22");
    client.createDirectories("/merged");
    Path downloaded = directory.resolve("same");

    runner.expectError(1, "get", "-f", "/first/same", "/second/same", directory);
    runner.expectError(1, "put", "-f", downloaded, downloaded, "/merged");
    runner.expectError(1, "mv", "-f", "/first/same", "/second/same", "/merged");

    assertThat(downloaded).hasContent("1");
    assertThat(client.getStatus("/merged/same").length()).isEqualTo(1);
    assertThat(client.getStatus("/second/same").length()).isEqualTo(2);
  }

  @Test
  void walkOfACopyReportsADirectoryThatIsRenamed() throws IOException {
    writeFile("/walk/child/file", "content");
    List<IOException> errors = new ArrayList<>();

    new RemotePath(client, "/walk")
        .visitWholeTree(
            errors::add,
            status -> {
              if (status.getName().equals("child")) {
                client.rename(status.path(), "/walk/a");
              }
            });

    assertThat(errors).singleElement().asString().contains("/walk/child");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void walkFailsIfItsRootIsRenamed(boolean recreated) throws IOException {
    String root = "/root-" + recreated;
    writeFile(root + "/child/file", "content");

    assertThatThrownBy(
            () ->
                new RemotePath(client, root)
                    .visitTree(
                        LengthMode.SEALED,
                        status -> {
                          if (status.getName().equals("child")) {
                            client.rename(root, root + "-renamed");
                            if (recreated) {
                              client.createDirectories(root);
                            }
                          }
                        }))
        .isInstanceOf(PathNotFoundException.class);
  }

  @Test
  void concurrentMkdirsCreateEachDirectoryOnce() throws IOException {
    client.createDirectories("/locks");
    String mkdir = "\"$0\" mkdir $(seq -f /locks/%g 500)";

    assertThat(runner.runScript(mkdir + " & " + mkdir + "; wait").errorOutput().lines())
        .hasSize(500);
  }

  @Test
  void wholeWalkReportsRotatedEntries() throws IOException {
    writeFile("/rotation/current/part", "old");
    writeFile("/rotation/log", "old");
    RemotePath root = new RemotePath(client, "/rotation");
    List<String> errors = new ArrayList<>();

    root.visitWholeTree(
        error -> errors.add(error.getMessage()),
        status -> {
          if (status.getName().equals("current")) {
            client.rename("/rotation/current", "/rotation/current.1");
            client.createDirectories("/rotation/current");
            client.rename("/rotation/log", "/rotation/log.1");
            writeFile("/rotation/log", "new");
          } else if (!status.directory()) {
            root.openEntry(status).close();
          }
        });

    assertThat(errors).hasSize(2).allMatch(message -> message.contains("was replaced"));
  }

  @ParameterizedTest
  @CsvSource({"log.2, /olddir-log.2/archive/log.2", "log.1, /archive/log.1 was replaced"})
  void wholeWalkFindsAnEntryThatMovesIntoAListedDirectory(String name, String expectedEvent)
      throws IOException {
    String root = "/olddir-" + name;
    writeFile(root + "/archive/log.1", "older");
    writeFile(root + "/current/log", "old");
    List<String> events = new ArrayList<>();

    new RemotePath(client, root)
        .visitWholeTree(
            error -> events.add(error.getMessage()),
            status -> {
              events.add(status.path());
              if (status.getName().equals("current")) {
                client.rename(root + "/archive/log.1", root + "/archive/log.0");
                client.rename(root + "/current/log", root + "/archive/" + name);
                writeFile(root + "/current/log", "new");
              }
            });

    assertThat(events).hasSize(6).last().asString().contains(expectedEvent);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void wholeWalkFindsADirectoryThatMovesRepeatedly(int moveCount) throws IOException {
    assertThat(MovingTrees.walkTree(client, moveCount, 0))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(0, moveCount).mapToObj(Integer::toString).toList());
  }

  @Test
  void wholeWalkReportsADirectoryThatMovesDuringEveryPass() throws IOException {
    assertThat(MovingTrees.walkTree(client, 40, 0))
        .last()
        .asString()
        .contains("changed during every listing");
  }

  @Test
  void wholeWalkReportsAMovingDirectoryDespiteArrivals() throws IOException {
    assertThat(MovingTrees.walkTree(client, 40, 40))
        .last()
        .asString()
        .contains("changed during every listing");
  }

  @Test
  void wholeWalkAcceptsATreeThatGainsEntriesDuringEveryPass() throws IOException {
    for (int index = 0; index < 40; index++) {
      client.createDirectories((index == 0 ? "/gaining/" : "/incoming/") + index);
    }
    List<IOException> errors = new ArrayList<>();

    new RemotePath(client, "/gaining")
        .visitWholeTree(
            errors::add,
            status -> {
              if (status.path().startsWith("/gaining/")) {
                int nextIndex = Integer.parseInt(status.getName()) + 1;
                client.rename("/incoming/" + nextIndex, "/gaining/" + nextIndex);
              }
            });

    assertThat(errors).isEmpty();
  }

  @Test
  void wholeWalkAcceptsUploadsThatAreRenamedDuringEveryPass() throws IOException {
    writeFile("/ingest/0", "");
    List<StagedFile> uploads = stageFiles("/ingest/temporary-", 40);
    List<IOException> errors = new ArrayList<>();
    List<String> names = new ArrayList<>();

    new RemotePath(client, "/ingest")
        .visitWholeTree(
            errors::add,
            status -> {
              if (!status.directory()) {
                uploads.get(names.size()).publish(false);
                client.rename("/ingest/temporary-" + names.size(), "/ingest/" + (names.size() + 1));
                names.add(status.getName());
              }
            });

    assertThat(errors).isEmpty();
    assertThat(names).hasSize(8);
  }

  @Test
  void wholeWalkReportsAMovingDirectoryDespiteUploads() throws IOException {
    List<StagedFile> uploads = stageFiles("/moving-uploads/upload-", 40);

    List<String> events =
        MovingTrees.walkTree(
            client,
            "/moving-uploads",
            40,
            root -> {
              for (StagedFile upload : uploads) {
                upload.publish(false);
              }
            });

    assertThat(events).last().asString().contains("of its entries were moved or deleted");
  }

  /** A source that the walk has already visited is no error. */
  @ParameterizedTest
  @CsvSource({"m, 1", "z-last, 0"})
  void wholeWalkReportsAnUnlistedFileThatIsConcatenated(String triggerName, int expectedErrorCount)
      throws IOException {
    String root = "/compacted-" + triggerName;
    for (String name : List.of("a/all", "m", "z/part", "z-last")) {
      writeFile(root + "/" + name, "record");
    }
    List<IOException> errors = new ArrayList<>();

    new RemotePath(client, root)
        .visitWholeTree(
            errors::add,
            status -> {
              if (status.getName().equals(triggerName)) {
                client.concat(root + "/a/all", List.of(root + "/z/part"));
              }
            });

    assertThat(errors)
        .hasSize(expectedErrorCount)
        .allMatch(error -> error.getMessage().contains("concatenated"));
  }

  private List<StagedFile> stageFiles(String pathPrefix, int fileCount) throws IOException {
    List<StagedFile> files = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      files.add(client.createStaged(pathPrefix + index, CreateOptions.DEFAULT));
    }
    return files;
  }

  @Test
  void wholeWalkReportsAnEntryWhoseNewDirectoryIsRenamed() throws IOException {
    client.createDirectories("/new-parent/archive");
    writeFile("/new-parent/current/log", "content");
    List<IOException> errors = new ArrayList<>();

    new RemotePath(client, "/new-parent")
        .visitWholeTree(
            errors::add,
            status -> {
              if (status.getName().equals("current")) {
                client.rename("/new-parent/current/log", "/new-parent/archive/log");
                client.rename("/new-parent/archive", "/new-parent/archive.1");
              }
            });

    assertThat(errors).singleElement().asString().contains("/new-parent/archive.1/log");
  }

  @Test
  void namespaceCommandsFollowCoreutilsConventions() throws IOException {
    writeFile("/moved", "content");
    runner.expectError(1, "mkdir", "/parent/child");
    runner.expectSuccess("mkdir", "-p", "/parent/child");
    runner.expectSuccess("mv", "/moved", "/parent/child/");
    runner.expectSuccess("chmod", "-R", "750", "/parent");
    runner.expectSuccess("chown", ":analysts", "/parent/child/moved");

    FileStatus status = client.getStatus("/parent/child/moved");
    assertThat(status.mode()).isEqualTo(0750);
    assertThat(status.group()).isEqualTo("analysts");

    runner.expectError(1, "rm", "/parent");
    runner.expectSuccess("rm", "-rf", "/parent", "/absent");
    assertThat(client.listDirectory("/")).extracting(FileStatus::getName).doesNotContain("parent");
  }

  private static String readPermissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private void writeFile(String path, String content) throws IOException {
    try (OutputStream output = client.create(path)) {
      output.write(content.getBytes(UTF_8));
    }
  }

  private String readFile(String path) throws IOException {
    try (InputStream input = client.open(path)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
