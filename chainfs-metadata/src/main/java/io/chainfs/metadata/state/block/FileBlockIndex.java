package io.chainfs.metadata.state.block;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ExtentRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.state.snapshot.SnapshotItems;
import io.chainfs.metadata.state.snapshot.SnapshotTable;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * The extents of each file, keyed by end offset so that one seek finds the extent at an offset. The
 * first extent is in the inode, so a small file needs no row and no scan. Methods that return an
 * inode leave it to the caller to store it.
 */
public final class FileBlockIndex {
  /** The first {@code length} bytes of a block. A block belongs to one extent. */
  public record Extent(long fileOffset, long length, BlockRecord block) {
    public long getEndOffset() {
      return fileOffset + length;
    }
  }

  private final RecordStore records;
  private final BlockTable blocks;
  private final SnapshotTable snapshots;
  private final SnapshotItems snapshotItems;

  public FileBlockIndex(
      RecordStore records,
      BlockTable blocks,
      SnapshotTable snapshots,
      SnapshotItems snapshotItems) {
    this.snapshots = snapshots;
    this.snapshotItems = snapshotItems;
    this.records = records;
    this.blocks = blocks;
  }

  /** Appends a prefix of a sealed block, which must have the file's ID and next block index. */
  public Inode appendExtent(Inode file, BlockRecord block, long length) {
    long endOffset = file.getSealedLength() + length;
    long storedLength = length == block.getLength() ? 0 : length;
    Inode.Builder updated =
        file.toBuilder()
            .setSealedLength(endOffset)
            .setSealedBlockCount(file.getSealedBlockCount() + 1);
    if (block.getBlockIndex() == 0) {
      updated
          .setFirstBlockId(block.getBlockId())
          .setFirstExtentLength(length > file.getBlockSize() ? length : storedLength);
    } else {
      records.put(
          Table.FILE_BLOCKS,
          createBlockKey(file.getFileId(), endOffset),
          ExtentRecord.newBuilder()
              .setBlockId(block.getBlockId())
              .setLength(storedLength)
              .setSnapshotEpoch(snapshots.getEpoch())
              .build());
      records.put(
          Table.BLOCK_OFFSETS,
          createOffsetKey(file.getFileId(), block.getBlockIndex()),
          RecordStore.wrapLong(file.getSealedLength()));
    }
    return updated.build();
  }

  /** Moves all extents of {@code source} to the end of {@code target}, and returns the target. */
  public Inode moveExtents(Inode source, SnapshotScope sourceScope, Inode target) {
    snapshots.mergeArrival(target.getFileId(), sourceScope);
    Inode updated = target;
    for (Extent extent : listExtents(source, 0, source.getSealedBlockCount())) {
      deleteRows(extent, sourceScope);
      BlockRecord block =
          extent.block().toBuilder()
              .setFileId(target.getFileId())
              .setBlockIndex(updated.getSealedBlockCount())
              .build();
      blocks.updateBlock(block);
      updated = appendExtent(updated, block, extent.length());
    }
    return updated;
  }

  /** Cuts the file at a {@code length} below its own, and frees the blocks that keep no byte. */
  public Inode truncateExtents(Inode file, long length) throws ChainFsException {
    Extent boundary = listExtents(file, length, 1).get(0);
    int blockIndex = boundary.block().getBlockIndex();
    Arguments.checkLimit(
        "the count of truncated blocks",
        file.getSealedBlockCount() - blockIndex,
        Limits.MAX_EDITED_BLOCKS);

    SnapshotScope scope = snapshots.findScope(file.getFileId());
    listExtents(file, boundary.getEndOffset(), Limits.MAX_EDITED_BLOCKS)
        .forEach(extent -> removeExtent(extent, scope));
    Inode.Builder shortened =
        file.toBuilder()
            .setSealedLength(boundary.fileOffset())
            .setSealedBlockCount(blockIndex)
            .setTruncationCount(file.getTruncationCount() + 1);
    if (blockIndex == 0) {
      shortened.clearFirstBlockId().clearFirstExtentLength();
    }
    if (length == boundary.fileOffset()) {
      removeExtent(boundary, scope);
      return shortened.build();
    }
    deleteRows(boundary, scope);
    return appendExtent(shortened.build(), boundary.block(), length - boundary.fileOffset());
  }

  /** Returns the file offset of a sealed block, or the sealed length for a later index. */
  public long getFileOffset(Inode file, int blockIndex) {
    if (blockIndex >= file.getSealedBlockCount()) {
      return file.getSealedLength();
    }
    return blockIndex == 0
        ? 0
        : records
            .getExisting(Table.BLOCK_OFFSETS, createOffsetKey(file.getFileId(), blockIndex))
            .getValue();
  }

  /** Lists extents, starting with the one that contains {@code offset}. */
  public List<Extent> listExtents(Inode file, long offset, int limit) {
    List<Extent> extents = new ArrayList<>();
    if (offset >= file.getSealedLength() || limit <= 0) {
      return extents;
    }
    // The first block is absent if reclamation has passed it.
    BlockRecord first =
        offset < Math.max(file.getBlockSize(), file.getFirstExtentLength())
            ? blocks.findBlock(file.getFirstBlockId())
            : null;
    if (first != null && offset < decodeLength(file.getFirstExtentLength(), first)) {
      extents.add(new Extent(0, decodeLength(file.getFirstExtentLength(), first), first));
    }
    for (RecordStore.Row<ExtentRecord> row : scanRows(file, offset, limit - extents.size())) {
      BlockRecord block = blocks.getBlock(row.value().getBlockId());
      long length = decodeLength(row.value().getLength(), block);
      long endOffset = row.key().getLongAfter(Table.FILE_BLOCKS.createKey(file.getFileId()));
      extents.add(new Extent(endOffset - length, length, block));
    }
    return extents;
  }

  /** Removes an extent, and frees its block unless a snapshot needs it. */
  public void removeExtent(Extent extent, SnapshotScope scope) {
    deleteRows(extent, scope);
    if (snapshotItems.retainBlock(extent.block(), scope)) {
      blocks.updateBlock(extent.block().toBuilder().setSnapshotRootId(scope.getRootId()).build());
    } else {
      blocks.removeBlock(extent.block().getBlockId());
    }
  }

  /** Returns the rows of the extents after the first that end beyond {@code offset}. */
  private List<RecordStore.Row<ExtentRecord>> scanRows(Inode file, long offset, int limit) {
    Key start = createBlockKey(file.getFileId(), offset + 1);
    Key end = createBlockKey(file.getFileId(), file.getSealedLength() + 1);
    return records.scan(
        Table.FILE_BLOCKS, start, end, Math.min(limit, file.getSealedBlockCount() - 1));
  }

  private void deleteRows(Extent extent, SnapshotScope scope) {
    BlockRecord block = extent.block();
    if (block.getBlockIndex() > 0) {
      Key key = createBlockKey(block.getFileId(), extent.getEndOffset());
      snapshotItems.saveExtent(key, scope);
      records.delete(key);
      records.delete(createOffsetKey(block.getFileId(), block.getBlockIndex()));
    }
  }

  public static long decodeLength(long storedLength, BlockRecord block) {
    return storedLength == 0 ? block.getLength() : storedLength;
  }

  private static Key createBlockKey(long fileId, long endOffset) {
    return Table.FILE_BLOCKS.createKey(fileId).append(endOffset);
  }

  private static Key createOffsetKey(long fileId, int blockIndex) {
    return Table.BLOCK_OFFSETS.createKey(fileId).append(blockIndex);
  }
}
