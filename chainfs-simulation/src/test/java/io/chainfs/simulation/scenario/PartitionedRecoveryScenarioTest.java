package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lease recoveries that start just after a partition of the storage nodes, which never heals. */
class PartitionedRecoveryScenarioTest {
  private static final Duration MAX_RECOVERY_TIME = Duration.ofSeconds(1);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private List<StorageHost> nodes;
  private List<ScenarioFile> files;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void membersOnBothSidesHaveDifferentLengths(long seed) {
    writeFiles(seed);
    partitionHosts(nodes.subList(0, 4), nodes.subList(4, 8));
    recoverFiles();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void headReachesNoOtherNode(long seed) {
    writeFiles(seed);
    StorageHost head = files.get(0).locateChain().get(0);
    nodes.remove(head);
    partitionHosts(List.of(head), nodes);
    recoverFiles();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deadMemberIsReplacedOnTheSideOfASurvivor(long seed) {
    writeFiles(seed);
    nodes.get(0).crash();
    partitionHosts(nodes.subList(0, 4), nodes.subList(4, 8));
    recoverFiles();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void metadataGroupReachesOnlyOneSide(long seed) {
    writeFiles(seed);
    List<StorageHost> isolated = nodes.subList(5, 8);
    files = files.stream().filter(file -> !isolated.containsAll(file.locateChain())).toList();
    partitionHosts(isolated, nodes.subList(0, 5));
    partitionHosts(isolated, cluster.getMetadataHosts());
    recoverFiles();
  }

  private void writeFiles(long seed) {
    simulation = new Simulation(seed);
    cluster = SimulatedCluster.start(simulation, new ClusterOptions().setStorageNodeCount(8));
    nodes = new ArrayList<>(cluster.getStorageHosts());
    Collections.shuffle(nodes, new Random(seed));
    files =
        IntStream.range(0, 16)
            .mapToObj(index -> new ScenarioFile(cluster, "log-" + index))
            .toList();
    files.forEach(file -> file.writeAndFlush(1000));
  }

  private void partitionHosts(
      List<? extends SimulatedHost> firstSide, List<? extends SimulatedHost> secondSide) {
    for (SimulatedHost first : firstSide) {
      secondSide.forEach(
          second -> cluster.getNetwork().partition(first.getName(), second.getName()));
    }
  }

  /** The writers die with a packet in flight. */
  private void recoverFiles() {
    files.forEach(file -> file.startFlush(500));
    simulation.runFor(Duration.ofMillis(5));
    files.forEach(file -> file.getClient().crash());
    long startNanos = simulation.nanoTime();

    simulation.await(
        CompletableFuture.allOf(
            files.stream()
                .map(ScenarioFile::startLeaseRecovery)
                .toArray(CompletableFuture<?>[]::new)));

    System.out.println(
        "RT "
            + Duration.ofNanos(simulation.nanoTime() - startNanos).toMillis()
            + " "
            + new Throwable().getStackTrace()[1].getMethodName());
    assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos)).isLessThan(MAX_RECOVERY_TIME);
    simulation.runFor(Duration.ofSeconds(1));
    files.forEach(ScenarioFile::verifyReplicas);
  }
}
