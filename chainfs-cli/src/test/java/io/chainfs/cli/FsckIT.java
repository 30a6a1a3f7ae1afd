package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FsckIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  private final CommandRunner runner =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

  /** A staged file stands for every file that the walk misses, as it does a renamed one. */
  @Test
  void checkOfTheRootFindsABlockThatNoPathLeadsTo() throws IOException {
    assertStagedBlockIsChecked(CLUSTER, runner, "/");
  }

  @Test
  void checkOfASubtreeFindsABlockThatNoPathLeadsTo() throws IOException {
    assertStagedBlockIsChecked(CLUSTER, runner, "/directory");
  }

  static void assertStagedBlockIsChecked(
      ClusterFixture cluster, CommandRunner runner, String checkedPath) throws IOException {
    runner.expectSuccess("mkdir", "-p", "/directory", "/sibling");
    try (ChainFsClient client = ChainFsClient.connect(cluster.getUri());
        var staged = client.createStaged("/directory/staged", CreateOptions.DEFAULT)) {
      staged.getOutput().write('x');
      staged.getOutput().close();
      runner.expectSuccess("fsck", checkedPath);

      cluster.getNodeByAddress(client.getAdmin().listNodes().get(0).getAddress()).kill();

      CommandRunner.Result result = runner.runCommand("fsck", checkedPath, "--json");
      assertThat(result.exitCode()).as("the exit status after a node's loss").isOne();
      assertThat(CommandRunner.parseJson(result.output()).findValuesAsText("kind"))
          .containsExactly("under-replicated");
      assertThat(runner.runCommand("fsck", checkedPath).output()).contains("1 files, 1 blocks:");
      runner.expectSuccess("fsck", "/sibling");
    }
  }
}
