package io.chainfs.metadata.state.namespace;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.Table;

/** An inode with the parent and name under which it is stored. */
public record DirectoryEntry(long parentId, String name, Inode inode) {
  /** Names a deleted inode whose open files are recovered before it is freed. */
  public static final String DELETED_NAME_PREFIX = ".deleted-";

  public static DirectoryEntry createStaged(Inode file) {
    return new DirectoryEntry(Namespace.NO_PARENT_ID, ".staged-" + file.getFileId(), file);
  }

  /**
   * Returns whether {@code path} has the form in which a deleted inode without a parent is shown.
   */
  public static boolean isDeletedPath(String path) {
    return path.startsWith("/" + DELETED_NAME_PREFIX) || path.startsWith("/.trash-");
  }

  public static Key createKey(long parentId, String name) {
    return Table.DIRECTORY_ENTRIES.createKey(parentId).append(name);
  }

  Key getKey() {
    return createKey(parentId, name);
  }

  public long getFileId() {
    return inode.getFileId();
  }

  public boolean isDirectory() {
    return inode.getDirectory();
  }
}
