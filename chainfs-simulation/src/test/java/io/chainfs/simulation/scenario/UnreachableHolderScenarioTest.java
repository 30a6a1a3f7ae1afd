package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader cannot call a log's only survivor, and each follower misses another node. */
class UnreachableHolderScenarioTest extends Scenario {
  UnreachableHolderScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(6));
  }

  @Test
  void writerRebuildsItsChainWithTwoSpares() {
    assertWriterRebuildsItsChain(2);
  }

  @Test
  void writerRebuildsItsChainWithThreeSpares() {
    assertWriterRebuildsItsChain(3);
  }

  @Test
  void leaseRecoveryEndsWithThreeSpares() {
    isolateOnlySurvivor(3);
    assertLeaseRecoveryEnds();
  }

  @Test
  void leaseRecoveryEndsBesideARebootedHolder() {
    StorageHost rebooted = isolateOnlySurvivor(3).get(1);
    rebooted.losePower();
    rebooted.start();
    simulation.runUntil(rebooted::isReady);
    assertLeaseRecoveryEnds();
  }

  @Test
  void leaseRecoveryEndsBesideAHolderThatAnswersNoFence() {
    StorageHost hung = isolateOnlySurvivor(3).get(1);
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.FENCE_REPLICA)
              && frame.getDestination().equals(hung.getName())) {
            frame.drop();
          }
        });
    hung.start();
    simulation.runUntil(hung::isReady);
    assertLeaseRecoveryEnds();
  }

  @Test
  void leaseRecoveryAfterARestoreEndsWithAllHoldersRunning() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    List<StorageHost> spares = new ArrayList<>(cluster.getStorageHosts());
    spares.removeAll(chain);
    file.getClient().crash();
    chain.get(0).crash();
    cluster.restoreMetadata(cluster.backUpMetadata());
    simulation.runFor(Duration.ofSeconds(2));
    partitionMembers(chain.get(0), spares);
    chain.get(0).start();
    assertLeaseRecoveryEnds();
  }

  @Test
  void leaseRecoveryEndsBesideAReachableInvalidMember() {
    assertLeaseRecoveryEndsBesideAnInvalidMember(/* partitioned= */ false);
  }

  @Test
  void leaseRecoveryEndsBesideAnUnreachableInvalidMember() {
    assertLeaseRecoveryEndsBesideAnInvalidMember(/* partitioned= */ true);
  }

  /** The head is damaged, and the other members have rebooted, so they wait for its loss check. */
  private void assertLeaseRecoveryEndsBesideAnInvalidMember(boolean partitioned) {
    ScenarioFile log = new ScenarioFile(cluster, "damaged", 1 << 20, 200_000);
    log.writeAndFlush(200_000);
    List<StorageHost> chain = log.locateChain();
    simulation.runFor(Duration.ofSeconds(20));
    log.getClient().crash();
    StorageHost head = chain.get(0);
    var disk = head.getDataDisks().get(0);
    disk.listFiles().stream()
        .filter(name -> name.endsWith(".open"))
        .forEach(name -> disk.flipBit(name, 0));
    var replicas = head.getStore().listOpenReplicas();
    replicas.forEach(replica -> head.getStore().scrubReplica(replica.getReplicaId()));
    simulation.runUntil(() -> replicas.stream().anyMatch(Replica::isDamaged));
    List<StorageHost> others = chain.subList(1, 3);
    others.forEach(StorageHost::losePower);
    others.forEach(StorageHost::start);
    simulation.runUntil(() -> others.stream().allMatch(StorageHost::isReady));
    if (partitioned) {
      List<StorageHost> spares = new ArrayList<>(cluster.getStorageHosts());
      spares.removeAll(chain);
      partitionMembers(head, spares);
    }
    simulation.runFor(Duration.ofSeconds(10));

    var recovery = log.startLeaseRecovery();
    simulation.tryRunUntil(recovery::isDone, Duration.ofMinutes(2));

    assertThat(recovery).as("lease recovery beside an invalid member").isCompleted();
    assertThat(log.verifyReplicas()).isEqualTo(200_000);
  }

  private void partitionMembers(StorageHost holder, List<StorageHost> spares) {
    List<StorageHost> partitionedHosts = List.of(holder, spares.get(0), spares.get(1));
    int leaderIndex = cluster.getMetadataHosts().indexOf(cluster.awaitLeader());
    for (int index = 0; index < 3; index++) {
      network.partition(
          cluster.getMetadataHosts().get((leaderIndex + index) % 3).getName(),
          partitionedHosts.get(index).getName());
    }
  }

  private void assertLeaseRecoveryEnds() {
    file.getClient().crash();

    var recovery = file.startLeaseRecovery();
    simulation.tryRunUntil(recovery::isDone, Duration.ofMinutes(2));

    assertThat(recovery).as("lease recovery after the failures").isCompleted();
    assertThat(file.verifyReplicas()).isEqualTo(1000);
  }

  /** Leaves the writer paused, and returns its chain. */
  private List<StorageHost> isolateOnlySurvivor(int spareCount) {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    List<StorageHost> spares = new ArrayList<>(cluster.getStorageHosts());
    spares.removeAll(chain);
    spares.subList(spareCount, spares.size()).forEach(StorageHost::crash);
    partitionMembers(chain.get(0), spares);
    file.getClient().pause();
    chain.subList(1, 3).forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(20));
    return chain;
  }

  private void assertWriterRebuildsItsChain(int spareCount) {
    isolateOnlySurvivor(spareCount);
    file.getClient().resume();

    var flush = file.startFlush(500);
    simulation.tryRunUntil(flush::isDone, Duration.ofMinutes(2));

    assertThat(flush).as("flush after the failures").isCompleted();
    file.closeAndVerify();
  }
}
