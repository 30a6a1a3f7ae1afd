package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.Limits;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IdleReplicaReportScenarioTest extends Scenario {
  IdleReplicaReportScenarioTest() {
    super(
        new ClusterOptions()
            .setStorageNodeCount(3)
            .set("inventory.interval", "1h")
            .set("lease.timeout", "1h"));
  }

  @Test
  void lostSealIsRepeatedBehindMoreIdleReplicasThanOneHeartbeatReports() throws IOException {
    ClientHost crashed = cluster.startClient("crashed");
    for (int index = 0; index < Limits.MAX_PAGE_ENTRIES + 100; index++) {
      var writer = simulation.await(crashed.create("/idle-" + index, 0)).writer();
      writer.write(ByteBuffer.allocate(1));
      simulation.await(writer.flush());
    }
    crashed.crash();
    ScenarioFile log = new ScenarioFile(cluster, "last");
    log.writeAndFlush(100);
    // Lets the leader's initial inventory comparisons end.
    simulation.runFor(REPAIR_DURATION);
    StorageHost member = log.locateChain().get(2);
    Replica replica =
        member.listReplicas().stream()
            .filter(open -> open.getLength() == 100)
            .findAny()
            .orElseThrow();
    CompletableFuture<SimulatedFrame> sealPacket =
        interceptOnce(
            frame -> isSealPacket(frame) && frame.getDestination().equals(member.getName()),
            SimulatedFrame::hold);
    log.closeAndVerify();
    simulation.await(sealPacket).resetConnection();
    assertThat(replica.isSealed()).isFalse();

    // On a node without streams, the replica count would start an inventory comparison.
    for (int second = 0; second < 40; second++) {
      file.writeAndFlush(1);
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(replica.isSealed()).isTrue();
  }
}
