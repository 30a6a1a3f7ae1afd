package io.chainfs.metadata.state;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.Int64Record;
import java.util.ArrayList;
import java.util.List;

/**
 * The sealed blocks of each file, keyed by end offset so that one seek finds the block at an
 * offset. The first block is named by the inode, so a small file needs no row and no scan.
 */
final class FileBlockIndex {
  record Extent(long fileOffset, BlockRecord block) {
    long getEndOffset() {
      return fileOffset + block.getLength();
    }
  }

  private final RecordStore records;
  private final BlockTable blocks;

  FileBlockIndex(RecordStore records, BlockTable blocks) {
    this.records = records;
    this.blocks = blocks;
  }

  /** Appends a sealed block and returns the updated inode, which the caller stores. */
  Inode appendBlock(Inode file, BlockRecord block) {
    long endOffset = file.getSealedLength() + block.getLength();
    Inode.Builder updated =
        file.toBuilder()
            .setSealedLength(endOffset)
            .setSealedBlockCount(file.getSealedBlockCount() + 1);
    if (block.getBlockIndex() == 0) {
      updated.setFirstBlockId(block.getBlockId());
    } else {
      records.put(
          Table.FILE_BLOCKS,
          createBlockKey(file.getFileId(), endOffset),
          RecordStore.wrapLong(block.getBlockId()));
      records.put(
          Table.BLOCK_OFFSETS,
          createOffsetKey(file.getFileId(), block.getBlockIndex()),
          RecordStore.wrapLong(file.getSealedLength()));
    }
    return updated.build();
  }

  /** Returns the file offset of a sealed block, or the sealed length for a later index. */
  long getFileOffset(Inode file, int blockIndex) {
    if (blockIndex >= file.getSealedBlockCount()) {
      return file.getSealedLength();
    }
    return blockIndex == 0
        ? 0
        : records
            .getExisting(Table.BLOCK_OFFSETS, createOffsetKey(file.getFileId(), blockIndex))
            .getValue();
  }

  /** Lists sealed blocks, starting with the one that contains {@code offset}. */
  List<Extent> listExtents(Inode file, long offset, int limit) {
    List<Extent> extents = new ArrayList<>();
    if (offset >= file.getSealedLength() || limit <= 0) {
      return extents;
    }
    // The first block is absent if reclamation has passed it.
    BlockRecord first =
        offset < file.getBlockSize() ? blocks.findBlock(file.getFirstBlockId()) : null;
    if (first != null && offset < first.getLength()) {
      extents.add(new Extent(0, first));
    }
    for (RecordStore.Row<Int64Record> row : scanBlockIds(file, offset, limit - extents.size())) {
      BlockRecord block = blocks.getBlock(row.value().getValue());
      long endOffset = row.key().getLongAfter(Table.FILE_BLOCKS.createKey(file.getFileId()));
      extents.add(new Extent(endOffset - block.getLength(), block));
    }
    return extents;
  }

  /** Returns the rows of the blocks after the first that end beyond {@code offset}. */
  private List<RecordStore.Row<Int64Record>> scanBlockIds(Inode file, long offset, int limit) {
    Key start = createBlockKey(file.getFileId(), offset + 1);
    Key end = createBlockKey(file.getFileId(), file.getSealedLength() + 1);
    return records.scan(
        Table.FILE_BLOCKS, start, end, Math.min(limit, file.getSealedBlockCount() - 1));
  }

  /** Removes a block of an unlinked file. */
  void removeExtent(Extent extent) {
    BlockRecord block = extent.block();
    if (block.getBlockIndex() > 0) {
      records.delete(createBlockKey(block.getFileId(), extent.getEndOffset()));
      records.delete(createOffsetKey(block.getFileId(), block.getBlockIndex()));
    }
    blocks.removeBlock(block.getBlockId());
  }

  private static Key createBlockKey(long fileId, long endOffset) {
    return Table.FILE_BLOCKS.createKey(fileId).append(endOffset);
  }

  private static Key createOffsetKey(long fileId, int blockIndex) {
    return Table.BLOCK_OFFSETS.createKey(fileId).append(blockIndex);
  }
}
