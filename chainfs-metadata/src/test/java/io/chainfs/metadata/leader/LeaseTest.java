package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.RenewLeasesRequest;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private final LeaderFixture cluster = new LeaderFixture(6);

  @Test
  void closesThousandsOfExpiredFilesAndKeepsRenewedLease() {
    for (OpenWriterResponse writer : cluster.createFiles(2000)) {
      cluster.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), 300, 300, 200);
    }
    WriterHandle live = cluster.writeOpenFile("/live", 1, 1, 1).getHandle();
    for (int renewal = 0; renewal < 7; renewal++) {
      cluster.runForSeconds(10);
      assertThat(renewLease(live)).isEmpty();
    }
    assertThat(cluster.getSummary().getOpenFileCount()).isEqualTo(1);
    assertThat(cluster.getEventCount(LeaderEvent.LEASE_RECOVERED)).isEqualTo(2000);
    cluster.assertReplicated("/1999", 300);
  }

  @Test
  void resumableLeaseOutlastsTheTimeoutByARenewalInterval() {
    cluster.simulation.await(
        cluster.channel.mutate(
            NamespaceMethods.CREATE,
            call ->
                CreateRequest.newBuilder()
                    .setCall(call)
                    .setPath("/log")
                    .setWriterId("writer")
                    .build(),
            Duration.ofMinutes(1)));
    cluster.runForSeconds(74);
    assertThat(cluster.getSummary().getOpenFileCount()).isOne();
    cluster.runForSeconds(3);
    assertThat(cluster.getSummary().getOpenFileCount()).isZero();
  }

  @Test
  void renewalReportsRecoveredLeaseAsLost() {
    WriterHandle handle = cluster.writeOpenFile("/file", 1, 1, 1).getHandle();
    cluster.recoverLease("/file", 0);
    assertThat(renewLease(handle)).containsExactly(handle);
  }

  @Test
  void ownLeaseIsRecoveredOnlyForItsUser() {
    Duration timeout = LeaderFixture.CALL_TIMEOUT;
    MetadataChannel owner = connectUser("owner");
    MetadataChannel other = connectUser("other");
    grantAllAccess("/");
    WriterHandle handle =
        cluster
            .simulation
            .await(
                owner.mutate(
                    NamespaceMethods.CREATE,
                    call -> CreateRequest.newBuilder().setCall(call).setPath("/log").build(),
                    timeout))
            .getHandle();
    grantAllAccess("/log");
    RecoverLeaseRequest request =
        RecoverLeaseRequest.newBuilder().setOwnLease(handle).setWaitMillis(5000).build();

    assertThat(
            cluster
                .simulation
                .awaitFailure(other.call(NamespaceMethods.RECOVER_LEASE, request, timeout))
                .getCode())
        .isEqualTo(ErrorCode.LEASE_LOST);
    cluster.runForSeconds(5);
    assertThat(renewLease(handle)).isEmpty();

    assertThat(
            cluster
                .simulation
                .await(owner.call(NamespaceMethods.RECOVER_LEASE, request, timeout))
                .getClosed())
        .isTrue();
    assertThat(renewLease(handle)).containsExactly(handle);
  }

  private MetadataChannel connectUser(String name) {
    SimulatedProcess process = cluster.simulation.startProcess(name);
    process.setIdentity(new PeerIdentity(name, List.of(), Role.USER, true));
    return LeaderFixture.createChannel(process);
  }

  private void grantAllAccess(String path) {
    cluster.simulation.await(
        cluster.channel.mutate(
            NamespaceMethods.SET_ATTRIBUTES,
            call ->
                SetAttributesRequest.newBuilder().setCall(call).setPath(path).setMode(0777).build(),
            LeaderFixture.CALL_TIMEOUT));
  }

  @Test
  void isolatedLeaderDoesNotReportUnknownLeaseAsLost() {
    SimulatedProcess leader = cluster.getLeaderProcess();
    cluster.metadataProcesses.stream()
        .filter(process -> !process.equals(leader))
        .forEach(SimulatedProcess::pause);
    WriterHandle unknown = WriterHandle.newBuilder().setFileId(99).setLeaseEpoch(99).build();
    assertThat(
            cluster
                .callExpectingError(
                    NamespaceMethods.RENEW_LEASES,
                    RenewLeasesRequest.newBuilder().addHandles(unknown).build())
                .getCode())
        .isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void newLeaderRestartsLeaseTimers() {
    cluster.writeOpenFile("/file", 1, 1, 1);
    cluster.runForSeconds(50);
    cluster.changeLeader();
    cluster.runForSeconds(50);
    assertThat(cluster.getSummary().getOpenFileCount()).isEqualTo(1);
    cluster.runForSeconds(11);
    cluster.assertReplicated("/file", 1);
  }

  @Test
  void pauseOfMetadataServiceExpiresNoLeaseAndNoNode() {
    WriterHandle handle = cluster.writeOpenFile("/file", 1, 1, 1).getHandle();
    cluster.metadataProcesses.forEach(SimulatedProcess::pause);
    cluster.runForSeconds(120);
    cluster.metadataProcesses.forEach(SimulatedProcess::resume);
    cluster.runForSeconds(10);
    assertThat(renewLease(handle)).isEmpty();
    assertThat(cluster.getEventCount(LeaderEvent.LEASE_EXPIRED)).isZero();
    assertThat(cluster.getEventCount(LeaderEvent.NODE_UNREACHABLE)).isZero();
  }

  @Test
  void deleteOfOpenFileWaitsForOneMember() {
    List<FakeStorageNode> members =
        cluster.getMembers(cluster.writeOpenFile("/file", 1, 1, 1).getPipeline());
    members.forEach(member -> member.process.pause());
    cluster.simulation.schedule(Duration.ofMillis(500), members.get(2).process::resume);
    cluster.deleteFile("/file");
    assertThat(members.get(2).replicas).isEmpty();
    assertThat(cluster.getEventCount(LeaderEvent.DELETED_BLOCK_FENCE_TIMEOUT)).isZero();
  }

  @Test
  void deletionsForUnreachableMembersSurviveLeaderChange() {
    List<FakeStorageNode> members =
        cluster.getMembers(cluster.writeOpenFile("/file", 1, 1, 1).getPipeline());
    // The members fail after the deletion's commit.
    AtomicBoolean isolated = new AtomicBoolean();
    var network = cluster.simulation.getNetwork();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.UPDATE_REPLICAS) && !isolated.getAndSet(true)) {
            members.forEach(member -> network.isolate(member.process.getName()));
            frame.drop();
          }
        });
    assertThatThrownBy(() -> cluster.deleteFile("/file", Duration.ofSeconds(3)))
        .hasMessageContaining("within 3000 ms");
    assertThat(cluster.countStoredReplicas()).isEqualTo(3);

    cluster.getLeaderProcess().losePower();
    cluster.runForSeconds(10);
    cluster.simulation.getNetwork().heal();
    cluster.runForSeconds(15);
    assertThat(cluster.countStoredReplicas()).isZero();
  }

  private List<WriterHandle> renewLease(WriterHandle handle) {
    return cluster
        .call(
            NamespaceMethods.RENEW_LEASES,
            RenewLeasesRequest.newBuilder().addHandles(handle).build())
        .getLostHandlesList();
  }
}
