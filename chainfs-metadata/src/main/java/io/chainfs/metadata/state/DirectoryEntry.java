package io.chainfs.metadata.state;

import io.chainfs.metadata.message.Inode;

/** An inode with the parent and name under which it is stored. */
record DirectoryEntry(long parentId, String name, Inode inode) {
  static Key createKey(long parentId, String name) {
    return Table.DIRECTORY_ENTRIES.createKey(parentId).append(name);
  }

  Key getKey() {
    return createKey(parentId, name);
  }

  long getFileId() {
    return inode.getFileId();
  }

  boolean isDirectory() {
    return inode.getDirectory();
  }
}
