package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static io.chainfs.protocol.message.ErrorCode.STALE_REPLICA;
import static io.chainfs.protocol.message.ErrorCode.STALE_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.WriterHandle;
import org.junit.jupiter.api.Test;

class RecoveryCommandsTest {
  private final StateFixture fixture = new StateFixture();
  private final OpenWriterResponse writer = fixture.createCommittedFile("/file", 100);
  private final WriterHandle handle = writer.getHandle();
  private final RecoveredBlock recovered = Commands.createRecoveredBlock(writer.getPipeline(), 150);

  @Test
  void closeThatRacesWithRecoveryIsRefusedAndInvalidatesNoReplica() throws ChainFsException {
    OpenFile recovery = startRecovery(0);
    fixture.assertRefused(Commands.sealAndClose(writer, 200), LEASE_LOST);
    fixture.assertRefused(
        Commands.allocatePipeline(handle, 1, 0, Commands.FIRST_CHAIN), LEASE_LOST);
    fixture.assertRefused(
        Commands.closeFile(handle.toBuilder().setLeaseEpoch(recovery.getLeaseEpoch()).build(), 0),
        LEASE_LOST);
    fixture.applyCommand(Commands.finishRecovery(recovery, recovered));

    LocatedBlock block = fixture.locateBlocks("/file").getBlocks(0);
    assertThat(block.getLength()).isEqualTo(150);
    assertThat(block.getStamp()).isEqualTo(recovery.getRecoveryStamp());
    assertThat(block.getReplicasList()).isEqualTo(writer.getPipeline().getMembersList());
  }

  @Test
  void repeatedRequestsJoinAndSupersededAttemptCannotCommit() {
    OpenFile first = startRecovery(0);
    assertThat(startRecovery(0)).isEqualTo(first);
    OpenFile second = startRecovery(first.getRecoveryStamp());
    assertThat(second.getLeaseEpoch()).isEqualTo(first.getLeaseEpoch());
    assertThat(startRecovery(first.getRecoveryStamp())).isEqualTo(second);
    fixture.assertRefused(Commands.finishRecovery(first, recovered), STALE_STAMP);
    fixture.applyCommand(Commands.finishRecovery(second, recovered));
    assertThat(fixture.state.getOpenFiles()).isEmpty();
  }

  @Test
  void delayedExpiryDoesNotPreemptTheNextWriter() {
    fixture.applyCommand(Commands.sealAndClose(writer, 100));
    fixture.applyCommand(Commands.appendFile("/file"));
    fixture.assertRefused(
        Command.newBuilder().setStartRecovery(StartRecoveryCommand.newBuilder().setHandle(handle)),
        LEASE_LOST);
  }

  @Test
  void fileEndsAtTheFirstBlockBelowCapacity() throws ChainFsException {
    Pipeline second = fixture.addBlock(handle, 1);
    Pipeline third = fixture.addBlock(handle, 2);
    fixture.applyCommand(Commands.commitPipeline(handle, 1, second, 0));
    fixture.applyCommand(Commands.commitPipeline(handle, 2, third, 0));
    OpenFile recovery = startRecovery(0);
    RecoveredBlock full = Commands.createRecoveredBlock(writer.getPipeline(), Commands.BLOCK_SIZE);
    fixture.assertRefused(Commands.finishRecovery(recovery, full), INVALID_ARGUMENT);
    fixture.applyCommand(
        Commands.finishRecovery(
            recovery,
            full,
            Commands.createRecoveredBlock(second, 7),
            Commands.createRecoveredBlock(third, 9)));
    assertThat(fixture.locateBlocks("/file").getBlocksList())
        .extracting(LocatedBlock::getLength)
        .containsExactly(Commands.BLOCK_SIZE, 7L);
    assertThat(fixture.state.getBlock(third.getBlockId())).isNull();
  }

  @Test
  void fileWithoutCommittedOpenBlockClosesAtOnce() {
    fixture.addBlock(handle, 1);
    fixture.applyCommand(Commands.sealBlock(handle, 0, writer.getPipeline(), Commands.BLOCK_SIZE));
    assertThat(fixture.applyCommand(Commands.startRecovery("/file", 0)).hasOpenFile()).isFalse();
    OpenWriterResponse next = fixture.applyCommand(Commands.appendFile("/file")).getWriter();
    assertThat(next.getNextBlockIndex()).isEqualTo(1);
    assertThat(next.getFile().getSealedLength()).isEqualTo(Commands.BLOCK_SIZE);
  }

  @Test
  void recoveryNeedsTheCommittedLengthOnThreeValidReplicas() {
    OpenFile recovery = startRecovery(0);
    fixture.assertRefused(
        Commands.finishRecovery(recovery, recovered.toBuilder().setLength(99).build()),
        INVALID_ARGUMENT);
    fixture.assertRefused(
        Commands.finishRecovery(
            recovery, recovered.toBuilder().setReplicaIds(1, recovered.getReplicaIds(0)).build()),
        INVALID_ARGUMENT);
    fixture.applyCommand(Commands.invalidateReplica(writer.getPipeline().getMembers(0)));
    fixture.assertRefused(Commands.finishRecovery(recovery, recovered), STALE_REPLICA);
  }

  private OpenFile startRecovery(long supersededStamp) {
    return fixture.applyCommand(Commands.startRecovery("/file", supersededStamp)).getOpenFile();
  }
}
