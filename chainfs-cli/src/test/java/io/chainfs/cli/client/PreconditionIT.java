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
}
