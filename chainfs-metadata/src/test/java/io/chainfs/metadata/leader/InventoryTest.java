package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
  void deletesPagesOfOrphansButNoReplicaOfLaterHistory() {
    cluster.writeClosedFiles(301);
    Map<Long, ReplicaReport> allReplicas = new TreeMap<>(node.replicas);
    long referencedId = node.replicas.lastKey();
    IntStream.range(0, 300).forEach(index -> cluster.deleteFile("/" + index));
    cluster.runForSeconds(1);
    assertThat(node.replicas).containsOnlyKeys(referencedId);

    node.replicas.putAll(allReplicas);
    long unissuedId = 1_000_000;
    node.storeReplica(unissuedId, 1, 1, 1, true);
    cluster.runForSeconds(30);
    assertThat(node.replicas).containsOnlyKeys(referencedId, unissuedId);
    assertThat(cluster.getEventCount(LeaderEvent.INVENTORY_MISSING)).isZero();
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
