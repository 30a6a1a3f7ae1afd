package io.chainfs.metadata.state.lease;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.InodeLink;
import io.chainfs.metadata.state.namespace.Namespace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The open files and their ancestors, in memory. It finds the writers below a deleted directory
 * without visiting closed files or other writers. Its content follows from the stored state alone.
 */
public final class OpenFileTree {
  /** The parent of every unlinked directory. */
  private static final long DELETED_ID = -1;

  private final Namespace namespace;
  private final Map<Long, Long> parentIds = new HashMap<>();
  private final Map<Long, NavigableSet<Long>> childIds = new HashMap<>();

  OpenFileTree(Namespace namespace) {
    this.namespace = namespace;
  }

  /** Adds the inode and its missing ancestors. */
  void attachInode(long fileId) {
    for (long id = fileId; id > Namespace.ROOT_ID && !parentIds.containsKey(id); ) {
      InodeLink link = namespace.findLink(id);
      long parentId = link == null ? DELETED_ID : link.getParentId();
      parentIds.put(id, parentId);
      childIds.computeIfAbsent(parentId, unused -> new TreeSet<>()).add(id);
      id = parentId;
    }
  }

  /** Removes the inode from its parent, and the ancestors that lead to no other open file. */
  void detachInode(long fileId) {
    long id = fileId;
    for (Long parentId = parentIds.remove(id); parentId != null; parentId = parentIds.remove(id)) {
      Set<Long> siblingIds = requireNonNull(childIds.get(parentId));
      siblingIds.remove(id);
      if (!siblingIds.isEmpty()) {
        return;
      }
      childIds.remove(parentId);
      id = parentId;
    }
  }

  /**
   * Follows the rename or unlink of an inode, and returns whether it is or contains an open file.
   */
  public boolean updateParent(long fileId) {
    if (!containsInode(fileId)) {
      return false;
    }
    detachInode(fileId);
    attachInode(fileId);
    return true;
  }

  public boolean hasDeletedFiles() {
    return childIds.containsKey(DELETED_ID);
  }

  boolean isDeleted(long fileId) {
    if (!hasDeletedFiles()) {
      return false;
    }
    long id = fileId;
    while (id > Namespace.ROOT_ID) {
      id = requireNonNull(parentIds.get(id));
    }
    return id == DELETED_ID;
  }

  /** Requires {@link #hasDeletedFiles}. */
  public long getFirstUnlinkedInodeId() {
    return requireNonNull(childIds.get(DELETED_ID)).first();
  }

  /** Returns whether the inode is or contains an open file. */
  public boolean containsInode(long fileId) {
    return parentIds.containsKey(fileId);
  }

  public boolean isUnlinked(long fileId) {
    return parentIds.getOrDefault(fileId, Namespace.ROOT_ID) == DELETED_ID;
  }

  /** {@link Namespace#NO_PARENT_ID} selects all entries of the trash. */
  public List<Long> listOpenFileIdsInTrash(long entryId) {
    List<Long> fileIds = new ArrayList<>();
    for (long id : childIds.getOrDefault(Namespace.NO_PARENT_ID, Collections.emptyNavigableSet())) {
      if (entryId == id || entryId == Namespace.NO_PARENT_ID) {
        collectOpenFileIds(id, fileIds);
      }
    }
    return fileIds;
  }

  private void collectOpenFileIds(long id, List<Long> fileIds) {
    NavigableSet<Long> ids = childIds.get(id);
    if (ids == null) {
      fileIds.add(id);
    } else {
      ids.forEach(childId -> collectOpenFileIds(childId, fileIds));
    }
  }

  /** Requires {@link #containsInode}. */
  public long getFirstOpenFileId(long ancestorId) {
    long id = ancestorId;
    for (NavigableSet<Long> ids = childIds.get(id); ids != null; ids = childIds.get(id)) {
      id = ids.first();
    }
    return id;
  }
}
