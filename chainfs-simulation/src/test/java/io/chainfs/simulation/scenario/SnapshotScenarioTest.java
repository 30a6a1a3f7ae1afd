package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.ChainFsSnapshots;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.SetSnapshotScheduleRequest;
import io.chainfs.protocol.message.SnapshotInfo;
import io.chainfs.protocol.message.SnapshotSchedule;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SequentialReader;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotScenarioTest extends Scenario {
  private final ClientHost client = cluster.getDefaultClient();

  @Test
  void snapshotCoversAFlushInABlockWhosePredecessorIsNotSealedYet() {
    file.writeAndFlush(BLOCK_BYTES - 100);
    simulation.runFor(Duration.ofMillis(100));
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.COMMIT)
              && frame.parseRequest(NamespaceMethods.COMMIT).getBlock().getSeal()) {
            frame.hold();
          }
        });
    file.writeAndFlush(300);
    assertThat(simulation.await(client.locateBlocks(file.getPath())))
        .hasSize(2)
        .noneMatch(LocatedBlock::getSealed);

    simulation.await(startSnapshot());
    file.writeAndFlush(100);
    assertThat(readSnapshot()).isEqualTo(file.getContent(BLOCK_BYTES + 200));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void snapshotDuringAChainChangeCoversEveryFlush(int memberIndex) {
    file.writeAndFlush(1000);
    file.locateChain().get(memberIndex).crash();
    CompletableFuture<Long> flush = file.startFlush(500);
    simulation.await(startSnapshot());
    simulation.await(flush);

    byte[] saved = readSnapshot();
    assertThat(saved.length).isBetween(1000, 1500);
    file.writeAndFlush(100);
    file.closeAndVerify();
    assertThat(readSnapshot()).isEqualTo(saved).isEqualTo(file.getContent(saved.length));
  }

  @Test
  void bytesThatALeaseRecoveryDiscardsAreInNoSnapshot() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    interceptOnce(matchDataPacketTo(chain.get(2)), SimulatedFrame::hold);
    file.startFlush(500);
    simulation.runFor(Duration.ofMillis(2));
    file.getClient().crash();
    simulation.await(startSnapshot());

    chain.get(0).crash();
    chain.get(1).crash();
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyContent()).isEqualTo(1000);
    assertThat(readSnapshot()).isEqualTo(file.getContent(1000));
  }

  @Test
  void unconfirmedLengthCreatesNoSnapshot() {
    file.writeAndFlush(1000);
    file.getClient().crash();
    file.locateChain().forEach(StorageHost::crash);

    assertThat(simulation.awaitFailure(startSnapshot()).getMessage())
        .contains("no snapshot was created", file.getPath());
    assertThat(listSnapshotNames()).isEmpty();
  }

  @Test
  void blockThatIsDeclaredLostFailsItsReadsAndIsNoEndOfFile() {
    file.writeAndFlush(BLOCK_BYTES + 1000);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(startSnapshot());
    file.getClient().crash();
    List<StorageHost> chain = file.locateChain();
    chain.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(10));
    chain.forEach(host -> simulation.await(client.declareLost(host.getAddress())));
    client.getClient().delete(file.getPath(), /* recursive= */ false);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.awaitLeader().readState().getOpenFiles()).isEmpty();

    assertThat(simulation.await(client.locateBlocks(getSavedPath())))
        .extracting(LocatedBlock::getLength)
        .containsExactly((long) BLOCK_BYTES, 1000L);
    assertThat(simulation.awaitFailure(client.readFile(getSavedPath())).getMessage())
        .contains("no replica was usable");
    CheckFileRequest check =
        CheckFileRequest.newBuilder().setPath(getSavedPath()).setStartBlockIndex(1).build();
    assertThat(
            simulation
                .await(client.getClient().call(AdminMethods.CHECK_FILE, check))
                .getProblems(0)
                .getLiveReplicaCount())
        .isZero();
  }

  @Test
  void blockThatDeclarationsShortenKeepsItsLengthAndItsReadablePrefix() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    Runnable resumeHeartbeats =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(MembershipMethods.HEARTBEAT)) {
                frame.drop();
              }
            });
    List<SimulatedDisk.Snapshot> oldImage = chain.get(2).takeSnapshot();
    file.writeAndFlush(1000);
    simulation.await(startSnapshot());
    file.getClient().crash();
    chain.forEach(StorageHost::crash);
    resumeHeartbeats.run();
    chain.get(2).rollBack(oldImage);
    chain.get(2).start();
    simulation.runFor(Duration.ofSeconds(10));
    chain.subList(0, 2).forEach(host -> simulation.await(client.declareLost(host.getAddress())));
    simulation.await(file.startLeaseRecovery());
    assertThat(simulation.await(client.readFile(file.getPath()))).hasSize(1000);

    SequentialReader reader = simulation.await(client.open(getSavedPath()));
    assertThat(simulation.awaitFailure(reader.readToEnd()).getMessage())
        .contains("cannot read offset=1000");
    assertThat(reader.getContent()).isEqualTo(file.getContent(1000));
  }

  @Test
  void operatorDecidesTheRestoredLengthOfADeletedFile() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    simulation.await(startSnapshot());
    file.getClient().crash();
    client.getClient().delete(file.getPath(), /* recursive= */ false);
    awaitUnfencedDeletion();
    chain.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(1));
    cluster.restoreMetadata(cluster.backUpMetadata(), chain);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getPendingReason()).contains("is undecided");

    client.acceptLongestReplica("/.deleted-" + file.getHandle().getFileId());
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.awaitLeader().readState().getOpenFiles()).isEmpty();
  }

  @Test
  void blocksOfADeletedOpenFileAreKeptRepairedAndFreed() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    simulation.await(startSnapshot());
    simulation.await(client.getClient().delete(file.getPath(), /* recursive= */ false));
    // The write itself fails if the writer has already learned of the deletion.
    var flush = file.startWrite(1).thenCompose(written -> file.startFlush(0));
    assertThat(simulation.awaitFailure(flush).getCode()).isEqualTo(ErrorCode.LEASE_LOST);
    for (StorageHost member : chain) {
      member.crash();
      simulation.runFor(REPAIR_DURATION);
    }
    assertThat(readSnapshot()).isEqualTo(file.getContent(1000));

    simulation.await(client.changeSnapshot(SnapshotMethods.DELETE_SNAPSHOT, "/", "first"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.awaitLeader().readState().getSummary().getBlockCount()).isZero();
  }

  @Test
  void scheduleKeepsItsLastSnapshotsAcrossLeaders() {
    file.writeAndFlush(1000);
    simulation.await(startSnapshot());
    simulation.await(setSchedule(client));
    simulation.runFor(Duration.ofSeconds(45));
    List<String> earlierNames = listSnapshotNames();
    cluster.awaitLeader().crash();
    simulation.runFor(Duration.ofSeconds(45));

    assertThat(earlierNames).hasSize(4);
    assertThat(listSnapshotNames())
        .hasSize(4)
        .startsWith("first")
        .doesNotContainAnyElementsOf(earlierNames.subList(1, 4));
    String newest = ChainFsSnapshots.getPath("/", listSnapshotNames().get(3)) + file.getPath();
    assertThat(simulation.await(client.readFile(newest))).isEqualTo(file.getContent(1000));
  }

  @Test
  void unfinalizedClusterRefusesSnapshots() {
    SimulatedCluster unfinalized =
        SimulatedCluster.start(new Simulation(2), new ClusterOptions().setFeatureLevel(4));
    ClientHost host = unfinalized.getDefaultClient();
    for (CompletableFuture<Empty> call :
        List.of(
            host.changeSnapshot(SnapshotMethods.CREATE_SNAPSHOT, "/", "first"),
            host.changeSnapshot(SnapshotMethods.DELETE_SNAPSHOT, "/", "first"),
            setSchedule(host))) {
      assertThat(unfinalized.getSimulation().awaitFailure(call).getMessage())
          .contains("admin upgrade --finalize");
    }
    assertThat(unfinalized.awaitLeader().listAppliedEntries().values())
        .flatMap(bytes -> MetadataState.parseEntry(0, bytes).getCommandsList())
        .noneMatch(command -> command.getOperationCase().name().contains("SNAPSHOT"));
  }

  private static CompletableFuture<Empty> setSchedule(ClientHost host) {
    SetSnapshotScheduleRequest.Builder request =
        SetSnapshotScheduleRequest.newBuilder()
            .setPath("/")
            .setSchedule(SnapshotSchedule.newBuilder().setIntervalMillis(10_000).setKeepCount(3));
    return host.getClient()
        .mutate(SnapshotMethods.SET_SNAPSHOT_SCHEDULE, call -> request.setCall(call).build());
  }

  private CompletableFuture<Empty> startSnapshot() {
    return client.changeSnapshot(SnapshotMethods.CREATE_SNAPSHOT, "/", "first");
  }

  private List<String> listSnapshotNames() {
    PathRequest request = PathRequest.newBuilder().setPath("/").build();
    return simulation
        .await(client.getClient().call(SnapshotMethods.LIST_SNAPSHOTS, request))
        .getSnapshotsList()
        .stream()
        .map(SnapshotInfo::getName)
        .toList();
  }

  private String getSavedPath() {
    return ChainFsSnapshots.getPath("/", "first") + file.getPath();
  }

  private byte[] readSnapshot() {
    return simulation.await(client.readFile(getSavedPath()));
  }
}
