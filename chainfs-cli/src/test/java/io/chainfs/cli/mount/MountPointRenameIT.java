package io.chainfs.cli.mount;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.RequiresFuse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(RequiresFuse.class)
@Timeout(300)
class MountPointRenameIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  @Test
  void seekAndUnmountFollowARenamedParent(@TempDir Path directory) throws IOException {
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

    CommandRunner.Result result =
        runner.runScript(
            """
            export CHAINFS=$0; cd '%s'; mkdir -p old/mount
            "$CHAINFS" mount / old/mount 2>mount.log & pid=$!
            until grep -qs Mounted mount.log; do kill -0 $pid || exit; sleep 0.1; done
            printf 0123456789 | "$CHAINFS" put - /file
            mv old new
            python3 -c 'if True:
                import os
                reader = os.open("new/mount/file", os.O_RDONLY)
                os.system("$CHAINFS truncate --size 4 /file >/dev/null")
                print(os.lseek(reader, 0, os.SEEK_END))'
            kill $pid; wait $pid
            ls new/mount && echo unmounted || fusermount3 -u -z new/mount
            """
                .formatted(directory));

    assertThat(result.output()).as(result.toString()).isEqualTo("4\nunmounted\n");
  }
}
