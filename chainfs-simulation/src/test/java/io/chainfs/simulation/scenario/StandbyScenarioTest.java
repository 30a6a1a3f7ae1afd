package io.chainfs.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.protocol.message.StandbyState;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log whose open block is too long for a cheap copy, and that has a ready standby. */
class StandbyScenarioTest extends Scenario {
  private static final int PREFIX_BYTES = 1 << 20;
  private static final int FLUSH_BYTES = 16 << 10;
  private static final Duration MAX_STALL = Duration.ofMillis(100);
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(10);

  private final ScenarioFile log;
  private final List<ScenarioFile> logs;
  private final List<StorageHost> chain;
  private final StorageHost standby;
  private long copiedBytes;

  StandbyScenarioTest() {
    super(new ClusterOptions());
    file.closeAndVerify();
    log = new ScenarioFile(cluster, "long", 4 * PREFIX_BYTES, 2 * PREFIX_BYTES);
    logs = List.of(log);
    for (int length = 0; length < PREFIX_BYTES; length += FLUSH_BYTES) {
      log.writeAndFlush(FLUSH_BYTES);
      simulation.runFor(Duration.ofMillis(20));
    }
    standby = awaitReadyStandby();
    chain = log.locateChain();
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(StorageMethods.READ_REPLICA)
              || frame.isSuccessfulResponse(StorageMethods.READ_BATCH)) {
            copiedBytes += frame.getBytes().length;
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "2,true", "0,false", "1,false", "2,false"})
  void lostMemberIsReplacedWithoutACopyOfTheBlock(int memberIndex, boolean killed) {
    flushRepeatedly(logs, Duration.ofSeconds(1));
    StorageHost lost = chain.get(memberIndex);
    if (killed) {
      lost.crash();
    } else {
      lost.pause();
    }

    assertThat(flushRepeatedly(logs, Duration.ofMillis(200))).isLessThan(MAX_STALL);
    assertThat(log.locateChain()).contains(standby).doesNotContain(lost);
    assertNoBlockWasCopied();
    chain.forEach(StorageHost::crash);
    log.verifyContent();
  }

  @Test
  void followingTakesOneCallPerBatch() {
    AtomicInteger callCount = new AtomicInteger();
    network.addInterceptor(
        frame -> {
          if (frame.getSource().equals(standby.getName())
              && (frame.isRequest(StorageMethods.READ_BATCH)
                  || frame.isRequest(StorageMethods.READ_REPLICA)
                  || frame.isRequest(StorageMethods.GET_REPLICA_LENGTH))) {
            callCount.incrementAndGet();
          }
        });
    flushRepeatedly(logs, Duration.ofSeconds(10));

    assertThat(callCount.get()).isBetween(5, 12);
  }

  @Test
  void standbyOfAKilledNodeIsCopiedAgainAtALimitedRate() {
    chain.get(1).crash();
    log.writeAndFlush(100);
    assertThat(log.describeOpenFile().getStandbyState()).isEqualTo(StandbyState.STANDBY_NOT_READY);
    assertThat(getUnreadyCount()).isEqualTo(1);
    SimulatedFrame call =
        holdNextFrame(
            frame ->
                frame.isRequest(StorageMethods.FOLLOW_REPLICA)
                    && !frame.getDestination().equals(chain.get(1).getName()));
    assertThat(call.parseRequest(StorageMethods.FOLLOW_REPLICA).getCopyBytesPerSecond())
        .isEqualTo(32L << 20);
    call.release();

    assertThat(awaitReadyStandby()).isNotIn(chain).isNotEqualTo(standby);
    assertThat(getUnreadyCount()).isZero();
    chain.get(1).start();
    closeAndAssertNoReplicaRemains();
  }

  @Test
  void repeatedPausesOfHealthyMembersCopyNoBlockAndStallBriefly() {
    for (int pauseIndex = 0; pauseIndex < 7; pauseIndex++) {
      StorageHost expectedMember = awaitReadyStandby();
      flushRepeatedly(logs, Duration.ofMillis(100));
      StorageHost paused = log.locateChain().get(pauseIndex % 3);
      paused.pause();
      simulation.schedule(Duration.ofMillis(150), paused::resume);
      long previousBytes = copiedBytes;

      assertThat(flushRepeatedly(logs, Duration.ofSeconds(1))).isLessThan(MAX_STALL);
      assertThat(log.locateChain()).contains(expectedMember).doesNotContain(paused);
      assertThat(awaitReadyStandby()).isEqualTo(paused);
      assertThat(copiedBytes - previousBytes).isLessThan(PREFIX_BYTES / 4);
    }
    closeAndAssertNoReplicaRemains();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void demotedMemberHasANewIdAndAnswersUnderNeither(boolean restarted) {
    BlockRecord previous = getBlock();
    long oldId = previous.getReplicas(2).getReplicaId();
    StorageHost demoted = demoteTail();
    if (restarted) {
      demoted.losePower();
      demoted.start();
      simulation.runUntil(demoted::isReady);
    }

    long newId = getBlock().getStandby().getReplicaId();
    assertThat(newId).isGreaterThan(previous.getStandby().getReplicaId());
    assertThat(demoted.listReplicas())
        .extracting(Replica::getReplicaId, Replica::getStamp)
        .containsExactly(tuple(newId, 0L));
    assertNoBlockWasCopied();
    LocatedBlock located =
        simulation.await(cluster.getDefaultClient().locateBlocks(log.getPath())).get(0);
    for (long replicaId : List.of(oldId, newId)) {
      CompletableFuture<ReplicaLength> length =
          queryLength(demoted, located, replicaId, previous.getStamp());
      simulation.runUntil(length::isDone);
      assertThat(length).isCompletedExceptionally();
    }
  }

  @Test
  void restartedMemberBecomesTheStandbyWithItsBytes() {
    StorageHost restarted = chain.get(1);
    restarted.drain();
    while (restarted.isRunning()) {
      flushRepeatedly(logs, Duration.ofMillis(100));
    }
    flushRepeatedly(logs, Duration.ofSeconds(4));
    restarted.start();

    assertThat(awaitReadyStandby()).isEqualTo(restarted);
    assertNoBlockWasCopied();
    closeAndAssertNoReplicaRemains();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAfterAPromotionKeepsEveryFlushedByte(boolean backupHasDemotedMember) {
    InMemoryKeyValueStore earlyBackup = cluster.backUpMetadata();
    demoteTail();
    InMemoryKeyValueStore backup = backupHasDemotedMember ? cluster.backUpMetadata() : earlyBackup;
    long standbyId = getBlock().getStandby().getReplicaId();
    StorageHost promoted = chain.get(2);
    chain.get(0).crash();
    flushRepeatedly(logs, Duration.ofSeconds(1));
    assertThat(log.locateChain()).contains(promoted);
    log.getClient().crash();
    chain.get(0).start();
    cluster.restoreMetadata(backup);

    simulation.await(log.startLeaseRecovery());
    log.verifyReplicas();
    simulation.runFor(REPAIR_DURATION);
    assertThat(promoted.listReplicas()).extracting(Replica::getReplicaId).contains(standbyId);
    assertThat(readState().listQuarantine(promoted.getStore().getStorageId(), 0, 10))
        .extracting(record -> record.getReplica().getReplicaId())
        .contains(standbyId);
  }

  @Test
  void standbySurvivesItsRestartAndAnElection() {
    long standbyId = getBlock().getStandby().getReplicaId();
    standby.restart();
    simulation.runFor(Duration.ofSeconds(1));
    awaitReadyStandby();
    cluster.changeLeader();
    awaitReadyStandby();
    flushRepeatedly(logs, Duration.ofSeconds(3));

    assertThat(getBlock().getStandby().getReplicaId()).isEqualTo(standbyId);
    assertThat(standby.getReplica(standbyId).getDurableLength()).isGreaterThan(PREFIX_BYTES);
    assertThat(readState().listQuarantine(standby.getStore().getStorageId(), 0, 10)).isEmpty();
    assertNoBlockWasCopied();
  }

  @Test
  void newLeaderPromotesAStandbyWhoseReadinessItDoesNotKnow() {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.FOLLOW_REPLICA)) {
            frame.drop();
          }
        });
    cluster.changeLeader();
    chain.get(0).crash();
    log.writeAndFlush(100);

    assertThat(log.locateChain()).contains(standby);
    assertNoBlockWasCopied();
  }

  @Test
  void freezeWithoutAReadyStandbyEndsWithTheProbe() {
    standby.crash();
    chain.get(1).pause();

    assertThat(flushRepeatedly(logs, Duration.ofMillis(100))).isLessThan(MAX_STALL);
    assertThat(log.locateChain()).doesNotContain(standby, chain.get(1));
    log.closeAndVerify();
  }

  @Test
  void standbyThatHasLostItsReplicaUnnoticedIsReplacedInThePromotion() {
    standby.getStore().deleteReplica(getBlock().getStandby().getReplicaId());
    chain.get(2).crash();
    log.writeAndFlush(100);

    chain.forEach(StorageHost::crash);
    log.verifyContent();
  }

  @Test
  void decommissionMovesTheStandby() {
    startDecommission(standby);

    simulation.runUntil(() -> standby.listReplicas().isEmpty(), READINESS_TIMEOUT);
    assertThat(awaitReadyStandby()).isNotEqualTo(standby);
    closeAndAssertNoReplicaRemains();
  }

  @Test
  void longMaintenanceMovesTheStandby() {
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.SET_MAINTENANCE,
                SetMaintenanceRequest.newBuilder()
                    .setNode(standby.getAddress())
                    .setDurationMillis(Duration.ofHours(1).toMillis())
                    .build()));
    standby.crash();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(log.describeOpenFile().getStandbyAddress()).isEqualTo(standby.getAddress());
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(awaitReadyStandby()).isNotEqualTo(standby);
    standby.start();
    closeAndAssertNoReplicaRemains();
  }

  @Test
  void fullNodeLosesItsStandby() {
    standby.getDisks().forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));

    simulation.runUntil(() -> standby.listReplicas().isEmpty(), Duration.ofSeconds(30));
    assertThat(awaitReadyStandby()).isNotEqualTo(standby);
  }

  @Test
  void standbyThatIsCutOffFromTheChainIsReplaced() {
    chain.forEach(member -> network.partition(member.getName(), standby.getName()));

    simulation.runUntil(() -> standby.listReplicas().isEmpty(), Duration.ofSeconds(30));
    assertThat(awaitReadyStandby()).isNotEqualTo(standby);
  }

  @Test
  void standbyThatCopiesNothingIsReplaced() {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.FOLLOW_REPLICA)
              && frame.getDestination().equals(standby.getName())) {
            frame.forgeResponse(FollowReplicaResponse.getDefaultInstance());
            frame.drop();
          }
        });
    cluster.changeLeader();
    simulation.runFor(Duration.ofSeconds(45));

    assertThat(awaitReadyStandby()).isNotEqualTo(standby);
  }

  @Test
  void standbyOfADiscardedPipelineKeepsFollowingAndIsPromotedLater() {
    chain.get(2).pause();
    CompletableFuture<Long> flush = log.startFlush(100);
    SimulatedFrame response =
        holdNextFrame(frame -> frame.isSuccessfulResponse(NamespaceMethods.ALLOCATE_PIPELINE));
    chain.get(2).resume();
    simulation.await(flush);
    response.release();
    cluster.changeLeader();
    flushRepeatedly(logs, Duration.ofSeconds(5));
    assertThat(log.locateChain()).isEqualTo(chain);
    assertThat(getBlock().hasStandby()).isFalse();
    assertThat(awaitReadyStandby()).isEqualTo(standby);

    chain.get(0).pause();
    assertThat(flushRepeatedly(logs, Duration.ofMillis(200))).isLessThan(MAX_STALL);
    assertThat(log.locateChain()).contains(standby);
    assertNoBlockWasCopied();
  }

  @Test
  void slowMemberIsLeftWithoutACopy() {
    StorageHost slow = chain.get(1);
    slow.getJournalDisk().setAddedLatency(Duration.ofMillis(200));
    flushRepeatedly(logs, Duration.ofMillis(300));

    assertThat(flushRepeatedly(logs, Duration.ofSeconds(1))).isLessThan(MAX_STALL);
    assertThat(log.locateChain()).contains(standby).doesNotContain(slow);
    assertNoBlockWasCopied();
  }

  @Test
  void plannedMoveWaitsForAStandbyThatIsCopying() {
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(StorageMethods.READ_REPLICA)
              && frame.getBytes().length > PREFIX_BYTES / 4) {
            frame.delay(Duration.ofSeconds(2));
          }
        });
    startDecommission(standby);
    simulation.runUntil(() -> standby.listReplicas().isEmpty(), READINESS_TIMEOUT);

    startDecommission(chain.get(0));

    assertThat(flushRepeatedly(logs, Duration.ofSeconds(8))).isLessThan(MAX_STALL);
    assertThat(log.locateChain()).doesNotContain(standby, chain.get(0));
  }

  @Test
  void leaseRecoveryLeavesNoStandby() {
    log.getClient().crash();
    simulation.await(log.startLeaseRecovery());

    assertThat(log.verifyReplicas()).isEqualTo(PREFIX_BYTES);
    simulation.runUntil(() -> standby.listReplicas().isEmpty(), READINESS_TIMEOUT);
    assertThat(getUnreadyCount()).isZero();
  }

  private void startDecommission(StorageHost host) {
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.DECOMMISSION_NODE,
                DecommissionNodeRequest.newBuilder().setNode(host.getAddress()).build()));
  }

  private StorageHost demoteTail() {
    StorageHost tail = chain.get(2);
    tail.pause();
    log.writeAndFlush(100);
    tail.resume();
    assertThat(awaitReadyStandby()).isEqualTo(tail);
    return tail;
  }

  private CompletableFuture<ReplicaLength> queryLength(
      StorageHost host, LocatedBlock block, long replicaId, long stamp) {
    return new RpcClient(cluster.getDefaultClient().getProcess())
        .call(
            host.getAddress(),
            StorageMethods.GET_REPLICA_LENGTH,
            GetReplicaLengthRequest.newBuilder()
                .setBlockId(block.getBlockId())
                .setReplicaId(replicaId)
                .setStamp(stamp)
                .setToken(block.getToken())
                .build(),
            Duration.ofSeconds(1));
  }

  private void assertNoBlockWasCopied() {
    assertThat(copiedBytes).isLessThan(PREFIX_BYTES / 4);
  }

  private void closeAndAssertNoReplicaRemains() {
    log.closeAndVerify();
    simulation.runFor(READINESS_TIMEOUT);
    assertThat(cluster.getStorageHosts().stream().flatMap(host -> host.listReplicas().stream()))
        .hasSize(Limits.REPLICA_COUNT);
  }

  private StorageHost awaitReadyStandby() {
    long deadlineNanos = simulation.nanoTime() + READINESS_TIMEOUT.toNanos();
    while (log.describeOpenFile().getStandbyState() != StandbyState.STANDBY_READY) {
      assertThat(simulation.nanoTime())
          .as("the time until the standby is ready")
          .isLessThan(deadlineNanos);
      simulation.runFor(Duration.ofMillis(100));
    }
    return cluster.getStorageHost(
        readState().getLocation(requireNonNull(Standbys.findStandby(getBlock()))));
  }

  private long getUnreadyCount() {
    return simulation
        .await(
            cluster
                .getDefaultClient()
                .getClient()
                .call(AdminMethods.GET_CLUSTER_SUMMARY, Empty.getDefaultInstance()))
        .getUnreadyStandbyCount();
  }

  private BlockRecord getBlock() {
    StateView state = readState();
    return requireNonNull(
        state.getBlock(state.getOpenFiles().firstEntry().getValue().getBlockIds(0)));
  }

  private StateView readState() {
    return cluster.awaitLeader().readState();
  }
}
