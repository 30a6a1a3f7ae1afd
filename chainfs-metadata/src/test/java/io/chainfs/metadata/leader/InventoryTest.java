package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InventoryTest {
  private static final long BLOCK_SIZE = LeaderFixture.BLOCK_SIZE;

  private final LeaderFixture cluster = new LeaderFixture(3, Map.of("inventory.interval", "20s"));
  private final FakeStorageNode node = cluster.nodes.get(0);

  @Test
  void oldDiskKeepsIntactReplicasAndGetsMissingAndShortOnesRepaired() {
    cluster.writeClosedFiles(700);
    List<Long> replicaIds = List.copyOf(node.replicas.keySet());
    IntStream.of(0, 249, 250, 500, 699)
        .forEach(index -> node.replicas.remove(replicaIds.get(index)));
    node.updateReplica(replicaIds.get(300), replica -> replica.setLength(BLOCK_SIZE - 1));
    node.durableSequence = 0;
    node.restart();
    cluster.runForSeconds(3);
    assertThat(cluster.getEventCount(LeaderEvent.NODE_OLD_DISK)).isEqualTo(1);
    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_REPAIRED)).isEqualTo(6);
    cluster.assertFilesReplicated(700);
  }

  @Test
  void lastCopiesThatWereAbsentCountAgainUnlessDamaged() {
    cluster.writeClosedFile("/file");
    List<ReplicaReport> replicas =
        cluster.nodes.stream().map(holder -> holder.replicas.pollFirstEntry().getValue()).toList();
    cluster.nodes.forEach(FakeStorageNode::restart);
    cluster.runForSeconds(3);
    assertThat(cluster.getHolders("/file")).isEmpty();
    BlockProblem problem =
        cluster
            .call(AdminMethods.CHECK_FILE, CheckFileRequest.newBuilder().setPath("/file").build())
            .getProblems(0);
    assertThat(problem.getAbsentReplicaCount()).isEqualTo(3);
    assertThat(problem.getCorruptReplicaCount()).isZero();

    for (int index = 0; index < 3; index++) {
      FakeStorageNode holder = cluster.nodes.get(index);
      holder.replicas.put(
          replicas.get(index).getReplicaId(),
          replicas.get(index).toBuilder().setDamaged(index == 2).build());
      holder.failCopies = true;
      holder.restart();
    }
    cluster.runForSeconds(30);

    assertThat(cluster.getHolders("/file")).hasSameElementsAs(cluster.nodes.subList(0, 2));
  }

  @Test
  void replicasOfNodeWithUnidentifiedLossAreUnverified() {
    cluster.writeClosedFile("/file");
    node.replicas.clear();
    node.listingDuration = Duration.ofSeconds(5);
    node.restart();
    cluster.runForSeconds(1);

    assertThat(
            cluster
                .call(
                    AdminMethods.CHECK_FILE, CheckFileRequest.newBuilder().setPath("/file").build())
                .getProblems(0)
                .getUnverifiedReplicaCount())
        .isEqualTo(1);
  }

  @Test
  void periodicComparisonFindsDifferencesBetweenMatchingPages() {
    cluster.writeClosedFiles(1300);
    cluster.runForSeconds(5);
    List<Long> replicaIds = List.copyOf(node.replicas.keySet());
    node.replicas.remove(replicaIds.get(250));
    node.updateReplica(replicaIds.get(999), replica -> replica.setDamaged(true));

    cluster.runForSeconds(25);

    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_REPAIRED)).isEqualTo(2);
    cluster.assertFilesReplicated(1300);
  }

  @Test
  void comparisonAfterARestartFindsEachDifferenceBetweenMatchingIndexPages() {
    cluster.writeClosedFiles(9000);
    cluster.runForSeconds(5);
    List<Long> replicaIds = List.copyOf(node.replicas.keySet());
    node.replicas.remove(replicaIds.get(2000));
    node.updateReplica(replicaIds.get(3500), replica -> replica.setLength(BLOCK_SIZE - 1));
    node.updateReplica(replicaIds.get(5000), replica -> replica.setDamaged(true));
    node.updateReplica(replicaIds.get(6500), replica -> replica.setSealed(false));
    // The next ID belongs to another node's replica.
    node.storeReplica(replicaIds.get(8000) + 1, /* blockId= */ 1 << 30, 0, 1, true);

    node.restart();
    cluster.runForSeconds(3);

    assertThat(cluster.getEventCount(LeaderEvent.INVENTORY_MISSING)).isEqualTo(1);
    assertThat(cluster.getEventCount(LeaderEvent.INVENTORY_DAMAGED)).isEqualTo(2);
    assertThat(cluster.getEventCount(LeaderEvent.INVENTORY_UNSEALED)).isEqualTo(1);
    assertThat(cluster.getSummary().getQuarantinedReplicaCount()).isEqualTo(1);

    node.replicas.remove(replicaIds.get(8000) + 1);
    node.restart();
    cluster.runForSeconds(3);

    assertThat(cluster.getSummary().getQuarantinedReplicaCount()).isZero();
  }

  @Test
  void indexPageDoesNotSkipAnInvalidReplicaThatHasReturned() {
    cluster.writeClosedFiles(2500);
    node.failCopies = true;
    ReplicaReport replica = node.replicas.pollFirstEntry().getValue();
    node.restart();
    cluster.runForSeconds(3);
    assertThat(cluster.getHolders("/0")).doesNotContain(node);

    node.replicas.put(replica.getReplicaId(), replica);
    node.restart();
    cluster.runForSeconds(3);

    assertThat(cluster.getEventCount(LeaderEvent.INVENTORY_RETURNED)).isEqualTo(1);
  }

  @Test
  void matchingReplicasTakeOneListingPerIndexPage() {
    cluster.writeClosedFiles(4100);
    cluster.runForSeconds(5);
    int listingCount = node.listingCount;

    node.restart();
    cluster.runForSeconds(1);

    assertThat(cluster.getSummary().getUnverifiedNodeCount()).isZero();
    assertThat(node.listingCount - listingCount).isEqualTo(4);
  }

  @Test
  void sealsReplicaWhoseFinalPacketWasLost() {
    cluster.runForSeconds(10);
    cluster.writeClosedFile("/file");
    node.updateReplica(node.replicas.firstKey(), replica -> replica.setSealed(false));
    cluster.runForSeconds(25);
    assertThat(node.replicas.firstEntry().getValue().getSealed()).isTrue();
    assertThat(node.copyRequests).isEmpty();
  }

  @Test
  void replicaCommittedDuringListingIsNotMissing() {
    OpenWriterResponse writer = cluster.createFile("/open");
    node.listingDuration = Duration.ofSeconds(2);
    int listingCount = node.listingCount;
    cluster.simulation.runUntil(() -> node.listingCount > listingCount);
    cluster.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), 1, 1, 1);
    cluster.writeClosedFile("/closed");
    cluster.runForSeconds(5);
    assertThat(cluster.getEventCount(LeaderEvent.INVENTORY_MISSING)).isZero();
    assertThat(cluster.getHolders("/open")).contains(node);
  }

  @Test
  void pendingReplicaIsNotOrphan() {
    Pipeline pending = cluster.createFile("/file").getPipeline();
    ReplicaLocation head = pending.getMembers(0);
    cluster
        .getNode(head)
        .storeReplica(head.getReplicaId(), pending.getBlockId(), pending.getStamp(), 0, false);
    cluster.runForSeconds(30);
    assertThat(cluster.countStoredReplicas()).isEqualTo(1);
  }
}
