package io.chainfs.metadata.leader;

import static io.chainfs.metadata.leader.LeaderFixture.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Pipeline;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** At feature level 4, the state machine selects the replicas that it removes or adopts. */
class UnfinalizedRepairTest {
  private final LeaderFixture cluster = new LeaderFixture(3, Map.of(), new VersionRange(4, 4));

  @Test
  void rebalancingRemovesTheReplicaOfItsSource() {
    cluster.writeClosedFiles(20);
    FakeStorageNode source = cluster.nodes.get(0);
    source.capacityBytes = 25 * BLOCK_SIZE;
    cluster.addNodes(1, node -> {});
    cluster.runForSeconds(60);

    assertThat(source.replicas.size()).isLessThan(5);
    assertThat(cluster.nodes.subList(1, 3)).allMatch(node -> node.replicas.size() == 20);
    assertThat(cluster.countStoredReplicas()).isEqualTo(60);
    cluster.assertFilesReplicated(20);
  }

  @Test
  void blockWhoseHoldersAreDeadAdoptsAQuarantinedReplica() {
    Pipeline pipeline = cluster.writeClosedFile("/file");
    cluster.addNodes(
        1, node -> node.storeReplica(1000, pipeline.getBlockId(), 1, BLOCK_SIZE, true));
    cluster.runForSeconds(10);
    cluster.getMembers(pipeline).forEach(member -> member.process.crash());
    cluster.simulation.runUntil(() -> cluster.getEventCount(LeaderEvent.NODE_DEAD) == 3);
    cluster.runForSeconds(10);
    assertThat(cluster.getHolders("/file")).containsExactly(cluster.nodes.get(3));

    cluster.getMembers(pipeline).forEach(FakeStorageNode::start);
    cluster.runForSeconds(30);

    assertThat(cluster.countStoredReplicas()).isEqualTo(3);
    cluster.assertReplicated("/file", BLOCK_SIZE);
  }
}
