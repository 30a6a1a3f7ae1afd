package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The URI names only a member that was removed and still runs. */
@Timeout(300)
class RemovedMemberIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 3, Map.of());

  @Test
  void removedMemberReportsItsRemovalAndNamesTheGroup() throws IOException {
    LocalNode member = CLUSTER.getCluster().getNode("metadata-0");
    String address = member.getAddress();
    String keptAddress = CLUSTER.getCluster().getNode("metadata-1").getAddress();
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", "chainfs://" + address));
    runner.expectSuccess("admin", "replace-member", "--remove", address);
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2),
                () -> Files.readString(member.getLogFile()).contains("Waiting for promotion")))
        .as("the member has discarded its metadata")
        .isTrue();

    assertThat(runner.expectSuccess("admin", "members"))
        .containsPattern(address + " +removed")
        .contains(keptAddress);
    assertThat(runner.expectError(1, "ls", "/"))
        .containsSubsequence(address + " was removed from the metadata group", keptAddress);
    runner.expectSuccess("ls", "/", "--uri", "chainfs://" + address + "," + keptAddress);

    runner.expectSuccess(
        "admin", "replace-member", "--add", address, "--uri", "chainfs://" + keptAddress);
    runner.expectSuccess("ls", "/");
    assertThat(runner.expectSuccess("admin", "members")).doesNotContain("removed");
  }
}
