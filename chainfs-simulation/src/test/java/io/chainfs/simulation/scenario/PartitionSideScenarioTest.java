package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Eight nodes in two racks, which the metadata members always reach. */
class PartitionSideScenarioTest extends Scenario {
  PartitionSideScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(8).setRackCount(2));
  }

  @Test
  void streamContinuesOnTheSideOfItsWriter() {
    int length = 12 << 20;
    ScenarioFile stream = new ScenarioFile(cluster, "stream", 4 << 20, length);
    simulation.await(stream.startWrite(length / 2));
    simulation.runFor(Duration.ofSeconds(2));
    List<StorageHost> farSide = listRack(findMajorityRack(stream.locateChain()));
    separateNodes(farSide);
    cutLinks(stream.getClient(), farSide);

    CompletableFuture<Long> close =
        stream.startWrite(length / 2).thenCompose(written -> stream.startClose());

    simulation.runUntil(close::isDone, Duration.ofSeconds(20));
    assertThat(stream.verifyContent()).isEqualTo(length);
  }

  @Test
  void chainStaysWhileItsLeavingMemberHasNoSuccessorOnItsSide() {
    file.writeAndFlush(100);
    List<StorageHost> chain = file.locateChain();
    separateNodes(chain);
    // Another writer's chain shows the partition.
    List<ScenarioFile> others = startLogs(4);
    simulation.runFor(Duration.ofSeconds(5));
    others.forEach(other -> other.getClient().crash());
    simulation.await(cluster.getDefaultClient().startMaintenance(chain.get(1)));
    long recoveryCount = file.getMetrics().recoveryCount();

    // Nodes stop probing a failed link after a minute.
    for (int second = 0; second < 100; second++) {
      simulation.runUntil(file.startFlush(10)::isDone, Duration.ofMillis(100));
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(file.getMetrics().recoveryCount()).isEqualTo(recoveryCount);
  }

  private List<ScenarioFile> startLogs(int count) {
    List<ScenarioFile> logs =
        IntStream.range(0, count)
            .mapToObj(index -> new ScenarioFile(cluster, "log-" + index))
            .toList();
    logs.forEach(log -> log.writeAndFlush(100));
    return logs;
  }

  private static String findMajorityRack(List<StorageHost> chain) {
    return chain.stream().map(StorageHost::getRack).sorted().toList().get(1);
  }

  private List<StorageHost> listRack(String rack) {
    return cluster.getStorageHosts().stream().filter(host -> host.getRack().equals(rack)).toList();
  }

  private void separateNodes(List<StorageHost> side) {
    List<StorageHost> others = new ArrayList<>(cluster.getStorageHosts());
    others.removeAll(side);
    others.forEach(other -> cutLinks(other, side));
  }

  private void cutLinks(SimulatedHost host, List<StorageHost> peers) {
    peers.forEach(peer -> network.partition(host.getName(), peer.getName()));
  }
}
