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
    RefusedRenames refusedRenames,
    CopyDetector copies,
    ReadVersions readVersions) {
  Attributes createDirectory(Node parent, String name, int mode) throws IOException {
    resolver.mutateAtPath(
        parent,
        (conditional, path) -> conditional.createDirectory(NodeTable.joinPath(path, name), mode));
    return resolver.lookUpEntry(parent, name);
  }

  /** Must precede a creation or an open for writing, which may start the copy of a move. */
  void recordWrite(int threadId, boolean directory) throws IOException {
    Node source = copies.findSource(threadId, directory);
    try {
      if (source != null && !refusedRenames.coversPath(threadId, nodes.getPath(source))) {
        refusedRenames.recordRefusal(threadId, resolver.runAtPath(source, status -> status));
      }
    } catch (ErrnoException e) {
      // The source has left the path that the thread would delete.
    }
    copies.clearFailure(threadId);
  }

  /** Must precede the open of a file, which may be the source of a copy. */
  void recordOpen(int threadId, Node node) throws IOException {
    if (refusedRenames.hasRefusal(threadId)
        && refusedRenames.coversPath(threadId, nodes.getPath(node))) {
      refusedRenames.recordOpen(threadId, resolver.runAtPath(node, status -> status));
    }
  }

  /**
   * Deleting an open file fences its writer, except after a {@linkplain RefusedRenames refusal}. A
   * file that the thread has read goes to the trash if it may have bytes that the thread lacks.
   */
  void deleteEntry(int threadId, Node parent, String name, boolean directory) throws IOException {
    copies.clearFailure(threadId);
    Node.Location location = new Node.Location(parent, name);
    ReadVersions.Version version = directory ? null : readVersions.findVersion(threadId, location);
    if (version != null) {
      awaitClosingWriter(version.fileId());
    }
    resolver.mutateAtPath(
        parent,
        (conditional, parentPath) -> {
          String path = NodeTable.joinPath(parentPath, name);
          Precondition copied = directory ? null : refusedRenames.takeCondition(threadId, path);
          ChainFsClient typed =
              conditional.withPreconditions(new Precondition(path).withDirectory(directory));
          if (copied != null) {
            if (!deleteUnchangedFile(conditional, copied)) {
              // After ESTALE, the kernel would repeat the call.
              throw refusedRenames.refuseDeletion(threadId, path);
            }
          } else if (version == null) {
            typed.delete(path);
          } else if (!deleteUnchangedFile(conditional, version.createPrecondition(path))) {
            typed.getTrash().delete(path, /* recursive= */ false);
          }
          refusedRenames.endRename(threadId, path);
        });
    readVersions.removeVersion(threadId, location);
  }

  /** A lease ends only after its program's {@code close} has returned. */
  private void awaitClosingWriter(long fileId) {
    Node node = nodes.findNode(fileId);
    LeasedWriter writer = node == null ? null : node.writer;
    if (writer != null && writer.released.isDone()) {
      writer.finished.exceptionally(error -> null).join();
    }
  }

  /** Returns false if the file has a writer, or does not meet {@code unchanged}. */
  private static boolean deleteUnchangedFile(ChainFsClient conditional, Precondition unchanged)
      throws IOException {
    try {
      conditional.withPreconditions(unchanged).delete(unchanged.path());
      return true;
    } catch (ChainFsException e) {
      if (e.getCode() == ErrorCode.LEASE_HELD || e.getCode() == ErrorCode.PRECONDITION_FAILED) {
        return false;
      }
      throw e;
    }
  }

  void renameEntry(int threadId, Node.Location source, Node.Location destination, boolean overwrite)
      throws IOException {
    copies.clearFailure(threadId);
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
