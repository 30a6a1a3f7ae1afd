package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The recovery of a file whose writer was given a higher capacity than the recorded one. */
class OverfullBlockTest {
  private static final long LENGTH = Commands.BLOCK_SIZE + 100;

  private final StateFixture fixture = new StateFixture(5);
  private Pipeline second;
  private RecoveredBlock overfull;
  private OpenFile recovery;

  @BeforeEach
  void startRecovery() {
    OpenWriterResponse writer = fixture.createCommittedFile("/file", 10);
    second = fixture.addBlock(writer.getHandle(), 1);
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 1, second, 0));
    overfull = Commands.createRecoveredBlock(writer.getPipeline(), LENGTH);
    recovery = fixture.applyCommand(Commands.startRecovery("/file", 0)).getOpenFile();
    fixture.assertRefused(Commands.finishRecovery(recovery, overfull), INVALID_ARGUMENT);
    fixture.formatVersion = 6;
  }

  @Test
  void fileEndsWithAnUnsealedBlockAndLaterOnesAreQuarantined() throws ChainFsException {
    fixture.applyCommand(Commands.finishRecovery(recovery, overfull));

    assertThat(fixture.locateBlocks("/file").getBlocksList())
        .extracting(LocatedBlock::getLength)
        .containsExactly(LENGTH);
    assertThat(fixture.state.listQuarantine(second.getMembers(0).getStorageId(), 0, 10))
        .extracting(row -> row.getReplica().getBlockId())
        .containsExactly(second.getBlockId());
    assertThat(fixture.getUsage("/").getReservedBytes()).isZero();
  }

  @Test
  void nextBlockFollowsASealedOne() throws ChainFsException {
    fixture.applyCommand(
        Commands.finishRecovery(recovery, overfull, Commands.createRecoveredBlock(second, 7)));

    assertThat(fixture.locateBlocks("/file").getBlocksList())
        .extracting(LocatedBlock::getFileOffset)
        .containsExactly(0L, LENGTH);
  }
}
