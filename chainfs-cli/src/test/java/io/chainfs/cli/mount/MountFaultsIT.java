package io.chainfs.cli.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.bench.mount.WriterProcess;
import io.chainfs.bench.support.MountProcess;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.DirectoryFollower;
import io.chainfs.client.DirectoryPosition;
import io.chainfs.client.LogUpdate;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Leases and durability across the failures of mounts and nodes, and the command's life cycle. */
@ExtendWith(RequiresFuse.class)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MountFaultsIT {
  /** No lease expires during a test. */
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("lease.timeout", "1h"));

  private final String root = "/" + UUID.randomUUID();
  private final List<WriterProcess> writers = new ArrayList<>();
  private ChainFsClient client;
  private MountProcess mount;

  @BeforeEach
  void startMount() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
    client.createDirectories(root);
    mount = new MountProcess(CLUSTER.getUri().toString(), root, Map.of());
  }

  @AfterEach
  void stopMount() throws IOException {
    mount.close();
    writers.forEach(WriterProcess::abort);
    client.close();
  }

  @Test
  void fencedWriterFailsEveryLaterCall() throws IOException {
    WriterProcess fenced = startWriter("log", "old");
    fenced.flush();
    client.recoverLease(root + "/log");
    runScript("printf ' new' >>log");

    fenced.write(new byte[1], 1);
    assertThatThrownBy(fenced::flush).hasMessageContaining("errno=116");
    assertThat(readFile("log")).isEqualTo("old new");
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void replacementNeverExposesTheLocalDirectory() throws Exception {
    killMount();
    assertReopenedLogReachesTheCluster();
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void guardOfTheUnitRefusesFilesWithoutAMount() throws Exception {
    String unit = Files.readString(Path.of("src/distribution/systemd/chainfs-mount.service"));
    String command = unit.split("ExecStartPre=\\+", -1)[1].lines().findFirst().orElseThrow();
    Map<String, ?> variables = Map.of("MOUNT_POINT", mount.getDirectory(), "USER", "root");
    String createFile = "! touch \"$MOUNT_POINT/log\"";
    terminateMount();
    try {
      Shell.runScript(variables, command.replace("$$", "$"));
      assertThat(Shell.runScript(variables, createFile)).contains("No space");
      mount.restart();
      startWriter("log", "synced ").flush();
      killMount();
      Shell.runScript(variables, command.replace("$$", "$"));
      assertReopenedLogReachesTheCluster();
      assertThat(readFile("log")).startsWith("synced ");
      terminateMount();
      assertThat(Shell.runScript(variables, createFile)).contains("No space");
    } finally {
      Shell.runScript(
          variables,
          "while umount -l \"$MOUNT_POINT\"; do :; done; chattr -i \"$MOUNT_POINT\" || :");
    }
  }

  /** Restarts the mount while a program retries its log. The first success must be durable. */
  private void assertReopenedLogReachesTheCluster() throws Exception {
    Path log = mount.getDirectory().resolve("log");
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<?> program =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.get()) {
                try {
                  Files.writeString(log, "record", CREATE, APPEND, SYNC);
                  return;
                } catch (IOException e) {
                  Thread.onSpinWait();
                }
              }
            });
    try {
      mount.restart();
      program.get(1, TimeUnit.MINUTES);
    } finally {
      stopped.set(true);
    }
    assertThat(readFile("log")).endsWith("record");
  }

  private void terminateMount() {
    mount.getProcess().destroy();
    mount.getProcess().onExit().join();
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void successorTakesOnlyTheLeasesOfItsKilledPredecessor() throws IOException {
    for (String name : List.of("appended", "truncated", "taken")) {
      startWriter(name, "synced").flush();
    }
    killMount();
    assertThat(Shell.runScript(Map.of(), "! ls " + mount.getDirectory())).contains("not connected");
    client.recoverLease(root + "/taken");
    try (ChainFsOutputStream other = client.append(root + "/taken");
        MountProcess otherMount = new MountProcess(CLUSTER.getUri().toString(), root, Map.of())) {
      assertThatThrownBy(
              () -> new WriterProcess(otherMount.getDirectory().resolve("appended"), true))
          .hasMessageContaining("errno=16");
      mount.restart();

      runScript("printf ' more' >>appended; printf new >truncated");
      assertThat(runScript("tee -a taken </dev/null 2>&1 || true")).contains("busy");
      other.write(" other".getBytes(UTF_8));
    }
    assertThat(readFile("appended")).isEqualTo("synced more");
    assertThat(readFile("truncated")).isEqualTo("new");
    assertThat(readFile("taken")).isEqualTo("synced other");
  }

  @Test
  void syncsAndCloseWaitForThreeMachinesAndBlockNothingElse() throws Exception {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      startWriter("log-" + index, "a").flush();
    }
    LocalNode node = CLUSTER.getCluster().getNode("storage-0");
    node.pause();
    for (WriterProcess writer : writers) {
      writer.write("b".getBytes(UTF_8), 1);
      calls.add(calls.size() % 2 == 0 ? writer.flushAsync() : writer.closeAsync());
    }
    String script =
        """
        python3 -c 'import os; os.write(os.open("sync", os.O_CREAT | os.O_WRONLY | os.O_SYNC), b"c"); print("returned", flush=True)' >"$1" 2>&1 &
        until [[ -e sync ]]; do sleep 0.05; done
        mkdir directory
        sleep 1
        """;
    Path outputFile = Files.createTempFile(Path.of("target"), "sync", null).toAbsolutePath();
    runScript("set -- '" + outputFile + "'\n" + script);
    assertThat(calls).noneMatch(CompletableFuture::isDone);
    assertThat(outputFile).isEmptyFile();

    node.resume();
    calls.forEach(CompletableFuture::join);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(outputFile).hasContent("returned"));
    killMount();
    for (int index = 0; index < 20; index++) {
      assertThat(readFile("log-" + index)).isEqualTo("ab");
    }
    assertThat(readFile("sync")).isEqualTo("c");
  }

  @Test
  void followerStaysWithARotatedFileAcrossTruncations() throws Exception {
    client.createDirectories(root + "/logs");
    Path log = mount.getDirectory().resolve("logs/log");
    StringBuilder received = new StringBuilder();
    try (DirectoryFollower follower =
        client.followDirectory(
            root + "/logs", DirectoryPosition.startAtCursor(client.getWatchCursor()))) {
      try (FileChannel channel = FileChannel.open(log, CREATE, WRITE, SYNC)) {
        Files.move(log, mount.getDirectory().resolve("rotated"));
        for (int index = 0; index < 20; index++) {
          channel.write(UTF_8.encode("discarded"));
          channel.truncate(0);
        }
        channel.write(UTF_8.encode("last"));
      }
      for (boolean removed = false; !removed; ) {
        for (LogUpdate update : follower.poll(Duration.ofMinutes(1))) {
          switch (update.type()) {
            case DATA -> received.append(UTF_8.decode(update.data()));
            case TRUNCATE -> received.setLength(0);
            case REMOVE -> removed = true;
            default -> {}
          }
        }
      }
    }
    assertThat(received).hasToString("last");
  }

  @Test
  void logContinuesWithoutMetadataService() throws IOException {
    WriterProcess writer = startWriter("log", "a");
    writer.flush();
    LocalNode member = CLUSTER.getCluster().getNode("metadata-0");
    member.pause();
    writer.write("b".getBytes(UTF_8), 1);
    writer.flush();
    member.resume();
    assertThat(readFile("log")).isEqualTo("ab");
  }

  @Test
  void terminationClosesFilesAndUnmounts() throws IOException {
    WriterProcess writer = startWriter("log", "abc");
    writer.flush();
    mount.getProcess().destroy();
    await().atMost(Duration.ofMinutes(1)).until(() -> !isMounted());

    assertThat(client.getStatus(root + "/log").open()).isFalse();
    writer.write(new byte[1], 1);
    assertThatThrownBy(writer::flush).hasMessageContaining("errno");
    assertThat(readFile("log")).isEqualTo("abc");
  }

  /** The kill comes when a notification waits for the read of a page, or after 100 attempts. */
  @Test
  void killEndsAMountThatIsRaisingALength() throws IOException {
    String script =
        """
        : >file
        python3 -c '
        import os
        output = os.open("file", os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(output, b"x")' 2>/dev/null &
        for index in 1 2 3 4; do
          python3 -c '
        import contextlib, os
        output = os.open(os.devnull, os.O_WRONLY)
        source = os.open("file", os.O_RDONLY)
        while True:
            offset = max(0, os.fstat(source).st_size - 1)
            with contextlib.suppress(OSError):
                os.sendfile(output, source, offset, 1)' 2>/dev/null &
        done
        cd /
        for attempt in {1..100}; do
          kill -CONT $PID; sleep 0.05; kill -STOP $PID; sleep 0.05
          if grep -qs '^State:.D' /proc/$PID/task/*/status; then break; fi
        done
        kill -KILL $PID
        wait
        """;
    runScript("PID=" + mount.getProcess().pid() + "\n" + script);
    mount.getProcess().onExit().join();
  }

  @Test
  void unmountEndsTheProcess() throws IOException {
    runScript("echo abc >log; cd /; fusermount3 -u \"$MOUNT\"");
    mount.getProcess().onExit().join();
    assertThat(client.getStatus(root + "/log").open()).isFalse();
  }

  @Test
  void readOnlyMountRefusesChanges() throws IOException {
    runScript("printf abc >file");
    try (MountProcess readOnly =
        new MountProcess(CLUSTER.getUri().toString(), root, Map.of(), "--read-only")) {
      String output =
          runScript(
              "cd '%s'; { tee file </dev/null; rm file; mkdir new; } 2>&1 | grep -c Read-only || cat file"
                  .formatted(readOnly.getDirectory()));
      assertThat(output).isEqualTo("3\nabc");
    }
  }

  @Test
  void badArgumentsAreRefused(@TempDir Path directory) throws IOException {
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
    client.create(root + "/file").close();
    assertThat(runner.expectError(1, "mount", root + "/absent", directory)).contains("absent");
    assertThat(runner.expectError(1, "mount", root + "/file", directory))
        .contains("not a directory");
    assertThat(runner.expectError(1, "mount", root, directory.resolve("absent")))
        .contains("mount point");
    assertThat(runner.expectError(1, "mount", root, mount.getDirectory()))
        .contains("already mounted");
  }

  @Test
  void benchmarkVerifiesLogsOfSeparateProcesses() throws IOException {
    JsonNode report =
        new CommandRunner(Map.of())
            .expectJson(
                "bench",
                "wal",
                "--backend=mount",
                "--uri=" + CLUSTER.getUri() + root,
                "--writers=3",
                "--warmup=0s",
                "--duration=1s");
    assertThat(report.findPath("verified_bytes").asLong()).isPositive();
  }

  private WriterProcess startWriter(String name, String content) throws IOException {
    WriterProcess writer = new WriterProcess(mount.getDirectory().resolve(name), false);
    writers.add(writer);
    writer.write(content.getBytes(UTF_8), content.length());
    return writer;
  }

  private void killMount() {
    mount.getProcess().destroyForcibly();
    mount.getProcess().onExit().join();
  }

  private boolean isMounted() throws IOException {
    return Files.readString(Path.of("/proc/self/mounts")).contains(mount.getDirectory().toString());
  }

  private String readFile(String name) throws IOException {
    try (InputStream input = client.open(root + "/" + name)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private String runScript(String script) throws IOException {
    return Shell.runScript(Map.of("MOUNT", mount.getDirectory()), "cd \"$MOUNT\"; " + script);
  }
}
