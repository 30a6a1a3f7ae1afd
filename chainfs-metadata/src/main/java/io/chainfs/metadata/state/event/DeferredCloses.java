package io.chainfs.metadata.state.event;

import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The files without a lease whose {@code EVENT_CLOSE} is not recorded yet, mirrored in memory.
 * Empty below feature level 6.
 */
public final class DeferredCloses {
  /** The event is due once {@code StateSummary.elapsed_millis} reaches {@code dueMillis}. */
  private record Entry(long dueMillis, long fileId) {}

  private final RecordStore records;
  private final Namespace namespace;
  private final Counters counters;
  private final Map<Long, Entry> entries = new HashMap<>();
  private final NavigableSet<Entry> dueOrder =
      new TreeSet<>(Comparator.comparingLong(Entry::dueMillis).thenComparingLong(Entry::fileId));

  public DeferredCloses(RecordStore records, Namespace namespace, Counters counters) {
    this.records = records;
    this.namespace = namespace;
    this.counters = counters;
    Key prefix = Table.DEFERRED_CLOSES.prefix();
    records
        .scan(Table.DEFERRED_CLOSES, prefix, prefix.getPrefixEnd(), Integer.MAX_VALUE)
        .forEach(
            row -> indexEntry(new Entry(row.value().getValue(), row.key().getLongAfter(prefix))));
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns whether the inode is a suspended file, or a directory with one below it. */
  public boolean containsSuspendedFile(long inodeId) {
    for (Entry deferred : dueOrder) {
      ResolvedPath resolved = namespace.findPath(deferred.fileId());
      if (resolved != null
          && counters.isSuspended(resolved.getLastEntry().inode())
          && resolved.entries().stream().anyMatch(entry -> entry.getFileId() == inodeId)) {
        return true;
      }
    }
    return false;
  }

  boolean containsFile(long fileId) {
    return entries.containsKey(fileId);
  }

  void storeFile(long fileId, long dueMillis) {
    indexEntry(new Entry(dueMillis, fileId));
    records.put(
        Table.DEFERRED_CLOSES,
        Table.DEFERRED_CLOSES.createKey(fileId),
        RecordStore.wrapLong(dueMillis));
  }

  void removeFile(long fileId) {
    Entry removed = entries.remove(fileId);
    if (removed != null) {
      dueOrder.remove(removed);
      records.delete(Table.DEFERRED_CLOSES.createKey(fileId));
    }
  }

  List<Long> listDueFileIds(int limit) {
    return dueOrder.isEmpty()
        ? List.of()
        : dueOrder.stream()
            .takeWhile(entry -> entry.dueMillis() <= counters.getElapsedMillis())
            .limit(limit)
            .map(Entry::fileId)
            .toList();
  }

  private void indexEntry(Entry entry) {
    Entry previous = entries.put(entry.fileId(), entry);
    if (previous != null) {
      dueOrder.remove(previous);
    }
    dueOrder.add(entry);
  }
}
