package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each metadata member misses another chain member, and the fourth node can take no replica. */
class UnusableSpareScenarioTest extends Scenario {
  private final List<StorageHost> chain;
  private final StorageHost spare;

  UnusableSpareScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(4));
    file.writeAndFlush(1000);
    chain = file.locateChain();
    spare =
        cluster.getStorageHosts().stream()
            .filter(host -> !chain.contains(host))
            .findFirst()
            .orElseThrow();
  }

  @Test
  void leaseRecoveryEndsBesideADecommissionedNode() {
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.DECOMMISSION_NODE,
                DecommissionNodeRequest.newBuilder().setNode(spare.getAddress()).build()));

    assertRecoveryEndsInPartition();
  }

  @Test
  void leaseRecoveryEndsBesideAFullNode() {
    spare.getDisks().forEach(disk -> disk.setFull(true));

    assertRecoveryEndsInPartition();
  }

  private void assertRecoveryEndsInPartition() {
    for (int index = 0; index < chain.size(); index++) {
      network.partition(
          cluster.getMetadataHosts().get(index).getName(), chain.get(index).getName());
    }
    simulation.runFor(Duration.ofSeconds(45));
    file.getClient().crash();

    file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.awaitLeader().readState().getOpenFiles()).isEmpty();
    assertThat(file.verifyReplicas()).isEqualTo(1000);
  }
}
