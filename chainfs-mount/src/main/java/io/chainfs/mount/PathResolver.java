package io.chainfs.mount;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsObjects;
import io.chainfs.client.FileHandle;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Precondition;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Translates between the kernel's nodes and the cluster's paths. Thread-safe.
 *
 * <p>A descriptor or working directory must not come to name another file. So the cluster confirms
 * that a path has the node's file ID, for a mutation in the same commit; otherwise the call fails
 * with {@code ESTALE}. If the caller named a path, the kernel then resolves it again.
 */
final class PathResolver {
  /** Receives a status whose path is confirmed. */
  interface PathOperation<T> {
    T run(FileStatus status) throws IOException;
  }

  /** Receives a client whose mutations require that {@code path} has the node. */
  interface PathCall<T> {
    T run(ChainFsClient conditionalClient, String path) throws IOException;
  }

  /** A {@link PathCall} without a result. */
  interface PathMutation {
    void run(ChainFsClient conditionalClient, String path) throws IOException;
  }

  /**
   * The result of a lookup.
   *
   * @param formerLocation set for a directory that another machine has moved to a new parent
   */
  record Entry(Attributes attributes, Node.@Nullable Location formerLocation) {}

  private record Child(
      String parentPath, @Nullable FileStatus status, @Nullable FileHandle handle) {}

  private interface Attempt<T> {
    T run(List<String> paths) throws IOException;
  }

  /** How long attributes wait for a close, which needs three storage nodes. */
  private static final long CLOSE_TIMEOUT_SECONDS = 1;

  private static final int MAX_REPLACED_PATH_COUNT = 4096;

  private final ChainFsClient client;
  private final NodeTable nodes;
  private final Map<Node, CompletableFuture<Void>> pendingRenames = new ConcurrentHashMap<>();
  private final Set<String> replacedPaths = ConcurrentHashMap.newKeySet();

  PathResolver(ChainFsClient client, NodeTable nodes) {
    this.client = client;
    this.nodes = nodes;
  }

  static Attributes convertStatus(FileStatus status) {
    return new Attributes(
        status.fileId(),
        status.directory(),
        status.length(),
        status.truncationCount(),
        status.mode(),
        /* deleted= */ false,
        status.modificationTime(),
        status.changeTime(),
        status.accessTime());
  }

  /** Runs {@code operation}, and repeats it if this mount has renamed the path meanwhile. */
  <T> T runAtPath(Node node, PathOperation<T> operation) throws IOException {
    return runAtPath(node, LengthMode.SEALED, operation);
  }

  /** Like {@link #runAtPath}, for a mutation. */
  <T> T callAtPath(Node node, PathCall<T> call) throws IOException {
    return repeatAfterRenames(
        List.of(node), paths -> call.run(requireNode(node, paths.get(0)), paths.get(0)));
  }

  void mutateAtPath(Node node, PathMutation mutation) throws IOException {
    callAtPath(
        node,
        (conditionalClient, path) -> {
          mutation.run(conditionalClient, path);
          return path;
        });
  }

  /** Returns a client whose mutations require that {@code path} has {@code node}. */
  ChainFsClient requireNode(Node node, String path) throws IOException {
    return client.withPreconditions(createPrecondition(node, path));
  }

  /** Adds a reference to the entry's node. */
  Entry lookUpEntry(Node parent, String name) throws IOException {
    Node.Location location = new Node.Location(parent, name);
    while (true) {
      long startNanos = System.nanoTime();
      Child child =
          repeatAfterRenames(List.of(parent), paths -> readChild(parent, paths.get(0), name));
      FileStatus status = child.status();
      Node known = status == null ? null : nodes.findNode(status.fileId());
      // An open, and a leader of release 0.5.0, confirm no parent. An entry that is where it was
      // needs no confirmation.
      if (parent.id == NodeTable.ROOT_ID
          || (known != null && location.equals(known.location))
          || runAtPath(parent, FileStatus::path).equals(child.parentPath())) {
        if (status == null) {
          throw new ErrnoException(Errno.ENOENT, "no such entry");
        }
        Attributes stored = convertStatus(client.resolveLength(status));
        Node.Location previous = known == null ? null : known.location;
        Node node = nodes.registerEntry(location, stored, startNanos);
        if (child.handle() != null) {
          node.readerHandle = child.handle();
        }
        boolean moved =
            status.directory()
                && previous != null
                && previous.parent().id != parent.id
                && location.equals(node.location);
        LeasedWriter writer = node.writer;
        return new Entry(
            writer == null ? stored : writer.addLocalChanges(stored, status.open()),
            moved ? previous : null);
      }
    }
  }

  /**
   * Records that the file of {@code path} was removed between its lookup and its open. The kernel
   * repeats both only once, so later lookups of that path get a handle that reaches the trash.
   */
  void recordReplacement(String path) {
    if (replacedPaths.size() >= MAX_REPLACED_PATH_COUNT) {
      replacedPaths.clear();
    }
    replacedPaths.add(path);
  }

  /** Fails unless {@code parentPath} has {@code parent} at the time of the status. */
  FileStatus getChildStatus(Node parent, String parentPath, String name, LengthMode lengthMode)
      throws IOException {
    return parent.id == NodeTable.ROOT_ID
        ? client.getStatus(NodeTable.joinPath(parentPath, name), lengthMode)
        : client.getObjects().getChildStatus(parentPath, parent.id, name, lengthMode);
  }

  private Child readChild(Node parent, String parentPath, String name) throws IOException {
    String path = NodeTable.joinPath(parentPath, name);
    if (replacedPaths.contains(path)) {
      try (ChainFsInputStream input = client.open(path)) {
        return new Child(
            parentPath, ChainFsObjects.getStatus(input), input.getHandle().withTrashAccess());
      } catch (ChainFsException e) {
        if (!isAbsence(e)
            && e.getCode() != ErrorCode.IS_A_DIRECTORY
            && e.getCode() != ErrorCode.PERMISSION_DENIED) {
          throw e;
        }
      }
    }
    try {
      return new Child(
          parentPath, getChildStatus(parent, parentPath, name, LengthMode.FLUSHED), null);
    } catch (ChainFsException e) {
      if (isAbsence(e)) {
        return new Child(parentPath, null, null);
      }
      throw e;
    }
  }

  private static boolean isAbsence(ChainFsException error) {
    return error.getCode() == ErrorCode.FILE_NOT_FOUND
        || error.getCode() == ErrorCode.NOT_A_DIRECTORY;
  }

  /** Returns attributes that cover every earlier flush, and every earlier write of this mount. */
  Attributes readAttributes(Node node) throws IOException {
    long startNanos = System.nanoTime();
    Attributes attributes = readAttributesOnce(node);
    // The lease ends after close has returned, and that sets the change time.
    LeasedWriter writer = node.writer;
    if (writer != null && writer.released.isDone()) {
      writer.finished.copy().completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, SECONDS).join();
    }
    return node.closeNanos - startNanos > 0 ? readAttributesOnce(node) : attributes;
  }

  /** Returns whether {@code location} has an entry for which the kernel has a node. */
  boolean hasKnownEntry(Node.Location location) throws IOException {
    String path = NodeTable.joinPath(nodes.getPath(location.parent()), location.name());
    FileStatus status = findStatus(path, LengthMode.SEALED);
    return status != null && nodes.findNode(status.fileId()) != null;
  }

  private Attributes readAttributesOnce(Node node) throws IOException {
    // Read first: a writer that ends during the call may not have restored its time yet.
    LeasedWriter writer = node.writer;
    FileStatus status;
    try {
      status = runAtPath(node, LengthMode.FLUSHED, client::resolveLength);
    } catch (ErrnoException e) {
      if (node.attributes.directory()) {
        throw e;
      }
      return readAttributesById(node, writer);
    }
    Attributes stored = convertStatus(status);
    node.updateAttributes(stored);
    if (writer != null) {
      return writer.addLocalChanges(stored, status.open());
    }
    FileStatus sealed =
        status.open() && node.isNewVersion(stored)
            ? findStatus(status.path(), LengthMode.SEALED)
            : status;
    boolean flushed = sealed == null || sealed.length() < status.length();
    return node.addGrowthTime(stored, status.open(), flushed);
  }

  /**
   * Renames the entry at {@code source}, which was {@code node}. The caller holds its lock.
   *
   * @param overwrite moves an entry at {@code destination} to the trash
   */
  void renameNode(
      Node node,
      Node.Location source,
      Node.Location destination,
      boolean overwrite,
      Precondition... conditions)
      throws IOException {
    repeatAfterRenames(
        List.of(source.parent(), destination.parent()),
        paths -> {
          CompletableFuture<Void> completion = new CompletableFuture<>();
          pendingRenames.put(node, completion);
          try {
            ChainFsClient conditional =
                requireNode(source.parent(), paths.get(0))
                    .withPreconditions(createPrecondition(destination.parent(), paths.get(1)))
                    .withPreconditions(conditions);
            String sourcePath = NodeTable.joinPath(paths.get(0), source.name());
            String destinationPath = NodeTable.joinPath(paths.get(1), destination.name());
            if (overwrite) {
              conditional.getTrash().rename(sourcePath, destinationPath);
            } else {
              conditional.rename(sourcePath, destinationPath);
            }
            nodes.setLocation(node, destination, System.nanoTime());
            return destination;
          } finally {
            pendingRenames.remove(node);
            completion.complete(null);
          }
        });
  }

  @Nullable FileStatus findStatus(String path, LengthMode lengthMode) throws IOException {
    try {
      return client.getStatus(path, lengthMode);
    } catch (ChainFsException e) {
      if (isAbsence(e)) {
        return null;
      }
      throw e;
    }
  }

  private <T> T runAtPath(Node node, LengthMode lengthMode, PathOperation<T> operation)
      throws IOException {
    return repeatAfterRenames(
        List.of(node),
        paths -> {
          FileStatus status = findStatus(paths.get(0), lengthMode);
          if (status == null
              || (node.id == NodeTable.ROOT_ID
                  ? !status.directory()
                  : status.fileId() != node.id)) {
            throw new ErrnoException(
                Errno.ESTALE, "fileId=" + node.id + " is no longer at " + paths.get(0));
          }
          return operation.run(status);
        });
  }

  /** The root follows its path, so that a mount survives the replacement of its directory. */
  private static Precondition createPrecondition(Node node, String path) {
    return new Precondition(path).withFileId(node.id == NodeTable.ROOT_ID ? null : node.id);
  }

  private <T> T repeatAfterRenames(List<Node> targets, Attempt<T> attempt) throws IOException {
    while (true) {
      List<String> paths = listPaths(targets);
      try {
        return attempt.run(paths);
      } catch (IOException e) {
        if (!isStalePath(e)) {
          throw e;
        }
        CompletableFuture.allOf(pendingRenames.values().toArray(CompletableFuture<?>[]::new))
            .join();
        if (listPaths(targets).equals(paths)) {
          throw e;
        }
      }
    }
  }

  private static boolean isStalePath(IOException error) {
    return error instanceof PathNotFoundException
        || (error instanceof ErrnoException local && local.getErrno() == Errno.ESTALE)
        || (error instanceof ChainFsException remote
            && remote.getCode() == ErrorCode.PRECONDITION_FAILED);
  }

  private List<String> listPaths(List<Node> targets) throws ErrnoException {
    List<String> paths = new ArrayList<>();
    for (Node node : targets) {
      paths.add(nodes.getPath(node));
    }
    return paths;
  }

  /** For a file that was deleted, or renamed by another machine. */
  private Attributes readAttributesById(Node node, @Nullable LeasedWriter writer)
      throws IOException {
    FileHandle readerHandle = node.readerHandle;
    ChainFsInputStream live = null;
    boolean deleted = false;
    try {
      live = findStream(new FileHandle(node.id, nodes.getPath(node)));
      deleted = live == null;
    } catch (PermissionDeniedException e) {
      // An open descriptor outlasts a move to a directory that the user cannot list.
      if (readerHandle == null && writer == null) {
        throw e;
      }
    }
    Attributes last = node.attributes;
    // Without a stream, a live writer alone knows the length.
    long length = writer == null || writer.hasFailed() ? last.length() : writer.getLength();
    long truncationCount = last.truncationCount();
    Instant time = last.modificationTime();
    boolean open = false;
    try (ChainFsInputStream input =
        live == null && readerHandle != null ? findStream(readerHandle) : live) {
      if (input != null) {
        length = input.getLength();
        truncationCount = input.getTruncationCount();
        time = input.getModificationTime();
        open = input.isFileOpen();
      }
    }
    Attributes stored =
        last.withContent(length, truncationCount, deleted, time, last.changeTime())
            .addModification(time);
    node.updateAttributes(stored);
    return writer == null
        ? node.addGrowthTime(stored, open, /* flushed= */ true)
        : writer.addLocalChanges(stored, /* leased= */ true);
  }

  private @Nullable ChainFsInputStream findStream(FileHandle handle) throws IOException {
    try {
      return client.open(handle);
    } catch (PathNotFoundException e) {
      return null;
    }
  }
}
