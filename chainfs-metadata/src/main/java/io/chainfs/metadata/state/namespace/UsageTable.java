package io.chainfs.metadata.state.namespace;

import static io.chainfs.protocol.message.ErrorCode.OVERLOADED;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.InodeLink;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.message.UsageScan;
import io.chainfs.metadata.state.snapshot.SnapshotItems;
import io.chainfs.metadata.state.snapshot.SnapshotTable;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The totals below each directory. Every change of an entry is added to all of its ancestors, so
 * that a quota check, a rename and a delete never visit a subtree.
 *
 * <p>Format version 1 has no totals. A scan counts its entries in key order while commands
 * continue, and a change propagates only through entries that the scan has passed.
 */
public final class UsageTable {
  public static final int SCAN_STEP_SIZE = 1024;

  private final RecordStore records;
  private final Counters counters;
  private final SnapshotTable snapshots;
  private final SnapshotItems snapshotItems;

  private UsageScan scan;

  public UsageTable(
      RecordStore records,
      Counters counters,
      SnapshotTable snapshots,
      SnapshotItems snapshotItems) {
    this.snapshots = snapshots;
    this.snapshotItems = snapshotItems;
    this.records = records;
    this.counters = counters;
    scan =
        requireNonNullElse(
            records.get(Table.USAGE_SCAN, Table.USAGE_SCAN.prefix()),
            UsageScan.getDefaultInstance());
  }

  public boolean isComplete() {
    return scan.getComplete();
  }

  public void checkComplete() throws ChainFsException {
    if (!isComplete()) {
      throw new ChainFsException(
          OVERLOADED,
          "directory usage is still being counted after the upgrade from formatVersion=1");
    }
  }

  /** Runs the scan's first step, which completes it in a new or small namespace. */
  public void startScan() {
    if (!isComplete() && scan.getLastKey().isEmpty()) {
      runScanStep();
    }
  }

  public void runScanStep() {
    if (isComplete()) {
      return;
    }
    Key prefix = Table.DIRECTORY_ENTRIES.prefix();
    Key start = scan.getLastKey().isEmpty() ? prefix : getLastKey().getSuccessor();
    List<RecordStore.Row<Inode>> rows =
        records.scan(Table.DIRECTORY_ENTRIES, start, prefix.getPrefixEnd(), SCAN_STEP_SIZE);
    for (RecordStore.Row<Inode> row : rows) {
      scan = UsageScan.newBuilder().setLastKey(ByteString.copyFrom(row.key().getBytes())).build();
      long parentId = row.key().getLongAfter(prefix);
      addEntry(
          new DirectoryEntry(
              parentId, row.key().getTextAfter(prefix.append(parentId)), row.value()));
    }
    if (rows.size() < SCAN_STEP_SIZE) {
      scan = UsageScan.newBuilder().setComplete(true).build();
    }
    records.put(Table.USAGE_SCAN, Table.USAGE_SCAN.prefix(), scan);
  }

  public UsageRecord getUsageBelow(long directoryId) {
    return requireNonNullElse(
        records.get(Table.USAGE, Table.USAGE.createKey(directoryId)),
        UsageRecord.getDefaultInstance());
  }

  /** Returns the usage of a file, or of a directory with itself included in the count. */
  public UsageRecord getUsage(Inode inode) {
    if (!inode.getDirectory()) {
      return UsageRecord.newBuilder()
          .setFileCount(1)
          .setSealedLength(inode.getSealedLength())
          .build();
    }
    UsageRecord below = getUsageBelow(inode.getFileId());
    return below.toBuilder().setDirectoryCount(below.getDirectoryCount() + 1).build();
  }

  void addEntry(DirectoryEntry entry) {
    updateAncestors(entry, getUsage(entry.inode()), 1);
  }

  /** Counts new directories, each of which has the next one as its only child. */
  public void addNestedDirectories(List<DirectoryEntry> directories) {
    if (!isComplete()) {
      // The scan may have passed any of them.
      UsageRecord emptyDirectory = UsageRecord.newBuilder().setDirectoryCount(1).build();
      directories.forEach(directory -> updateAncestors(directory, emptyDirectory, 1));
      return;
    }
    int pathBytes = 0;
    for (int depth = 1; depth < directories.size(); depth++) {
      DirectoryEntry child = directories.get(directories.size() - depth);
      pathBytes += FilePath.getComponentBytes(child.name());
      storeUsage(
          child.parentId(),
          UsageRecord.newBuilder()
              .setSnapshotEpoch(snapshots.getEpoch())
              .setDirectoryCount(depth)
              .setMaxDepth(depth)
              .setMaxPathBytes(pathBytes)
              .build());
    }
    addEntry(directories.get(0));
  }

  void subtractEntry(DirectoryEntry entry) {
    updateAncestors(entry, getUsage(entry.inode()), -1);
  }

  void addLength(DirectoryEntry file, long byteCount) {
    if (byteCount != 0) {
      updateAncestors(file, UsageRecord.newBuilder().setSealedLength(byteCount).build(), 1);
    }
  }

  /** Counts a rename or restore in each existing ancestor of {@code destination}. */
  public void countMove(ResolvedPath source, ResolvedPath destination) {
    updateCounters(
        source,
        destination,
        usage -> usage.setInternalMoveCount(usage.getInternalMoveCount() + 1),
        usage -> usage.setArrivalCount(usage.getArrivalCount() + 1));
  }

  public void countConcat(ResolvedPath source, ResolvedPath target) {
    updateCounters(
        source,
        target,
        usage -> usage.setInternalConcatCount(usage.getInternalConcatCount() + 1),
        usage -> usage);
  }

  /**
   * Updates the ancestors of {@code destination}, depending on whether they contain {@code source}.
   */
  private void updateCounters(
      ResolvedPath source,
      ResolvedPath destination,
      UnaryOperator<UsageRecord.Builder> commonAncestorUpdate,
      UnaryOperator<UsageRecord.Builder> otherAncestorUpdate) {
    if (!counters.getFeatureLevel().countsMoves()) {
      return;
    }
    List<DirectoryEntry> sourceEntries = source.isInTrash() ? List.of() : source.entries();
    int ancestorCount = Math.min(destination.entries().size(), destination.path().getDepth());
    for (int depth = 0; depth < ancestorCount; depth++) {
      long directoryId = destination.entries().get(depth).getFileId();
      boolean common =
          depth < sourceEntries.size() && sourceEntries.get(depth).getFileId() == directoryId;
      UnaryOperator<UsageRecord.Builder> update =
          common ? commonAncestorUpdate : otherAncestorUpdate;
      storeUsage(directoryId, update.apply(getUsageBelow(directoryId).toBuilder()).build());
    }
  }

  /** Makes an entry of the trash count toward the byte quotas of {@code directoryIds}. */
  public void chargeTrashBytes(DirectoryEntry entry, List<Long> directoryIds) {
    Key key = Table.INODE_LINKS.createKey(entry.getFileId());
    records.put(
        Table.INODE_LINKS,
        key,
        records.getExisting(Table.INODE_LINKS, key).toBuilder()
            .addAllQuotaDirectoryIds(directoryIds)
            .build());
    addTrashBytes(entry.getFileId(), getUsage(entry.inode()).getSealedLength());
  }

  void releaseTrashBytes(DirectoryEntry entry) {
    addTrashBytes(entry.getFileId(), -getUsage(entry.inode()).getSealedLength());
  }

  /** Lists the directories whose quotas count an inode without a parent. */
  public List<Long> listChargedDirectoryIds(long fileId) {
    return records
        .getExisting(Table.INODE_LINKS, Table.INODE_LINKS.createKey(fileId))
        .getQuotaDirectoryIdsList();
  }

  private void addTrashBytes(long fileId, long byteCount) {
    for (long directoryId : listChargedDirectoryIds(fileId)) {
      // The record is absent if the directory has been freed.
      UsageRecord usage = records.get(Table.USAGE, Table.USAGE.createKey(directoryId));
      if (usage != null) {
        storeUsage(
            directoryId,
            usage.toBuilder().setTrashBytes(usage.getTrashBytes() + byteCount).build());
      }
    }
  }

  public void storeUsage(long directoryId, UsageRecord usage) {
    records.put(Table.USAGE, Table.USAGE.createKey(directoryId), usage);
  }

  public void removeDirectory(long directoryId, SnapshotScope scope) {
    snapshotItems.saveUsage(directoryId, () -> scope);
    records.delete(Table.USAGE.createKey(directoryId));
  }

  private void updateAncestors(DirectoryEntry entry, UsageRecord change, int sign) {
    int depth = change.getMaxDepth();
    int pathBytes = change.getMaxPathBytes();
    String name = entry.name();
    long childId = entry.getFileId();
    long id = entry.parentId();
    while (id != Namespace.NO_PARENT_ID && isCounted(id, name)) {
      InodeLink link =
          id == Namespace.ROOT_ID
              ? InodeLink.getDefaultInstance()
              : records.get(Table.INODE_LINKS, Table.INODE_LINKS.createKey(id));
      if (link == null) {
        return; // The directory is deleted.
      }
      depth++;
      pathBytes += FilePath.getComponentBytes(name);
      UsageRecord usage = getUsageBelow(id);
      if (usage.getSnapshotEpoch() < snapshots.getEpoch()) {
        long directoryId = id;
        snapshotItems.saveUsage(directoryId, () -> snapshots.findScope(directoryId));
      }
      storeUsage(
          id,
          usage.toBuilder()
              .setSnapshotEpoch(snapshots.getEpoch())
              .setSealedLength(usage.getSealedLength() + sign * change.getSealedLength())
              .setFileCount(usage.getFileCount() + sign * change.getFileCount())
              .setDirectoryCount(usage.getDirectoryCount() + sign * change.getDirectoryCount())
              .setMaxDepth(Math.max(usage.getMaxDepth(), depth))
              .setMaxPathBytes(Math.max(usage.getMaxPathBytes(), pathBytes))
              .build());
      childId = id;
      id = link.getParentId();
      name = link.getName();
    }
    if (id == Namespace.NO_PARENT_ID && childId != Namespace.ROOT_ID) {
      addTrashBytes(childId, sign * change.getSealedLength());
    }
  }

  private boolean isCounted(long parentId, String name) {
    return isComplete() || DirectoryEntry.createKey(parentId, name).compareTo(getLastKey()) <= 0;
  }

  private Key getLastKey() {
    return new Key(scan.getLastKey().toByteArray());
  }
}
