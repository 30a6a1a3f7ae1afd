package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * One rack has three nodes and the other two, of which one was down when the standby was chosen.
 */
class StandbyRackScenarioTest extends Scenario {
  private final ScenarioFile log;
  private final StorageHost returned;
  private final StorageHost loneMember;

  StandbyRackScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(5).setRackCount(2));
    file.closeAndVerify();
    Map<String, List<StorageHost>> racks =
        cluster.getStorageHosts().stream().collect(Collectors.groupingBy(StorageHost::getRack));
    List<StorageHost> smallRack =
        Collections.min(racks.values(), Comparator.comparingInt(List::size));
    returned = smallRack.get(0);
    loneMember = smallRack.get(1);
    returned.crash();
    simulation.runFor(Duration.ofSeconds(5));
    log = new ScenarioFile(cluster, "racks");
    log.writeAndFlush(1000);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(log.locateChain()).contains(loneMember);
  }

  @Test
  void promotionDoesNotLeaveTheChainInOneRack() {
    returned.start();
    simulation.runUntil(returned::isReady);
    loneMember.crash();
    log.writeAndFlush(1000);

    assertThat(log.locateChain()).contains(returned);
  }

  @Test
  void standbyMovesToTheSecondRackWhenItsNodeReturns() {
    returned.start();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(returned.listReplicas()).anyMatch(replica -> !replica.isSealed());
  }
}
