package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.LengthMode;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SequentialReader;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A writer and a leader of 0.4.0 continue a block in a new one, after a reader has seen bytes
 * beyond the split. Readers, recoveries and leaders of this release must handle such files.
 */
class ContinuedFileScenarioTest extends Scenario {
  private static final int FLUSHED_BYTES = 20_000;
  private static final int SENT_BYTES = FLUSHED_BYTES + 50;

  private final List<StorageHost> chain;

  ContinuedFileScenarioTest() {
    super(new ClusterOptions().setFeatureLevel(4).set("repair.delay", "600s"));
    file.writeAndFlush(FLUSHED_BYTES);
    simulation.runFor(Duration.ofMillis(100));
    chain = file.locateChain();
    file.startFlush(SENT_BYTES - FLUSHED_BYTES);
    holdNextFrame(
        frame ->
            frame.getType() == FrameType.ACK && frame.getSource().equals(chain.get(0).getName()));
    file.getClient().pause();
    assertThat(getLength()).isEqualTo(SENT_BYTES);
  }

  @Test
  void lengthNeverShrinksAtAnyStep() {
    ContinuingWriter writer = crashHeadAndResend();
    assertThat(getLength()).isEqualTo(SENT_BYTES);
    writer.commitOnOldLeader();
    assertThat(getLength()).isEqualTo(SENT_BYTES);
    writer.sealOldReplicas();
    assertThat(getLength()).isEqualTo(SENT_BYTES);

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyContent()).isEqualTo(SENT_BYTES);
    assertThat(listLengths()).containsExactly((long) FLUSHED_BYTES, 50L);
  }

  @Test
  void readerWithOldLocationsDoesNotEndAtTheSealedBlock() {
    ContinuingWriter writer = crashHeadAndResend();
    var status = startReader().getClient().getStatus(file.getPath(), LengthMode.FLUSHED);
    SimulatedFrame locations =
        holdNextFrame(frame -> frame.isSuccessfulResponse(NamespaceMethods.LOCATE_BLOCKS));
    writer.commitOnOldLeader();
    writer.sealOldReplicas();
    locations.release();

    assertThat(simulation.await(status).length()).isEqualTo(SENT_BYTES);
  }

  @Test
  void openReaderReadsTheBytesThatMovedToTheContinuation() {
    SequentialReader reader = simulation.await(startReader().open(file.getPath()));
    continueBlock().writeAndFlush(30_000);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(simulation.await(reader.advanceToEnd())).isGreaterThanOrEqualTo(SENT_BYTES);
    assertThat(reader.getContent()).isEqualTo(file.getContent(reader.getContent().length));
  }

  @Test
  void readerBeyondTheSplitRefreshesItsLength() {
    SequentialReader reader = simulation.await(startReader().open(file.getPath()));
    simulation.await(reader.advanceToEnd());
    continueBlock();

    assertThat(simulation.await(reader.getFile().refreshLength())).isEqualTo(SENT_BYTES);
  }

  @Test
  void followerThatHasPassedTheSplitContinues() {
    SequentialReader reader = simulation.await(startReader().open(file.getPath()));
    assertThat(simulation.await(reader.advanceToEnd())).isEqualTo(SENT_BYTES);
    var growth = reader.getFile().awaitGrowth(SENT_BYTES, Duration.ofSeconds(5));
    continueBlock().writeAndFlush(100);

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
  void leaderRefusesTheContinuationThatAnOldLeaderHasAllocated() {
    ContinuingWriter writer = crashHeadAndResend();
    cluster.changeLeader();

    assertThat(simulation.awaitFailure(writer.startCommit()).getCode())
        .isEqualTo(ErrorCode.STALE_REPLICA);
    file.getClient().resume();
    file.writeAndFlush(100);
    file.closeAndVerify();
    assertThat(listLengths()).containsExactly(SENT_BYTES + 100L);
  }

  @Test
  void leaseRecoveryBeforeTheCommitFencesTheContinuation() {
    ContinuingWriter writer = crashHeadAndResend();
    simulation.await(file.startLeaseRecovery());

    assertThatThrownBy(writer::commitOnOldLeader).hasMessageContaining("lease");
    assertThat(listLengths()).hasSize(1);
    file.verifyReplicas();
  }

  @Test
  void nextLeaderCopiesTheBlockWithoutTheRepairDelay() {
    crashHeadAndResend().commitOnOldLeader();
    cluster.changeLeader();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(listHolders()).hasSize(3).doesNotContain(chain.get(0));
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(SENT_BYTES);
  }

  @Test
  void wronglySuspectedReplicaCountsAgain() {
    ContinuingWriter writer = new ContinuingWriter(cluster, file, FLUSHED_BYTES);
    writer.writeAndFlush(SENT_BYTES - FLUSHED_BYTES);
    writer.commitOnOldLeader();
    writer.closeFile();
    simulation.runFor(REPAIR_DURATION);

    assertThat(listHolders()).containsExactlyInAnyOrderElementsOf(chain);
    assertThat(cluster.awaitLeader().readState().getRepairBacklog()).isZero();
    assertThat(file.verifyReplicas()).isEqualTo(SENT_BYTES);
  }

  @Test
  void powerLossBeforeTheReplicasAreSealedLosesNothing() {
    crashHeadAndResend().commitOnOldLeader();
    cluster.getStorageHosts().forEach(StorageHost::losePower);
    cluster.getStorageHosts().forEach(StorageHost::start);

    simulation.await(file.startLeaseRecovery());
    simulation.runFor(REPAIR_DURATION);
    assertThat(file.verifyReplicas()).isEqualTo(SENT_BYTES);
  }

  // The scenarios above must find these planted bugs.

  @Test
  void shortBlockThatIsTakenForTheEndShrinksTheLength() {
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(StorageMethods.GET_REPLICA_LENGTH)) {
            frame.replaceMessage(
                frame.parseResponse(StorageMethods.GET_REPLICA_LENGTH).toBuilder()
                    .clearSealed()
                    .build());
          }
        });

    assertThatThrownBy(this::readerWithOldLocationsDoesNotEndAtTheSealedBlock)
        .hasMessageContainingAll("expected: " + SENT_BYTES, "but was: " + FLUSHED_BYTES);
  }

  @Test
  void continuedBlockThatIsTakenForATruncationFailsReaders() {
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(NamespaceMethods.LOCATE_BLOCKS)) {
            LocateBlocksResponse.Builder page =
                frame.parseResponse(NamespaceMethods.LOCATE_BLOCKS).toBuilder();
            page.getBlocksBuilderList().forEach(LocatedBlock.Builder::clearContinuationStamp);
            frame.replaceMessage(page.build());
          }
        });

    assertThatThrownBy(this::readerBeyondTheSplitRefreshesItsLength)
        .hasMessageContaining("recover");
  }

  private ContinuingWriter crashHeadAndResend() {
    chain.get(0).crash();
    ContinuingWriter writer = new ContinuingWriter(cluster, file, FLUSHED_BYTES);
    writer.writeAndFlush(SENT_BYTES - FLUSHED_BYTES);
    return writer;
  }

  private ContinuingWriter continueBlock() {
    ContinuingWriter writer = crashHeadAndResend();
    writer.commitOnOldLeader();
    writer.sealOldReplicas();
    return writer;
  }

  private ClientHost startReader() {
    return cluster.startClient("reader-" + simulation.nanoTime());
  }

  private long getLength() {
    return simulation
        .await(startReader().getClient().getStatus(file.getPath(), LengthMode.FLUSHED))
        .length();
  }

  private List<LocatedBlock> locateBlocks() {
    return simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath()));
  }

  private List<Long> listLengths() {
    return locateBlocks().stream().map(LocatedBlock::getLength).toList();
  }

  private List<StorageHost> listHolders() {
    return locateBlocks().get(0).getReplicasList().stream().map(cluster::getStorageHost).toList();
  }
}
