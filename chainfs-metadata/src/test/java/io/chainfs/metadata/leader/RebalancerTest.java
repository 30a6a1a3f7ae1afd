package io.chainfs.metadata.leader;

import static io.chainfs.metadata.leader.LeaderFixture.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebalancerTest {
  private static final long CAPACITY_BYTES = 100 * BLOCK_SIZE;

  private final LeaderFixture cluster = new LeaderFixture(0);

  @Test
  void diskThatOtherFilesFillGetsNoReplicas() {
    cluster.addNodes(3, node -> node.capacityBytes = CAPACITY_BYTES);
    cluster.writeClosedFiles(40);
    addNode("", 75);
    cluster.runForSeconds(120);

    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_MOVED)).isZero();
  }

  @Test
  void diskThatOtherFilesFillGivesReplicasAwayUntilItIsWithinTheThreshold() {
    cluster.addNodes(3, node -> node.capacityBytes = CAPACITY_BYTES);
    cluster.writeClosedFiles(30);
    cluster.nodes.get(0).foreignBytes = 40 * BLOCK_SIZE;
    FakeStorageNode added = addNode("", 30);
    cluster.runForSeconds(120);

    // The disks were 70% and 30% full.
    assertThat(added.replicas.size()).isBetween(15, 20);
    assertThat(cluster.nodes.get(0).replicas).hasSize(30 - added.replicas.size());
    long movedCount = cluster.getEventCount(LeaderEvent.REPLICA_MOVED);
    cluster.runForSeconds(120);
    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_MOVED)).isEqualTo(movedCount);
    cluster.assertFilesReplicated(30);
  }

  @Test
  void movesToATargetBelowTheHealthyRateFinish() {
    cluster.addNodes(3, node -> node.capacityBytes = CAPACITY_BYTES);
    cluster.writeClosedFiles(30);
    FakeStorageNode added = addNode("", 0);
    // 42 kB/s.
    added.copyDuration = Duration.ofSeconds(200);
    cluster.runForSeconds(900);

    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_MOVED)).isPositive();
    assertThat(added.replicas).isNotEmpty();
  }

  @Test
  void fullestNodeUsesAnotherTargetIfTheRackRuleForbidsTheEmptiest() {
    List.of("a", "b", "b").forEach(rack -> addNode(rack, 0));
    cluster.writeClosedFiles(20);
    FakeStorageNode fullest = cluster.nodes.get(0);
    fullest.capacityBytes = 25 * BLOCK_SIZE;
    addNode("b", 15);
    FakeStorageNode allowed = addNode("a", 25);
    cluster.runForSeconds(120);

    assertThat(fullest.replicas.size()).isLessThanOrEqualTo(12);
    assertThat(allowed.replicas).hasSize(20 - fullest.replicas.size());
    cluster.assertFilesReplicated(20);
  }

  @Test
  void manyFullerNodesWithoutAMovableReplicaStarveNoSource() {
    cluster.addNodes(3, node -> node.capacityBytes = CAPACITY_BYTES);
    cluster.writeClosedFiles(40);
    for (int index = 0; index < 40; index++) {
      addNode("", 90);
    }
    FakeStorageNode empty = addNode("", 0);
    cluster.runForSeconds(300);

    assertThat(empty.replicas.size()).isBetween(22, 30);
    cluster.assertFilesReplicated(40);
  }

  private FakeStorageNode addNode(String rack, int foreignPercent) {
    cluster.addNodes(
        1,
        node -> {
          node.rack = rack;
          node.capacityBytes = CAPACITY_BYTES;
          node.foreignBytes = CAPACITY_BYTES / 100 * foreignPercent;
        });
    return cluster.nodes.get(cluster.nodes.size() - 1);
  }
}
