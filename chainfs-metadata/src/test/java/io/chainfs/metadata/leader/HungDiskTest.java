package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A hung disk takes effect even if its node is not excluded as slow. */
class HungDiskTest {
  private final LeaderFixture cluster =
      new LeaderFixture(3, Map.of("slow.node.max.percent", "0", "inventory.interval", "5s"));
  private final Pipeline pipeline = cluster.writeClosedFile("/file");
  private final List<FakeStorageNode> holders = cluster.getHolders("/file");
  private final FakeStorageNode hungNode = holders.get(0);

  @Test
  void statusIsDegradedUntilTheDiskRecovers() {
    reportHungDisk(hungNode);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(hungNode);
    assertThat(cluster.getSummary())
        .returns(1L, ClusterSummary::getUnderReplicatedBlockCount)
        .returns(2, ClusterSummary::getWritableNodeCount);
    assertThat(cluster.renderStatusPage("")).contains("Degraded", "1 under-replicated block");

    hungNode.syncLatencyMicros = () -> FakeStorageNode.NORMAL_LATENCY_MICROS;
    cluster.runForSeconds(5);
    assertThat(cluster.renderStatusPage("")).contains("no block lacks a replica");
  }

  @Test
  void blockIsMissingIfAllHoldersHaveHungDisks() {
    holders.forEach(this::reportHungDisk);
    assertThat(cluster.renderStatusPage("")).contains("Critical", "1 missing block");
  }

  @Test
  void nodeReceivesNoRepairCopy() {
    cluster.addNodes(1, node -> {});
    FakeStorageNode target = cluster.nodes.get(3);
    reportHungDisk(target);
    holders.get(0).process.crash();
    cluster.simulation.runFor(LeaderFixture.REPAIR_DELAY.multipliedBy(2));
    assertThat(cluster.getSummary().getRepairBacklog()).isEqualTo(1);
    assertThat(target.copyRequests).isEmpty();
  }

  @Test
  void runningRepairCopyMovesToAnotherTarget() {
    cluster.addNodes(1, node -> node.copyDuration = Duration.ofDays(1));
    FakeStorageNode target = cluster.nodes.get(3);
    holders.get(0).process.crash();
    cluster.simulation.runUntil(
        () -> !target.copyRequests.isEmpty(), LeaderFixture.REPAIR_DELAY.multipliedBy(2));
    cluster.addNodes(1, node -> {});

    reportHungDisk(target);
    cluster.runForSeconds(5);

    assertThat(cluster.getHolders("/file")).contains(cluster.nodes.get(4));
  }

  @Test
  void newPipelinesAvoidTheNode() {
    cluster.addNodes(1, node -> {});
    reportHungDisk(hungNode);
    assertThat(cluster.createFiles(20))
        .flatMap(writer -> cluster.getMembers(writer.getPipeline()))
        .doesNotContain(hungNode);
  }

  @Test
  void readersTryTheNodeLast() {
    reportHungDisk(hungNode);
    assertThat(cluster.getHolders("/file")).endsWith(hungNode);
  }

  @Test
  void purgeRetainsAQuarantinedReplica() {
    holders.get(1).storeReplica(1000, pipeline.getBlockId(), 1, 1, false);
    cluster.runForSeconds(10);
    // The purge arrives before the block has entered the repair index.
    HeartbeatRequest.Builder heartbeat = hungNode.createHeartbeat();
    heartbeat.getLoadBuilder().setSyncLatencyMicros(Limits.HUNG_DISK_MICROS + 1);
    cluster.call(MembershipMethods.HEARTBEAT, heartbeat.build());
    PurgeQuarantineRequest request =
        PurgeQuarantineRequest.newBuilder().setConfirmedReplicaCount(1).build();
    assertThat(cluster.call(AdminMethods.PURGE_QUARANTINE, request))
        .returns(0L, PurgeQuarantineResponse::getPurgedReplicaCount)
        .returns(1L, PurgeQuarantineResponse::getRetainedReplicaCount);
  }

  private void reportHungDisk(FakeStorageNode node) {
    // A fake node reports syncLatencyMicros only if it has a peer.
    node.downstreamPeers.add(holders.get(node.equals(holders.get(1)) ? 2 : 1));
    node.syncLatencyMicros = () -> Limits.HUNG_DISK_MICROS + 1;
    cluster.runForSeconds(5);
  }
}
