package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.WriterHandle;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An export of the quarantine has only the block IDs to order a file's blocks. */
class BlockIdOrderTest {
  private StateFixture fixture = new StateFixture();
  private WriterHandle handle = fixture.createCommittedFile("/log", 0).getHandle();

  @Test
  void continuationsPrecedeTheBlocksThatWerePreparedBeforeThem() throws ChainFsException {
    prepareBlock(1);
    prepareBlock(2);
    for (int count = 0; count < 3; count++) {
      Command.Builder commit = Commands.commitPipeline(handle, 0, requestContinuation(), 0);
      commit.getCommitBuilder().getBlockBuilder().setContinuedLength(10);
      fixture.applyCommand(commit);
    }

    assertThat(fixture.locateBlocks("/log").getBlocksList())
        .map(LocatedBlock::getBlockId)
        .hasSize(6)
        .isSorted();
  }

  @Test
  void continuationsPrecedeThePreparedBlocksBeforeFinalization() throws ChainFsException {
    fixture = UnfinalizedCommandsTest.createMigratedState(3);
    handle = fixture.createCommittedFile("/log", 0).getHandle();
    continuationsPrecedeTheBlocksThatWerePreparedBeforeThem();
  }

  @Test
  void blockIsRebuiltOnceAbandonedContinuationsHaveUsedAllReservedIds() {
    long preparedId = prepareBlock(1);
    List<Long> blockIds = new ArrayList<>();
    Pipeline pipeline = requestContinuation();
    for (; pipeline.getContinuedBlockId() != 0; pipeline = requestContinuation()) {
      assertThat(pipeline.getBlockId())
          .isStrictlyBetween(pipeline.getContinuedBlockId(), preparedId)
          .matches(blockId -> !blockIds.contains(blockId));
      blockIds.add(pipeline.getBlockId());
    }

    assertThat(blockIds).isNotEmpty();
    assertThat(pipeline.getSourcesList()).hasSize(3);
  }

  private long prepareBlock(int blockIndex) {
    Pipeline pipeline = fixture.addBlock(handle, blockIndex);
    fixture.applyCommand(Commands.commitPipeline(handle, blockIndex, pipeline, 0));
    return pipeline.getBlockId();
  }

  private Pipeline requestContinuation() {
    Command.Builder command = Commands.allocatePipeline(handle, 0, 10, Commands.FIRST_CHAIN);
    command.getAllocatePipelineBuilder().getRequestBuilder().setMayContinue(true);
    return fixture.applyCommand(command).getPipeline();
  }
}
