package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.BLOCK_UNAVAILABLE;
import static io.chainfs.protocol.message.ErrorCode.INSUFFICIENT_NODES;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;
import static io.chainfs.protocol.message.ErrorCode.STALE_REPLICA;
import static io.chainfs.protocol.message.ErrorCode.STALE_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.WriterHandle;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelineCommitTest {
  private final StateFixture fixture = new StateFixture();
  private final OpenWriterResponse writer = fixture.createCommittedFile("/file", 100);
  private final WriterHandle handle = writer.getHandle();
  private final Pipeline committed = writer.getPipeline();

  @Test
  void rebuiltPipelineIsInvisibleUntilItsCommit() throws ChainFsException {
    Pipeline pending = replaceHead(4);
    assertThat(pending.getSourcesList())
        .extracting(ReplicaLocation::getStorageId)
        .containsExactly(2L, 3L, 1L);
    assertThat(pending.getMembersList())
        .startsWith(committed.getMembers(1), committed.getMembers(2));
    assertThat(fixture.locateBlocks("/file").getBlocks(0).getReplicasList())
        .isEqualTo(committed.getMembersList());
    assertThat(fixture.listDeletions(1)).isEmpty();

    fixture.applyCommand(Commands.commitPipeline(handle, 0, pending, 200));
    assertThat(fixture.locateBlocks("/file").getBlocks(0).getReplicasList())
        .isEqualTo(pending.getMembersList());
    assertThat(fixture.listDeletions(1)).containsExactly(committed.getMembers(0).getReplicaId());
  }

  @Test
  void newerStampSupersedesThePendingPipeline() {
    Pipeline superseded = replaceHead(4);
    Pipeline pending = replaceHead(4);
    fixture.assertRefused(Commands.commitPipeline(handle, 0, superseded, 100), STALE_STAMP);
    assertThat(fixture.listDeletions(4))
        .containsExactly(superseded.getMembers(2).getReplicaId())
        .doesNotContain(pending.getMembers(2).getReplicaId());
  }

  @Test
  void sealUnderTheCommittedStampDiscardsThePendingPipeline() throws ChainFsException {
    Pipeline pending = replaceHead(4);
    fixture.applyCommand(Commands.sealAndClose(writer, 300));
    assertThat(fixture.locateBlocks("/file").getBlocks(0).getReplicasList())
        .isEqualTo(committed.getMembersList());
    assertThat(fixture.listDeletions(4)).containsExactly(pending.getMembers(2).getReplicaId());
  }

  @Test
  void invalidatedMemberPreventsTheCommit() {
    Pipeline pending = replaceHead(4);
    fixture.applyCommand(Commands.invalidateReplica(pending.getMembers(2)));
    fixture.assertRefused(Commands.commitPipeline(handle, 0, pending, 100), STALE_REPLICA);
  }

  @Test
  void pipelineNeedsThreeHostsAndAValidSource() {
    for (List<Long> chain : List.of(List.of(1L, 2L), List.of(1L, 2L, 2L), List.of(1L, 2L, 99L))) {
      fixture.assertRefused(Commands.allocatePipeline(handle, 0, 100, chain), INSUFFICIENT_NODES);
    }
    committed
        .getMembersList()
        .forEach(member -> fixture.applyCommand(Commands.invalidateReplica(member)));
    fixture.assertRefused(
        Commands.allocatePipeline(handle, 0, 100, List.of(4L, 5L, 6L)), BLOCK_UNAVAILABLE);
  }

  @Test
  void committedBytesAreNeverDropped() {
    fixture.assertRefused(Commands.sealAndClose(writer, 99), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.sealAndClose(writer, 0), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.closeFile(handle, 0), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.closeFile(handle, 100), INVALID_ARGUMENT);
  }

  @Test
  void sealsCommitInOrderAndCloseDropsUnusedBlocks() {
    Pipeline next = fixture.addBlock(handle, 1);
    fixture.assertRefused(Commands.sealBlock(handle, 1, next, 10), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.sealAndClose(writer, Commands.BLOCK_SIZE + 1), INVALID_ARGUMENT);
    fixture.applyCommand(Commands.sealAndClose(writer, Commands.BLOCK_SIZE));
    assertThat(fixture.state.getBlock(next.getBlockId())).isNull();
  }

  @Test
  void readersSeeOpenBlocksUpToTheFirstUncommittedOne() throws ChainFsException {
    Pipeline second = fixture.addBlock(handle, 1);
    fixture.applyCommand(Commands.commitPipeline(handle, 2, fixture.addBlock(handle, 2), 0));
    assertThat(fixture.locateBlocks("/file").getBlocksList()).hasSize(1);
    fixture.applyCommand(Commands.commitPipeline(handle, 1, second, 0));
    assertThat(fixture.locateBlocks("/file").getBlocksList())
        .extracting(LocatedBlock::getFileOffset)
        .containsExactly(0L, Commands.BLOCK_SIZE, 2 * Commands.BLOCK_SIZE);
  }

  @Test
  void openBlockCountIsLimited() {
    for (int index = 1; index < Limits.MAX_OPEN_BLOCKS_PER_FILE; index++) {
      fixture.addBlock(handle, index);
    }
    fixture.assertRefused(
        Commands.allocatePipeline(handle, Limits.MAX_OPEN_BLOCKS_PER_FILE, 0, Commands.FIRST_CHAIN),
        LIMIT_EXCEEDED);
  }

  private Pipeline replaceHead(long storageId) {
    return fixture
        .applyCommand(Commands.allocatePipeline(handle, 0, 100, List.of(2L, 3L, storageId)))
        .getPipeline();
  }
}
