package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.ClusterOptions;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The deletion of Hadoop, Flink and WebHDFS, which also ends a move by copying. */
class DisabledTrashScenarioTest extends Scenario {
  DisabledTrashScenarioTest() {
    super(new ClusterOptions().set("trash.retention", "0s"));
  }

  @Test
  void connectorDeletesALogOnlyAfterItsClose() {
    file.writeAndFlush(1000);

    assertThat(simulation.awaitFailure(startDeletion()).getCode()).isEqualTo(ErrorCode.LEASE_HELD);

    file.writeAndFlush(1000);
    file.closeAndVerify();
    simulation.await(startDeletion());
  }

  private CompletableFuture<?> startDeletion() {
    return cluster
        .getDefaultClient()
        .getClient()
        .deleteUnlessWritten(file.getPath(), /* recursive= */ false);
  }
}
