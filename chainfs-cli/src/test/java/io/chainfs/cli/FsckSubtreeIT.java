package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class FsckSubtreeIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

  /** A directory with a small share of the blocks is walked, and scanned only if necessary. */
  @Test
  void checkOfASmallSubtreeFindsABlockThatNoPathLeadsTo(@TempDir Path directory)
      throws IOException {
    for (int index = 0; index < 250; index++) {
      Files.writeString(directory.resolve("file-" + index), "x");
    }
    Files.createFile(directory.resolve("empty"));
    runner.expectSuccess("put", directory.toString(), "/large");
    runner.expectSuccess("put", directory.resolve("file-0").toString(), "/small/");
    runner.expectSuccess("rm", "/large/file-1");
    assertThat(runner.expectSuccess("fsck", "/small")).contains("\n1 files, 1 blocks:");
    assertThat(runner.expectSuccess("fsck", "/large")).contains("\n251 files, 250 blocks:");
    assertThat(runner.expectSuccess("fsck", "/")).contains("\n252 files, 251 blocks:");

    FsckIT.assertStagedBlockIsChecked(CLUSTER, runner, "/directory");
    assertThat(runner.runCommand("fsck", "/").output())
        .contains("/large/file-1 (trash ID")
        .doesNotContain("/large/file-1:");
  }
}
