package io.chainfs.cli.mount;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.MountProcess;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;

@ExtendWith(RequiresFuse.class)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MountSnapshotsIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  @Test
  void moveByCopyingDeletesOnlyWhatItHasCopied() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        MountProcess mount = new MountProcess(CLUSTER.getUri().toString(), "/", Map.of())) {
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
  }

  @Test
  void programsReadAndRestoreButCannotChangeASnapshot() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        MountProcess mount = new MountProcess(CLUSTER.getUri().toString(), "/", Map.of())) {
      Map<String, ?> variables = Map.of("MOUNT_POINT", mount.getDirectory());
      Shell.runScript(
          variables, "cd \"$MOUNT_POINT\"; mkdir data; printf old >data/file; chmod 640 data/file");
      client.getSnapshots().create("/data", "first");

      String output =
          Shell.runScript(
              variables,
              """
              cd "$MOUNT_POINT/data"
              printf ' new' >>file
              if (printf x >>.snapshot/first/file) 2>/dev/null || rm -f .snapshot/first/file 2>/dev/null; then exit 1; fi
              cp -p .snapshot/first/file restored
              if mv file ../moved 2>/dev/null || test -e ../moved; then exit 1; fi
              echo $(ls -A) $(ls .snapshot) $(cat restored) $(stat -c %a restored) $(cat file)
              """);
      assertThat(output.strip()).isEqualTo("file restored first old 640 old new");
    }
  }
}
