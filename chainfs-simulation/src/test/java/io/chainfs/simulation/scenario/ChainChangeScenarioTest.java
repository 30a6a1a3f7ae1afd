package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.PipelineRecovery;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No flush or close returns after a chain change until three running machines have confirmed the
 * flushed bytes of the block that was open.
 */
class ChainChangeScenarioTest extends Scenario {
  private static final int FLUSHED_BYTES = 20_000;

  private final List<PipelineRecovery> recoveries = new ArrayList<>();
  private final List<StorageHost> chain;
  private final CompletableFuture<SimulatedFrame> copy;

  ChainChangeScenarioTest() {
    super(new ClusterOptions().set("repair.delay", "600s"));
    file.getClient().getClient().setRecoveryListener(recoveries::add);
    file.writeAndFlush(FLUSHED_BYTES);
    simulation.runFor(Duration.ofMillis(100));
    chain = file.locateChain();
    copy = interceptOnce(ChainChangeScenarioTest::isCopyRead, frame -> {});
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "0,true", "1,true", "2,true"})
  void flushAfterALostMemberSurvivesTheLossOfBothOthers(int memberIndex, boolean frozen) {
    verifyFlushAfterLostMember(memberIndex, frozen, /* frozenTimeoutMillis= */ 80);
  }

  private void verifyFlushAfterLostMember(
      int memberIndex, boolean frozen, int frozenTimeoutMillis) {
    StorageHost lost = chain.get(memberIndex);
    List<StorageHost> survivors = chain.stream().filter(host -> !host.equals(lost)).toList();
    if (frozen) {
      lost.pause();
    } else {
      lost.crash();
    }

    simulation.runUntil(
        file.startFlush(50)::isDone, Duration.ofMillis(frozen ? frozenTimeoutMillis : 40));

    assertThat(recoveries).hasSize(1);
    chain.forEach(StorageHost::crash);
    assertThat(file.locateChain()).containsAll(survivors).doesNotContain(lost);
    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES + 50);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void writerOfThePreviousReleaseAlsoWaitsForTheCopy(boolean frozen, boolean nextBlock) {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE)) {
            frame.replaceMessage(
                frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE).toBuilder()
                    .clearChainEnded()
                    .setMayContinueIfConfirmed(true)
                    .setMayContinue(nextBlock)
                    .setSurvivorsSuffice(nextBlock)
                    .build());
          }
        });
    verifyFlushAfterLostMember(1, frozen, /* frozenTimeoutMillis= */ 700);
  }

  @Test
  void fileSurvivesCrashesBeforeDuringAndAfterClose() {
    file.write(30_000);
    chain.get(0).crash();

    CompletableFuture<Long> close = file.startClose();
    holdNextFrame(matchDataPacketTo(chain.get(1)));
    chain.get(1).crash();
    simulation.await(close);
    chain.get(2).crash();

    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES + 30_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callWithoutNewBytesWaitsForTheRunningCopy(boolean closing) {
    chain.get(2).crash();
    holdNextFrame(ChainChangeScenarioTest::isCopyRead);

    simulation.await(closing ? file.startClose() : file.startFlush(0));
    chain.forEach(StorageHost::crash);

    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void flushAndCloseStallUntilAMemberReturns(int byteCount) {
    chain.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(5));

    CompletableFuture<Long> flush = file.startFlush(byteCount);
    CompletableFuture<Long> close = file.startClose();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(flush).isNotDone();
    assertThat(close).isNotDone();
    chain.get(1).start();
    assertThat(simulation.await(flush)).isEqualTo(FLUSHED_BYTES + byteCount);
    file.closeAndVerify();
  }

  @Test
  void lateAnswersOfTheSurvivorsDoNotPreventARebuild() {
    for (StorageHost survivor : chain.subList(1, 3)) {
      network.setDelay(survivor.getName(), cluster.awaitLeader().getName(), Duration.ofMillis(600));
    }
    simulation.runFor(Duration.ofSeconds(3));
    chain.get(0).crash();

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofSeconds(3));

    chain.forEach(StorageHost::crash);
    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES + 50);
  }

  @ParameterizedTest
  @CsvSource({"0,200", "1,200", "2,200", "0,8000", "1,8000", "2,8000"})
  void closeAfterASilentMemberLossSurvivesTheLossOfBothOthers(int memberIndex, int idleMillis) {
    chain.get(memberIndex).pause();
    simulation.runFor(Duration.ofMillis(idleMillis));

    simulation.runUntil(file.startClose()::isDone, Duration.ofSeconds(6));

    assertThat(file.locateChain()).as("chain at close").doesNotContain(chain.get(memberIndex));
    file.verifyReplicas();
    chain.forEach(StorageHost::crash);
    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES);
  }

  @Test
  void writerOfRelease030IsRefusedAndKeepsItsFlushedBytes() {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.COMMIT)) {
            frame.replaceMessage(
                frame.parseRequest(NamespaceMethods.COMMIT).toBuilder()
                    .clearConfirmMembers()
                    .build());
          }
        });
    chain.get(2).pause();
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(simulation.awaitFailure(file.startClose())).hasMessageContaining("upgrade it");

    simulation.await(file.startLeaseRecovery());
    assertThat(file.locateChain()).doesNotContain(chain.get(2));
    assertThat(file.verifyReplicas()).isEqualTo(FLUSHED_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "target", "source", "connection"})
  void closeSurvivesAFailureDuringTheCopy(String failedComponent) {
    keepStandbysEmpty();

    chain.get(0).pause();
    simulation.runFor(Duration.ofSeconds(8));
    CompletableFuture<SimulatedFrame> commit =
        interceptOnce(frame -> frame.isRequest(NamespaceMethods.COMMIT), frame -> {});
    CompletableFuture<Long> close = file.startClose();
    SimulatedFrame read = holdNextFrame(ChainChangeScenarioTest::isCopyRead);

    switch (failedComponent) {
      case "leader" -> cluster.awaitLeader().crash();
      case "target" -> cluster.getHost(read.getSource()).pause();
      case "source" -> cluster.getHost(read.getDestination()).crash();
      default -> commit.join().resetConnection();
    }
    simulation.runFor(Duration.ofMillis(500));
    read.release();

    assertThat(simulation.await(close)).isEqualTo(FLUSHED_BYTES);
    assertThat(file.locateChain()).doesNotContain(chain.get(0));
    file.verifyReplicas();
    chain.forEach(StorageHost::crash);
    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES);
  }

  @Test
  void closeWaitsForAThirdHost() {

    cluster.getStorageHosts().stream()
        .filter(host -> !chain.contains(host))
        .forEach(StorageHost::crash);
    chain.get(2).pause();
    simulation.runFor(Duration.ofSeconds(8));

    CompletableFuture<Long> close = file.startClose();
    simulation.runFor(Duration.ofSeconds(90));
    assertThat(close).isNotDone();

    chain.get(2).resume();
    assertThat(simulation.await(close)).isEqualTo(FLUSHED_BYTES);
    file.verifyReplicas();
  }

  @Test
  void closeOfAnIdleLogKeepsItsRunningMembers() {
    simulation.runFor(Duration.ofSeconds(8));

    file.closeAndVerify();

    assertThat(file.locateChain()).containsExactlyInAnyOrderElementsOf(chain);
    assertThat(recoveries).isEmpty();
  }

  @Test
  void flushWithoutNewBytesFailsAtTheWriteTimeout() {
    chain.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofMinutes(2));

    CompletableFuture<Long> flush = file.startFlush(0);
    simulation.runFor(Duration.ofMinutes(4));
    assertThat(flush).isNotDone();
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(simulation.awaitFailure(flush).getCode()).isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavingMemberThatIsLostBeforeTheCommitLeavesThreeCopies(boolean frozen) {
    chain.get(0).drain();
    SimulatedFrame commit = holdNextFrame(Frames::isChainChangeCommit);
    if (frozen) {
      chain.get(0).pause();
    } else {
      chain.get(0).crash();
    }
    commit.release();

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofSeconds(1));
    chain.forEach(StorageHost::crash);

    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES + 50);
  }

  @Test
  void memberThatHasLostBytesConfirmsNothing() {
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(StorageMethods.GET_REPLICA_LENGTH)
              && frame.getSource().equals(chain.get(0).getName())) {
            frame.replaceMessage(
                frame.parseResponse(StorageMethods.GET_REPLICA_LENGTH).toBuilder()
                    .setLength(FLUSHED_BYTES - 1)
                    .build());
          }
        });
    simulation.runFor(Duration.ofMillis(200));
    file.closeAndVerify();

    assertThat(recoveries).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void drainingMemberDelaysNoFlushBy30Milliseconds(int memberIndex) {
    chain.get(memberIndex).drain();
    while (recoveries.isEmpty()) {
      simulation.runUntil(file.startFlush(10)::isDone, Duration.ofMillis(30));
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(recoveries).singleElement().matches(PipelineRecovery::planned);
    assertThat(file.locateChain()).doesNotContain(chain.get(memberIndex));
    file.closeAndVerify();
  }

  @Test
  void brokenLinkBetweenRunningMembersCostsOneChange() {
    network.partition(chain.get(0).getName(), chain.get(1).getName());

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(700));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(recoveries).hasSize(1);
    file.closeAndVerify();
  }

  /** The copies of all chains of the member would take longer than the pause. */
  @ParameterizedTest
  @CsvSource({"0,30,false", "120,150,false", "320,450,false", "240,300,true"})
  void briefPauseOfAMemberCopiesNoLargeBlock(
      int otherLogCount, int pauseMillis, boolean withStandby) {
    file.closeAndVerify();
    if (!withStandby) {
      keepStandbysEmpty();
    }
    for (int index = 0; index < otherLogCount; index++) {
      new ScenarioFile(cluster, "other" + index, BLOCK_BYTES, 1).writeAndFlush(1);
    }
    int prefixBytes = 16 << 20;
    ScenarioFile log = new ScenarioFile(cluster, "large", 2L * prefixBytes, prefixBytes + 1000);
    for (int length = 0; length < prefixBytes; length += 1 << 20) {
      log.writeAndFlush(1 << 20);
    }
    // Small flushes turn the bulk stream into a log.
    flushRepeatedly(List.of(log), Duration.ofMillis(100));
    simulation.runFor(Duration.ofSeconds(withStandby ? 15 : 1));
    List<StorageHost> members = log.locateChain();
    List<StorageHost> standbys =
        cluster.getStorageHosts().stream()
            .filter(host -> !members.contains(host))
            .filter(
                host ->
                    host.listReplicas().stream()
                        .anyMatch(replica -> replica.getLength() >= prefixBytes))
            .toList();
    assertThat(standbys).hasSize(withStandby ? 1 : 0);
    standbys.forEach(StorageHost::pause);
    var suspicion =
        interceptOnce(
            frame ->
                frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE)
                    && frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE).hasEarly(),
            frame -> {});
    var read = interceptOnce(ChainChangeScenarioTest::isCopyRead, frame -> {});
    members.get(1).pause();
    simulation.schedule(Duration.ofMillis(pauseMillis), members.get(1)::resume);

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(pauseMillis + 20L));

    assertThat(suspicion).isDone();
    assertThat(read).isNotDone();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(log.locateChain()).isEqualTo(members);
    assertThat(log.getMetrics().recoveryCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0,15", "1,15", "2,15", "0,50", "1,50", "2,50"})
  void memberThatFreezesBeforeTheStandbyIsReadyDelaysNoFlushBy80Milliseconds(
      int memberIndex, int flushCount) {
    ScenarioFile log = new ScenarioFile(cluster, "large", 2 << 20, 2 << 20);
    for (int index = 0; index < flushCount; index++) {
      log.writeAndFlush(FLUSHED_BYTES);
    }
    simulation.runFor(Duration.ofMillis(100));
    List<StorageHost> members = log.locateChain();
    members.get(memberIndex).pause();

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(80));

    assertThat(copy).isDone();
    members.forEach(StorageHost::crash);
    assertThat(log.verifyContent()).isEqualTo(flushCount * FLUSHED_BYTES + 50);
  }

  @Test
  void twoFrozenMembersDoNotCostTheHealthyHead() {
    chain.subList(1, 3).forEach(StorageHost::pause);

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(80));

    assertThat(recoveries).singleElement().matches(recovery -> recovery.attemptCount() == 1);
    assertThat(file.locateChain())
        .contains(chain.get(0))
        .doesNotContain(chain.get(1), chain.get(2));
    file.closeAndVerify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierPauseDoesNotDelayTheNextDetection(boolean ofWriter) {
    var paused = ofWriter ? file.getClient() : chain.get(0);
    CompletableFuture<Long> flush = file.startFlush(50);
    paused.pause();
    simulation.schedule(Duration.ofMillis(400), paused::resume);
    simulation.await(flush);
    chain.get(0).pause();

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(700));

    file.closeAndVerify();
  }

  @Test
  void briefPauseOfEachNewMemberRepeatsTheFirstPipelineOnlyOnce() {
    ScenarioFile log = new ScenarioFile(cluster, "second");
    network.addInterceptor(
        frame -> {
          if (frame.getType() == FrameType.OPEN_STREAM) {
            var host = cluster.getHost(frame.getDestination());
            host.pause();
            simulation.schedule(Duration.ofMillis(400), host::resume);
          }
        });

    List<PipelineRecovery> changes = new ArrayList<>();
    log.getClient().getClient().setRecoveryListener(changes::add);

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(1300 + 400));

    assertThat(changes).map(PipelineRecovery::attemptCount).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void sourceOrTargetThatFailsDuringTheCopyIsReplacedWithinSeconds(boolean target, boolean frozen) {
    chain.get(1).crash();
    SimulatedFrame read = holdNextFrame(ChainChangeScenarioTest::isCopyRead);
    var failed = cluster.getHost(target ? read.getSource() : read.getDestination());
    if (frozen) {
      failed.pause();
    } else {
      failed.crash();
    }

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofSeconds(2));

    assertThat(file.locateChain()).noneMatch(failed::equals);
    file.closeAndVerify();
  }

  private static boolean isCopyRead(SimulatedFrame frame) {
    return frame.isRequest(StorageMethods.READ_REPLICA) && frame.getSource().startsWith("storage");
  }
}
