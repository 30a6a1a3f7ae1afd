package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.ServerLevel;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.protocol.message.UpgradeRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that an operator was told to be safe to stop stay so. */
class NodeRetirementTest {
  private final LeaderFixture cluster = new LeaderFixture(6);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatMayBeStoppedGetNoBlockWhileAllOthersAreDown(boolean maintenance) {
    for (FakeStorageNode node : cluster.nodes.subList(0, 3)) {
      if (maintenance) {
        startMaintenance(node);
      } else {
        decommissionNode(node);
      }
    }
    cluster.nodes.subList(3, 6).forEach(node -> node.process.crash());
    cluster.runForSeconds(5);

    assertThat(cluster.createFile("/file").hasPipeline()).isFalse();
    assertThat(cluster.renderStatusPage("")).contains("writes are impossible");
  }

  @Test
  void unopenedPipelineDoesNotCommitOnNodesInMaintenance() {
    OpenWriterResponse writer = cluster.createFile("/file");
    cluster.getMembers(writer.getPipeline()).forEach(this::startMaintenance);
    CommitRequest.Builder commit =
        CommitRequest.newBuilder()
            .setHandle(writer.getHandle())
            .setConfirmMembers(false)
            .setBlock(BlockCommit.newBuilder().setStamp(writer.getPipeline().getStamp()));

    var result =
        cluster.channel.mutate(
            NamespaceMethods.COMMIT,
            call -> commit.setCall(call).build(),
            LeaderFixture.CALL_TIMEOUT);

    assertThat(cluster.simulation.awaitFailure(result).getCode()).isEqualTo(ErrorCode.STALE_STAMP);
    var next =
        cluster.simulation.await(cluster.allocatePipeline(writer.getHandle(), 0, 0, List.of()));
    assertThat(cluster.getMembers(next))
        .doesNotContainAnyElementsOf(cluster.getMembers(writer.getPipeline()));
  }

  @Test
  void unopenedPipelineFromAfterTheScanDoesNotBlockADecommission() {
    LeaderFixture small = new LeaderFixture(4);
    OpenWriterResponse firstWriter = small.createFile("/first");
    FakeStorageNode retired = small.getMembers(firstWriter.getPipeline()).get(0);
    FakeStorageNode stopped = small.getMembers(firstWriter.getPipeline()).get(1);
    stopped.process.crash();
    small.runForSeconds(5);
    small.call(
        AdminMethods.DECOMMISSION_NODE,
        DecommissionNodeRequest.newBuilder().setNode(retired.address).build());
    small.runForSeconds(1);
    assertThat(small.getMembers(small.createFile("/second").getPipeline())).contains(retired);

    stopped.start();
    small.runForSeconds(15);

    assertThat(small.listNodes(NodeState.NODE_DECOMMISSIONED)).containsExactly(retired);
  }

  @Test
  void concurrentMaintenancesLeaveThreeHostsForWriters() {
    var results =
        cluster.nodes.stream()
            .map(
                node ->
                    cluster.channel.call(
                        AdminMethods.SET_MAINTENANCE,
                        LeaderFixture.createMaintenance(node),
                        LeaderFixture.CALL_TIMEOUT))
            .toList();
    cluster.simulation.runUntil(() -> results.stream().allMatch(result -> result.isDone()));

    assertThat(cluster.listNodes(NodeState.NODE_HEALTHY)).hasSize(3);
  }

  @Test
  void nodeWithQuarantinedReplicasIsNotDecommissioned() {
    FakeStorageNode node = cluster.nodes.get(0);
    node.storeReplica(1000, 2000, 3000, 1, true);
    cluster.runForSeconds(30);

    NodeInfo info = decommissionNode(node);

    assertThat(info.getState()).isEqualTo(NodeState.NODE_DECOMMISSIONING);
    assertThat(info.getStateReason()).contains("1 quarantined", "admin quarantine --purge");
  }

  @Test
  void delayedDuplicatesOfCancellationsDoNotReturnNodesToService() {
    FakeStorageNode retired = cluster.nodes.get(0);
    FakeStorageNode maintained = cluster.nodes.get(1);
    CallId.Builder call = CallId.newBuilder().setStartElapsedMillis(0).setClientId("operator");
    var decommission =
        DecommissionNodeRequest.newBuilder()
            .setNode(retired.address)
            .setCancel(true)
            .setCall(call.setSequence(1))
            .build();
    var maintenance =
        SetMaintenanceRequest.newBuilder()
            .setNode(maintained.address)
            .setCall(call.setSequence(2))
            .build();
    Runnable sendCancellations =
        () -> {
          cluster.call(AdminMethods.DECOMMISSION_NODE, decommission);
          cluster.call(AdminMethods.SET_MAINTENANCE, maintenance);
        };
    sendCancellations.run();
    decommissionNode(retired);
    startMaintenance(maintained);

    sendCancellations.run();

    assertThat(cluster.listNodes(NodeState.NODE_HEALTHY)).doesNotContain(retired, maintained);
  }

  @Test
  void decommissionOutlastsAnOutageBeforeFinalization() {
    LeaderFixture unfinalized = createUnfinalizedClusterWithRetiredNode();
    FakeStorageNode retired = unfinalized.nodes.get(0);
    unfinalized.changeLeader();

    retired.start();
    unfinalized.runForSeconds(5);

    assertThat(unfinalized.listNodes(NodeState.NODE_DECOMMISSIONED)).containsExactly(retired);
  }

  @Test
  void finalizationDoesNotQueryAStoppedDecommissionedNode() {
    LeaderFixture unfinalized = createUnfinalizedClusterWithRetiredNode();
    unfinalized.nodes.get(1).process.crash();
    unfinalized.runForSeconds(5);

    assertThat(
            unfinalized
                .call(GroupMethods.UPGRADE, UpgradeRequest.getDefaultInstance())
                .getServersList())
        .map(ServerLevel::getAddress)
        .contains(unfinalized.nodes.get(1).address)
        .doesNotContain(unfinalized.nodes.get(0).address);
  }

  private static LeaderFixture createUnfinalizedClusterWithRetiredNode() {
    LeaderFixture unfinalized = new LeaderFixture(4, Map.of(), new VersionRange(4, 4));
    FakeStorageNode retired = unfinalized.nodes.get(0);
    unfinalized.call(
        AdminMethods.DECOMMISSION_NODE,
        DecommissionNodeRequest.newBuilder().setNode(retired.address).build());
    retired.process.crash();
    unfinalized.simulation.runFor(LeaderFixture.REPAIR_DELAY.multipliedBy(2));
    return unfinalized;
  }

  private void startMaintenance(FakeStorageNode node) {
    cluster.call(AdminMethods.SET_MAINTENANCE, LeaderFixture.createMaintenance(node));
  }

  private NodeInfo decommissionNode(FakeStorageNode node) {
    return cluster.call(
        AdminMethods.DECOMMISSION_NODE,
        DecommissionNodeRequest.newBuilder().setNode(node.address).build());
  }
}
