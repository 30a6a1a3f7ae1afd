package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SequentialReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The head of a chain is down, and no spare node allows a rebuild. */
class HeadlessChainScenarioTest extends Scenario {
  HeadlessChainScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3));
  }

  @Test
  void newFollowerGetsTheFlushedBytes() {
    file.writeAndFlush(200);
    file.writeAndFlush(9800);
    file.locateChain().get(0).crash();
    SequentialReader reader = simulation.await(cluster.getDefaultClient().open(file.getPath()));

    CompletableFuture<Long> growth = reader.getFile().awaitGrowth(200, Duration.ofSeconds(30));
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(growth).as("follower got the second flush").isCompletedWithValue(10_000L);
  }

  /** The head forwards a packet while it writes it, so it may lack what the others hold. */
  @Test
  void followerOmitsBytesThatTheWriterHasNoAckFor() {
    file.writeAndFlush(200);
    file.writeAndFlush(800);
    var chain = file.locateChain();
    file.startFlush(500);
    holdNextFrame(
        frame ->
            frame.getType() == FrameType.ACK && frame.getSource().equals(chain.get(1).getName()));
    simulation.runFor(Duration.ofMillis(15));
    chain.get(0).crash();
    SequentialReader reader = simulation.await(cluster.getDefaultClient().open(file.getPath()));

    assertThat(reader.getFile().getLength()).isEqualTo(1500);
    assertThat(simulation.await(reader.getFile().awaitGrowth(1000, Duration.ofSeconds(10))))
        .isEqualTo(1000);
  }
}
