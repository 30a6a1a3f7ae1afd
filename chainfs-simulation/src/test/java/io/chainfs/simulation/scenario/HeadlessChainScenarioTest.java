package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SequentialReader;
import io.chainfs.testing.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The head of a chain is down, and no spare node allows a rebuild. */
class HeadlessChainScenarioTest extends Scenario {
  HeadlessChainScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3));
  }

  @Test
  @ExpectedFailure("follower got the second flush")
  void newFollowerGetsTheFlushedBytes() {
    file.writeAndFlush(200);
    file.writeAndFlush(9800);
    file.locateChain().get(0).crash();
    SequentialReader reader = simulation.await(cluster.getDefaultClient().open(file.getPath()));

    CompletableFuture<Long> growth = reader.getFile().awaitGrowth(200, Duration.ofSeconds(30));
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(growth).as("follower got the second flush").isCompletedWithValue(10_000L);
  }
}
