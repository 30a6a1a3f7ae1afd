package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The setting of large local clusters, whose nodes wait long for a core. */
class SlowNodeFloorScenarioTest extends Scenario {
  SlowNodeFloorScenarioTest() {
    super(new ClusterOptions().set("slow.node.floor", "2s"));
  }

  @Test
  void onlyAPauseAboveTheFloorChangesTheChain() {
    file.writeAndFlush(300);
    List<StorageHost> chain = file.locateChain();
    StorageHost member = chain.get(1);

    member.pause();
    CompletableFuture<Long> flush = file.startFlush(300);
    simulation.runFor(Duration.ofSeconds(1));
    member.resume();
    simulation.await(flush);
    assertThat(file.locateChain()).isEqualTo(chain);

    member.pause();
    simulation.runUntil(file.startFlush(300)::isDone, Duration.ofSeconds(3));
    assertThat(file.locateChain()).doesNotContain(member);
  }
}
