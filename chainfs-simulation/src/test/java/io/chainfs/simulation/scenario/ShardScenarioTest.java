package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes with one to four shards, each on its own event loop. */
class ShardScenarioTest extends Scenario {
  private final List<ScenarioFile> logs =
      IntStream.range(0, 16).mapToObj(index -> new ScenarioFile(cluster, "log" + index)).toList();

  ShardScenarioTest() {
    super(new ClusterOptions().setMaxShardCount(4));
    logs.forEach(log -> log.writeAndFlush(BLOCK_BYTES + 100));
  }

  @Test
  void locationsCarryEachNodesShardCount() {
    assertThat(
            logs.stream()
                .flatMap(
                    log ->
                        simulation
                            .await(cluster.getDefaultClient().locateBlocks(log.getPath()))
                            .stream())
                .flatMap(block -> block.getReplicasList().stream())
                .map(ReplicaLocation::getShardCount)
                .distinct())
        .containsExactlyInAnyOrder(1, 2, 3, 4);
  }

  @Test
  void chainsAndSealedBlocksRecoverFromTheLossOfANode() {
    StorageHost lost = logs.get(0).locateChain().get(1);
    lost.wipe();
    logs.forEach(log -> log.writeAndFlush(100));
    simulation.runFor(REPAIR_DURATION);

    logs.forEach(ScenarioFile::closeAndVerify);
  }

  @Test
  void leaseRecoveryFindsTheReplicasOfEveryShardAfterAPowerLoss() {
    logs.forEach(log -> log.getClient().crash());
    cluster.getStorageHosts().forEach(StorageHost::losePower);
    cluster.getStorageHosts().forEach(StorageHost::start);

    for (ScenarioFile log : logs) {
      simulation.await(log.startLeaseRecovery());
      assertThat(log.verifyReplicas()).isEqualTo(BLOCK_BYTES + 100);
    }
  }

  @Test
  void deletionEmptiesEveryShard() {
    for (ScenarioFile log : logs) {
      simulation.await(
          cluster.getDefaultClient().getClient().delete(log.getPath(), /* recursive= */ false));
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getStorageHosts())
        .flatMap(StorageHost::listReplicas)
        .allMatch(replica -> replica.getLength() == 0);
  }
}
