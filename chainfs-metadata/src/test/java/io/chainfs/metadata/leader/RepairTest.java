package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReportCorruptReplicaRequest;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RepairTest {
  private static final long BLOCK_SIZE = LeaderFixture.BLOCK_SIZE;

  @Test
  void restartWithinRepairDelayMovesNoData() {
    LeaderFixture cluster = new LeaderFixture(6);
    cluster.writeClosedFiles(20);
    cluster.nodes.get(0).process.crash();
    cluster.runForSeconds(25);
    cluster.nodes.get(0).start();
    cluster.runForSeconds(60);
    assertThat(cluster.nodes).allMatch(node -> node.copyRequests.isEmpty());
    cluster.assertFilesReplicated(20);
  }

  @Test
  void repairsDeadNodeWithBoundedCopiesAndDeletesItsReplicasWhenItReturns() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(
        8,
        node -> {
          node.copyDuration = Duration.ofMillis(100);
          node.rack = "rack-" + node.storageId % 2;
        });
    cluster.writeClosedFiles(800);
    FakeStorageNode dead = cluster.nodes.get(0);
    dead.process.crash();
    cluster.runForSeconds(45);
    cluster.assertFilesReplicated(800);
    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_REPAIRED)).isEqualTo(dead.replicas.size());
    assertThat(cluster.nodes).allMatch(node -> node.maxRunningCopyCount <= 4);
    for (int index = 0; index < 800; index++) {
      assertThat(cluster.getHolders("/" + index))
          .map(node -> node.rack)
          .contains("rack-0", "rack-1");
    }

    dead.start();
    cluster.runForSeconds(3);
    assertThat(dead.replicas).isEmpty();
    assertThat(cluster.getSummary().getRepairBacklog()).isZero();
  }

  @Test
  void smallDeletionBatchesReachAllNodesInTurn() {
    LeaderFixture cluster = new LeaderFixture(200);
    cluster.simulation.await(
        cluster.channel.mutate(
            NamespaceMethods.CREATE_DIRECTORIES,
            call ->
                CreateDirectoriesRequest.newBuilder().setCall(call).setPath("/directory").build(),
            LeaderFixture.CALL_TIMEOUT));
    for (int index = 0; index < 100; index++) {
      cluster.writeClosedFile("/directory/" + index);
    }
    cluster.runForSeconds(1);
    List<FakeStorageNode> holders =
        cluster.nodes.stream().filter(node -> !node.replicas.isEmpty()).toList();

    cluster.simulation.await(
        cluster.channel.mutate(
            NamespaceMethods.DELETE,
            call ->
                DeleteRequest.newBuilder()
                    .setCall(call)
                    .setPath("/directory")
                    .setRecursive(true)
                    .build(),
            LeaderFixture.CALL_TIMEOUT));
    cluster.simulation.runFor(Duration.ofMillis(150));
    assertThat(holders)
        .hasSizeGreaterThan(64)
        .filteredOn(node -> node.replicas.isEmpty())
        .hasSizeBetween(32, 64);

    cluster.runForSeconds(1);
    assertThat(cluster.countStoredReplicas()).isZero();
  }

  @Test
  void blockWithOneReachableReplicaGetsSecondAtOnceAndThirdAfterDelay() {
    LeaderFixture cluster = new LeaderFixture(6);
    cluster
        .getMembers(cluster.writeClosedFile("/file"))
        .subList(0, 2)
        .forEach(node -> node.process.crash());
    cluster.runForSeconds(4);
    assertThat(cluster.countStoredReplicas()).isEqualTo(2);
    cluster.simulation.runFor(LeaderFixture.REPAIR_DELAY);
    cluster.assertReplicated("/file", BLOCK_SIZE);
  }

  @Test
  void blockWithOneReplicaOvertakesRunningRepair() {
    LeaderFixture cluster = new LeaderFixture(6);
    List<Pipeline> pipelines = cluster.writeClosedFiles(300);
    cluster.nodes.forEach(node -> node.copyDuration = Duration.ofSeconds(20));
    Pipeline last = pipelines.get(299);
    cluster.getNode(last.getMembers(0)).process.crash();
    cluster.runForSeconds(35);
    assertThat(countCopies(cluster, last)).isZero();

    cluster.getNode(last.getMembers(1)).markDamaged(last.getMembers(1).getReplicaId());
    cluster.runForSeconds(2);
    assertThat(countCopies(cluster, last)).isEqualTo(1);
  }

  @Test
  void returningNodeDoesNotLeaveTwoReplicasOnOneHost() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(6, node -> node.host = "host-" + node.storageId % 3);
    List<FakeStorageNode> failedNodes =
        cluster.getMembers(cluster.writeClosedFile("/file")).subList(0, 2);
    failedNodes.forEach(node -> node.process.crash());
    cluster.runForSeconds(4);
    String targetHost =
        cluster.nodes.stream()
            .filter(node -> !node.copyRequests.isEmpty())
            .findFirst()
            .orElseThrow()
            .host;
    failedNodes.stream()
        .filter(node -> node.host.equals(targetHost))
        .forEach(FakeStorageNode::start);
    cluster.runForSeconds(40);
    cluster.assertReplicated("/file", BLOCK_SIZE);
  }

  @Test
  void emptyDiskAtSameAddressIsRepairedWithoutDelay() {
    LeaderFixture cluster = new LeaderFixture(3);
    cluster.writeClosedFiles(10);
    cluster.nodes.get(0).process.crash();
    FakeStorageNode successor = new FakeStorageNode(cluster, 4, cluster.nodes.get(0));
    cluster.nodes.add(successor);
    // The simulated node sends one request, which the leader then lists for the operator.
    successor.start();
    cluster.runForSeconds(1);
    CompletableFuture<Empty> acceptance = cluster.acceptDirectories(successor.address, false);
    cluster.runForSeconds(1);
    successor.restart();
    cluster.simulation.await(acceptance);
    cluster.runForSeconds(3);
    cluster.assertFilesReplicated(10);
    assertThat(cluster.getSummary().getNodeCount()).isEqualTo(3);
  }

  @Test
  void repairsBlockThatIsSealedAfterItsMemberDied() {
    LeaderFixture cluster = new LeaderFixture(6);
    OpenWriterResponse writer = cluster.writeOpenFile("/file", 10, 10, 10);
    cluster.getMembers(writer.getPipeline()).get(0).process.crash();
    cluster.runForSeconds(40);
    CommitRequest.Builder close =
        CommitRequest.newBuilder()
            .setHandle(writer.getHandle())
            .setConfirmMembers(false)
            .setCloseFile(true)
            .setFileLength(10)
            .setBlock(
                BlockCommit.newBuilder()
                    .setStamp(writer.getPipeline().getStamp())
                    .setLength(10)
                    .setSeal(true));
    cluster.simulation.await(
        cluster.channel.mutate(
            NamespaceMethods.COMMIT,
            call -> close.setCall(call).build(),
            LeaderFixture.CALL_TIMEOUT));
    cluster.runForSeconds(1);
    cluster.assertReplicated("/file", 10);
  }

  @Test
  void newLeaderAbandonsUnfinishedCopyAndRepairsBlock() {
    LeaderFixture cluster = new LeaderFixture(6);
    ReplicaLocation damaged = cluster.writeClosedFile("/file").getMembers(0);
    cluster.nodes.forEach(node -> node.copyDuration = Duration.ofSeconds(5));
    cluster.getNode(damaged).markDamaged(damaged.getReplicaId());
    cluster.runForSeconds(2);
    cluster.changeLeader();
    cluster.runForSeconds(40);
    assertThat(cluster.getEventCount(LeaderEvent.COPY_TARGET_ABANDONED)).isEqualTo(1);
    cluster.assertReplicated("/file", BLOCK_SIZE);
    assertThat(cluster.countStoredReplicas()).isEqualTo(3);
  }

  @Test
  void keepsDamagedReplicasAsSourcesUntilThreeValidOnesExist() {
    LeaderFixture cluster = new LeaderFixture(3);
    cluster.nodes.forEach(node -> node.failCopies = true);
    cluster
        .writeClosedFile("/file")
        .getMembersList()
        .forEach(member -> cluster.getNode(member).markDamaged(member.getReplicaId()));
    cluster.runForSeconds(60);
    assertThat(cluster.countStoredReplicas()).isEqualTo(3);
    assertThat(cluster.getEventCount(LeaderEvent.COPY_FAILED)).isBetween(3L, 12L);

    cluster.nodes.forEach(node -> node.failCopies = false);
    cluster.runForSeconds(35);
    cluster.assertReplicated("/file", BLOCK_SIZE);
    assertThat(cluster.countStoredReplicas()).isEqualTo(3);
  }

  @Test
  void copyThatIsSlowerThanItsFirstTimeoutFinishes() {
    LeaderFixture cluster = new LeaderFixture(3);
    ReplicaLocation damaged = cluster.writeClosedFile("/file").getMembers(0);
    // Four concurrent copies of 8 MiB at the lowest storage.repair.rate.
    cluster.getNode(damaged).copyDuration = Duration.ofSeconds(512);
    cluster.getNode(damaged).markDamaged(damaged.getReplicaId());
    cluster.runForSeconds(1500);
    cluster.assertReplicated("/file", BLOCK_SIZE);
  }

  @Test
  void readerReportReplacesOnlyReplicaThatFailsVerification() {
    LeaderFixture cluster = new LeaderFixture(6);
    Pipeline pipeline = cluster.writeClosedFile("/file");
    ReplicaLocation corrupt = pipeline.getMembers(0);
    cluster.getNode(corrupt).corruptReplicaIds.add(corrupt.getReplicaId());
    for (ReplicaLocation member : pipeline.getMembersList()) {
      cluster.call(
          NamespaceMethods.REPORT_CORRUPT_REPLICA,
          ReportCorruptReplicaRequest.newBuilder()
              .setBlockId(pipeline.getBlockId())
              .setReplicaId(member.getReplicaId())
              .build());
    }
    cluster.runForSeconds(3);
    assertThat(cluster.locateBlocks("/file").getBlocks(0).getReplicasList())
        .hasSize(3)
        .contains(pipeline.getMembers(1), pipeline.getMembers(2))
        .doesNotContain(corrupt);
  }

  @Test
  void decommissionNeverDropsBlockBelowThreeReplicas() {
    LeaderFixture cluster = new LeaderFixture(4);
    cluster.writeClosedFiles(40);
    cluster.nodes.forEach(node -> node.copyDuration = Duration.ofMillis(500));
    FakeStorageNode leaving = cluster.nodes.get(0);
    cluster.call(
        AdminMethods.DECOMMISSION_NODE,
        DecommissionNodeRequest.newBuilder().setNode(leaving.address).build());
    cluster.changeLeader();
    for (int step = 0; step < 30; step++) {
      cluster.simulation.runFor(Duration.ofMillis(200));
      cluster.assertFilesReplicated(40);
    }
    assertThat(leaving.replicas).isEmpty();
    assertThat(cluster.listNodes(NodeState.NODE_DECOMMISSIONED)).containsExactly(leaving);
  }

  @Test
  void rebalancesOntoAddedNodeAtLimitedRateAndStops() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(3, node -> node.capacityBytes = 100 * BLOCK_SIZE);
    cluster.writeClosedFiles(60);
    cluster.addNodes(1, node -> node.capacityBytes = 100 * BLOCK_SIZE);
    cluster.runForSeconds(5);
    assertThat(cluster.nodes.get(3).replicas.size()).isBetween(1, 10);

    cluster.runForSeconds(120);
    IntSummaryStatistics counts =
        cluster.nodes.stream().mapToInt(node -> node.replicas.size()).summaryStatistics();
    assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(10);
    assertThat(counts.getSum()).isEqualTo(180);
    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_MOVED))
        .isEqualTo(cluster.nodes.get(3).replicas.size());
    cluster.assertFilesReplicated(60);
  }

  @Test
  void repairFindsTheOnlyTargetThatWorks() {
    LeaderFixture cluster = new LeaderFixture(8);
    ReplicaLocation damaged = cluster.writeClosedFile("/file").getMembers(0);
    cluster.nodes.forEach(node -> node.failCopies = !node.equals(cluster.getNode(damaged)));
    cluster.getNode(damaged).markDamaged(damaged.getReplicaId());
    cluster.runForSeconds(600);
    cluster.assertReplicated("/file", BLOCK_SIZE);
  }

  @Test
  void reloadedRebalanceRateEndsARunningThrottle() {
    LeaderFixture cluster = new LeaderFixture(0, Map.of("rebalance.rate", "1KiB"));
    cluster.addNodes(3, node -> node.capacityBytes = 100 * BLOCK_SIZE);
    cluster.writeClosedFiles(60);
    cluster.addNodes(1, node -> node.capacityBytes = 100 * BLOCK_SIZE);
    cluster.runForSeconds(10);
    assertThat(cluster.nodes.get(3).replicas).hasSize(1);

    cluster.settings.reloadValue(LeaderSettings.REBALANCE_RATE, Settings.empty());
    cluster.runForSeconds(10);
    assertThat(cluster.nodes.get(3).replicas).hasSizeGreaterThan(5);
  }

  private static long countCopies(LeaderFixture cluster, Pipeline pipeline) {
    return cluster.nodes.stream()
        .flatMap(node -> node.copyRequests.stream())
        .filter(request -> request.getBlockId() == pipeline.getBlockId())
        .count();
  }
}
