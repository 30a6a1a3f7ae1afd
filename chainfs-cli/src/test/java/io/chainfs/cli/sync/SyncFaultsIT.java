package io.chainfs.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.Directories;
import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.cluster.TemporaryCluster;
import io.chainfs.cli.faults.ClusterRestore;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.CommandRunner.Execution;
import io.chainfs.cli.testing.CommandRunner.Result;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import io.chainfs.client.TrashEntry;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SyncFaultsIT extends SyncTestBase {
  private static final List<Long> EMPTY_LOGS = Collections.nCopies(LogWriters.LOG_COUNT, 0L);

  @Test
  void killedSyncContinuesWhereItStopped() throws IOException {
    for (int index = 0; index < 100; index++) {
      writeFile(source, "files/" + index, "content" + index);
    }
    try (LogWriters unused = new LogWriters(source, root)) {
      try (Execution sync = startSync()) {
        waitUntil(() -> !mirror.listDirectory(root).isEmpty() || !sync.process().isAlive());
      }
      List<Long> lengths = EMPTY_LOGS;
      for (int round = 0; round < 2; round++) {
        try (Execution unusedSync = startSync("--follow")) {
          waitUntilGrown(mirror, lengths);
          waitUntilGrown(mirror, LogWriters.verifyLogs(source, root));
        }
        lengths = LogWriters.verifyLogs(mirror, root);
      }
    }
    runSync();
    assertTreesEqual();
    assertTrashEmpty();
  }

  @Test
  void concurrentSyncsKeepPrefixes() throws IOException {
    try (Execution first = startSync("--follow", "--delete");
        Execution second = startSync("--follow", "--delete")) {
      try (LogWriters unused = new LogWriters(source, root)) {
        waitUntilGrown(mirror, EMPTY_LOGS);
        for (int round = 0; round < 2; round++) {
          // It may fail, because the followers take its files back.
          runner.runCommand(createArguments());
          waitUntilGrown(mirror, LogWriters.verifyLogs(source, root));
        }
      }
      waitUntilTreesEqual();
      assertThat(List.of(first, second)).allMatch(sync -> sync.process().isAlive());
    }
    assertTrashEmpty();
  }

  @Test
  void followerSurvivesOutagesAndReportsItsLag() throws IOException {
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      try (Execution sync =
          startSync(
              "--follow",
              "--delete",
              "--metrics-listen=" + address,
              "--set=client.metadata.timeout=2s",
              "--set=client.read.timeout=2s",
              "--set=client.write.timeout=2s")) {
        try (LogWriters unused = new LogWriters(source, root)) {
          waitUntilGrown(mirror, EMPTY_LOGS);
          for (LocalCluster cluster : List.of(MIRROR.getCluster(), PRIMARY.getCluster())) {
            cluster.kill();
            waitUntil(() -> readLagSeconds(address) > 5);
            cluster.start();
            writeFile(source, "after-" + cluster.getUri().getPort(), "outage");
            waitUntilGrown(mirror, LogWriters.verifyLogs(source, root));
            waitUntil(() -> readLagSeconds(address) < 3);
          }
        }
        waitUntilTreesEqual();
        assertThat(sync.process().isAlive()).isTrue();
      }
    }
    assertTrashEmpty();
  }

  @Test
  void lagIncludesTheSilenceOfFrozenSourceNodes() throws IOException {
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      try (ChainFsOutputStream log = source.create(root + "/log");
          Execution unused = startSync("--follow", "--metrics-listen=" + address)) {
        flushText(log, "first");
        waitUntilMirrorHas("log", "first");
        flushText(log, " second");
        waitUntilMirrorHas("log", "first second");
        List<LocalNode> nodes = PRIMARY.getCluster().getNodes(ServerRole.STORAGE);
        for (LocalNode node : nodes) {
          node.pause();
        }
        Polling.sleep(Duration.ofSeconds(4));
        double lagSeconds = readLagSeconds(address);
        for (LocalNode node : nodes) {
          node.resume();
        }

        assertThat(lagSeconds).isGreaterThan(2);
        waitUntil(() -> readLagSeconds(address) < 2);
      }
    }
  }

  @Test
  void lagCoversADirectoryThatTheUserMayNoLongerList() throws IOException {
    writeFile(source, "hidden/first", "first");
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      try (Execution sync =
          startSync(
              "--follow",
              "--rescan-interval=1h",
              "--metrics-listen=" + address,
              "--set=clusters.primary.tls.directory=" + issueUserCertificate(PRIMARY))) {
        waitUntilMirrorHas("hidden/first", "first");
        waitUntil(() -> Double.isFinite(readLagSeconds(address)));

        source.setMode(root + "/hidden", 0700);
        writeFile(source, "hidden/second", "second");
        long changeNanos = System.nanoTime();
        waitUntil(
            () ->
                (System.nanoTime() - changeNanos) / 1e9 > readLagSeconds(address)
                    || Files.readString(sync.errorFile()).contains("permission denied"));

        double ageSeconds = (System.nanoTime() - changeNanos) / 1e9;
        assertThat(readLagSeconds(address)).isGreaterThan(ageSeconds);
        source.setMode(root + "/hidden", 0755);
        waitUntilMirrorHas("hidden/second", "second");
      }
    }
  }

  /** A quota keeps a file missing. */
  @Test
  void lagCoversABacklogAndIsInfiniteAfterARestartOrARestore() throws IOException {
    Path backupDirectory = temporaryDirectory.resolve("backup");
    mirror.createDirectories(root + "/limited");
    mirror.setQuota(root + "/limited", new Quota(/* maxBytes= */ 1L, /* maxEntries= */ null));
    runner.expectSuccess("admin", "backup", backupDirectory, "--uri", "chainfs://mirror");
    try (PortReservations ports = new PortReservations()) {
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      Object[] options = {"--follow", "--rescan-interval=1h", "--metrics-listen=" + address};
      try (Execution sync = startSync(options)) {
        writeFile(source, "first", "first");
        waitUntilMirrorHas("first", "first");
        waitUntil(() -> readLagSeconds(address) < 2);
        Map<String, Long> variables = Map.of("PID", sync.process().pid());
        Shell.runScript(variables, "kill -STOP $PID");
        for (int index = 0; index < 501; index++) {
          source.createDirectories(root + "/temporary");
          source.delete(root + "/temporary");
        }
        writeFile(source, "limited/file", "too long");
        long changeNanos = System.nanoTime();
        Polling.sleep(Duration.ofSeconds(1));
        Shell.runScript(variables, "kill -CONT $PID");
        waitUntil(() -> Files.readString(sync.errorFile()).contains("quota"));
        writeFile(source, "second", "second");
        waitUntilMirrorHas("second", "second");
        double ageSeconds = (System.nanoTime() - changeNanos) / 1e9;
        assertThat(readLagSeconds(address)).isFinite().isGreaterThan(ageSeconds);

        restoreCluster(MIRROR.getCluster(), backupDirectory);
        waitUntilMirrorHas("first", "first");
        assertThat(readLagSeconds(address)).isInfinite();
      }
      writeFile(source, "third", "third");
      try (Execution unused = startSync(options)) {
        waitUntilMirrorHas("third", "third");
        assertThat(readLagSeconds(address)).isInfinite();
        mirror.setQuota(root + "/limited", new Quota(null, null));
        waitUntil(() -> readLagSeconds(address) < 2);
        assertThat(readFile(mirror, "limited/file")).isEqualTo("too long");
      }
    }
  }

  @Test
  void copiesNoBytesThatAMemberLacks() throws IOException {
    try (ChainFsOutputStream log = source.create(root + "/log");
        Execution unused = startSync("--follow")) {
      flushText(log, "replicated");
      waitUntilMirrorHas("log", "replicated");
      List<String> chain = source.getBlockLocations(root + "/log").get(0).addresses();
      LocalNode tail = PRIMARY.getNodeByAddress(chain.get(2));
      tail.pause();
      log.write(" on two members".getBytes(UTF_8));
      var flush = log.flushAsync();

      runner.runCommand("sync", sourceUri, mirrorUri + "-once");

      assertThat(flush).isNotDone();
      assertThat(readFile(mirror, "log")).isEqualTo("replicated");
      assertThat(mirror.listDirectory(root + "-once"))
          .allMatch(copy -> copy.length() <= "replicated".length());
      tail.resume();
      waitUntilMirrorHas("log", "replicated on two members");
    }
  }

  @Test
  void restoreOfTheSourceChangesNothingUntilConfirmed() throws IOException {
    writeFile(source, "log", "old");
    Path backupDirectory = temporaryDirectory.resolve("backup");
    runner.expectSuccess("admin", "backup", backupDirectory, "--uri", "chainfs://primary");
    writeFile(source, "newer", "newer");
    try (ChainFsOutputStream log = source.append(root + "/log")) {
      flushText(log, " and newer");
    }
    Map<String, String> expected = describeTree(source, root);
    String confirmation;
    try (Execution sync = startSync("--follow", "--delete")) {
      waitUntilTreesEqual();
      restoreCluster(PRIMARY.getCluster(), backupDirectory);
      confirmation = readConfirmation(sync.awaitResult());
    }
    runner.expectError(1, createArguments("--delete"));
    runner.expectError(1, createArguments("--delete", "--follow", "--confirm-source=1"));
    Result parentSync =
        runner.runCommand("sync", "--delete", "chainfs://primary/", "chainfs://mirror/");
    assertThat(readConfirmation(parentSync)).isEqualTo(confirmation);
    assertThat(describeTree(mirror, root)).isEqualTo(expected);

    runSync("--delete", confirmation);
    assertTreesEqual();
    assertThat(readTrashedFile("log")).isEqualTo("old and newer");
    assertThat(readTrashedFile("newer")).isEqualTo("newer");
    assertThat(runSync().get("copied_bytes").asLong()).isZero();
  }

  /** Follows docs/operate/mirroring.md. */
  @Test
  void failsOverAndBack() throws IOException {
    List<Long> mirroredLengths;
    try (Execution sync = startSync("--follow", "--delete");
        LogWriters writers = new LogWriters(source, root)) {
      waitUntilGrown(mirror, EMPTY_LOGS);
      mirroredLengths = LogWriters.verifyLogs(source, root);
      waitUntilGrown(mirror, mirroredLengths);
      PRIMARY.getCluster().kill();
      writers.abortLogs();
      assertThat(sync.process().isAlive()).isTrue();
    }
    Result recovery =
        runner.runScript(
            "export CHAINFS_URI=chainfs://mirror; $0 find %s --open --print0 | xargs -0 -r -n 1 -P 4 $0 recover-lease"
                .formatted(root));
    assertThat(recovery.exitCode()).as(recovery.toString()).isZero();
    assertThat(LogWriters.haveGrown(mirror, root, mirroredLengths)).isTrue();

    ClusterSpec spec =
        new ClusterSpec(
            3,
            1,
            ClusterSpec.ANY_PORT,
            Map.of("storage.journal.size", "8MiB", "trash.retention", "0s"),
            true);
    try (TemporaryCluster rebuilt = TemporaryCluster.start(Path.of("target/clusters"), spec)) {
      declareCluster("primary", rebuilt.getCluster());
      source.close();
      source = ChainFsClient.connect(sourceUri, settings);
      source.createDirectories(root);
      // A forgotten job of the old direction must not empty the mirror.
      String confirmation = readConfirmation(runner.runCommand(createArguments("--delete")));

      try (LogWriters unused = new LogWriters(mirror, root);
          Execution sync =
              runner.startCommand("sync", "--follow", "--delete", mirrorUri, sourceUri)) {
        waitUntilGrown(source, LogWriters.verifyLogs(mirror, root));
        sync.process().toHandle().destroy();
        sync.awaitResult();
        assertThat(source.listDirectory(root)).noneMatch(FileStatus::open);
      }
      writeFile(source, "extra", "needs a trash");
      assertThat(runner.runCommand("sync", "--delete", mirrorUri, sourceUri).errorOutput())
          .contains("trash.retention=0");
      source.delete(root + "/extra");
      runner.expectSuccess("sync", "--delete", mirrorUri, sourceUri);
      assertTreesEqual();

      try (Execution unused = startSync("--follow", "--delete", confirmation)) {
        try (LogWriters unusedWriters = new LogWriters(source, root)) {
          waitUntilGrown(mirror, LogWriters.verifyLogs(source, root));
        }
        waitUntilTreesEqual();
      }
    }
    assertTrashEmpty();
  }

  private void waitUntilGrown(ChainFsClient client, List<Long> lengths) throws IOException {
    waitUntil(() -> LogWriters.haveGrown(client, root, lengths));
  }

  private void assertTrashEmpty() throws IOException {
    List<TrashEntry> entries = new ArrayList<>();
    mirror.getTrash().visitEntries(root, entries::add);
    assertThat(entries).isEmpty();
  }

  private static String readConfirmation(Result refusal) {
    assertThat(refusal.exitCode()).as(refusal.toString()).isEqualTo(1);
    assertThat(refusal.errorOutput()).contains("--confirm-source ");
    return refusal.errorOutput().replaceAll("(?s).*(--confirm-source) (\\w+).*", "$1=$2");
  }

  private static void restoreCluster(LocalCluster cluster, Path backupDirectory)
      throws IOException {
    LocalNode member = cluster.getNode("metadata-0");
    member.kill();
    Directories.deleteRecursively(member.getDataDirectory());
    ClusterRestore.restoreFirstMember(cluster, backupDirectory);
    cluster.start();
  }

  private static double readLagSeconds(String address) throws IOException {
    try (InputStream input = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return Double.parseDouble(
          new String(input.readAllBytes(), UTF_8)
              .replaceAll("(?s).*\nchainfs_sync_lag_seconds (\\S+).*", "$1")
              .replace("+Inf", "Infinity"));
    }
  }
}
