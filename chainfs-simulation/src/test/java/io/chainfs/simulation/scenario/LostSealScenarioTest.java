package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostSealScenarioTest extends Scenario {
  LostSealScenarioTest() {
    super(new ClusterOptions().set("inventory.interval", "1h"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replicaWhoseSealPacketIsLostIsSealedWithinSeconds(int memberIndex) {
    file.writeAndFlush(100);
    // Lets the leader's initial inventory comparisons end.
    simulation.runFor(REPAIR_DURATION);
    StorageHost member = file.locateChain().get(memberIndex);
    CompletableFuture<SimulatedFrame> sealPacket =
        interceptOnce(
            frame -> isSealPacket(frame) && frame.getDestination().equals(member.getName()),
            SimulatedFrame::hold);
    file.closeAndVerify();
    assertThat(member.getStore().listOpenReplicas()).hasSize(1);

    simulation.await(sealPacket).resetConnection();
    simulation.runUntil(
        () -> member.getStore().listOpenReplicas().isEmpty(), Duration.ofSeconds(20));
    file.verifyReplicas();
  }
}
