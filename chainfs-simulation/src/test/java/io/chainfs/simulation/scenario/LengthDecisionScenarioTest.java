package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer flushes 1,000 and then 2,000 bytes. It and its three members are then killed. */
class LengthDecisionScenarioTest extends Scenario {
  private final List<StorageHost> chain;
  private final StorageHost head;
  private final StorageHost middle;
  private final StorageHost tail;

  /** The tail's disks between the flushes. Metadata has recorded no later write. */
  private final List<SimulatedDisk.Snapshot> oldImage;

  LengthDecisionScenarioTest() {
    super(new ClusterOptions().set("quarantine.retention", "120s"));
    file.writeAndFlush(1000);
    chain = file.locateChain();
    head = chain.get(0);
    middle = chain.get(1);
    tail = chain.get(2);
    Runnable resumeHeartbeats =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(MembershipMethods.HEARTBEAT)) {
                frame.drop();
              }
            });
    oldImage = tail.takeSnapshot();
    file.writeAndFlush(1000);
    file.getClient().crash();
    chain.forEach(StorageHost::crash);
    resumeHeartbeats.run();
  }

  @Test
  void restoredBlockWhoseMembersAreAllLostWaitsForAnOperator() {
    cluster.restoreMetadata(cluster.backUpMetadata(), chain);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getPendingReason()).contains("lostHostCount=3", "recover-lease --longest");
    simulation.await(cluster.getDefaultClient().acceptLongestReplica(file.getPath()));
    simulation.await(recovery);
    assertThat(simulation.await(cluster.getDefaultClient().readFile(file.getPath()))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackMemberNeverDecidesAlone(boolean rebooted) {
    if (rebooted) {
      chain.forEach(StorageHost::losePower);
    }
    tail.rollBack(oldImage);
    startHosts(tail);

    CompletableFuture<?> recovery = assertLengthIsUndecided(head, middle);
    startHosts(head, middle);
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void memberWhoseProcessRestartedDecidesAtOnce() {
    startHosts(tail);
    long startNanos = simulation.nanoTime();
    assertThat(file.verifyContent()).isEqualTo(2000);
    simulation.await(file.startLeaseRecovery());
    assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(2));
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void uncertaintySurvivesFencesAndRestarts() {
    tail.losePower();
    tail.rollBack(oldImage);
    startHosts(tail);
    assertLengthIsUndecided(head, middle);
    tail.crash();
    startHosts(tail);
    assertLengthIsUndecided(head, middle);
  }

  @Test
  void declarationsEndTheWaitAndLongerCopiesAreQuarantined() {
    tail.rollBack(oldImage);
    startHosts(tail);
    assertThat(declareLost(head)).isOne();
    CompletableFuture<?> recovery = assertLengthIsUndecided(middle);
    cluster.changeLeader();
    assertThat(declareLost(middle)).isOne();
    simulation.await(recovery);
    assertThat(readFile()).isEqualTo(file.getContent(1000));

    // The retention starts when a copy returns.
    simulation.runFor(Duration.ofMinutes(3));
    startHosts(head, middle);
    simulation.runFor(REPAIR_DURATION);
    assertThat(
            callLeader(AdminMethods.GET_CLUSTER_SUMMARY, Empty.getDefaultInstance())
                .getQuarantinedBytes())
        .isEqualTo(2 * 2000);
    for (StorageHost host : List.of(head, middle)) {
      assertThat(host.listReplicas()).map(Replica::getLength).containsExactly(2000L);
    }
  }

  @Test
  void readerNeedsNoRecoveryAfterADeclaration() {
    chain.forEach(StorageHost::losePower);
    startHosts(middle, tail);
    assertThat(declareLost(tail)).isZero();
    assertThat(declareLost(head)).isOne();
    assertThat(file.verifyContent()).isEqualTo(2000);
    assertThat(locateBlock().getSealed()).isFalse();
  }

  @Test
  void declaredMemberThatReturnsInTimeCounts() {
    chain.forEach(StorageHost::losePower);
    tail.rollBack(oldImage);
    startHosts(tail);
    declareLost(head);
    declareLost(middle);
    startHosts(head);
    assertThat(file.verifyContent()).isEqualTo(2000);
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declarationEndsWhenItsMemberReturns(boolean paused) {
    chain.forEach(StorageHost::losePower);
    tail.rollBack(oldImage);
    startHosts(tail);
    if (paused) {
      startHosts(head);
      head.pause();
      simulation.runFor(Duration.ofSeconds(10));
    }
    assertThat(declareLost(head)).isOne();
    if (paused) {
      head.resume();
      simulation.runFor(Duration.ofSeconds(3));
    } else {
      startHosts(head);
    }
    head.crash();
    declareLost(middle);

    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(recovery).isNotDone();
    assertLengthIsUndecided(head);
    startHosts(head);
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void declarationEndsAfterAPauseShorterThanTheProbeTimeout() {
    chain.forEach(StorageHost::losePower);
    tail.rollBack(oldImage);
    startHosts(head, tail);
    head.pause();
    assertThat(declareLost(head)).isOne();
    head.resume();
    simulation.runFor(Duration.ofSeconds(3));
    head.crash();
    declareLost(middle);

    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(recovery).isNotDone();
    startHosts(head);
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void addressOfAReplacedMemberIsRefusedUntilThatMemberIsDeclared() {
    chain.forEach(StorageHost::losePower);
    String storageId = Long.toString(head.getStore().getStorageId());
    head.wipe();
    startHosts(head, middle, tail);

    assertThat(simulation.awaitFailure(cluster.getDefaultClient().declareLost(head.getAddress())))
        .hasMessageContaining(storageId);
    assertThat(declareLost(storageId)).isOne();
    assertThat(declareLost(head)).isZero();
  }

  @Test
  void memberThatHasReturnedCanBeDeclaredAgain() {
    chain.forEach(StorageHost::losePower);
    startHosts(tail);
    declareLost(head);
    startHosts(head);
    head.crash();
    declareLost(head);
    declareLost(middle);

    simulation.await(file.startLeaseRecovery());

    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void absentAndDamagedReplicasAreAnswers() {
    chain.forEach(StorageHost::losePower);
    startHosts(head, middle, tail);
    simulation.await(head.getStore().deleteReplica(head.listReplicas().get(0).getReplicaId()));
    middle.listReplicas().get(0).markDamaged("injected checksum mismatch");
    assertThat(file.verifyContent()).isEqualTo(2000);
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void otherNodeAtAMembersAddressIsNoAnswer() {
    middle.losePower();
    tail.losePower();
    long storageId = head.getStore().getStorageId();
    head.wipe();
    startHosts(head, middle, tail);
    CompletableFuture<?> recovery = assertLengthIsUndecided(head);
    assertThat(declareLost(Long.toString(storageId))).isOne();
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void restartedLengthIsConfirmedOnlyOnceAllMembersAnswer() {
    chain.forEach(StorageHost::losePower);
    tail.rollBack(oldImage);
    startHosts(tail);
    var refusal = simulation.awaitFailure(settleLength(tail));
    assertThat(refusal.getCode())
        .as("the only code on which a reader retries")
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(refusal).hasMessageContainingAll(head.getAddress(), middle.getAddress());
    startHosts(head, middle);
    assertThat(simulation.awaitFailure(settleLength(tail)))
        .hasMessageContaining("do not confirm")
        .returns(ErrorCode.PERMISSION_DENIED, error -> error.getCode());
    simulation.await(settleLength(head));
    assertThat(locateBlock().getVisibleLength()).isEqualTo(2000);
    assertThat(locateBlock().getRestartSettled()).isFalse();
  }

  /** Sends a member's answer to the leader, as a reader does when its wait is over. */
  private CompletableFuture<Empty> settleLength(StorageHost host) {
    LocatedBlock block = locateBlock();
    var client = cluster.getDefaultClient().getClient();
    GetReplicaLengthRequest query =
        GetReplicaLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(block.getReplicas(chain.indexOf(host)).getReplicaId())
            .setStamp(block.getStamp())
            .setToken(block.getToken())
            .build();
    ReplicaLength answer =
        simulation.await(
            client
                .getRpcClient()
                .call(
                    host.getAddress(),
                    StorageMethods.GET_REPLICA_LENGTH,
                    query,
                    Duration.ofSeconds(1)));
    return client.call(
        NamespaceMethods.CONFIRM_LENGTH,
        RecordVisibleLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setAnswer(answer)
            .build());
  }

  private LocatedBlock locateBlock() {
    return simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath())).get(0);
  }

  private byte[] readFile() {
    return simulation.await(cluster.getDefaultClient().readFile(file.getPath()));
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) {
    return simulation.await(cluster.getDefaultClient().getClient().call(method, request));
  }

  private int declareLost(StorageHost host) {
    return declareLost(host.getAddress());
  }

  private int declareLost(String node) {
    return simulation.await(cluster.getDefaultClient().declareLost(node)).getReplicaCount();
  }

  private void startHosts(StorageHost... hosts) {
    List.of(hosts).forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(3));
  }

  /** Checks that a reader fails and a recovery waits, and that both name exactly these hosts. */
  private CompletableFuture<?> assertLengthIsUndecided(StorageHost... awaitedHosts) {
    String readError =
        simulation.awaitFailure(cluster.getDefaultClient().readFile(file.getPath())).getMessage();
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(recovery).isNotDone();
    String pendingReason = getPendingReason();
    for (String message : List.of(readError, pendingReason)) {
      assertThat(message).contains("admin declare-lost");
      assertThat(chain)
          .filteredOn(host -> message.contains(host.getAddress()))
          .containsExactly(awaitedHosts);
    }
    return recovery;
  }
}
