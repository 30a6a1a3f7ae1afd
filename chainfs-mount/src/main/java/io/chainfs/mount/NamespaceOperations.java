package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Precondition;
import io.chainfs.mount.fuse.AttributeChange;
import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The changes of names and attributes. Thread-safe. */
record NamespaceOperations(
    ChainFsClient client,
    NodeTable nodes,
    PathResolver resolver,
    Leases leases,
    RefusedRenames refusedRenames) {
  Attributes createDirectory(Node parent, String name, int mode) throws IOException {
    resolver.mutateAtPath(
        parent,
        (conditional, path) -> conditional.createDirectory(NodeTable.joinPath(path, name), mode));
    return resolver.lookUpEntry(parent, name);
  }

  /** Must precede the open of a file, which may be the source of a copy. */
  void recordOpen(int threadId, Node node) throws IOException {
    if (refusedRenames.hasRefusal(threadId)
        && refusedRenames.coversPath(threadId, nodes.getPath(node))) {
      refusedRenames.recordOpen(threadId, resolver.runAtPath(node, status -> status));
    }
  }

  /**
   * Deleting an open file fences its writer, except after a {@linkplain RefusedRenames refusal}.
   */
  void deleteEntry(int threadId, Node parent, String name, boolean directory) throws IOException {
    resolver.mutateAtPath(
        parent,
        (conditional, parentPath) -> {
          String path = NodeTable.joinPath(parentPath, name);
          Precondition copied = directory ? null : refusedRenames.takeCondition(threadId, path);
          try {
            conditional
                .withPreconditions(
                    copied != null ? copied : new Precondition(path).withDirectory(directory))
                .delete(path);
          } catch (ChainFsException e) {
            // After ESTALE, the kernel would repeat the call.
            boolean changed =
                e.getCode() == ErrorCode.LEASE_HELD || e.getCode() == ErrorCode.PRECONDITION_FAILED;
            throw copied != null && changed ? refusedRenames.refuseDeletion(threadId, path) : e;
          }
          refusedRenames.endRename(threadId, path);
        });
  }

  void renameEntry(int threadId, Node.Location source, Node.Location destination, boolean overwrite)
      throws IOException {
    Node node = acquireNode(source);
    // A writer that is ending may be about to use the old path.
    node.lock.lock();
    try {
      String path = NodeTable.joinPath(nodes.getPath(destination.parent()), destination.name());
      FileStatus replaced = overwrite ? resolver.findStatus(path, LengthMode.SEALED) : null;
      Node replacedNode =
          replaced != null && replaced.open() ? nodes.findNode(replaced.fileId()) : null;
      if (replacedNode == null) {
        resolver.renameNode(node, source, destination, overwrite);
      } else {
        leases.runWithoutWriter(
            replacedNode,
            closed -> {
              resolver.renameNode(node, source, destination, overwrite);
              return closed;
            });
      }
    } catch (ChainFsException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        refusedRenames.recordRefusal(threadId, resolver.runAtPath(node, status -> status));
      }
      throw e;
    } finally {
      node.lock.unlock();
      nodes.removeReferences(node.id, 1);
    }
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
    FileStatus status =
        resolver.runAtPath(
            location.parent(),
            directory ->
                client.getStatus(
                    NodeTable.joinPath(directory.path(), location.name()), LengthMode.SEALED));
    return nodes.registerEntry(location, PathResolver.convertStatus(status));
  }
}
