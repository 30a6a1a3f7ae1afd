package io.chainfs.metadata.state.snapshot;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.ExtentRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A table whose former rows are kept for snapshots. A live row has an epoch, which is the ID of the
 * cluster's last snapshot when it was written. A saved row also has the ID of the last snapshot
 * that contained it. Snapshot {@code s} thus contains the one version with {@code epoch < s <=
 * lastId}, and a new row needs no record of its earlier absence.
 */
public record VersionedTable<M extends MessageLite>(
    Table<M> live, Table<M> saved, ToLongFunction<M> epochReader) {
  public static final VersionedTable<Inode> ENTRIES =
      new VersionedTable<>(Table.DIRECTORY_ENTRIES, Table.SAVED_ENTRIES, Inode::getSnapshotEpoch);
  public static final VersionedTable<ExtentRecord> EXTENTS =
      new VersionedTable<>(Table.FILE_BLOCKS, Table.SAVED_EXTENTS, ExtentRecord::getSnapshotEpoch);
  public static final VersionedTable<UsageRecord> USAGE =
      new VersionedTable<>(Table.USAGE, Table.SAVED_USAGE, UsageRecord::getSnapshotEpoch);

  /** A NUL, which keeps the order of names, and the ID of the last snapshot. */
  private static final int SUFFIX_BYTES = 1 + Long.BYTES;

  /**
   * The rows that a snapshot contains in a range of keys.
   *
   * @param lastKey the key after which the scan continues, or null at the end
   */
  public record Page<M>(List<RecordStore.Row<M>> rows, @Nullable Key lastKey) {}

  public @Nullable M findRow(RecordStore records, Key key, long snapshotId) {
    M current = records.get(live, key);
    if (current != null && predates(current, snapshotId)) {
      return current;
    }
    List<RecordStore.Row<M>> versions =
        records.scan(
            saved, createSavedKey(key, snapshotId), createSavedKey(key, Long.MAX_VALUE), 1);
    return versions.isEmpty() || !predates(versions.get(0).value(), snapshotId)
        ? null
        : versions.get(0).value();
  }

  /**
   * Reads at most {@code limit} live and {@code limit} saved rows between the two exclusive keys,
   * so a page may be empty before the end.
   */
  public Page<M> scanRows(
      RecordStore records, Key startAfter, Key end, long snapshotId, int limit) {
    List<RecordStore.Row<M>> savedRows =
        records.scan(
            saved, createSavedKey(startAfter, Long.MAX_VALUE), replacePrefix(end, saved, 0), limit);
    Key lastKey = savedRows.size() < limit ? null : getLiveKey(savedRows.get(limit - 1).key());
    // The bound keeps each page of a deleted directory from skipping all remaining tombstones.
    List<RecordStore.Row<M>> liveRows =
        records.scan(live, startAfter.getSuccessor(), lastKey == null ? end : lastKey, limit);
    NavigableMap<Key, M> rows = new TreeMap<>();
    if (liveRows.size() == limit) {
      lastKey = liveRows.get(limit - 1).key();
    } else if (lastKey != null) {
      // The limit may have cut off this key's later versions.
      M last = findRow(records, lastKey, snapshotId);
      if (last != null) {
        rows.put(lastKey, last);
      }
    }
    for (RecordStore.Row<M> row : liveRows) {
      if (predates(row.value(), snapshotId)) {
        rows.put(row.key(), row.value());
      }
    }
    for (RecordStore.Row<M> row : savedRows) {
      if (predates(row.value(), snapshotId) && snapshotId <= getLastSnapshotId(row.key())) {
        rows.put(getLiveKey(row.key()), row.value());
      }
    }
    return new Page<>(
        (lastKey == null ? rows : rows.headMap(lastKey, true))
            .entrySet().stream()
                .map(row -> new RecordStore.Row<>(row.getKey(), row.getValue()))
                .toList(),
        lastKey);
  }

  boolean predates(M row, long snapshotId) {
    return epochReader.applyAsLong(row) < snapshotId;
  }

  Key createSavedKey(Key liveKey, long lastSnapshotId) {
    byte[] bytes = replacePrefix(liveKey, saved, SUFFIX_BYTES).getBytes();
    ByteBuffer.wrap(bytes).putLong(bytes.length - Long.BYTES, lastSnapshotId);
    return new Key(bytes);
  }

  Key getLiveKey(Key savedKey) {
    return replacePrefix(savedKey, live, -SUFFIX_BYTES);
  }

  private static long getLastSnapshotId(Key savedKey) {
    return ByteBuffer.wrap(savedKey.getBytes()).getLong(savedKey.getBytes().length - Long.BYTES);
  }

  private static Key replacePrefix(Key key, Table<?> table, int addedByteCount) {
    byte[] bytes = Arrays.copyOf(key.getBytes(), key.getBytes().length + addedByteCount);
    bytes[0] = table.prefix().getBytes()[0];
    return new Key(bytes);
  }
}
