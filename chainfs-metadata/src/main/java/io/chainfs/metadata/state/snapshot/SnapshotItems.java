package io.chainfs.metadata.state.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.SnapshotItem;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.BlockIds;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows and blocks that have left the live tree, but that snapshots contain. Each is an item of
 * the newest snapshot that contains it. When that one is deleted, the item passes to the preceding
 * snapshot if that contains it too, and is freed otherwise. So nothing has a reference count.
 */
public final class SnapshotItems {
  // The second component of an item's key.
  private static final int ENTRY = 0;
  private static final int EXTENT = 1;
  private static final int USAGE = 2;
  private static final int BLOCK = 3;

  private final RecordStore records;
  private final SnapshotTable snapshots;

  public SnapshotItems(RecordStore records, SnapshotTable snapshots) {
    this.records = records;
    this.snapshots = snapshots;
  }

  /** Runs before the directory entry with this key is changed or removed. */
  public void saveEntry(Key key, Supplier<SnapshotScope> scope) {
    saveRow(
        VersionedTable.ENTRIES,
        key,
        scope,
        (prefix, inode) -> prefix.append(ENTRY).append(inode.getFileId()));
  }

  /** Runs before an extent's row is removed. */
  public void saveExtent(Key key, SnapshotScope scope) {
    if (snapshots.findNewest(scope) != null) {
      saveRow(
          VersionedTable.EXTENTS,
          key,
          () -> scope,
          (prefix, extent) -> prefix.append(EXTENT).append(extent.getBlockId()));
    }
  }

  /** Runs before a directory's totals are changed or removed. */
  public void saveUsage(long directoryId, Supplier<SnapshotScope> scope) {
    saveRow(
        VersionedTable.USAGE,
        Table.USAGE.createKey(directoryId),
        scope,
        (prefix, usage) -> prefix.append(USAGE).append(directoryId));
  }

  /**
   * Keeps a block that leaves its file if a snapshot may contain it, and returns whether it did.
   */
  public boolean retainBlock(BlockRecord block, SnapshotScope scope) {
    SnapshotRecord holder = snapshots.findNewest(scope);
    SnapshotItem item =
        SnapshotItem.newBuilder()
            .setBlockId(block.getBlockId())
            .setBlockLength(block.getLength())
            .setRowEpoch(scope.getArrivalEpoch())
            .build();
    if (holder == null || !contains(holder, item)) {
      return false;
    }
    records.put(
        Table.SNAPSHOT_ITEMS, createPrefix(holder).append(BLOCK).append(block.getBlockId()), item);
    snapshots.addRetainedBytes(holder.getSnapshotId(), block.getLength());
    return true;
  }

  /** Returns the key that an inode's entry has in {@code snapshot}, if that entry is saved. */
  public @Nullable Key findSavedEntryKey(SnapshotRecord snapshot, long fileId) {
    for (long holderId : snapshots.listHolderIds(snapshot)) {
      SnapshotItem item =
          records.get(
              Table.SNAPSHOT_ITEMS,
              Table.SNAPSHOT_ITEMS.createKey(holderId).append(ENTRY).append(fileId));
      if (item != null && contains(snapshot, item)) {
        return VersionedTable.ENTRIES.getLiveKey(new Key(item.getRowKey().toByteArray()));
      }
    }
    return null;
  }

  /** Passes on or frees up to {@code limit} items of a deleted snapshot, which must exist. */
  public void releaseItems(int limit, LongConsumer blockRemover) {
    SnapshotRecord deleted = snapshots.getFirstDeletedSnapshot();
    long deletedId = deleted.getSnapshotId();
    SnapshotRecord predecessor =
        snapshots.findNewest(
            SnapshotScope.newBuilder()
                .setRootId(deleted.getRootId())
                .setMaxSnapshotId(deletedId)
                .build());
    Key prefix = createPrefix(deleted);
    Key start =
        deleted.getLastItemKey().isEmpty()
            ? prefix
            : new Key(deleted.getLastItemKey().toByteArray()).getSuccessor();
    List<RecordStore.Row<SnapshotItem>> rows =
        records.scan(Table.SNAPSHOT_ITEMS, start, prefix.getPrefixEnd(), limit);
    long releasedBytes = 0;
    long passedBytes = 0;
    for (RecordStore.Row<SnapshotItem> row : rows) {
      SnapshotItem item = row.value();
      records.delete(row.key());
      releasedBytes += item.getBlockLength();
      if (predecessor != null && contains(predecessor, item)) {
        long kind = row.key().getLongAfter(prefix);
        long id = row.key().getLongAfter(prefix.append(kind));
        records.put(Table.SNAPSHOT_ITEMS, createPrefix(predecessor).append(kind).append(id), item);
        passedBytes += item.getBlockLength();
      } else if (item.getBlockId() != 0) {
        blockRemover.accept(item.getBlockId());
      } else {
        records.delete(new Key(item.getRowKey().toByteArray()));
      }
    }
    snapshots.addRetainedBytes(deletedId, -releasedBytes);
    if (predecessor != null) {
      snapshots.addRetainedBytes(predecessor.getSnapshotId(), passedBytes);
    }
    if (rows.size() < limit) {
      snapshots.removeSnapshot(deletedId);
    } else {
      snapshots.storeSnapshot(
          snapshots.getSnapshot(deletedId).toBuilder()
              .setLastItemKey(ByteString.copyFrom(rows.get(limit - 1).key().getBytes()))
              .build());
    }
  }

  /** A row that was written after the cluster's last snapshot costs one cached read. */
  private <M extends MessageLite> void saveRow(
      VersionedTable<M> table,
      Key key,
      Supplier<SnapshotScope> scope,
      BiFunction<Key, M, Key> itemKeyFactory) {
    M row = snapshots.getRoots().isEmpty() ? null : records.get(table.live(), key);
    if (row == null || !table.predates(row, snapshots.getEpoch())) {
      return;
    }
    SnapshotRecord holder = snapshots.findNewest(scope.get());
    if (holder == null || !table.predates(row, holder.getSnapshotId())) {
      return;
    }
    Key savedKey = table.createSavedKey(key, holder.getSnapshotId());
    records.put(table.saved(), savedKey, row);
    records.put(
        Table.SNAPSHOT_ITEMS,
        itemKeyFactory.apply(createPrefix(holder), row),
        SnapshotItem.newBuilder()
            .setRowKey(ByteString.copyFrom(savedKey.getBytes()))
            .setRowEpoch(table.epochReader().applyAsLong(row))
            .build());
  }

  /** Requires that the item was in the live tree until {@code snapshot} or a later one. */
  private static boolean contains(SnapshotRecord snapshot, SnapshotItem item) {
    return item.getRowEpoch() < snapshot.getSnapshotId()
        && (item.getBlockId() == 0
            || BlockIds.getOriginalId(item.getBlockId()) <= snapshot.getLastBlockId());
  }

  private static Key createPrefix(SnapshotRecord snapshot) {
    return Table.SNAPSHOT_ITEMS.createKey(snapshot.getSnapshotId());
  }
}
