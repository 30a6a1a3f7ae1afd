package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineRecoveryScenarioTest extends Scenario {
  /**
   * Lets the other members sync a packet. A longer hold would itself start a change of the chain.
   */
  private static final Duration UNSUSPECTED_DELAY = Duration.ofMillis(25);

  @ParameterizedTest
  @CsvSource({"700,900", "4095,1", "4095,2", "4096,1", "4097,4095", "3000,9000"})
  void retransmissionOverAPartialChunkLeavesIdenticalReplicas(int flushedBytes, int resentBytes) {
    file.writeAndFlush(flushedBytes);
    StorageHost tail = file.locateChain().get(2);
    CompletableFuture<Long> flush = file.startFlush(resentBytes);
    holdNextFrame(matchDataPacketTo(tail));
    simulation.runFor(UNSUSPECTED_DELAY);
    assertThat(flush).isNotDone();

    tail.crash();
    file.closeAndVerify();
    assertThat(file.locateChain()).doesNotContain(tail);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoveryOfUnusedBlockIsDeferredUnlessItReceivesBytes(boolean receivesBytes) {
    file.writeAndFlush(100);
    CompletableFuture<SimulatedFrame> nextOpen =
        interceptOnce(this::isWriterOpenStream, frame -> {});
    StorageHost head = file.locateChain().get(0);
    file.writeAndFlush(BLOCK_BYTES - 200);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(nextOpen.join().getDestination()).isNotEqualTo(head.getName());
    CompletableFuture<SimulatedFrame> allocation =
        interceptOnce(frame -> frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE), frame -> {});

    nextOpen.join().resetConnection();
    simulation.runFor(Duration.ofMillis(50));
    assertThat(allocation).isNotDone();
    CompletableFuture<Long> flush = file.startFlush(receivesBytes ? 200 : 50);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(flush).isCompleted();
    assertThat(allocation.isDone()).isEqualTo(receivesBytes);

    simulation.runFor(Duration.ofMillis(300));
    assertThat(allocation).isCompleted();
    file.closeAndVerify();
  }

  @Test
  void writerStaysConnectedToLeaderUntilItsFileIsClosed() {
    file.writeAndFlush(100);
    for (int round = 0; round < 10; round++) {
      simulation.runFor(Duration.ofSeconds(7));
      // The leader, the head, and the middle on standby.
      assertThat(file.getClient().getProcess().getConnectionCount()).isEqualTo(3);
    }

    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(file.getClient().getProcess().getConnectionCount()).isLessThan(2);
  }

  @Test
  void connectionLossDuringTheFirstPacketIsRecovered() {
    CompletableFuture<Long> flush = file.startFlush(500);
    SimulatedFrame packet = holdNextFrame(frame -> frame.getType() == FrameType.PACKET);
    simulation.runFor(UNSUSPECTED_DELAY);
    assertThat(file.verifyContent()).isZero();

    packet.resetConnection();
    packet.release();
    assertThat(simulation.await(flush)).isEqualTo(500);
    file.closeAndVerify();
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "0,true", "1,true", "2,true"})
  void corruptPacketIsNeverStored(int memberIndex, boolean crashTail) {
    file.writeAndFlush(100);
    List<StorageHost> chain = file.locateChain();
    file.startFlush(100);
    simulation.await(
        interceptOnce(
            matchDataPacketTo(chain.get(memberIndex)),
            PipelineRecoveryScenarioTest::corruptPayload));
    if (crashTail) {
      chain.get(2).crash();
    }
    file.closeAndVerify();
  }

  @Test
  void writerSurvivesTenSecondsOfCorruption() {
    file.writeAndFlush(100);
    long endNanos = simulation.nanoTime() + Duration.ofSeconds(10).toNanos();
    network.addInterceptor(
        frame -> {
          if (simulation.nanoTime() < endNanos
              && matchDataPacketTo(cluster.getHost(frame.getDestination())).test(frame)) {
            corruptPayload(frame);
          }
        });
    file.writeAndFlush(100);
    assertThat(simulation.nanoTime()).isGreaterThan(endNanos);
    file.closeAndVerify();
  }

  @Test
  void persistentCorruptionFailsTheWrite() {
    file.writeAndFlush(100);
    network.addInterceptor(
        frame -> {
          if (matchDataPacketTo(cluster.getHost(frame.getDestination())).test(frame)) {
            corruptPayload(frame);
          }
        });
    CompletableFuture<Long> flush = file.startFlush(100);
    simulation.runUntil(flush::isDone, Duration.ofSeconds(30));

    assertThat(simulation.awaitFailure(flush).getCode()).isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(100);
  }

  @Test
  void resetAfterTheFinalAckEndsTheBlockOnceAndKeepsQueuedData() {
    file.writeAndFlush(BLOCK_BYTES - 100);
    CompletableFuture<SimulatedFrame> reset =
        interceptOnce(Scenario::isSealPacket, SimulatedFrame::resetConnection);
    file.startFlush(100);
    file.write(5000);
    simulation.await(reset);

    file.closeAndVerify();
    assertThat(simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath())))
        .map(LocatedBlock::getLength)
        .containsExactly((long) BLOCK_BYTES, 5000L);
  }

  @Test
  void survivorWithABlockedDiskKeepsSendingHeartbeatsAndIsReplaced() {
    file.writeAndFlush(100);
    List<StorageHost> chain = file.locateChain();
    StorageHost blocked = chain.get(1);
    blocked.getJournalDisk().setWritesBlocked(true);
    CompletableFuture<Long> flush = file.startFlush(100);
    simulation.runFor(Duration.ofMillis(50));
    chain.get(2).crash();

    simulation.runUntil(flush::isDone, Duration.ofSeconds(3));
    holdNextFrame(
            frame ->
                frame.isRequest(MembershipMethods.HEARTBEAT)
                    && frame.getSource().equals(blocked.getName()))
        .release();
    file.closeAndVerify();
    assertThat(file.locateChain()).doesNotContain(blocked);
  }

  private static void corruptPayload(SimulatedFrame packet) {
    packet.flipBit(Byte.SIZE * ChainFrames.HEADER_BYTES);
  }
}
