package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.LengthMode;
import io.chainfs.client.PipelineRecovery;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.simulation.bug.ContinuationBugs;
import io.chainfs.simulation.bug.PlantedBug;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.LogRecovery;
import io.chainfs.simulation.cluster.SequentialReader;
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

/** With {@code next-block}, a log continues in a new block whenever its chain changes. */
class ContinuationScenarioTest extends Scenario {
  private static final int FLUSHED_BYTES = 20_000;
  private static final int SENT_BYTES = FLUSHED_BYTES + 50;

  private final List<PipelineRecovery> recoveries = new ArrayList<>();
  private final List<StorageHost> chain;
  private final CompletableFuture<SimulatedFrame> copy;

  ContinuationScenarioTest() {
    super(new ClusterOptions().setLogRecovery(LogRecovery.NEXT_BLOCK).set("repair.delay", "600s"));
    file.getClient().getClient().setRecoveryListener(recoveries::add);
    file.writeAndFlush(FLUSHED_BYTES);
    simulation.runFor(Duration.ofMillis(100));
    chain = file.locateChain();
    copy = interceptOnce(frame -> frame.isRequest(StorageMethods.COPY_REPLICA), frame -> {});
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "0,true", "1,true", "2,true"})
  void lostMemberDelaysNoFlushByACopyAndGetsItsReplacementAtOnce(int memberIndex, boolean frozen) {
    StorageHost lost = chain.get(memberIndex);
    List<StorageHost> survivors = chain.stream().filter(host -> !host.equals(lost)).toList();
    if (frozen) {
      lost.pause();
    } else {
      lost.crash();
    }

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(frozen ? 80 : 40));

    assertThat(file.locateChain()).containsAll(survivors).doesNotContain(lost);
    assertThat(recoveries).singleElement().matches(PipelineRecovery::continued);
    assertThat(locateBlocks().get(0).getContinuationStamp())
        .isEqualTo(recoveries.get(0).newStamp());
    simulation.runFor(Duration.ofMillis(frozen ? 400 : 100));
    assertThat(listHolders(0)).hasSize(3).doesNotContain(lost);
    file.closeAndVerify();
    survivors.forEach(StorageHost::crash);
    assertThat(file.verifyContent()).isEqualTo(SENT_BYTES);
  }

  @Test
  void lostMemberIsReplacedAlthoughItsAllocationStartedNoProbe() {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE)) {
            frame.replaceMessage(
                frame.parseRequest(NamespaceMethods.ALLOCATE_PIPELINE).toBuilder()
                    .clearCause()
                    .clearSuspectLinks()
                    .build());
          }
        });

    lostMemberDelaysNoFlushByACopyAndGetsItsReplacementAtOnce(0, /* frozen= */ true);
  }

  @Test
  void nextLeaderCopiesTheBlockWithoutTheRepairDelay() {
    interceptOnce(
        frame -> frame.getType() == FrameType.RESPONSE && isContinuationCommit(frame),
        frame -> cluster.getHost(frame.getSource()).crash());
    chain.get(1).crash();

    file.writeAndFlush(50);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(listHolders(0)).hasSize(3).doesNotContain(chain.get(1));
    file.closeAndVerify();
  }

  /** The flushed bytes have one copy until the repair of their block, which must start at once. */
  @Test
  void blockThatLostTwoMembersIsRepairedWithin500Milliseconds() {
    file.write(30_000);
    chain.get(0).crash();
    CompletableFuture<Long> close = file.startClose();
    holdNextFrame(matchDataPacketTo(chain.get(1)));
    chain.get(1).crash();
    simulation.await(close);
    simulation.runFor(Duration.ofMillis(500));
    chain.get(2).crash();

    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES + 30_000);
  }

  @Test
  void writerStallsUnlessASurvivorConfirmsTheOldBlock() {
    // Only the head is suspected, and the leader still takes all three for running.
    chain.forEach(StorageHost::crash);

    CompletableFuture<Long> flush = file.startFlush(50);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(flush).isNotDone();
    chain.get(2).start();
    assertThat(simulation.await(flush)).isEqualTo(SENT_BYTES);
    file.closeAndVerify();
  }

  @Test
  void wrongSuspicionCostsOneBlockRecordAndNoCopy() {
    chain.get(1).pause();
    simulation.schedule(Duration.ofMillis(150), chain.get(1)::resume);

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(80));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(copy).isNotDone();
    assertThat(listHolders(0)).containsExactlyElementsOf(chain);
    file.closeAndVerify();
    assertThat(listLengths()).containsExactly((long) FLUSHED_BYTES, 50L);
  }

  @Test
  void suspicionsBeyondTheRateLimitWaitForTheLongTimeout() {
    for (int round = 0; round < 10; round++) {
      StorageHost member = file.locateChain().get(1);
      member.pause();
      simulation.schedule(Duration.ofMillis(200), member::resume);
      file.writeAndFlush(50);
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(recoveries).hasSize(4);

    file.locateChain().get(1).pause();
    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(700));
    file.verifyContent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierPauseDoesNotDelayTheNextDetection(boolean ofWriter) {
    CompletableFuture<Long> flush = file.startFlush(50);
    var paused = ofWriter ? List.of(file.getClient()) : cluster.getStorageHosts();
    simulation.runFor(Duration.ofNanos(100_000));
    paused.forEach(host -> host.pause());
    simulation.runFor(Duration.ofSeconds(2));
    paused.forEach(host -> host.resume());
    simulation.await(flush);
    simulation.runFor(Duration.ofSeconds(1));

    file.locateChain().get(1).pause();

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(80));
  }

  @Test
  void twoFrozenMembersDoNotCostTheHealthyHead() {
    chain.get(1).pause();
    chain.get(2).pause();

    simulation.runUntil(file.startFlush(50)::isDone, Duration.ofMillis(80));

    assertThat(file.locateChain()).contains(chain.get(0));
    assertThat(recoveries).singleElement().matches(recovery -> recovery.attemptCount() == 1);
  }

  @Test
  void drainingMemberLeavesWithoutACopy() {
    var commit = interceptOnce(ContinuationScenarioTest::isContinuationCommit, frame -> {});
    chain.get(0).drain();

    while (recoveries.isEmpty()) {
      simulation.runUntil(file.startFlush(10)::isDone, Duration.ofMillis(30));
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(recoveries.get(0))
        .matches(PipelineRecovery::planned)
        .matches(PipelineRecovery::continued);
    assertThat(Frames.findContinuationCommit(commit.join()).orElseThrow().getAfterFailure())
        .isFalse();
    assertThat(file.locateChain()).doesNotContain(chain.get(0));
    assertThat(copy).isNotDone();
    chain.get(0).start();
    simulation.runUntil(chain.get(0)::isReady);
    file.closeAndVerify();
  }

  @Test
  void idleLogGetsOneContinuationForManyChanges() {
    for (int round = 0; round < 3; round++) {
      file.locateChain().get(round).crash();
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(listLengths()).containsExactly((long) FLUSHED_BYTES, 0L);
    simulation.await(file.startClose());
    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES);
    assertThat(listLengths()).containsExactly((long) FLUSHED_BYTES);
  }

  @Test
  void laterBlockKeepsItsOffsetAndItsBytes() {
    file.writeAndFlush(BLOCK_BYTES - 100 - FLUSHED_BYTES);
    simulation.runFor(Duration.ofMillis(100));
    CompletableFuture<Long> flush = file.startFlush(300);
    SimulatedFrame packet =
        holdNextFrame(
            matchDataPacketTo(chain.get(2))
                .and(frame -> frame.getSource().equals(chain.get(1).getName())));
    simulation.runFor(Duration.ofMillis(10));

    packet.resetConnection();
    simulation.await(flush);

    file.closeAndVerify();
    assertThat(listLengths()).containsExactly(BLOCK_BYTES - 100L, 100L, 200L);
  }

  @Test
  void lengthNeverShrinksAtAnyStep() {
    exposeUnackedBytes();
    SimulatedFrame commit = crashHeadAndHoldCommit();
    assertThat(getLength(startReader())).isEqualTo(SENT_BYTES);

    commit.release();
    holdNextFrame(frame -> frame.getType() == FrameType.RESPONSE && isContinuationCommit(frame));
    assertThat(getLength(startReader())).isEqualTo(SENT_BYTES);

    file.getClient().crash();
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyContent()).isEqualTo(SENT_BYTES);
  }

  @Test
  void readerWithOldLocationsDoesNotEndAtTheSealedBlock() {
    exposeUnackedBytes();
    SimulatedFrame commit = crashHeadAndHoldCommit();
    var status = startReader().getClient().getStatus(file.getPath(), LengthMode.FLUSHED);
    SimulatedFrame locations =
        holdNextFrame(frame -> frame.isSuccessfulResponse(NamespaceMethods.LOCATE_BLOCKS));

    commit.release();
    simulation.runFor(Duration.ofMillis(300));
    locations.release();

    assertThat(simulation.await(status).length()).isEqualTo(SENT_BYTES);
  }

  @Test
  void openReaderReadsTheBytesThatMovedToTheContinuation() {
    exposeUnackedBytes();
    SequentialReader reader = simulation.await(startReader().open(file.getPath()));

    crashHeadAndHoldCommit().release();
    file.writeAndFlush(30_000);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(simulation.await(reader.advanceToEnd())).isGreaterThanOrEqualTo(SENT_BYTES);
    assertThat(reader.getContent()).isEqualTo(file.getContent(reader.getContent().length));
  }

  @Test
  void followerThatHasPassedTheSplitContinues() {
    exposeUnackedBytes();
    SequentialReader reader = simulation.await(startReader().open(file.getPath()));
    assertThat(simulation.await(reader.advanceToEnd())).isEqualTo(SENT_BYTES);
    var growth = reader.getFile().awaitGrowth(SENT_BYTES, Duration.ofSeconds(5));

    crashHeadAndHoldCommit().release();
    file.writeAndFlush(100);
    simulation.runUntil(growth::isDone, Duration.ofMillis(100));

    assertThat(growth.join()).isEqualTo(SENT_BYTES + 100);
    simulation.await(reader.advanceToEnd());
    assertThat(reader.getContent()).isEqualTo(file.getContent(SENT_BYTES + 100));
  }

  @Test
  void readerThatDoesNotKnowContinuationsIsRefused() {
    LocateBlocksRequest request = LocateBlocksRequest.newBuilder().setPath(file.getPath()).build();

    assertThat(
            simulation.awaitFailure(
                startReader().getClient().call(NamespaceMethods.LOCATE_BLOCKS, request)))
        .hasMessageContaining("upgrade it");
  }

  @Test
  void leaseRecoveryBeforeTheCommitFencesTheContinuation() {
    CompletableFuture<Long> flush = file.startFlush(50);
    SimulatedFrame commit = crashHeadAndHoldCommit();

    simulation.await(file.startLeaseRecovery());
    commit.release();

    assertThat(simulation.awaitFailure(flush).getCode()).isEqualTo(ErrorCode.LEASE_LOST);
    assertThat(listLengths()).hasSize(1);
    file.verifyReplicas();
  }

  @Test
  void powerLossBeforeTheReplicasAreSealedLosesNothing() {
    chain.get(0).crash();
    file.writeAndFlush(50);

    file.getClient().crash();
    cluster.getStorageHosts().forEach(StorageHost::losePower);
    cluster.getStorageHosts().forEach(StorageHost::start);
    simulation.await(file.startLeaseRecovery());
    simulation.runFor(REPAIR_DURATION);

    assertThat(file.verifyReplicas()).isEqualTo(SENT_BYTES);
  }

  // Random faults rarely hit the races of these planted bugs, so the scenarios above must find
  // them.

  @Test
  void replicasThatAreSealedFirstShrinkTheLength() {
    assertShorterLength(ContinuationBugs.sealReplicasFirst(), this::lengthNeverShrinksAtAnyStep);
  }

  @Test
  void shortBlockThatIsTakenForTheEndShrinksTheLength() {
    assertShorterLength(
        ContinuationBugs.takeShortBlockForEnd(),
        this::readerWithOldLocationsDoesNotEndAtTheSealedBlock);
  }

  @Test
  void copyThatWaitsForTheRepairDelayIsFound() {
    network.addInterceptor(ContinuationBugs.waitForRepairDelay()::interceptFrame);

    assertThatThrownBy(() -> lostMemberDelaysNoFlushByACopyAndGetsItsReplacementAtOnce(1, false))
        .hasMessageContaining("not to contain");
    assertThat(copy).isNotDone();
  }

  private void assertShorterLength(PlantedBug bug, Runnable scenario) {
    network.addInterceptor(bug::interceptFrame);

    assertThatThrownBy(scenario::run)
        .hasMessageContainingAll("expected: " + SENT_BYTES, "but was: " + FLUSHED_BYTES);
  }

  /** Lets a reader see 50 bytes whose ack does not reach the writer. */
  private void exposeUnackedBytes() {
    file.startFlush(50);
    holdNextFrame(
        frame ->
            frame.getType() == FrameType.ACK && frame.getSource().equals(chain.get(0).getName()));
    file.getClient().pause();
    assertThat(getLength(startReader())).isEqualTo(SENT_BYTES);
  }

  private SimulatedFrame crashHeadAndHoldCommit() {
    chain.get(0).crash();
    file.getClient().resume();
    return holdNextFrame(ContinuationScenarioTest::isContinuationCommit);
  }

  private static boolean isContinuationCommit(SimulatedFrame frame) {
    return Frames.findContinuationCommit(frame).isPresent();
  }

  private ClientHost startReader() {
    return cluster.startClient("reader-" + simulation.nanoTime());
  }

  private long getLength(ClientHost reader) {
    AsyncClient client = reader.getClient();
    return simulation.await(client.getStatus(file.getPath(), LengthMode.FLUSHED)).length();
  }

  private List<LocatedBlock> locateBlocks() {
    return simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath()));
  }

  private List<Long> listLengths() {
    return locateBlocks().stream().map(LocatedBlock::getLength).toList();
  }

  private List<StorageHost> listHolders(int blockIndex) {
    return locateBlocks().get(blockIndex).getReplicasList().stream()
        .map(cluster::getStorageHost)
        .toList();
  }
}
