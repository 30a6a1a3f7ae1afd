package io.chainfs.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.testing.CommandRunner.Execution;
import io.chainfs.cli.testing.CommandRunner.Result;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsObjects;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileAttributes;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import io.chainfs.client.RangeChecksums;
import io.chainfs.client.RetentionPolicy;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ObjectName;
import io.chainfs.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.junit.jupiter.api.Test;

class SyncIT extends SyncTestBase {
  @Test
  void copiesContentAndAttributesOnce() throws IOException {
    writeFile(source, "a/b/small", "small");
    writeFile(source, "empty", "");
    writeFile(source, "large", "0123456789".repeat(1 << 20));
    source.createDirectories(root + "/private", 0500);
    source.setOwner(root + "/a/b/small", "ingest", "logs");
    source.setMode(root + "/a/b/small", 0440);
    source.setTimes(root + "/a", Instant.ofEpochSecond(1000), Instant.ofEpochSecond(2000));

    assertThat(runner.expectSuccess(createArguments("--dry-run")))
        .contains("create " + root + "/a/b/small", "7 created");
    assertThat(mirror.listDirectory("/")).extracting(FileStatus::path).doesNotContain(root);
    assertThat(runSync().get("copied_bytes").asLong()).isEqualTo(5 + (10 << 20));
    assertTreesEqual();

    source.setMode(root + "/empty", 0600);
    assertThat(runner.expectSuccess(createArguments("--verbose", "--checksum")).lines())
        .containsExactly(
            "attributes " + root + "/empty",
            "0 created, 0 appended, 0 replaced, 0 renamed, 0 deleted, 0 B copied");
    assertTreesEqual();
  }

  @Test
  void replacesRecordsThatEndInTheirOwnChecksums() throws IOException {
    for (Supplier<Checksum> algorithm : List.<Supplier<Checksum>>of(CRC32C::new, CRC32::new)) {
      for (String payload : List.of("old record", "new record")) {
        Checksum checksum = algorithm.get();
        checksum.update(payload.getBytes(UTF_8));
        ByteBuffer record = ByteBuffer.allocate(14).order(ByteOrder.LITTLE_ENDIAN);
        record.put(payload.getBytes(UTF_8)).putInt((int) checksum.getValue());
        try (ChainFsOutputStream output =
            source.create(root + "/records", CreateOptions.DEFAULT.withOverwrite(true))) {
          output.write(record.array());
        }
        runSync();
        assertThat(readFile(mirror, "records")).startsWith(payload);
      }
    }
  }

  @Test
  void replacesContentWhoseCrcsAreBothEqual() throws IOException {
    byte[] oldContent = "balance=00000000000000000000100\n".getBytes(UTF_8);
    byte[] newContent = createCrcCollision(oldContent);
    List<RangeChecksums> checksums = new ArrayList<>();
    for (byte[] content : List.of(oldContent, newContent)) {
      try (ChainFsOutputStream output =
          source.create(root + "/file", CreateOptions.DEFAULT.withOverwrite(true))) {
        output.write(content);
      }
      runSync();
      try (ChainFsInputStream input = mirror.open(root + "/file")) {
        assertThat(input.readAllBytes()).isEqualTo(content);
        checksums.add(input.getChecksums(0, content.length));
      }
    }
    assertThat(checksums.get(0)).isEqualTo(checksums.get(1));
  }

  @Test
  void replacesTheCopyOfALogToWhichAnotherProgramHasAppended() throws IOException {
    byte[] record = "balance=00000000000000000000100\n".getBytes(UTF_8);
    try (ChainFsOutputStream log = source.create(root + "/log")) {
      flushText(log, "first");
      try (Execution sync = startSync("--follow")) {
        waitUntilMirrorHas("log", "first");
        waitUntil(() -> mirror.getStatus(root + "/log").originTag() != 0);
        sync.process().destroyForcibly().onExit().join();
      }
      mirror.recoverLease(root + "/log");
      try (ChainFsOutputStream application = mirror.append(root + "/log")) {
        application.write(createCrcCollision(record));
      }
      log.write(record);
    }

    runSync();

    assertThat(readFile(mirror, "log")).isEqualTo(readFile(source, "log"));
  }

  private static byte[] createCrcCollision(byte[] content) {
    byte[] collision = content.clone();
    // The product of both generator polynomials.
    byte[] difference = HexFormat.of().parseHex("b1ec4627925b6edd01");
    for (int index = 0; index < difference.length; index++) {
      collision[index] ^= difference[index];
    }
    return collision;
  }

  @Test
  void copyOfAnOpenLogIsRecentAndAnExpiredFileIsOmitted() throws IOException {
    Instant oldTime = Instant.ofEpochSecond(1000);
    writeFile(source, "directory/expired", "expired");
    source.setTimes(root + "/directory/expired", oldTime, null);
    mirror.createDirectories(root);
    mirror.setRetention(root, new RetentionPolicy(Duration.ofHours(1), /* skipTrash= */ false));
    try (ChainFsOutputStream log = source.create(root + "/log")) {
      flushText(log, "flushed");
      source.setTimes(root + "/log", oldTime, null);
      Instant startTime = mirror.getStatus(root).modificationTime();
      source.getSnapshots().create(root, "open");

      assertThat(runSync().get("expired_count").asLong()).isEqualTo(1);

      assertThat(mirror.getStatus(root + "/log").modificationTime()).isAfter(startTime);
      assertThat(source.getStatus(root + "/.snapshot/open/log").modificationTime())
          .isAfter(startTime);
      assertThat(mirror.listDirectory(root + "/directory")).isEmpty();
    }
  }

  /** The loss of an open block's nodes can shorten it, and a writer then appends other bytes. */
  @Test
  void bytesOfAnOpenBlockInASnapshotAreNotTaggedAsSealed() throws IOException {
    try (ChainFsOutputStream log = source.create(root + "/log")) {
      flushText(log, "flushed");
      source.getSnapshots().create(root, "open");
    }
    runSync("--snapshot=open");
    long unsealedTag = mirror.getStatus(root + "/log").originTag();
    assertThat(runSync().get("copied_bytes").asLong()).isZero();
    assertThat(mirror.getStatus(root + "/log").originTag()).isNotEqualTo(unsealedTag);
  }

  @Test
  void copiesTheKeysOfDirectories() throws IOException {
    writeFile(source, "photos/first", "content");
    ChangeObjectRequest.Builder request =
        ChangeObjectRequest.newBuilder()
            .setName(ObjectName.newBuilder().setBucket(root).setKey("photos/"));
    request.getAttributesBuilder().addHeadersBuilder().setName("x-amz-meta-uid").setValue("1001");
    source
        .getObjects()
        .changeObject(request.setChange(ChangeObjectRequest.Change.PUT_DIRECTORY).build());
    runSync();
    assertThat(mirror.getObjects().getFile(root + "/photos").getObject())
        .isEqualTo(request.getAttributes());

    source
        .getObjects()
        .changeObject(request.setChange(ChangeObjectRequest.Change.DELETE_OBJECT).build());
    runSync();
    assertThat(mirror.getObjects().getFile(root + "/photos").hasObject()).isFalse();
    assertTreesEqual();
  }

  @Test
  void sendsOnlyTheNewBytesOfAGrownLog() throws IOException {
    try (ChainFsOutputStream log = source.create(root + "/log")) {
      flushText(log, "first");
      runSync();
      assertThat(readFile(mirror, "log")).isEqualTo("first");
      flushText(log, "second");
      assertThat(runSync().get("copied_bytes").asLong()).isEqualTo(6);
    }
    assertThat(runSync().get("copied_bytes").asLong()).isZero();
    try (ChainFsOutputStream log = source.append(root + "/log")) {
      flushText(log, "third");
    }
    JsonNode summary = runSync();
    assertThat(summary.get("copied_bytes").asLong()).isEqualTo(5);
    assertThat(summary.get("replaced_count").asLong()).isZero();
    assertTreesEqual();
  }

  @Test
  void replacesWhatIsNoPrefixAndKeepsItInTheTrash() throws IOException {
    List<String> names = List.of("shortened", "regrown", "same-attributes", "edited", "directory");
    for (String name : names) {
      writeFile(source, name, "original");
    }
    runSync();
    source.truncate(root + "/shortened", 4);
    source.truncate(root + "/regrown", 4);
    try (ChainFsOutputStream output = source.append(root + "/regrown")) {
      flushText(output, " and longer");
    }
    FileStatus before = source.getStatus(root + "/same-attributes");
    writeFile(source, "same-attributes", "ORIGINAL");
    source.setTimes(before.path(), before.modificationTime(), before.accessTime());
    FileStatus edited = mirror.getStatus(root + "/edited");
    mirror.truncate(edited.path(), 7);
    try (ChainFsOutputStream output = mirror.append(edited.path())) {
      flushText(output, "!");
    }
    mirror.setTimes(edited.path(), edited.modificationTime(), edited.accessTime());
    source.delete(root + "/directory");
    writeFile(source, "directory/file", "new");

    Map<String, String> unchanged = describeTree(mirror, root);
    assertThat(runSync("--dry-run").get("replaced_count").asLong()).isEqualTo(4);
    assertThat(describeTree(mirror, root)).isEqualTo(unchanged);
    runSync();

    assertTreesEqual();
    for (String name : names) {
      assertThat(readTrashedFile(name)).isEqualTo(name.equals("edited") ? "origina!" : "original");
    }
  }

  @Test
  void deletesOnlyOnRequestAndNotForAMissingSource() throws IOException {
    writeFile(source, "removed", "removed");
    writeFile(source, "directory/file", "file");
    runSync();
    source.delete(root + "/removed");
    source.delete(root + "/directory", true);
    writeFile(source, "directory", "now a file");

    assertThat(runner.runCommand(createArguments()).errorOutput()).contains("needs --delete");
    source.rename(root, root + "-moved");
    runner.expectError(1, createArguments("--delete"));
    assertThat(describeTree(mirror, root)).containsKeys("/removed", "/directory/file");

    source.rename(root + "-moved", root);
    assertThat(runSync("--delete").get("deleted_count").asLong()).isEqualTo(2);
    assertTreesEqual();
    assertThat(readTrashedFile("removed")).isEqualTo("removed");
  }

  @Test
  void keepsTheSourcesOfAConcatUntilItsTargetIsCopied() throws IOException {
    concatIntoALimitedDirectory();

    assertThat(runner.runCommand(createArguments("--delete")).errorOutput()).contains("quota");
    assertThat(describeTree(mirror, root)).containsKeys("/part", "/parts/last");

    try (Execution sync = startSync("--follow", "--delete", "--rescan-interval=200ms")) {
      waitUntil(() -> Files.readString(sync.errorFile()).contains("quota"));
      writeFile(source, "later", "later");
      waitUntilMirrorHas("later", "later");
      assertThat(describeTree(mirror, root)).containsKeys("/part", "/parts/last");

      mirror.setQuota(root + "/limited", new Quota(/* maxBytes= */ null, /* maxEntries= */ null));
      waitUntilTreesEqual();
    }
  }

  @Test
  void keepsTheSourceOfAConcatWhosePathHasANewFile() throws IOException {
    concatIntoALimitedDirectory();
    writeFile(source, "part", "new");

    assertThat(runner.runCommand(createArguments("--delete")).errorOutput()).contains("quota");

    assertThat(mirror.listDirectory(root))
        .as("the bytes of the concat")
        .anyMatch(copy -> !copy.directory() && copy.length() == "second".length());
    assertThat(readFile(mirror, "part")).isEqualTo("new");

    mirror.setQuota(root + "/limited", new Quota(/* maxBytes= */ null, /* maxEntries= */ null));
    runSync("--delete");
    assertTreesEqual();
  }

  @Test
  void pendingConcatDelaysNoOtherDeletion() throws IOException {
    writeFile(source, "removed", "removed");
    concatIntoALimitedDirectory();
    source.delete(root + "/removed");
    source.rename(root + "/limited/all", root + "/limited/renamed");
    source.getSnapshots().create(root, "concatenated");
    writeFile(source, "later", "later");
    source.concat(root + "/later", List.of(root + "/limited/renamed"));

    assertThat(
            runner.runCommand(createArguments("--delete", "--snapshot=concatenated")).errorOutput())
        .contains(
            "quota", "keeping " + root + "/part: a concat has moved its bytes to limited/renamed");

    assertThat(describeTree(mirror, root))
        .containsKeys("/part", "/parts/last")
        .doesNotContainKey("/removed");
  }

  @Test
  void keepsTheSourceOfAConcatWhoseTargetGetsNoDirectory() throws IOException {
    writeFile(source, "limited/file", "first");
    writeFile(source, "part", "second");
    runSync();
    mirror.setQuota(root + "/limited", new Quota(/* maxBytes= */ null, /* maxEntries= */ 1L));
    writeFile(source, "limited/new/all", "first");
    source.concat(root + "/limited/new/all", List.of(root + "/part"));

    assertThat(runner.runCommand(createArguments("--delete")).errorOutput()).contains("quota");

    assertThat(describeTree(mirror, root)).as("the source of the concat").containsKey("/part");
  }

  @Test
  void failureOfAReopenedLogDelaysNoDeletion() throws IOException {
    writeFile(source, "removed", "removed");
    runSync();
    mirror.setQuota(root, new Quota(/* maxBytes= */ 8L, /* maxEntries= */ null));
    writeFile(source, "log", "first");
    source.append(root + "/log").close();
    source.delete(root + "/removed");

    assertThat(runner.runCommand(createArguments("--delete")).errorOutput()).contains("quota");

    assertThat(describeTree(mirror, root))
        .as("the copy that holds the quota")
        .doesNotContainKey("/removed");
  }

  @Test
  @ExpectedFailure("the unfinished copy")
  void movesAnUnfinishedFirstCopyOfARenamedFile() throws IOException {
    writeFile(source, "old", "longer than the quota");
    mirror.createDirectories(root);
    mirror.setQuota(root, new Quota(/* maxBytes= */ 5L, /* maxEntries= */ null));
    assertThat(runner.runCommand(createArguments()).errorOutput()).contains("quota");
    long copyId = mirror.getStatus(root + "/old").fileId();
    source.rename(root + "/old", root + "/new");

    assertThat(runner.runCommand(createArguments("--delete")).errorOutput()).contains("quota");

    assertThat(mirror.listDirectory(root))
        .as("the unfinished copy")
        .anyMatch(copy -> copy.fileId() == copyId);
  }

  @Test
  void failureOfAnotherFileDelaysNoDeletion() throws IOException {
    writeFile(source, "removed", "removed");
    source.createDirectories(root + "/limited");
    runSync();
    mirror.setQuota(root + "/limited", new Quota(/* maxBytes= */ 1L, /* maxEntries= */ null));
    writeFile(source, "limited/file", "too long");
    source.delete(root + "/removed");

    assertThat(runner.runCommand(createArguments("--delete")).errorOutput()).contains("quota");

    assertThat(readTrashedFile("removed")).isEqualTo("removed");
  }

  /** A quota keeps the concatenated bytes from the copy of the target. */
  private void concatIntoALimitedDirectory() throws IOException {
    writeFile(source, "limited/all", "first");
    writeFile(source, "part", "second");
    writeFile(source, "parts/last", "third");
    runSync();
    mirror.setQuota(root + "/limited", new Quota(/* maxBytes= */ 5L, /* maxEntries= */ null));
    source.concat(root + "/limited/all", List.of(root + "/part", root + "/parts/last"));
    source.delete(root + "/parts");
  }

  @Test
  void userKeepsTheCopiesOfAnUnlistableDirectoryAndUpdatesReadOnlyOnes() throws IOException {
    writeFile(source, "hidden/file", "kept");
    writeFile(source, "read-only/log", "first");
    source.setMode(root + "/read-only/log", 0444);
    source.setMode(root + "/read-only", 0555);
    mirror.createDirectories(root);
    mirror.setOwner(root, "user", null);
    Object[] options = {
      "--delete",
      "--no-owner",
      "--set=clusters.primary.tls.directory=" + issueUserCertificate(PRIMARY),
      "--set=clusters.mirror.tls.directory=" + issueUserCertificate(MIRROR)
    };
    runSync(options);
    source.setMode(root + "/hidden", 0700);
    writeFile(source, "read-only/new", "new");
    try (ChainFsOutputStream log = source.append(root + "/read-only/log")) {
      flushText(log, "second");
    }

    Result result = runner.runCommand(createArguments(options));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("permission denied", "/hidden").hasLineCount(1);
    assertThat(readFile(mirror, "hidden/file")).isEqualTo("kept");
    assertThat(readFile(mirror, "read-only/log")).isEqualTo("firstsecond");
    assertThat(readFile(mirror, "read-only/new")).isEqualTo("new");
    assertThat(mirror.getStatus(root + "/read-only/log").mode()).isEqualTo(0444);
    assertThat(mirror.getStatus(root + "/read-only").mode()).isEqualTo(0555);

    source.delete(root + "/hidden", true);
    writeFile(source, "read-only/nested/file", "nested");
    source.setMode(root + "/read-only/nested", 0555);
    runSync(options);
    source.delete(root + "/read-only", true);
    runSync(options);
    assertThat(mirror.listDirectory(root)).isEmpty();
  }

  @Test
  void changesNoModeOutsideTheDestination() throws IOException {
    writeFile(source, "file", "content");
    mirror.createDirectories(root, 0555);
    mirror.setOwner(root, "user", null);

    Result result =
        runner.runCommand(
            "sync",
            sourceUri,
            mirrorUri + "/copy",
            "--no-owner",
            "--set=clusters.mirror.tls.directory=" + issueUserCertificate(MIRROR));

    assertThat(mirror.getStatus(root).mode()).isEqualTo(0555);
    assertThat(result.errorOutput()).contains("permission denied");
  }

  @Test
  void fileThatOnlyTheClockOfTheSourceMakesOldIsAnError() throws IOException {
    Instant sourceTime = Instant.now().minus(Duration.ofHours(2));
    writeFile(source, "file", "new");
    source.setTimes(root + "/file", sourceTime, null);
    FileStatus original = source.getStatus(root + "/file");
    mirror.createDirectories(root);
    mirror.setRetention(root, new RetentionPolicy(Duration.ofHours(1), /* skipTrash= */ false));
    RemotePath destination = new RemotePath(mirror, root);
    RemotePath copy = destination.resolve("file");

    assertThat(new DestinationState(destination, Instant::now).isExpired(copy, original)).isTrue();
    assertThatThrownBy(
            () -> new DestinationState(destination, () -> sourceTime).isExpired(copy, original))
        .hasMessageContaining("the source's clock is");
  }

  @Test
  void copyWithAnotherGroupGrantsItNothing() throws IOException {
    writeFile(source, "file", "private");
    source.setOwner(root + "/file", null, "auditors");
    source.setMode(root + "/file", 0640);
    runSync("--no-owner");
    assertThat(mirror.getStatus(root + "/file").mode()).isEqualTo(0600);
  }

  @Test
  void copiesASnapshotAndRollsBackToIt() throws IOException {
    writeFile(source, "directory/file", "before");
    try (ChainFsOutputStream log = source.create(root + "/log")) {
      flushText(log, "flushed");
      source.getSnapshots().create(root, "first");
      flushText(log, " later");
    }
    source.truncate(root + "/directory/file", 0);
    try (ChainFsOutputStream output = source.append(root + "/directory/file")) {
      flushText(output, "BEFORE");
    }
    writeFile(source, "new", "new");
    Map<String, String> expected = describeTree(source, root + "/.snapshot/first");

    runner.expectSuccess(
        "sync", sourceUri + "/.snapshot/first/directory", mirrorUri + "/directory");
    assertThat(readFile(mirror, "directory/file")).isEqualTo("before");
    runSync("--snapshot=first");
    assertThat(describeTree(mirror, root)).isEqualTo(expected);
    assertThat(readFile(mirror, "log")).isEqualTo("flushed");
    runner.expectError(1, createArguments("--delete", "--snapshot=absent"));

    source.getSnapshots().create(root, "second");
    assertThat(runSync("--snapshot=second").get("copied_bytes").asLong()).isEqualTo(15);
    assertTreesEqual();
    // Equal tags spare the checksums.
    long tag = mirror.getStatus(root + "/log").originTag();
    runSync();
    assertThat(mirror.getStatus(root + "/log").originTag()).isEqualTo(tag);

    runner.expectSuccess("sync", "--delete", "--snapshot=first", sourceUri, sourceUri);
    assertThat(describeTree(source, root)).isEqualTo(expected);
  }

  @Test
  void rollbackKeepsANestedRetentionPolicyOrFails() throws IOException {
    RetentionPolicy longPolicy = new RetentionPolicy(Duration.ofDays(36_500), false);
    writeFile(source, "audit/record", "text");
    source.setRetention(root + "/audit", longPolicy);
    source.setRetention(root, new RetentionPolicy(Duration.ofHours(1), /* skipTrash= */ true));
    source.setTimes(root + "/audit/record", Instant.ofEpochSecond(1000), null);
    source.getSnapshots().create(root, "good");
    Object[] arguments = {"sync", "--delete", "--snapshot=good", sourceUri, sourceUri};

    source.rename(root + "/audit", root + "/renamed");
    runner.expectSuccess(arguments);
    assertThat(source.getUsage(root + "/audit").retention()).isEqualTo(longPolicy);
    assertThat(readFile(source, "audit/record")).isEqualTo("text");

    source.delete(root + "/audit", true);
    assertThat(runner.runCommand(arguments))
        .matches(result -> result.exitCode() == 1)
        .matches(result -> result.errorOutput().contains("retention policy would expire it"));
    source.setRetention(root + "/audit", longPolicy);
    runner.expectSuccess(arguments);
    assertThat(readFile(source, "audit/record")).isEqualTo("text");
  }

  @Test
  void mirrorsWithinAClusterUnlessThePathsOverlap() throws IOException {
    writeFile(source, "a/file", "content");
    runner.expectSuccess("sync", sourceUri + "/a", sourceUri + "/b/c");
    assertThat(describeTree(source, root + "/b/c")).isEqualTo(describeTree(source, root + "/a"));
    assertThat(runner.expectError(1, "sync", sourceUri + "/a", sourceUri)).contains("overlap");
    assertThat(runner.expectError(1, "sync", sourceUri, sourceUri + "/a")).contains("overlap");
    assertThat(runner.expectError(1, "sync", sourceUri + "/a/file", mirrorUri))
        .contains("not a directory");
    runner.expectError(2, createArguments("--follow", "--dry-run"));
  }

  @Test
  void copiesHeadersThatChangeWithoutTheContent() throws IOException {
    String path = root + "/object";
    Map<String, String> firstHeaders = Map.of("content-type", "application/json");
    writeFile(source, "object", "1");
    setHeaders(path, firstHeaders, Instant.ofEpochSecond(1000));
    runner.expectSuccess("snapshot", "create", sourceUri, "first");
    writeFile(source, "object", "1");
    setHeaders(path, Map.of("content-type", "text/plain"), Instant.ofEpochSecond(2000));
    runSync();

    runner.expectSuccess("sync", "--snapshot=first", sourceUri, sourceUri);
    runSync();
    assertThat(readMirrorHeaders(path)).as("after a rollback").isEqualTo(firstHeaders);

    setHeaders(path, Map.of(), Instant.ofEpochSecond(1000));
    assertThat(runner.expectSuccess(createArguments("--verbose", "--checksum")))
        .contains("attributes " + path);
    assertThat(readMirrorHeaders(path)).as("with an equal modification time").isEmpty();

    setHeaders(path, firstHeaders, Instant.ofEpochSecond(1000));
    runSync();
    assertThat(readMirrorHeaders(path)).as("without --checksum").isEqualTo(firstHeaders);
  }

  private void setHeaders(String path, Map<String, String> headers, Instant modificationTime)
      throws IOException {
    source.setAttributes(
        path, new FileAttributes(null, null, null, modificationTime, null, null, headers));
  }

  private Map<String, String> readMirrorHeaders(String path) throws IOException {
    try (ChainFsInputStream input = mirror.open(path)) {
      return ChainFsObjects.getHeaders(input);
    }
  }

  @Test
  void neverFencesAnApplicationInTheDestination() throws IOException {
    writeFile(source, "log", "source");
    try (ChainFsOutputStream application = mirror.create(root + "/log")) {
      flushText(application, "mirror");
      Result result = runner.runCommand(createArguments());
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput()).contains("another writer", "chainfs recover-lease");
      flushText(application, " continues");
    }
    assertThat(readFile(mirror, "log")).isEqualTo("mirror continues");
  }

  @Test
  void neverRenamesTheFileOfAnApplicationInTheDestination() throws IOException {
    writeFile(source, "log", "first");
    runSync();
    source.rename(root + "/log", root + "/log.1");
    writeFile(source, "log", "second");
    try (ChainFsOutputStream application = mirror.append(root + "/log")) {
      flushText(application, " and mirror");
      assertThat(runner.runCommand(createArguments()).errorOutput()).contains("another writer");
    }
    assertThat(readFile(mirror, "log")).isEqualTo("first and mirror");
  }

  @Test
  void followsOpenLogsAndEveryChangeOfNames() throws IOException {
    writeFile(source, "directory/old", "old");
    ChainFsOutputStream log = source.create(root + "/app.log");
    try (Execution sync = startSync("--follow", "--delete", "--rescan-interval=1h")) {
      flushText(log, "one");
      waitUntilMirrorHas("app.log", "one");
      flushText(log, "two");
      waitUntilMirrorHas("app.log", "onetwo");
      waitUntilTreesEqual();
      long logCopyId = mirror.getStatus(root + "/app.log").fileId();
      long oldCopyId = mirror.getStatus(root + "/directory/old").fileId();

      source.rename(root + "/app.log", root + "/app.log.1");
      source.rename(root + "/directory", root + "/renamed");
      writeFile(source, "app.log", "rotated");
      String burst = "three".repeat(1 << 21);
      flushText(log, burst);
      waitUntilMirrorHas("app.log.1", "onetwo" + burst);
      log.close();
      waitUntilTreesEqual();
      assertThat(mirror.getStatus(root + "/app.log.1").fileId()).isEqualTo(logCopyId);
      assertThat(mirror.getStatus(root + "/renamed/old").fileId()).isEqualTo(oldCopyId);

      source.truncate(root + "/app.log", 3);
      source.delete(root + "/renamed", true);
      source.create(root + "-outside/file").close();
      source.rename(root + "-outside", root + "/arrived");
      waitUntilTreesEqual();
      assertThat(readTrashedFile("app.log")).isEqualTo("rotated");
      assertThat(sync.process().isAlive()).isTrue();
      assertThat(sync.errorFile()).isEmptyFile();
    }
  }

  @Test
  void followerFindsChangedAttributesAndKeepsDeletedFiles() throws IOException {
    writeFile(source, "kept", "kept");
    writeFile(source, "changed", "changed");
    try (Execution sync = startSync("--follow", "--rescan-interval=200ms")) {
      waitUntilTreesEqual();
      source.rename(root + "/kept", root + "/renamed");
      waitUntilMirrorHas("renamed", "kept");
      source.setMode(root + "/changed", 0640);
      waitUntil(() -> mirror.getStatus(root + "/changed").mode() == 0640);
      assertThat(readFile(mirror, "kept")).isEqualTo("kept");
      assertThat(sync.errorFile()).isEmptyFile();
    }
  }
}
