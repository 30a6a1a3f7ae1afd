package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.ListQuarantineRequest;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An operator deletes files and erases disks according to these answers. */
class OperatorReportScenarioTest extends Scenario {
  private final ClientHost operator = cluster.getDefaultClient();

  @Test
  void concurrentDecommissionsLeaveThreeHosts() {
    List<CompletableFuture<NodeInfo>> calls =
        cluster.getStorageHosts().stream().map(this::startDecommission).toList();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(calls).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(3);
  }

  @Test
  void lostNodeThatTheSourceLacksIsDeadWithAnUnknownCount() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    StorageHost newHost = cluster.startCopy(cluster.getStorageHosts().get(0));
    newHost.wipe();
    newHost.start();
    simulation.runUntil(newHost::isReady);
    newHost.pause();
    cluster.restoreMetadata(backup, List.of(newHost));
    simulation.runFor(REPAIR_DURATION);

    assertThat(
            callLeader(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance())
                .getNodesList())
        .filteredOn(node -> node.getAddress().equals(newHost.getAddress()))
        .singleElement()
        .returns(NodeState.NODE_DEAD, NodeInfo::getState)
        .returns(-1L, node -> node.getLoad().getReplicaCount());
  }

  @Test
  void blockWhoseReplicasAwaitAdoptionIsNeverMissing() {
    InMemoryKeyValueStore backup = backUpClosedFile();
    file.locateChain().forEach(host -> simulation.await(startDecommission(host)));
    simulation.runFor(REPAIR_DURATION);
    cluster.restoreMetadata(backup);

    CheckFileRequest request = CheckFileRequest.newBuilder().setPath(file.getPath()).build();
    for (int round = 0; round < 200; round++) {
      assertThat(callLeader(AdminMethods.CHECK_FILE, request).getProblemsList())
          .allMatch(block -> block.getLiveReplicaCount() + block.getUnverifiedReplicaCount() > 0);
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(callLeader(AdminMethods.CHECK_FILE, request).getProblemsList()).isEmpty();
  }

  @Test
  void deletionAfterARestoreQuarantinesNoAbsentReplica() {
    InMemoryKeyValueStore backup = backUpClosedFile();
    deleteFile();
    cluster.restoreMetadata(backup);
    simulation.runFor(REPAIR_DURATION);
    assertThat(
            callLeader(
                    AdminMethods.CHECK_FILE,
                    CheckFileRequest.newBuilder().setPath(file.getPath()).build())
                .getProblemsList())
        .singleElement()
        .returns(3, BlockProblem::getAbsentReplicaCount)
        .returns(0, BlockProblem::getUnverifiedReplicaCount);

    simulation.await(operator.getClient().delete(file.getPath(), /* recursive= */ false));
    simulation.runFor(Duration.ofMillis(200));

    assertThat(
            callLeader(AdminMethods.LIST_QUARANTINE, ListQuarantineRequest.getDefaultInstance())
                .getReplicasList())
        .isEmpty();
  }

  @Test
  void bytesThatOnlyASnapshotHasLostAreMissing() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    simulation.await(operator.changeSnapshot(SnapshotMethods.CREATE_SNAPSHOT, "/", "hourly"));
    CheckFileRequest request =
        CheckFileRequest.newBuilder()
            .setPath("/")
            .setDirectoryId(Namespace.ROOT_ID)
            .setSnapshotCursor(ByteString.EMPTY)
            .build();
    assertThat(callLeader(AdminMethods.CHECK_FILE, request).getProblemsList()).isEmpty();

    file.getClient().crash();
    chain.forEach(StorageHost::crash);
    cluster.restoreMetadata(cluster.backUpMetadata(), chain);
    simulation.runFor(Duration.ofSeconds(20));
    simulation.await(operator.acceptLongestReplica(file.getPath()));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(callLeader(AdminMethods.CHECK_FILE, request).getProblemsList())
        .singleElement()
        .returns("/.snapshot/hourly" + file.getPath(), BlockProblem::getPath)
        .returns(0, BlockProblem::getLiveReplicaCount);
  }

  @Test
  void quarantineNamesTheNodesThatWereNotListedSinceARestore() {
    InMemoryKeyValueStore backup = backUpClosedFile();
    StorageHost host = file.locateChain().get(0);
    cluster.restoreMetadata(backup);
    host.pause();
    simulation.runFor(REPAIR_DURATION);
    ListQuarantineRequest request = ListQuarantineRequest.getDefaultInstance();

    assertThat(callLeader(AdminMethods.LIST_QUARANTINE, request).getUnlistedNodesList())
        .singleElement()
        .asString()
        .contains(host.getAddress());

    host.resume();
    simulation.runFor(REPAIR_DURATION);
    assertThat(callLeader(AdminMethods.LIST_QUARANTINE, request).getUnlistedNodesList()).isEmpty();
  }

  private InMemoryKeyValueStore backUpClosedFile() {
    file.writeAndFlush(1000);
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(10));
    return cluster.backUpMetadata();
  }

  private void deleteFile() {
    simulation.await(operator.getClient().delete(file.getPath(), /* recursive= */ false));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private CompletableFuture<NodeInfo> startDecommission(StorageHost host) {
    return operator
        .getClient()
        .call(
            AdminMethods.DECOMMISSION_NODE,
            DecommissionNodeRequest.newBuilder().setNode(host.getAddress()).build());
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) {
    return simulation.await(operator.getClient().call(method, request));
  }
}
