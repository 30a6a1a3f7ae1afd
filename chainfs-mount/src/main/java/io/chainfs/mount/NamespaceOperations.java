package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Precondition;
import io.chainfs.client.error.LeaseHeldException;
import io.chainfs.mount.fuse.AttributeChange;
import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.mount.fuse.Opcode;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The changes of names and attributes. Thread-safe. */
record NamespaceOperations(
    ChainFsClient client,
    NodeTable nodes,
    PathResolver resolver,
    Leases leases,
    DeletionGuard guard) {
  /** A rename on a local file system fails with these too, and programs then clean up or merge. */
  private static final Set<Errno> ORDINARY_ERRNOS =
      EnumSet.of(Errno.ENOENT, Errno.EEXIST, Errno.ENOTEMPTY);

  Attributes createDirectory(Node parent, String name, int mode) throws IOException {
    resolver.mutateAtPath(
        parent,
        (conditional, path) -> conditional.createDirectory(NodeTable.joinPath(path, name), mode));
    return resolver.lookUpEntry(parent, name).attributes();
  }

  /** An empty directory has nothing that the trash could keep. */
  void deleteDirectory(Node parent, String name) throws IOException {
    resolver.mutateAtPath(
        parent,
        (conditional, parentPath) -> {
          String path = NodeTable.joinPath(parentPath, name);
          conditional.withPreconditions(new Precondition(path).withDirectory(true)).delete(path);
        });
  }

  /**
   * Moves a file to the trash, which fences its writer. No request tells a deletion from the end of
   * a move by copying, and the file may have gained bytes since that copy.
   */
  void deleteFile(Node parent, String name) throws IOException {
    Node.Location location = new Node.Location(parent, name);
    if (hasTrash()) {
      trashFile(location);
      return;
    }
    Node node = acquireNode(location);
    try {
      leases.runWithoutWriter(
          node,
          closed -> {
            trashFile(location, checkPermanentDeletion(location, closed));
            return closed;
          });
    } finally {
      nodes.removeReferences(node.id, 1);
    }
  }

  /** Moves an entry that it replaces to the trash. */
  void renameEntry(Node.Location source, Node.Location destination, boolean overwrite)
      throws IOException {
    Node node = acquireNode(source);
    // A writer that is ending may be about to use the old path.
    node.lock.lock();
    try {
      String path = NodeTable.joinPath(nodes.getPath(destination.parent()), destination.name());
      FileStatus replaced = overwrite ? resolver.findStatus(path, LengthMode.SEALED) : null;
      Node replacedNode =
          replaced == null || replaced.directory() ? null : nodes.findNode(replaced.fileId());
      boolean permanent = replacedNode != null && !hasTrash();
      if (replaced == null || replacedNode == null || !(replaced.open() || permanent)) {
        resolver.renameNode(node, source, destination, overwrite);
        return;
      }
      // logrotate replaces its state file while it has that file locked.
      LeasedWriter lockHolder = leases.findLockHolder(replacedNode);
      if (lockHolder != null) {
        try {
          // Any other refusal of the rename must leave that lease alone.
          resolver.renameNode(node, source, destination, overwrite);
          return;
        } catch (LeaseHeldException e) {
          if (permanent) {
            checkPermanentDeletion(destination, replaced);
          }
          leases.releaseWriter(lockHolder);
        }
      }
      leases.runWithoutWriter(
          replacedNode,
          closed -> {
            Precondition[] conditions =
                permanent
                    ? new Precondition[] {checkPermanentDeletion(destination, closed)}
                    : new Precondition[0];
            resolver.renameNode(node, source, destination, overwrite, conditions);
            return closed;
          });
    } catch (IOException e) {
      if (!ORDINARY_ERRNOS.contains(Errnos.convertError(Opcode.RENAME, e))) {
        guard.recordFailedMove(node.id);
      }
      throw e;
    } finally {
      node.lock.unlock();
      nodes.removeReferences(node.id, 1);
    }
  }

  private boolean hasTrash() throws IOException {
    return client.getTrash().getRetentionMinutes() > 0;
  }

  private Precondition checkPermanentDeletion(Node.Location location, FileStatus closed)
      throws ErrnoException {
    return guard.checkDeletion(NodeTable.listPathIds(closed.fileId(), location), closed);
  }

  /** The leader deletes permanently if its trash is disabled. */
  private void trashFile(Node.Location location, Precondition... conditions) throws IOException {
    resolver.mutateAtPath(
        location.parent(),
        (conditional, parentPath) -> {
          String path = NodeTable.joinPath(parentPath, location.name());
          conditional
              .withPreconditions(new Precondition(path).withDirectory(false))
              .withPreconditions(conditions)
              .getTrash()
              .delete(path, /* recursive= */ false);
        });
  }

  /**
   * Applies {@code change}.
   *
   * @param writer that of the descriptor in an {@code ftruncate}
   */
  Attributes changeAttributes(Node node, AttributeChange change, @Nullable LeasedWriter writer)
      throws IOException {
    if (change.changesOwner()) {
      throw new ErrnoException(Errno.EPERM, "local user IDs name no owner; use chainfs chown");
    }
    Long length = change.length();
    if (length != null && writer != null) {
      leases.truncateFile(writer, length);
    } else if (length != null) {
      leases.truncateFile(node, length);
    }
    node.lock.lock();
    try {
      Integer mode = change.mode();
      if (mode != null) {
        resolver.mutateAtPath(node, (conditional, path) -> conditional.setMode(path, mode));
      }
      // A truncation has set the time.
      if (length == null && (change.modificationTime() != null || change.accessTime() != null)) {
        setTimes(node, change);
      }
    } finally {
      node.lock.unlock();
    }
    return resolver.readAttributes(node);
  }

  private void setTimes(Node node, AttributeChange change) throws IOException {
    resolver.mutateAtPath(
        node,
        (conditional, path) ->
            conditional.setTimes(path, change.modificationTime(), change.accessTime()));
    LeasedWriter writer = node.writer;
    if (writer != null && change.modificationTime() != null) {
      writer.finalModificationTime = change.modificationTime();
    }
  }

  /** Returns the node of an entry with an added reference. Needs no storage node. */
  private Node acquireNode(Node.Location location) throws IOException {
    long startNanos = System.nanoTime();
    FileStatus status =
        resolver.runAtPath(
            location.parent(),
            directory ->
                resolver.getChildStatus(
                    location.parent(), directory.path(), location.name(), LengthMode.SEALED));
    return nodes.registerEntry(location, PathResolver.convertStatus(status), startNanos);
  }
}
