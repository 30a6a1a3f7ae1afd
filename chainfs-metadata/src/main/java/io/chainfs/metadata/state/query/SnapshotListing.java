package io.chainfs.metadata.state.query;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.snapshot.VersionedTable;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a directory in a snapshot. The page's range of names can hold any number of
 * entries from other times, so it is read in bounded steps. Log entries may be applied between
 * them.
 */
public final class SnapshotListing {
  private static final int STEP_ROW_COUNT = 1024;

  private final Tables tables;
  private final Caller caller;
  private final SnapshotPath directory;
  private final int pageSize;
  private final boolean firstPage;
  private final Key prefix;
  private final List<FileInfo> entries = new ArrayList<>();
  private Key lastKey;
  private int rowLimit;

  SnapshotListing(
      Tables tables, Caller caller, SnapshotPath directory, String startAfter, int pageSize) {
    this.tables = tables;
    this.caller = caller;
    this.directory = directory;
    this.pageSize = pageSize;
    firstPage = startAfter.isEmpty();
    prefix = Table.DIRECTORY_ENTRIES.createKey(directory.getInode().getFileId());
    lastKey = prefix.append(startAfter);
    rowLimit = pageSize + 1;
  }

  /** Returns the page, or null if another step is needed. */
  public @Nullable ListDirectoryResponse runStep() throws ChainFsException {
    SnapshotRecord snapshot = directory.snapshot();
    if (snapshot == null) {
      listSnapshots();
    } else if (!tables.snapshots.isLive(snapshot)) {
      throw new ChainFsException(
          ErrorCode.FILE_NOT_FOUND, "the snapshot was deleted: " + directory.resolved().path());
    } else if (directory.getInode().getChildCount() > 0 && !readRows(snapshot)) {
      return null;
    }
    return ListDirectoryResponse.newBuilder()
        .addAllEntries(entries.subList(0, Math.min(pageSize, entries.size())))
        .setHasMore(entries.size() > pageSize)
        .setDirectoryId(
            SnapshotReader.createFileInfo(tables, snapshot, "", directory.getInode()).getFileId())
        .build();
  }

  /** Returns whether the page is complete. */
  private boolean readRows(SnapshotRecord snapshot) {
    VersionedTable.Page<Inode> page =
        VersionedTable.ENTRIES.scanRows(
            tables.records, lastKey, prefix.getPrefixEnd(), snapshot.getSnapshotId(), rowLimit);
    for (RecordStore.Row<Inode> row : page.rows()) {
      FileInfo entry =
          SnapshotReader.createFileInfo(
              tables, snapshot, row.key().getTextAfter(prefix), row.value());
      entries.add(HeaderDigests.addDigest(caller, row.value(), entry));
    }
    if (page.lastKey() == null) {
      return true;
    }
    lastKey = page.lastKey();
    rowLimit = Math.min(2 * rowLimit, STEP_ROW_COUNT);
    return entries.size() > pageSize
        || (firstPage && entries.size() == directory.getInode().getChildCount());
  }

  private void listSnapshots() {
    NavigableMap<Key, SnapshotRecord> sorted = new TreeMap<>();
    for (SnapshotRecord snapshot : tables.snapshots.listSnapshots(directory.rootId())) {
      sorted.put(prefix.append(snapshot.getName()), snapshot);
    }
    for (SnapshotRecord snapshot : sorted.tailMap(lastKey, false).values()) {
      entries.add(
          SnapshotReader.createFileInfo(
              tables, snapshot, snapshot.getName(), snapshot.getRootInode()));
    }
  }
}
