package io.chainfs.cli.mount;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.MountProcess;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Python's {@code shutil.move} copies and deletes after every error of a rename. */
@ExtendWith(RequiresFuse.class)
@Timeout(300)
class MountMoveIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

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
  void deletionWithoutACopyFollowsAFailedRename() throws IOException {
    client.createDirectories("/cleanup/done");
    client.createDirectories("/cleanup/other/entry");
    client.create("/cleanup/incoming/job/file").close();
    runPython("os.stat('cleanup/incoming/job')");
    client.rename("/cleanup/incoming/job", "/cleanup/done/job");
    ChainFsOutputStream log = client.create("/cleanup/done/job/log");

    assertThat(
            runPython(
                """
                run_call(os.rename, "cleanup/done/job", "cleanup/other")
                open("cleanup/done/job/log").close()
                run_call(shutil.rmtree, "cleanup/done")
                """))
        .endsWith("ok");
    log.abort();
  }

  @Test
  void moveToAnotherFileSystemTrashesWhatItMayHaveMissed(@TempDir Path localDirectory)
      throws IOException {
    client.create("/export/closed").close();
    client.create("/export/grown").close();
    ChainFsOutputStream unread = client.create("/export/unread");
    ChainFsOutputStream log = client.create("/export/open");
    flushByte(log);

    runPython(
        """
        def copy_and_append(source, destination):
            shutil.copy2(source, destination)
            os.system("printf x >>" + source)
        shutil.move("export/closed", "%1$s")
        shutil.move("export/open", "%1$s")
        shutil.move("export/grown", "%1$s", copy_and_append)
        os.unlink("export/unread")
        """
            .formatted(localDirectory));
    log.abort();
    unread.abort();

    List<String> trashedPaths = new ArrayList<>();
    client.getTrash().visitEntries("/export", entry -> trashedPaths.add(entry.path()));
    assertThat(trashedPaths).containsExactlyInAnyOrder("/export/open", "/export/grown");
    for (String path : trashedPaths) {
      client.getTrash().restore(path, 0, path);
      assertThat(client.getStatus(path).length()).isEqualTo(1);
    }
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
