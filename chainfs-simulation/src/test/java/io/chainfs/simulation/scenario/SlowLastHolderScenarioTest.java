package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The copies of a block request more ranges than its last holder has read threads. */
class SlowLastHolderScenarioTest extends Scenario {
  private static final int LARGE_BLOCK_BYTES = 4 << 20;
  private static final int FILE_BYTES = 2 * LARGE_BLOCK_BYTES;

  SlowLastHolderScenarioTest() {
    super(
        new ClusterOptions()
            .setStorageNodeCount(5)
            .setSeparateDataDiskCount(1)
            .set("repair.delay", "2s"));
  }

  @Test
  void repairCopiesFromADiskThatRefusesQueuedReads() {
    List<StorageHost> hosts = cluster.getStorageHosts();
    List<StorageHost> targets = hosts.subList(3, 5);
    targets.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(10));
    ScenarioFile largeFile = new ScenarioFile(cluster, "large", LARGE_BLOCK_BYTES, FILE_BYTES);
    simulation.await(largeFile.startWrite(FILE_BYTES));
    simulation.await(largeFile.startClose());
    targets.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(10));

    hosts.get(0).getDataDisks().get(0).setAddedLatency(Duration.ofSeconds(3));
    hosts.subList(1, 3).forEach(StorageHost::crash);
    simulation.runFor(REPAIR_DURATION);

    assertThat(simulation.await(cluster.getDefaultClient().locateBlocks(largeFile.getPath())))
        .hasSize(2)
        .allSatisfy(
            block ->
                assertThat(block.getReplicasList())
                    .map(cluster::getStorageHost)
                    .containsAll(targets));
    largeFile.verifyContent();
  }
}
