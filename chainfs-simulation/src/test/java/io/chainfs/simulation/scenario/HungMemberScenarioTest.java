package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.PipelineRecovery;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member with a hung disk still answers length queries from memory. */
class HungMemberScenarioTest extends Scenario {
  HungMemberScenarioTest() {
    super(
        new ClusterOptions()
            .setSeparateDataDiskCount(1)
            .set("slow.node.max.percent", "0")
            .set("storage.rewrite.delay", "10ms"));
  }

  @Test
  void memberWithAHungDiskIsReplacedByAWholeCopy() {
    List<PipelineRecovery> recoveries = new ArrayList<>();
    file.writeAndFlush(20_000);
    List<StorageHost> chain = file.locateChain();
    for (int index = 0; index < 12; index++) {
      ScenarioFile closedFile = new ScenarioFile(cluster, "closed" + index);
      closedFile.writeAndFlush(1000);
      simulation.await(closedFile.startClose());
    }
    simulation.runFor(Duration.ofSeconds(5));
    file.getClient().getClient().setRecoveryListener(recoveries::add);
    StorageHost hungMember = chain.get(1);
    hungMember.getDataDisks().get(0).setReadsBlocked(true);
    hungMember
        .listReplicas()
        .forEach(replica -> hungMember.getStore().scrubReplica(replica.getReplicaId()));
    simulation.runFor(Duration.ofSeconds(40));
    assertThat(file.locateChain()).doesNotContain(hungMember);
    file.writeAndFlush(50);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(recoveries).isNotEmpty();
    long blockId = recoveries.get(0).blockId();
    assertThat(file.locateChain())
        .allMatch(
            host ->
                host.listReplicas().stream()
                    .anyMatch(
                        replica ->
                            replica.getBlockId() == blockId
                                && replica.getDurableLength() == 20_050));
    hungMember.getDataDisks().get(0).setReadsBlocked(false);
    file.closeAndVerify();
  }
}
