package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The open files and directories, by the handle IDs that the kernel has. Thread-safe. */
final class OpenFiles {
  /** What all duplicates of a descriptor share. {@code writer} is null for {@code O_RDONLY}. */
  record OpenFile(
      long handleId,
      Node node,
      boolean readable,
      ContentReader reader,
      @Nullable LeasedWriter writer,
      WriteErrors.Cursor errors) {}

  private static final int O_ACCMODE = 03;
  private static final int O_RDONLY = 0;
  private static final int O_WRONLY = 1;
  private static final int O_EXCL = 0200;
  private static final int O_TRUNC = 01000;
  private static final int O_APPEND = 02000;

  private final ChainFsClient client;
  private final NodeTable nodes;
  private final PathResolver resolver;
  private final Leases leases;
  private final AtomicLong lastHandleId = new AtomicLong();
  private final Map<Long, OpenFile> files = new ConcurrentHashMap<>();
  private final Map<Long, DirectoryReader> directories = new ConcurrentHashMap<>();

  OpenFiles(ChainFsClient client, NodeTable nodes, PathResolver resolver, Leases leases) {
    this.client = client;
    this.nodes = nodes;
    this.resolver = resolver;
    this.leases = leases;
  }

  OpenFile openFile(Node node, int flags) throws IOException {
    String path = nodes.getPath(node);
    ContentReader reader = new ContentReader(client, node, path);
    boolean truncate = (flags & O_TRUNC) != 0;
    // A refused open must not truncate, and only a stream from before a deletion reaches the trash.
    if ((flags & O_ACCMODE) != O_WRONLY) {
      try {
        reader.openStream();
      } catch (PathNotFoundException e) {
        resolver.recordReplacement(path);
        throw e;
      }
    }
    try {
      if ((flags & O_ACCMODE) != O_RDONLY) {
        return addFile(node, flags, reader, leases.openWriter(node, truncate));
      }
      if (truncate) {
        leases.truncateFile(node, 0);
      }
      return addFile(node, flags, reader, null);
    } catch (IOException e) {
      reader.close();
      throw e;
    }
  }

  /** Also adds the kernel's reference to the new node. */
  OpenFile createFile(Node parent, String name, int flags, int mode) throws IOException {
    long startNanos = System.nanoTime();
    boolean closesWithTime = leases.hasLeaseControl();
    ChainFsOutputStream output;
    try {
      output =
          resolver.callAtPath(
              parent,
              (conditional, path) ->
                  leases.createFile(conditional, NodeTable.joinPath(path, name), mode));
    } catch (PathExistsException e) {
      // Another machine was faster. After ESTALE, the kernel looks the file up and opens it.
      throw (flags & O_EXCL) != 0
          ? e
          : new ErrnoException(Errno.ESTALE, name + " has been created");
    }
    boolean readOnly = (flags & O_ACCMODE) == O_RDONLY;
    if (readOnly) {
      output.close();
    }
    Instant time = Instant.now();
    Node node =
        nodes.registerEntry(
            new Node.Location(parent, name),
            new Attributes(output.getFileId(), false, 0, 0, mode, false, time, time, time),
            startNanos);
    LeasedWriter writer = readOnly ? null : leases.attachWriter(node, output, closesWithTime);
    ContentReader reader = new ContentReader(client, node, nodes.getPath(node));
    if ((flags & O_ACCMODE) != O_WRONLY) {
      try {
        reader.openStream();
      } catch (IOException e) {
        // The file exists, so the open must succeed. The first read tries again.
      }
    }
    return addFile(node, flags, reader, writer);
  }

  List<Node> listReadNodes() {
    return files.values().stream()
        .filter(OpenFile::readable)
        .map(OpenFile::node)
        .distinct()
        .toList();
  }

  OpenFile getFile(long handleId) throws ErrnoException {
    return requireHandle(files.get(handleId), handleId);
  }

  void releaseFile(long handleId) {
    OpenFile file = files.remove(handleId);
    if (file != null) {
      LeasedWriter writer = file.writer();
      if (writer != null) {
        leases.releaseWriter(writer);
      }
      file.reader().close();
      file.node().openCount.decrementAndGet();
    }
  }

  long openDirectory(Node node) {
    long handleId = lastHandleId.incrementAndGet();
    directories.put(handleId, new DirectoryReader(client, resolver, node));
    return handleId;
  }

  DirectoryReader getDirectory(long handleId) throws ErrnoException {
    return requireHandle(directories.get(handleId), handleId);
  }

  void releaseDirectory(long handleId) {
    directories.remove(handleId);
  }

  private OpenFile addFile(
      Node node, int flags, ContentReader reader, @Nullable LeasedWriter writer) {
    if (writer != null) {
      writer.possibleLockHolder = (flags & (O_APPEND | O_TRUNC)) == 0;
    }
    OpenFile file =
        new OpenFile(
            lastHandleId.incrementAndGet(),
            node,
            (flags & O_ACCMODE) != O_WRONLY,
            reader,
            writer,
            node.writeErrors.createCursor());
    node.openCount.incrementAndGet();
    files.put(file.handleId(), file);
    return file;
  }

  private static <T> T requireHandle(@Nullable T handle, long handleId) throws ErrnoException {
    if (handle == null) {
      throw new ErrnoException(Errno.EBADF, "handleId=" + handleId + " is not open");
    }
    return handle;
  }
}
