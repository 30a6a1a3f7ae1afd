package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineResponse;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private final LeaderFixture cluster =
      new LeaderFixture(3, Map.of("inventory.interval", "5s", "quarantine.retention", "120s"));
  private final FakeStorageNode node = cluster.nodes.get(0);

  @Test
  void unknownReplicasSurviveAnElectionAndExpireAfterTheRetention() {
    cluster.writeClosedFiles(301);
    Map<Long, ReplicaReport> allReplicas = new TreeMap<>(node.replicas);
    long referencedId = node.replicas.lastKey();
    IntStream.range(0, 300).forEach(index -> cluster.deleteFile("/" + index));
    cluster.runForSeconds(1);
    assertThat(node.replicas).containsOnlyKeys(referencedId);

    node.replicas.putAll(allReplicas);
    runWithLogEntries(30);
    cluster.changeLeader();
    runWithLogEntries(60);
    assertThat(node.replicas).isEqualTo(allReplicas);
    assertThat(cluster.getSummary().getQuarantinedBytes())
        .isEqualTo(300 * LeaderFixture.BLOCK_SIZE);

    runWithLogEntries(60);
    assertThat(node.replicas).containsOnlyKeys(referencedId);
    assertThat(cluster.getSummary().getQuarantinedReplicaCount()).isZero();
    assertThat(cluster.getEventCount(LeaderEvent.INVENTORY_MISSING)).isZero();
  }

  @Test
  void clockOfAnIdleClusterAdvances() {
    node.storeReplica(1000, 1000, 1, 1, true);
    cluster.runForSeconds(200);
    assertThat(node.replicas).isEmpty();
  }

  @Test
  void identifiersOfQuarantinedReplicaAreNotIssued() {
    node.storeReplica(1000, 2000, 3000, 1, false);
    cluster.runForSeconds(10);

    Pipeline pipeline = cluster.writeClosedFile("/file");

    assertThat(pipeline.getMembers(0).getReplicaId()).isGreaterThan(1000);
    assertThat(pipeline.getBlockId()).isGreaterThan(2000);
    assertThat(pipeline.getStamp()).isGreaterThan(3000);
  }

  @Test
  void deletionsCommittedDuringOutageBypassTheQuarantine() {
    cluster.writeClosedFiles(1500);
    node.process.crash();
    IntStream.range(0, 1500).forEach(index -> cluster.deleteFile("/" + index));
    cluster.runForSeconds(60);

    node.start();
    cluster.runForSeconds(2);

    assertThat(node.replicas).isEmpty();
    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_QUARANTINED)).isZero();
  }

  @Test
  void purgeOfMoreThanOnePercentNeedsConfirmation() {
    cluster.writeClosedFiles(40);
    node.storeReplica(1000, 1000, 1, 1, true);
    cluster.runForSeconds(10);
    assertThat(cluster.call(AdminMethods.PURGE_QUARANTINE, createPurge(0)).getPurgedReplicaCount())
        .isEqualTo(1);

    node.storeReplica(1001, 1001, 1, 1, true);
    node.storeReplica(1002, 1002, 1, 1, true);
    cluster.runForSeconds(10);
    assertThat(cluster.callExpectingError(AdminMethods.PURGE_QUARANTINE, createPurge(1)))
        .hasMessageContaining("--confirm 2");
    assertThat(node.replicas).hasSize(42);

    cluster.call(AdminMethods.PURGE_QUARANTINE, createPurge(2));
    cluster.runForSeconds(1);
    assertThat(node.replicas).hasSize(40);
  }

  @Test
  void neitherPurgeNorExpiryTakesAReplicaOfABlockWithoutThreeConfirmedOnes() {
    Pipeline pipeline = cluster.writeClosedFile("/file");
    node.storeReplica(1000, pipeline.getBlockId(), 1, 1, false);
    cluster.runForSeconds(10);
    cluster.nodes.get(1).replicas.clear();
    cluster.nodes.forEach(target -> target.failCopies = true);

    assertThat(cluster.call(AdminMethods.PURGE_QUARANTINE, createPurge(1)))
        .returns(0L, PurgeQuarantineResponse::getPurgedReplicaCount)
        .returns(1L, PurgeQuarantineResponse::getRetainedReplicaCount);
    runWithLogEntries(150);
    assertThat(node.replicas).containsKey(1000L);

    cluster.nodes.forEach(target -> target.failCopies = false);
    runWithLogEntries(60);
    assertThat(node.replicas).doesNotContainKey(1000L);
  }

  @Test
  void blockWhoseHoldersAreDeadAdoptsOnlyAReplicaThatStillExists() {
    Pipeline pipeline = cluster.writeClosedFile("/file");
    cluster.addNodes(
        2,
        added ->
            added.storeReplica(
                1000 + added.storageId, pipeline.getBlockId(), 1, LeaderFixture.BLOCK_SIZE, true));
    cluster.runForSeconds(10);
    cluster.getMembers(pipeline).forEach(member -> member.process.crash());
    FakeStorageNode emptiedNode = cluster.nodes.get(3);
    emptiedNode.failCopies = true;
    cluster.simulation.runUntil(() -> cluster.getEventCount(LeaderEvent.NODE_DEAD) == 3);
    emptiedNode.replicas.clear();

    cluster.runForSeconds(10);
    assertThat(cluster.getHolders("/file"))
        .startsWith(cluster.nodes.get(4))
        .doesNotContain(emptiedNode);
    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_ADOPTED)).isEqualTo(1);
  }

  /** The state's clock advances with log entries, which real nodes' sequence numbers cause. */
  private void runWithLogEntries(int seconds) {
    for (int second = 0; second < seconds; second++) {
      node.durableSequence++;
      cluster.runForSeconds(1);
    }
  }

  private static PurgeQuarantineRequest createPurge(long confirmedReplicaCount) {
    return PurgeQuarantineRequest.newBuilder()
        .setConfirmedReplicaCount(confirmedReplicaCount)
        .build();
  }
}
