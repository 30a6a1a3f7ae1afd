package io.chainfs.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Precondition;
import io.chainfs.client.StagedFile;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PreconditionIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  @Test
  void firstOfTwoConditionalReplacementsWins() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      client.create("/object").close();
      ChainFsClient conditional =
          client.withPreconditions(
              new Precondition("/object").withFileId(client.getStatus("/object").fileId()));
      CreateOptions options = CreateOptions.DEFAULT.withOverwrite(true);
      try (StagedFile first = conditional.createStaged("/object", options);
          StagedFile second = conditional.createStaged("/object", options)) {
        first.getOutput().write(1);
        first.publish(/* keepAttributes= */ false);
        assertThatThrownBy(() -> second.publish(false)).hasMessageContaining("expects");
      }
      assertThatThrownBy(() -> conditional.getTrash().delete("/object", false))
          .hasMessageContaining("expects");
      conditional.close();
      assertThat(client.listDirectory("/")).extracting(FileStatus::length).containsExactly(1L);
      assertThat(client.getAdmin().getClusterSummary().getOpenFileCount()).isZero();
    }
  }

  @Test
  void atomicAppendChecksOtherPathsAtItsPublication() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      client.create("/fencing/lock").close();
      client.create("/fencing/log").close();
      ChainFsClient leader =
          client.withPreconditions(
              new Precondition("/fencing/lock")
                  .withFileId(client.getStatus("/fencing/lock").fileId()));
      try (StagedFile append =
          leader
              .withPreconditions(new Precondition("/fencing//log").withLength(0L))
              .appendStaged("/fencing/log")) {
        append.getOutput().write(1);
        append.publish(/* keepAttributes= */ false);
      }
      try (StagedFile append = leader.appendStaged("/fencing/log")) {
        append.getOutput().write(2);
        client.create("/fencing/lock", CreateOptions.DEFAULT.withOverwrite(true)).close();
        assertThatThrownBy(() -> append.publish(false)).hasMessageContaining("expects");
      }

      assertThat(client.getStatus("/fencing/log").length()).isEqualTo(1);
      client.delete("/fencing", /* recursive= */ true);
    }
  }
}
