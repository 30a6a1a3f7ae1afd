package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator acts on the nodes of a chain that its writer reaches, but no metadata member. */
class PartitionedChainScenarioTest extends Scenario {
  private final ClientHost operator = cluster.getDefaultClient();
  private List<StorageHost> chain;

  @BeforeEach
  void partitionChain() {
    file.writeAndFlush(100);
    chain = file.locateChain();
    partitionMembers();
  }

  private void partitionMembers() {
    for (StorageHost member : chain) {
      cluster
          .getMetadataHosts()
          .forEach(host -> network.partition(host.getName(), member.getName()));
    }
  }

  @Test
  void decommissionsConfirmNoDeletionUntilThePartitionEnds() {
    CompletableFuture<?> deletion = deleteAfterDecommissions();
    file.writeAndFlush(100);
    assertThat(deletion).isNotDone();

    network.heal();
    simulation.await(deletion);
    assertThatThrownBy(() -> file.writeAndFlush(100)).hasMessageContaining("lease lost");
  }

  @Test
  void declarationsOfAllMembersConfirmTheDeletionAndRemoveThem() {
    CompletableFuture<?> deletion = deleteAfterDecommissions();
    chain.forEach(StorageHost::crash);
    for (StorageHost member : chain) {
      assertThat(deletion).isNotDone();
      simulation.await(operator.declareLost(member.getAddress()));
      simulation.runFor(Duration.ofSeconds(3));
    }

    simulation.await(deletion);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(listNodes()).hasSize(3);
  }

  /** The partition starts after the deletion's commit, so no block keeps the nodes' records. */
  @Test
  void committedDeletionIsConfirmedByDeclarationsButNotByDecommissions() {
    network.heal();
    CompletableFuture<?> first =
        operator.getClient().delete(file.getPath(), /* recursive= */ false);
    awaitUnfencedDeletion();
    partitionMembers();
    decommissionMembers();
    assertThat(first.isDone() && !first.isCompletedExceptionally()).isFalse();
    CompletableFuture<?> status = operator.getClient().getStatus(file.getPath(), LengthMode.SEALED);
    simulation.runFor(Duration.ofSeconds(10));

    chain.forEach(StorageHost::crash);
    for (StorageHost member : chain) {
      assertThat(status).isNotDone();
      simulation.await(operator.declareLost(member.getAddress()));
      simulation.runFor(Duration.ofSeconds(3));
    }

    assertThat(simulation.awaitFailure(status).getCode()).isEqualTo(ErrorCode.FILE_NOT_FOUND);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(listNodes()).hasSize(3);
  }

  /** After 60 s the nodes are dead. */
  @ParameterizedTest
  @ValueSource(ints = {8, 60})
  void nodeInMaintenanceHasAStreamUntilItsWriterLosesTheLease(int outageSeconds) {
    simulation.runFor(Duration.ofSeconds(outageSeconds));
    file.writeAndFlush(100);

    assertThat(startMaintenance(chain.get(0)).getLoad().getStreamCount()).isOne();

    file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(listNodes()).allMatch(node -> node.getLoad().getStreamCount() == 0);
  }

  @Test
  void stopOfAnUnreachableHolderConflictsUntilAnotherHolderIsAvailable() {
    simulation.runFor(Duration.ofSeconds(8));
    ListNodesRequest check =
        ListNodesRequest.newBuilder()
            .setCheckedStorageId(startMaintenance(chain.get(0)).getStorageId())
            .build();
    assertThat(callLeader(AdminMethods.LIST_NODES, check).getStopConflict())
        .contains(file.getPath());

    chain.get(0).crash();
    network.heal();
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(callLeader(AdminMethods.LIST_NODES, check).getStopConflict()).isEmpty();
  }

  private CompletableFuture<?> deleteAfterDecommissions() {
    decommissionMembers();
    CompletableFuture<?> deletion =
        operator.getClient().delete(file.getPath(), /* recursive= */ false);
    simulation.runFor(Duration.ofSeconds(10));
    return deletion;
  }

  private void decommissionMembers() {
    simulation.runFor(REPAIR_DURATION);
    for (StorageHost member : chain) {
      callLeader(
          AdminMethods.DECOMMISSION_NODE,
          DecommissionNodeRequest.newBuilder().setNode(member.getAddress()).build());
    }
  }

  private NodeInfo startMaintenance(StorageHost host) {
    return callLeader(
        AdminMethods.SET_MAINTENANCE,
        SetMaintenanceRequest.newBuilder()
            .setNode(host.getAddress())
            .setDurationMillis(Duration.ofHours(1).toMillis())
            .build());
  }

  private List<NodeInfo> listNodes() {
    return callLeader(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance())
        .getNodesList();
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) {
    return simulation.await(operator.getClient().call(method, request));
  }
}
