package io.chainfs.metadata.state.query;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import org.jspecify.annotations.Nullable;

/**
 * An existing path at or below {@code ROOT/.snapshot}.
 *
 * @param resolved its inodes have the file IDs of the live tree
 * @param snapshot null for the directory {@code .snapshot} itself
 */
record SnapshotPath(ResolvedPath resolved, long rootId, @Nullable SnapshotRecord snapshot) {
  Inode getInode() {
    return resolved.getLastEntry().inode();
  }
}
