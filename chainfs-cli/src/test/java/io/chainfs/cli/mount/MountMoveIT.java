package io.chainfs.cli.mount;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.MountProcess;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.testing.ExpectedFailure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Moves by copying on a cluster without a trash. Python's {@code shutil.move} copies and deletes
 * after every error of a rename.
 */
@ExtendWith(RequiresFuse.class)
@Timeout(300)
class MountMoveIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("trash.retention", "0s"));

  private static final String PRELUDE =
      """
      import errno, os, shutil
      def run_call(function, *arguments):
          try:
              function(*arguments)
              print("ok")
          except OSError as error:
              print(errno.errorcode[error.errno])
      """;

  private ChainFsClient client;
  private MountProcess mount;

  @BeforeEach
  void startMount() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
    mount = new MountProcess(CLUSTER.getUri().toString(), "/", Map.of());
  }

  @AfterEach
  void stopMount() throws IOException {
    client.close();
    mount.close();
  }

  @Test
  void moveAfterAQuotaErrorKeepsAnOpenLog() throws IOException {
    client.createDirectories("/quota/done");
    new CommandRunner(Map.of())
        .expectSuccess("quota", "set", "/quota/done", "--bytes=1MiB", "--uri", CLUSTER.getUri());
    try (ChainFsOutputStream log = client.create("/quota/logs/log")) {
      flushByte(log);

      assertThat(
              runPython(
                  """
                  run_call(shutil.move, "quota/logs/log", "quota/done/log")
                  run_call(shutil.move, "quota/logs", "quota/done/logs")
                  """))
          .isEqualTo("EBUSY EBUSY");
      flushByte(log);
    }
    assertThat(client.getStatus("/quota/logs/log").length()).isEqualTo(2);
  }

  /** The kernel fails this rename with {@code ESTALE}, and does not send it to the mount. */
  @Test
  void moveOfARemotelyMovedDirectoryKeepsAnOpenLog() throws IOException {
    client.createDirectories("/stale/done");
    try (ChainFsOutputStream log = client.create("/stale/incoming/job/log")) {
      flushByte(log);
      runPython("os.stat('stale/incoming/job')");
      client.rename("/stale/incoming/job", "/stale/done/job");

      assertThat(runPython("run_call(shutil.move, 'stale/done/job', 'stale/archive')"))
          .isIn("EBUSY", "ok");
      flushByte(log);
    }
  }

  @Test
  void moveOutOfASnapshotDirectoryDeletesOnlyWhatItHasCopied() throws IOException {
    for (String name : List.of("closed", "grown", "tree/closed", "late/closed")) {
      client.createDirectories(Path.of("/logs", name).getParent().toString());
      client.create("/logs/" + name).close();
    }
    client.getSnapshots().create("/logs", "first");

    String output =
        Shell.runScript(
            Map.of("MOUNT_POINT", mount.getDirectory()),
            """
              cd "$MOUNT_POINT"; mkdir archive logs/active
              python3 - <<'END'
              import errno, os, shutil, subprocess
              def move_entry(name, later_command=":"):
                  def copy_file(source, destination):
                      shutil.copy2(source, destination)
                      subprocess.run(later_command, shell=True, check=True)
                  try:
                      shutil.move("logs/" + name, "archive/" + name, copy_file)
                      print(name, "moved")
                  except OSError as error:
                      print(name, errno.errorcode[error.errno])
              writers = [open(path, "w") for path in ("logs/open", "logs/active/open")]
              for name in ("closed", "tree", "open", "active"):
                  move_entry(name)
              move_entry("grown", "printf x >>logs/grown")
              move_entry("late", "printf y >logs/late/new")
              for writer in writers:
                  writer.write("z")
                  writer.close()
              names = ("grown", "late/new", "open", "active/open")
              print("".join(open("logs/" + name).read() for name in names))
              os.unlink("logs/grown")
              END
              """);
    assertThat(output.lines())
        .containsExactly(
            "closed moved",
            "tree moved",
            "open EBUSY",
            "active EBUSY",
            "grown EBUSY",
            "late EBUSY",
            "xyzz");
  }

  @Test
  void deletionByAnotherProcessIsRefusedIfTheCopyLacksBytes() throws IOException {
    ChainFsOutputStream log = client.create("/export/open");
    flushByte(log);

    String outcomes =
        runPython(
            """
            os.chdir("export")
            os.system("for name in closed unread grown replaced new; do printf x >$name; done")
            os.system("cat closed open grown replaced >/dev/null; printf y | tee -a grown replaced >/dev/null")
            for name in ("closed", "unread", "open", "open", "grown", "grown"):
                run_call(os.unlink, name)
            open("replaced").close()
            run_call(os.rename, "new", "replaced")
            """);

    assertThat(outcomes).isEqualTo("ok ok EBUSY EBUSY EBUSY ok EBUSY");
    log.close();
  }

  @Test
  void refusedReplacementKeepsTheLeaseOfItsDestination() throws IOException {
    client.createDirectories("/refused");

    String outcomes =
        runPython(
            """
            os.chdir("refused")
            os.system("printf x | tee new grown >/dev/null; cat grown >/dev/null; printf y >>grown")
            idle = os.open("grown", os.O_WRONLY)
            run_call(os.rename, "new", "grown")
            run_call(os.pwrite, idle, b"z", 2)
            """);

    assertThat(outcomes).isEqualTo("EBUSY ok");
  }

  /** The kernel looks the source up while it holds the lock that it needs to move its entry. */
  @Test
  @ExpectedFailure("the rename of a moved open directory")
  void remotelyMovedOpenDirectoryCanBeRenamed() throws IOException {
    client.createDirectories("/busy/incoming/job");
    client.createDirectories("/busy/done");
    try (var unused = Files.newDirectoryStream(mount.getDirectory().resolve("busy/incoming/job"))) {
      client.rename("/busy/incoming/job", "/busy/done/job");

      assertThat(runPython("run_call(os.rename, 'busy/done/job', 'busy/archive')"))
          .as("the rename of a moved open directory")
          .isEqualTo("ok");
    }
  }

  @Test
  @ExpectedFailure("the deletion after a copy through another client")
  void deletionIsRefusedIfACopyThroughAnotherClientLacksBytes() throws IOException {
    try (ChainFsOutputStream log = client.create("/remote/log")) {
      flushByte(log);
      try (InputStream copy = client.open("/remote/log")) {
        assertThat(copy.readAllBytes()).hasSize(1);
      }
      flushByte(log);
    }

    assertThat(runPython("run_call(os.unlink, 'remote/log')"))
        .as("the deletion after a copy through another client")
        .isEqualTo("EBUSY");
  }

  private static void flushByte(ChainFsOutputStream log) throws IOException {
    log.write(1);
    log.flush();
  }

  /** Returns the output lines, separated by spaces. */
  private String runPython(String program) throws IOException {
    return Shell.runScript(
            Map.of("MOUNT_POINT", mount.getDirectory(), "PROGRAM", PRELUDE + program),
            "cd \"$MOUNT_POINT\"; python3 -c \"$PROGRAM\"")
        .strip()
        .replace('\n', ' ');
  }
}
