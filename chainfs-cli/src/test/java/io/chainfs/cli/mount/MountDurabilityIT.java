package io.chainfs.cli.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.bench.support.MountProcess;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import io.chainfs.testing.ExpectedFailure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** No call on a mount destroys flushed bytes, or confirms bytes that are not stored. */
@ExtendWith(RequiresFuse.class)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MountDurabilityIT {
  /** No lease is renewed during a test. */
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("lease.timeout", "1h"));

  private static ChainFsClient client;
  private static MountProcess mount;

  private String root;
  private Path directory;

  @BeforeAll
  static void startMount() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
    mount = new MountProcess(CLUSTER.getUri().toString(), "/", Map.of());
  }

  @AfterAll
  static void stopMount() throws IOException {
    client.close();
    mount.close();
  }

  @BeforeEach
  void createDirectory(TestInfo test) throws IOException {
    String name = test.getTestMethod().orElseThrow().getName();
    root = "/" + name;
    directory = mount.getDirectory().resolve(name);
    client.createDirectories(root);
  }

  @Test
  void everyDeletionAndReplacementGoesToTheTrash(@TempDir Path localDirectory) throws IOException {
    runScript(
        """
        for name in copied moved replaced unread; do printf a >$name; done
        exec 3>>copied 4>>moved
        cp copied replaced "%1$s"
        printf b >&3; printf b >&4; printf b >>replaced; printf b >>unread
        sync copied moved
        rm copied unread
        mv moved "%1$s"
        printf new >new; mv new replaced
        """
            .formatted(localDirectory));

    for (String name : new String[] {"copied", "moved", "replaced", "unread"}) {
      client.getTrash().restore(root + "/" + name, 0, root + "/restored-" + name);
      assertThat(readFile("restored-" + name)).as(name).isEqualTo("ab");
    }
  }

  @Test
  void failedRenameDoesNotFailALaterDeletion() throws IOException {
    client.createDirectories(root + "/done");
    client.createDirectories(root + "/other/entry");
    client.create(root + "/incoming/job/file").close();
    runScript("stat incoming/job");
    client.rename(root + "/incoming/job", root + "/done/job");
    ChainFsOutputStream log = client.create(root + "/done/job/log");
    runScript(
        """
        python3 - <<'END'
        import contextlib, os, shutil
        with contextlib.suppress(OSError):
            os.rename("done/job", "other")
        open("done/job/log").close()
        os.path.exists(b"caf\\xe9")
        os.listdir("done")
        os.mkdir("output")
        shutil.rmtree("done")
        END
        """);
    log.abort();
  }

  @Test
  void refusedRenameKeepsTheLeaseOfItsDestinationAndItsCopyUsesTheTrash() throws IOException {
    client.createDirectories(root + "/logs");
    client.getSnapshots().create(root + "/logs", "first");
    runScript(
        """
        python3 - <<'END'
        import contextlib, os, shutil
        log = os.open("logs/log", os.O_CREAT | os.O_WRONLY | os.O_SYNC)
        os.write(log, b"a")
        idle = os.open("idle", os.O_CREAT | os.O_WRONLY | os.O_SYNC)
        with contextlib.suppress(PermissionError):
            os.rename("logs/log", "idle")
        os.write(idle, b"c")
        shutil.move("logs/log", "copy", lambda *paths: (shutil.copy2(*paths), os.write(log, b"b")))
        END
        """);

    client.getTrash().restore(root + "/logs/log");
    assertThat(readFile("logs/log") + readFile("idle")).isEqualTo("abc");
  }

  @Test
  void renameBeyondAQuotaKeepsTheLeaseOfItsDestination() throws IOException {
    client.createDirectories(root + "/limited");
    client.setQuota(root + "/limited", new Quota(100L, null));
    String script =
        """
        head -c 101 /dev/zero >large; printf new >small
        python3 - <<'END'
        import errno, os
        idle = os.open("limited/idle", os.O_CREAT | os.O_WRONLY | os.O_SYNC)
        try:
            os.rename("large", "limited/idle")
        except OSError as error:
            print(errno.errorcode[error.errno])
        os.write(idle, b"a")
        os.close(idle)
        END
        """;
    assertThat(runScript(script)).isEqualTo("EDQUOT\n");

    // The lock's lease reserves the whole quota until the rename ends it.
    runScript(
        "exec 3<>limited/lock; python3 -c 'import os; os.rename(\"small\", \"limited/lock\")'");
    assertThat(readFile("limited/idle") + readFile("limited/lock")).isEqualTo("anew");
  }

  @Test
  void openForReadingSucceedsBesideReplacements() throws Exception {
    Path file = Files.writeString(directory.resolve("file"), "text");
    List<FutureTask<Void>> replacements = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      String sourcePrefix = root + "/" + index + "-";
      for (int round = 0; round < 25; round++) {
        client.create(sourcePrefix + round).close();
      }
      replacements.add(
          new FutureTask<>(
              () -> {
                for (int round = 0; round < 25; round++) {
                  client.getTrash().rename(sourcePrefix + round, root + "/file");
                }
                return null;
              }));
    }
    replacements.forEach(task -> new Thread(task).start());
    while (!replacements.stream().allMatch(FutureTask::isDone)) {
      assertThat(Files.readString(file)).isIn("text", "");
    }
    for (FutureTask<Void> task : replacements) {
      task.get();
    }
  }

  @Test
  void fileIsNeverAbsentWhileItsDirectoryMovesAwayAndBack() throws Exception {
    client.create(root + "/left/file").close();
    try (var stream = Files.newDirectoryStream(directory.resolve("left"))) {
      SecureDirectoryStream<Path> entries = (SecureDirectoryStream<Path>) stream;
      BasicFileAttributeView file =
          entries.getFileAttributeView(Path.of("file"), BasicFileAttributeView.class);
      FutureTask<Void> renames =
          new FutureTask<>(
              () -> {
                for (int round = 0; round < 100; round++) {
                  client.rename(root + "/left", root + "/right");
                  client.rename(root + "/right", root + "/left");
                }
                return null;
              });
      new Thread(renames).start();
      while (!renames.isDone()) {
        try {
          file.readAttributes();
        } catch (FileSystemException e) {
          assertThat(e).hasMessageContaining("Stale");
        }
      }
      renames.get();
      assertThat(file.readAttributes().isRegularFile()).isTrue();
    }
  }

  @Test
  void suspendedLogIsNeitherWrittenNorReplaced() throws IOException {
    UUID writerId = UUID.randomUUID();
    ChainFsOutputStream log =
        client.createResumable(root + "/log", CreateOptions.DEFAULT, writerId);
    log.write(1);
    log.suspendAsync().join();

    assertThat(
            runScript(
                ": >new; { tee log || tee -a log || mv new log; } </dev/null 2>&1 | grep -c busy || :"))
        .isEqualTo("3\n");
    client.resume(root + "/log", writerId, 1).close();
  }

  @Test
  void truncatingOpenHasTheLeaseWhenItTruncates() throws Exception {
    for (int index = 0; index < 10; index++) {
      Path log = Files.writeString(directory.resolve("log-" + index), "old");
      String path = root + "/log-" + index;
      FutureTask<FileChannel> open =
          new FutureTask<>(() -> FileChannel.open(log, WRITE, TRUNCATE_EXISTING));
      new Thread(open).start();
      FileStatus status = client.getStatus(path);
      while (status.length() > 0) {
        status = client.getStatus(path);
      }
      assertThat(status.open()).isTrue();
      open.get().close();
    }
  }

  @Test
  void writeFailsIfTheQuotaIsExhausted() throws IOException {
    runScript("printf 0123456789 >log");
    setQuota(10);

    assertThat(runScript("! echo record >>log")).contains("quota exceeded");
  }

  @Test
  void nextFsyncReportsTheBytesThatAClosedDescriptorHasLost() throws IOException {
    setQuota(10);
    String script =
        """
        python3 - <<'END'
        import contextlib, errno, os
        def sync_file(descriptor):
            try:
                os.fsync(descriptor)
                print("ok")
            except OSError as error:
                print(errno.errorcode[error.errno])
        writer = os.open("log", os.O_CREAT | os.O_WRONLY)
        earlier_reader = os.open("log", os.O_RDONLY)
        os.write(writer, b"a")
        os.write(writer, b"b" * 100)
        with contextlib.suppress(OSError):
            os.close(writer)
        os.close(os.open("log", os.O_WRONLY))
        for descriptor in (os.open("log", os.O_RDONLY), earlier_reader, earlier_reader):
            sync_file(descriptor)
        END
        """;
    assertThat(runScript(script).lines()).containsExactly("EDQUOT", "EDQUOT", "ok");
  }

  @Test
  void fencedWriterWithoutBytesFailsItsNextCall() throws IOException {
    Path log = Files.writeString(directory.resolve("log"), "old");
    for (int index = 0; index < 3; index++) {
      FileChannel channel = FileChannel.open(log, WRITE, APPEND);
      client.recoverLease(root + "/log");
      int callIndex = index;
      assertThatThrownBy(
              () -> {
                switch (callIndex) {
                  case 0 -> channel.force(false);
                  case 1 -> channel.write(UTF_8.encode("new"));
                  default -> channel.close();
                }
              })
          .hasMessageContaining("Stale");
      if (channel.isOpen()) {
        assertThatThrownBy(channel::close).hasMessageContaining("Stale");
      }
    }
  }

  @Test
  void fencedWriterHidesNoLength() throws IOException {
    Path log = directory.resolve("log");
    FileChannel channel = FileChannel.open(log, CREATE, WRITE, SYNC);
    channel.write(UTF_8.encode("0123456789"));
    client.recoverLease(root + "/log");
    client.truncate(root + "/log", 2);

    try (ChainFsOutputStream successor = client.append(root + "/log")) {
      assertThat(Files.size(log)).isEqualTo(successor.getLength());
    } finally {
      assertThatThrownBy(channel::close).hasMessageContaining("Stale");
    }
  }

  @Test
  void terminationDuringWritesStoresEveryAcceptedByte() throws IOException {
    String script =
        """
        cd "$MOUNT"; python3 - <<'END'
        import contextlib, os, signal, threading
        from concurrent.futures import ThreadPoolExecutor
        started = threading.Barrier(4, lambda: os.kill(int(os.environ["PID"]), signal.SIGTERM))
        def write_log(index):
            descriptor = os.open(str(index), os.O_CREAT | os.O_WRONLY)
            length = os.write(descriptor, b"x")
            started.wait()
            with contextlib.suppress(OSError):
                while True:
                    length += os.write(descriptor, b"x")
            return length
        print(*ThreadPoolExecutor(4).map(write_log, range(4)))
        END
        """;
    try (MountProcess stopped = new MountProcess(CLUSTER.getUri().toString(), root, Map.of())) {
      Map<String, ?> variables =
          Map.of("MOUNT", stopped.getDirectory(), "PID", stopped.getProcess().pid());
      String[] lengths = Shell.runScript(variables, script).strip().split(" ", -1);
      stopped.getProcess().onExit().join();

      assertThat(lengths).hasSize(4);
      for (int index = 0; index < lengths.length; index++) {
        FileStatus status = client.getStatus(root + "/" + index);
        assertThat(status.open()).isFalse();
        assertThat(status.length()).isEqualTo(Long.parseLong(lengths[index]));
      }
    }
  }

  /** The paused node stalls the close of the log, and with it the end of the process. */
  @Test
  void mutationThatTerminationRefusesChangesNothing() throws IOException {
    String script =
        """
        cd "$MOUNT"; python3 - <<'END'
        import contextlib, os, signal
        node_pid = int(os.environ["NODE_PID"])
        log = os.open("log", os.O_CREAT | os.O_WRONLY)
        os.kill(node_pid, signal.SIGSTOP)
        try:
            os.write(log, b"x")
            os.kill(int(os.environ["PID"]), signal.SIGTERM)
            with contextlib.suppress(OSError):
                while True:
                    os.write(log, b"x")
            os.open("file", os.O_WRONLY | os.O_TRUNC)
        except OSError as error:
            print(error.strerror)
        finally:
            os.kill(node_pid, signal.SIGCONT)
        END
        """;
    try (ChainFsOutputStream output = client.create(root + "/file")) {
      output.write("old".getBytes(UTF_8));
    }
    long nodePid = CLUSTER.getCluster().getNode("storage-0").findPid().orElseThrow();
    try (MountProcess stopped = new MountProcess(CLUSTER.getUri().toString(), root, Map.of())) {
      Map<String, ?> variables =
          Map.of(
              "MOUNT",
              stopped.getDirectory(),
              "PID",
              stopped.getProcess().pid(),
              "NODE_PID",
              nodePid);
      assertThat(Shell.runScript(variables, script)).contains("not connected");
      stopped.getProcess().onExit().join();
    }
    assertThat(readFile("file")).isEqualTo("old");
  }

  /** Linux sends the mount no request, so the call returns even while that process is stopped. */
  @Test
  @ExpectedFailure("syncfs returned while the mount was stopped")
  void syncfsWaitsForTheMount() throws IOException {
    String script =
        """
        python3 - <<'END'
        import ctypes, os, signal, threading
        pid = %d
        descriptor = os.open("log", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, b"record")
        os.kill(pid, signal.SIGSTOP)
        caller = threading.Thread(target=ctypes.CDLL(None).syncfs, args=(descriptor,))
        caller.start()
        caller.join(30)
        print(not caller.is_alive())
        os.kill(pid, signal.SIGCONT)
        END
        """
            .formatted(mount.getProcess().pid());
    assertThat(runScript(script))
        .as("syncfs returned while the mount was stopped")
        .isEqualTo("False\n");
  }

  @Test
  void forcedRemovalOfADirectoryWithASnapshotFails() throws IOException {
    client.createDirectories(root + "/tenant");
    client.getSnapshots().create(root + "/tenant", "nightly");

    assertThat(runScript("! rm -rf tenant")).contains("not permitted");
  }

  private void setQuota(long maxBytes) throws IOException {
    client.setQuota(root, new Quota(maxBytes, null));
  }

  private String readFile(String name) throws IOException {
    try (InputStream input = client.open(root + "/" + name)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private String runScript(String script) throws IOException {
    return Shell.runScript(Map.of("DIRECTORY", directory), "cd \"$DIRECTORY\"; " + script);
  }
}
