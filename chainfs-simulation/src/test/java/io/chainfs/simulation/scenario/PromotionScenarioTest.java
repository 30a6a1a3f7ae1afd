package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.LengthMode;
import io.chainfs.client.PipelineRecovery;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.Frames;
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

/** A log whose block is too large for a cheap copy changes its chain onto its ready standby. */
class PromotionScenarioTest extends Scenario {
  private static final int LOG_BLOCK_BYTES = 2 << 20;
  private static final int FLUSH_BYTES = 20_000;
  private static final int FLUSHED_BYTES = 50 * FLUSH_BYTES;
  private static final int SENT_BYTES = FLUSHED_BYTES + 50;

  private final List<PipelineRecovery> recoveries = new ArrayList<>();
  private final ScenarioFile log =
      new ScenarioFile(cluster, "large", LOG_BLOCK_BYTES, 2 * LOG_BLOCK_BYTES);
  private final List<StorageHost> chain;
  private long copiedBytes;

  PromotionScenarioTest() {
    super(new ClusterOptions().set("repair.delay", "600s"));
    log.getClient().getClient().setRecoveryListener(recoveries::add);
    flushBytes(FLUSHED_BYTES);
    simulation.runFor(Duration.ofSeconds(6));
    chain = log.locateChain();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.READ_REPLICA)
              && frame.getSource().startsWith("storage")) {
            copiedBytes += frame.parseRequest(StorageMethods.READ_REPLICA).getLength();
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "0,true", "1,true", "2,true"})
  void lostMemberDelaysNoFlushByACopyAndLeavesThreeCopies(int memberIndex, boolean frozen) {
    StorageHost lost = chain.get(memberIndex);
    if (frozen) {
      lost.pause();
    } else {
      lost.crash();
    }

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(frozen ? 80 : 40));

    assertThat(copiedBytes).isZero();
    assertThat(recoveries).hasSize(1);
    chain.forEach(StorageHost::crash);
    assertThat(log.locateChain())
        .containsAll(chain.stream().filter(host -> !host.equals(lost)).toList())
        .doesNotContain(lost);
    assertThat(log.verifyContent()).isEqualTo(SENT_BYTES);
  }

  @Test
  void lostMemberIsReplacedAlthoughItsAllocationNamesNoCause() {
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

    lostMemberDelaysNoFlushByACopyAndLeavesThreeCopies(0, /* frozen= */ true);
  }

  @Test
  void unackedBytesFollowOpenStreamWithoutARoundTrip() {
    log.writeAndFlush(300);
    chain.get(0).pause();
    CompletableFuture<Long> flush = log.startFlush(50);
    SimulatedFrame read =
        holdNextFrame(
            frame ->
                frame.isRequest(StorageMethods.READ_REPLICA)
                    && frame.getSource().startsWith("storage"));
    simulation.runFor(Duration.ofMillis(5));
    CompletableFuture<SimulatedFrame> packet =
        interceptOnce(matchDataPacketTo(cluster.getHost(read.getSource())), frame -> {});
    assertThat(flush).isNotDone();

    read.release();

    assertThat(simulation.await(flush)).isEqualTo(SENT_BYTES + 300);
    assertThat(packet).as("a packet after the copy").isNotDone();
    chain.forEach(StorageHost::crash);
    assertThat(log.verifyContent()).isEqualTo(SENT_BYTES + 300);
  }

  @Test
  void wrongSuspicionsCostNoCopyOfTheBlock() {
    for (int round = 1; round <= 10; round++) {
      pauseMiddleMember(Duration.ofMillis(150));
      simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(80));
      simulation.runFor(Duration.ofSeconds(2));
    }

    assertThat(recoveries).hasSize(10);
    assertThat(copiedBytes).isZero();
    log.closeAndVerify();
    assertThat(listLengths()).containsExactly(FLUSHED_BYTES + 500L);
  }

  @Test
  void suspicionsBeyondTheRateLimitWaitForTheLongTimeout() {
    long startNanos = simulation.nanoTime();
    for (int round = 0; round < 30; round++) {
      pauseMiddleMember(Duration.ofMillis(200));
      log.writeAndFlush(50);
      simulation.runFor(Duration.ofSeconds(1));
    }
    // A burst of eight, and one more for every 2 s.
    int allowedCount =
        8 + (int) Duration.ofNanos(simulation.nanoTime() - startNanos).toSeconds() / 2;
    assertThat(recoveries).hasSizeBetween(allowedCount - 1, allowedCount);

    log.locateChain().get(1).pause();
    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(700));
    log.verifyContent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierPauseDoesNotDelayTheNextDetection(boolean ofWriter) {
    CompletableFuture<Long> flush = log.startFlush(50);
    var paused = ofWriter ? List.of(log.getClient()) : cluster.getStorageHosts();
    simulation.runFor(Duration.ofNanos(100_000));
    paused.forEach(host -> host.pause());
    simulation.runFor(Duration.ofSeconds(2));
    paused.forEach(host -> host.resume());
    simulation.await(flush);
    simulation.runFor(Duration.ofSeconds(1));

    log.locateChain().get(1).pause();
    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(80));
  }

  @Test
  void twoFrozenMembersDoNotCostTheHealthyHead() {
    chain.subList(1, 3).forEach(StorageHost::pause);

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(80));

    assertThat(log.locateChain()).contains(chain.get(0));
    assertThat(recoveries).singleElement().matches(recovery -> recovery.attemptCount() == 1);
    chain.forEach(StorageHost::crash);
    assertThat(log.verifyContent()).isEqualTo(SENT_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void drainingMemberLeavesWithoutACopyOfTheBlock(int memberIndex) {
    // The flushes during the move are the last batch, which the standby may have to copy.
    var earlierRead =
        interceptOnce(
            frame ->
                frame.isRequest(StorageMethods.READ_REPLICA)
                    && frame.getSource().startsWith("storage")
                    && frame.parseRequest(StorageMethods.READ_REPLICA).getOffset() < FLUSHED_BYTES,
            frame -> {});
    chain.get(memberIndex).drain();
    while (recoveries.isEmpty()) {
      simulation.runUntil(log.startFlush(10)::isDone, Duration.ofMillis(30));
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(recoveries).singleElement().matches(PipelineRecovery::planned);
    assertThat(log.locateChain()).doesNotContain(chain.get(memberIndex));
    assertThat(earlierRead).isNotDone();
    log.closeAndVerify();
  }

  @Test
  void brokenLinkBetweenRunningMembersCostsNoCopy() {
    network.partition(chain.get(0).getName(), chain.get(1).getName());

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofMillis(700));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(recoveries).hasSize(1);
    assertThat(copiedBytes).isZero();
    log.closeAndVerify();
  }

  @Test
  void standbyAloneResumesNoWriter() {
    chain.forEach(StorageHost::crash);
    CompletableFuture<Long> flush = log.startFlush(50);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(flush).isNotDone();

    chain.get(2).start();

    assertThat(simulation.await(flush)).isEqualTo(SENT_BYTES);
    log.closeAndVerify();
  }

  @Test
  void idleLogKeepsOneBlockThroughManyChanges() {
    for (int round = 0; round < 3; round++) {
      log.locateChain().get(round).crash();
      simulation.runFor(Duration.ofSeconds(1));
    }

    log.closeAndVerify();
    assertThat(listLengths()).containsExactly((long) FLUSHED_BYTES);
  }

  @Test
  void laterBlockKeepsItsOffsetAndItsBytes() {
    flushBytes(LOG_BLOCK_BYTES - 100 - FLUSHED_BYTES);
    simulation.runFor(Duration.ofMillis(100));
    CompletableFuture<Long> flush = log.startFlush(300);
    SimulatedFrame packet =
        holdNextFrame(
            matchDataPacketTo(chain.get(2))
                .and(frame -> frame.getSource().equals(chain.get(1).getName())));
    simulation.runFor(Duration.ofMillis(10));
    packet.resetConnection();

    simulation.await(flush);
    log.closeAndVerify();
    assertThat(listLengths()).containsExactly((long) LOG_BLOCK_BYTES, 200L);
  }

  @Test
  void lengthNeverShrinksAtAnyStep() {
    exposeUnackedBytes();
    SimulatedFrame commit = crashHeadAndHoldCommit();
    assertThat(getLength()).isEqualTo(SENT_BYTES);

    commit.release();
    holdNextFrame(frame -> frame.isResponse(NamespaceMethods.COMMIT));
    assertThat(getLength()).isEqualTo(SENT_BYTES);

    log.getClient().crash();
    simulation.await(log.startLeaseRecovery());
    assertThat(log.verifyContent()).isEqualTo(SENT_BYTES);
  }

  /** Plants a bug: the members answer with the acked length once the writer asks for a change. */
  @Test
  void replicasThatAreTruncatedToTheAckedLengthFailReaders() {
    CompletableFuture<SimulatedFrame> commit =
        interceptOnce(Frames::isChainChangeCommit, frame -> {});
    network.addInterceptor(
        frame -> {
          if (commit.isDone() && frame.isSuccessfulResponse(StorageMethods.GET_REPLICA_LENGTH)) {
            frame.replaceMessage(
                frame.parseResponse(StorageMethods.GET_REPLICA_LENGTH).toBuilder()
                    .setLength(FLUSHED_BYTES)
                    .build());
          }
        });

    assertThatThrownBy(this::lengthNeverShrinksAtAnyStep)
        .hasMessageContaining("length=%d is below committedLength=%d", FLUSHED_BYTES, SENT_BYTES);
  }

  @Test
  void followerOfADemotedMemberContinuesAtOnce() {
    SequentialReader reader = simulation.await(startReader().open(log.getPath()));
    simulation.await(reader.advanceToEnd());
    var growth = reader.getFile().awaitGrowth(FLUSHED_BYTES, Duration.ofSeconds(5));
    simulation.runFor(Duration.ofMillis(10));
    chain.get(0).pause();
    log.writeAndFlush(50);
    chain.get(0).resume();

    simulation.runUntil(growth::isDone, Duration.ofMillis(100));

    assertThat(growth.join()).isEqualTo(SENT_BYTES);
    simulation.await(reader.advanceToEnd());
    assertThat(reader.getContent()).isEqualTo(log.getContent(SENT_BYTES));
  }

  @Test
  void leaseRecoveryBeforeTheCommitFencesThePromotion() {
    CompletableFuture<Long> flush = log.startFlush(50);
    SimulatedFrame commit = crashHeadAndHoldCommit();
    simulation.await(log.startLeaseRecovery());
    commit.release();

    assertThat(simulation.awaitFailure(flush).getCode()).isEqualTo(ErrorCode.LEASE_LOST);
    log.verifyReplicas();
  }

  @Test
  void powerLossAfterAPromotionLosesNothing() {
    chain.get(0).crash();
    log.writeAndFlush(50);
    log.getClient().crash();
    cluster.getStorageHosts().forEach(StorageHost::losePower);
    cluster.getStorageHosts().forEach(StorageHost::start);

    simulation.await(log.startLeaseRecovery());
    simulation.runFor(REPAIR_DURATION);
    assertThat(log.verifyReplicas()).isEqualTo(SENT_BYTES);
  }

  private void flushBytes(int byteCount) {
    for (int length = 0; length < byteCount; length += FLUSH_BYTES) {
      log.writeAndFlush(Math.min(FLUSH_BYTES, byteCount - length));
      simulation.runFor(Duration.ofMillis(20));
    }
  }

  private void pauseMiddleMember(Duration duration) {
    StorageHost member = log.locateChain().get(1);
    member.pause();
    simulation.schedule(duration, member::resume);
  }

  /** Lets a reader see 50 bytes whose ack does not reach the writer. */
  private void exposeUnackedBytes() {
    log.startFlush(50);
    holdNextFrame(
        frame ->
            frame.getType() == FrameType.ACK && frame.getSource().equals(chain.get(0).getName()));
    log.getClient().pause();
    assertThat(getLength()).isEqualTo(SENT_BYTES);
  }

  private SimulatedFrame crashHeadAndHoldCommit() {
    chain.get(0).crash();
    log.getClient().resume();
    return holdNextFrame(Frames::isChainChangeCommit);
  }

  private ClientHost startReader() {
    return cluster.startClient("reader-" + simulation.nanoTime());
  }

  private long getLength() {
    return simulation
        .await(startReader().getClient().getStatus(log.getPath(), LengthMode.FLUSHED))
        .length();
  }

  private List<Long> listLengths() {
    return simulation.await(cluster.getDefaultClient().locateBlocks(log.getPath())).stream()
        .map(LocatedBlock::getLength)
        .toList();
  }
}
