package io.chainfs.metadata.state.command;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The open blocks of a file, under the indexes by which its writer names them.
 *
 * @param firstIndex the writer's index of the first of {@code blocks}
 * @param continuation the pending continuation of the first of {@code blocks}, if any
 * @param ascendingIds whether a continuation needs an ID below that of the next block
 */
public record OpenBlocks(
    long fileId,
    int firstIndex,
    List<BlockRecord> blocks,
    @Nullable BlockRecord continuation,
    boolean ascendingIds) {
  public static OpenBlocks load(Tables tables, OpenFile file) {
    List<BlockRecord> blocks = tables.blocks.getOpenBlocks(file);
    int firstIndex =
        tables.getEntry(file).inode().getSealedBlockCount() - file.getContinuationCount();
    boolean ascendingIds = tables.counters.getFeatureLevel().issuesAscendingBlockIds();
    int lastPosition = blocks.size() - 1;
    return lastPosition >= 0 && blocks.get(lastPosition).getPendingContinuation()
        ? new OpenBlocks(
            file.getFileId(),
            firstIndex,
            blocks.subList(0, lastPosition),
            blocks.get(lastPosition),
            ascendingIds)
        : new OpenBlocks(file.getFileId(), firstIndex, blocks, null, ascendingIds);
  }

  public @Nullable BlockRecord findBlock(int blockIndex) {
    return blockIndex < firstIndex || blockIndex >= getNextIndex()
        ? null
        : blocks.get(blockIndex - firstIndex);
  }

  BlockRecord requireBlock(int blockIndex) throws ChainFsException {
    BlockRecord block = findBlock(blockIndex);
    if (block == null) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "blockIndex=%d of fileId=%d is not open: sealedBlockCount=%d openBlockCount=%d",
              blockIndex,
              fileId,
              firstIndex,
              blocks.size()));
    }
    return block;
  }

  /** No sealed block is empty, and blocks are sealed in order. */
  public boolean canContinue(AllocatePipelineRequest request) {
    return request.getMayContinue()
        && request.getBlockIndex() == firstIndex
        && !blocks.isEmpty()
        && blocks.get(0).getContinuable()
        && (!needsReservedId() || blocks.get(1).getReservedIdCount() > 0)
        && request.getAckedLength() > 0
        && request.getAckedLength() < blocks.get(0).getCapacity();
  }

  boolean needsReservedId() {
    return ascendingIds && blocks.size() > 1;
  }

  int getNextIndex() {
    return firstIndex + blocks.size();
  }
}
