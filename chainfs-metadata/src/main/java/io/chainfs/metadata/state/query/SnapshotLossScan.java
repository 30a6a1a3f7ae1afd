package io.chainfs.metadata.state.query;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.ExtentRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.state.block.FileBlockIndex;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileResponse;
import java.util.List;
import java.util.Objects;

/**
 * Finds the bytes that a snapshot took from an open block, and that a lease recovery has given up.
 * No block record describes them. The inode of such a file is always a saved entry.
 */
public final class SnapshotLossScan {
  private final Tables tables;
  private final SnapshotReader reader;

  public SnapshotLossScan(Tables tables) {
    this.tables = tables;
    reader = new SnapshotReader(tables);
  }

  /** Checks one page of saved entries against the snapshots at or below the directory. */
  public CheckFileResponse checkPage(Caller caller, long directoryId, ByteString cursor) {
    List<SnapshotRecord> snapshots =
        tables.snapshots.listRootIds(directoryId).stream()
            .flatMap(rootId -> tables.snapshots.listSnapshots(rootId).stream())
            .toList();
    CheckFileResponse.Builder page = CheckFileResponse.newBuilder();
    if (snapshots.isEmpty()) {
      return page.build();
    }
    // The cursor lacks the table's prefix, so that no request can name another table.
    Key prefix = Table.SAVED_ENTRIES.prefix();
    Key start = new Key(ByteString.copyFrom(prefix.getBytes()).concat(cursor).toByteArray());
    List<RecordStore.Row<Inode>> rows =
        tables.records.scan(
            Table.SAVED_ENTRIES, start, prefix.getPrefixEnd(), Limits.MAX_PAGE_ENTRIES);
    for (RecordStore.Row<Inode> row : rows) {
      if (hasLostBytes(row.value())) {
        snapshots.stream()
            .filter(snapshot -> row.value().getSnapshotEpoch() < snapshot.getSnapshotId())
            .forEach(snapshot -> addProblems(caller, snapshot, row.value(), page));
      }
    }
    if (rows.size() == Limits.MAX_PAGE_ENTRIES) {
      Key next = rows.get(rows.size() - 1).key().getSuccessor();
      page.setHasMore(true)
          .setSnapshotCursor(
              ByteString.copyFrom(next.getBytes()).substring(prefix.getBytes().length));
    }
    return page.build();
  }

  private boolean hasLostBytes(Inode file) {
    return file.getOpenExtentsList().stream().anyMatch(this::isShortened);
  }

  private boolean isShortened(ExtentRecord extent) {
    List<FileBlockIndex.Extent> parts = reader.resolveOpenExtent(0, extent);
    FileBlockIndex.Extent last = parts.get(parts.size() - 1);
    return !Objects.equals(last.block(), tables.blocks.findBlock(last.block().getBlockId()));
  }

  private void addProblems(
      Caller caller, SnapshotRecord snapshot, Inode file, CheckFileResponse.Builder page) {
    SnapshotPath path;
    try {
      path =
          reader.resolveFileId(
              caller, snapshot.getFileIdBase() + tables.counters.getFileIdIndex(file.getFileId()));
    } catch (ChainFsException absentOrDenied) {
      return;
    }
    if (path == null || !path.getInode().equals(file)) {
      return;
    }
    for (int index = 0; index < file.getOpenExtentsCount(); index++) {
      if (isShortened(file.getOpenExtents(index))) {
        page.addProblems(
            BlockProblem.newBuilder()
                .setBlockId(file.getOpenExtents(index).getBlockId())
                .setBlockIndex(file.getSealedBlockCount() + index)
                .setPath(path.resolved().path().toString()));
      }
    }
  }
}
