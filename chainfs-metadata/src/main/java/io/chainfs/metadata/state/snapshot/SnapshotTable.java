package io.chainfs.metadata.state.snapshot;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.InodeLink;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.message.SnapshotRoot;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots and their roots, mirrored in memory. A root is a directory with a snapshot or a
 * schedule. Roots do not nest, and nothing leaves a root while a snapshot may need it, so each row
 * and block matters to the snapshots of at most one root. See journal/snapshots.md.
 */
public final class SnapshotTable {
  private final RecordStore records;
  private final Counters counters;
  private final NavigableMap<Long, SnapshotRoot> roots = new TreeMap<>();

  /** Includes the deleted snapshots whose items remain to be released. */
  private final Map<Long, SnapshotRecord> snapshots = new HashMap<>();

  private final Map<Long, NavigableSet<Long>> liveIdsByRootId = new HashMap<>();
  private final NavigableMap<Long, Long> liveIdsByFileIdBase = new TreeMap<>();
  private final NavigableSet<Long> deletedIds = new TreeSet<>();

  /** The roots at or below each directory that has any. */
  private final Map<Long, List<Long>> rootIdsByAncestorId = new HashMap<>();

  public SnapshotTable(RecordStore records, Counters counters) {
    this.records = records;
    this.counters = counters;
    records.loadTable(Table.SNAPSHOT_ROOTS).forEach(root -> roots.put(root.getDirectoryId(), root));
    records.loadTable(Table.SNAPSHOTS).forEach(this::indexSnapshot);
    indexAncestors();
  }

  /** Returns the epoch of a row that is written now. Only later snapshots contain that row. */
  public long getEpoch() {
    return counters.getLastSnapshotId();
  }

  public Collection<SnapshotRoot> getRoots() {
    return Collections.unmodifiableCollection(roots.values());
  }

  public @Nullable SnapshotRoot findRoot(long directoryId) {
    return roots.get(directoryId);
  }

  /** Returns whether the directory is a root or the ancestor of one. */
  public boolean containsRoot(long directoryId) {
    return rootIdsByAncestorId.containsKey(directoryId);
  }

  /** Lists the roots at or below a directory. */
  public List<Long> listRootIds(long directoryId) {
    return rootIdsByAncestorId.getOrDefault(directoryId, List.of());
  }

  /** Lists a root's snapshots, oldest first. */
  public List<SnapshotRecord> listSnapshots(long rootId) {
    return getLiveIds(rootId).stream().map(this::getSnapshot).toList();
  }

  public @Nullable SnapshotRecord findSnapshot(long rootId, String name) {
    return getLiveIds(rootId).stream()
        .map(this::getSnapshot)
        .filter(snapshot -> snapshot.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the snapshot whose range of file IDs contains {@code fileId}. */
  public @Nullable SnapshotRecord findSnapshotOfFile(long fileId) {
    Map.Entry<Long, Long> entry = liveIdsByFileIdBase.lowerEntry(fileId);
    SnapshotRecord snapshot = entry == null ? null : getSnapshot(entry.getValue());
    return snapshot != null && fileId - snapshot.getFileIdBase() <= snapshot.getFileIdCount()
        ? snapshot
        : null;
  }

  public boolean isLive(SnapshotRecord snapshot) {
    return getLiveIds(snapshot.getRootId()).contains(snapshot.getSnapshotId());
  }

  /** Lists the snapshots that can hold the items of {@code snapshot}: itself and later ones. */
  List<Long> listHolderIds(SnapshotRecord snapshot) {
    return Stream.concat(
            getLiveIds(snapshot.getRootId()).tailSet(snapshot.getSnapshotId()).stream(),
            deletedIds.tailSet(snapshot.getSnapshotId()).stream()
                .filter(id -> getSnapshot(id).getRootId() == snapshot.getRootId()))
        .toList();
  }

  public boolean hasDeletedSnapshots() {
    return !deletedIds.isEmpty();
  }

  SnapshotRecord getFirstDeletedSnapshot() {
    return getSnapshot(deletedIds.first());
  }

  /**
   * Returns the snapshots that may contain what is at or below an inode. Below a permanently
   * deleted directory the result is empty, and the directory's {@code ReclaimTask} has the scope.
   */
  public SnapshotScope findScope(long fileId) {
    InodeLink arrivalLink = InodeLink.getDefaultInstance();
    for (long id = fileId; !liveIdsByRootId.isEmpty(); ) {
      NavigableSet<Long> liveIds = liveIdsByRootId.get(id);
      if (liveIds != null) {
        return applyLink(
            SnapshotScope.newBuilder().setRootId(id).setMaxSnapshotId(liveIds.last()).build(),
            arrivalLink);
      }
      InodeLink link = findLink(id);
      if (link == null) {
        break;
      }
      if (link.getParentId() == 0) {
        return applyLink(link.getSnapshotScope(), arrivalLink);
      }
      if (!arrivalLink.hasArrivalEpoch()) {
        arrivalLink = link;
      }
      id = link.getParentId();
    }
    return SnapshotScope.getDefaultInstance();
  }

  /** Returns the scope of an inode that still has its link, given that of its parent. */
  public SnapshotScope findChildScope(SnapshotScope parentScope, long childId) {
    return parentScope.getRootId() == 0
        ? parentScope
        : applyLink(parentScope, requireNonNull(findLink(childId)));
  }

  private static SnapshotScope applyLink(SnapshotScope scope, InodeLink link) {
    return scope.getRootId() != 0 && link.hasArrivalEpoch()
        ? scope.toBuilder().setArrivalEpoch(link.getArrivalEpoch()).build()
        : scope;
  }

  /**
   * Returns whether a new link needs an arrival epoch. It must not inherit that of its new parent,
   * which may have arrived later.
   */
  public boolean tracksArrivals() {
    return !liveIdsByRootId.isEmpty() && counters.getFeatureLevel().recordsArrivalEpochs();
  }

  /** Runs after an inode that had {@code sourceScope} has got a new link. */
  public void recordArrival(long fileId, SnapshotScope sourceScope) {
    if (tracksArrivals()) {
      storeArrivalEpoch(fileId, getArrivalEpoch(sourceScope));
    }
  }

  /** Runs when a file gets the blocks of one that had {@code sourceScope}. */
  public void mergeArrival(long fileId, SnapshotScope sourceScope) {
    if (findNewest(sourceScope) != null
        && sourceScope.getArrivalEpoch() < findScope(fileId).getArrivalEpoch()) {
      storeArrivalEpoch(fileId, sourceScope.getArrivalEpoch());
    }
  }

  private long getArrivalEpoch(SnapshotScope sourceScope) {
    return findNewest(sourceScope) == null ? getEpoch() : sourceScope.getArrivalEpoch();
  }

  private void storeArrivalEpoch(long fileId, long epoch) {
    records.put(
        Table.INODE_LINKS,
        Table.INODE_LINKS.createKey(fileId),
        requireNonNull(findLink(fileId)).toBuilder().setArrivalEpoch(epoch).build());
  }

  /** Makes an inode without a parent keep the scope that it had in the live tree. */
  public void storeScope(long fileId, SnapshotScope scope) {
    if (findNewest(scope) != null) {
      records.put(
          Table.INODE_LINKS,
          Table.INODE_LINKS.createKey(fileId),
          requireNonNull(findLink(fileId)).toBuilder().setSnapshotScope(scope).build());
    }
  }

  /** Returns the newest snapshot of the scope that still exists. */
  public @Nullable SnapshotRecord findNewest(SnapshotScope scope) {
    Long id = getLiveIds(scope.getRootId()).floor(scope.getMaxSnapshotId());
    return id == null ? null : getSnapshot(id);
  }

  /** Stores a root, or removes it if it has neither a snapshot nor a schedule. */
  public void storeRoot(SnapshotRoot root) {
    long id = root.getDirectoryId();
    boolean needed = root.hasSchedule() || liveIdsByRootId.containsKey(id);
    boolean existed = (needed ? roots.put(id, root) : roots.remove(id)) != null;
    if (needed) {
      records.put(Table.SNAPSHOT_ROOTS, Table.SNAPSHOT_ROOTS.createKey(id), root);
    } else {
      records.delete(Table.SNAPSHOT_ROOTS.createKey(id));
    }
    if (needed != existed) {
      indexAncestors();
    }
  }

  public void storeSnapshot(SnapshotRecord snapshot) {
    indexSnapshot(snapshot);
    records.put(Table.SNAPSHOTS, Table.SNAPSHOTS.createKey(snapshot.getSnapshotId()), snapshot);
  }

  void addRetainedBytes(long snapshotId, long byteCount) {
    SnapshotRecord snapshot = getSnapshot(snapshotId);
    counters.addSnapshotBytes(byteCount);
    storeSnapshot(
        snapshot.toBuilder().setRetainedBytes(snapshot.getRetainedBytes() + byteCount).build());
  }

  /** Forgets a deleted snapshot that has no items. */
  void removeSnapshot(long snapshotId) {
    snapshots.remove(snapshotId);
    deletedIds.remove(snapshotId);
    records.delete(Table.SNAPSHOTS.createKey(snapshotId));
  }

  /** Must follow each rename of a directory for which {@link #containsRoot} holds. */
  public void indexAncestors() {
    rootIdsByAncestorId.clear();
    for (long rootId : roots.keySet()) {
      for (long id = rootId; id != 0; ) {
        rootIdsByAncestorId.computeIfAbsent(id, unused -> new ArrayList<>()).add(rootId);
        id = id == Counters.ROOT_ID ? 0 : requireNonNull(findLink(id)).getParentId();
      }
    }
  }

  SnapshotRecord getSnapshot(long snapshotId) {
    return requireNonNull(snapshots.get(snapshotId));
  }

  private void indexSnapshot(SnapshotRecord snapshot) {
    long id = snapshot.getSnapshotId();
    snapshots.put(id, snapshot);
    if (snapshot.getDeleted()) {
      deletedIds.add(id);
      liveIdsByFileIdBase.remove(snapshot.getFileIdBase());
      liveIdsByRootId.computeIfPresent(
          snapshot.getRootId(), (unused, ids) -> ids.remove(id) && ids.isEmpty() ? null : ids);
    } else {
      liveIdsByFileIdBase.put(snapshot.getFileIdBase(), id);
      liveIdsByRootId.computeIfAbsent(snapshot.getRootId(), unused -> new TreeSet<>()).add(id);
    }
  }

  private NavigableSet<Long> getLiveIds(long rootId) {
    return liveIdsByRootId.getOrDefault(rootId, Collections.emptyNavigableSet());
  }

  private @Nullable InodeLink findLink(long fileId) {
    return fileId <= Counters.ROOT_ID
        ? null
        : records.get(Table.INODE_LINKS, Table.INODE_LINKS.createKey(fileId));
  }
}
