package io.chainfs.cli.mount;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.MountProcess;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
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
