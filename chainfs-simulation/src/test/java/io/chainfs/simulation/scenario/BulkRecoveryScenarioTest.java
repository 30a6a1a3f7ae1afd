package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures in the middle of a stream's second block, which the nodes receive as bulk data. */
class BulkRecoveryScenarioTest extends Scenario {
  private static final int STREAM_BLOCK_BYTES = 3 << 20;
  private static final int FLUSHED_BYTES = STREAM_BLOCK_BYTES + (1 << 20) + 777;
  private static final int REMAINING_BYTES = 3 << 20;

  private final ScenarioFile stream =
      new ScenarioFile(cluster, "stream", STREAM_BLOCK_BYTES, FLUSHED_BYTES + REMAINING_BYTES);
  private List<StorageHost> chain;

  @BeforeEach
  void flushIntoSecondBlock() {
    CompletableFuture<SimulatedFrame> bulkOpen =
        interceptOnce(
            frame ->
                frame.getType() == FrameType.OPEN_STREAM
                    && Frames.parseControlMessage(frame, OpenStream.parser()).getBulk(),
            frame -> {});
    simulation.await(stream.startWrite(FLUSHED_BYTES));
    stream.writeAndFlush(0);
    assertThat(bulkOpen).isCompleted();
    chain =
        simulation
            .await(cluster.getDefaultClient().locateBlocks(stream.getPath()))
            .get(1)
            .getReplicasList()
            .stream()
            .map(cluster::getStorageHost)
            .toList();
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "2,true", "0,false", "1,false", "2,false"})
  void crashedOrPausedMemberIsReplaced(int memberIndex, boolean crash) {
    StorageHost member = chain.get(memberIndex);
    CompletableFuture<Void> write = startWriteAndInterrupt(member, frame -> {});

    if (crash) {
      member.crash();
    } else {
      member.pause();
    }

    simulation.await(write.thenCompose(written -> stream.startClose()));
    simulation.runFor(REPAIR_DURATION);
    assertThat(stream.verifyReplicas()).isEqualTo(FLUSHED_BYTES + REMAINING_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void corruptPacketIsNeverStored(int memberIndex) {
    simulation.await(
        startWriteAndInterrupt(
            chain.get(memberIndex),
            frame -> frame.flipBit(Byte.SIZE * (frame.getBytes().length / 2))));

    stream.closeAndVerify();
  }

  @Test
  void writerContinuesAfterAPowerLossOfAllNodes() {
    CompletableFuture<Void> write = startWriteAndInterrupt(chain.get(2), frame -> {});

    cyclePower();

    simulation.await(write);
    stream.closeAndVerify();
  }

  @Test
  void leaseRecoveryKeepsFlushedBytesAfterAPowerLoss() {
    startWriteAndInterrupt(chain.get(2), frame -> {});
    stream.getClient().losePower();

    cyclePower();

    simulation.await(stream.startLeaseRecovery());
    simulation.runFor(REPAIR_DURATION);
    assertThat(stream.verifyReplicas()).isGreaterThanOrEqualTo(FLUSHED_BYTES);
  }

  /** Returns when the next packet is on its way to {@code member}. */
  private CompletableFuture<Void> startWriteAndInterrupt(
      StorageHost member, Consumer<SimulatedFrame> action) {
    CompletableFuture<SimulatedFrame> packet = interceptOnce(matchDataPacketTo(member), action);
    CompletableFuture<Void> write = stream.startWrite(REMAINING_BYTES);
    simulation.await(packet);
    return write;
  }

  private void cyclePower() {
    cluster.getStorageHosts().forEach(StorageHost::losePower);
    cluster.getStorageHosts().forEach(StorageHost::start);
  }
}
