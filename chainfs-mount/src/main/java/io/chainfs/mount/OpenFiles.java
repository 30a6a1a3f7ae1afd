package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The open files and directories, by the handle IDs that the kernel has. Thread-safe. */
final class OpenFiles {
  /** What all duplicates of a descriptor share. {@code writer} is null for {@code O_RDONLY}. */
  record OpenFile(long handleId, Node node, ContentReader reader, @Nullable LeasedWriter writer) {}

  private static final int O_ACCMODE = 03;
  private static final int O_RDONLY = 0;
  private static final int O_EXCL = 0200;
  private static final int O_TRUNC = 01000;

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
    ContentReader reader = new ContentReader(client, node);
    boolean truncate = (flags & O_TRUNC) != 0;
    if ((flags & O_ACCMODE) != O_RDONLY) {
      return addFile(node, reader, leases.openWriter(node, truncate));
    }
    if (truncate) {
      leases.truncateFile(node, 0);
    }
    reader.openStream();
    return addFile(node, reader, null);
  }

  /** Also adds the kernel's reference to the new node. */
  OpenFile createFile(Node parent, String name, int flags, int mode) throws IOException {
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
    Instant now = Instant.now();
    Node node =
        nodes.registerEntry(
            new Node.Location(parent, name),
            new Attributes(output.getFileId(), false, 0, mode, false, now, now));
    return addFile(
        node, new ContentReader(client, node), readOnly ? null : leases.attachWriter(node, output));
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

  private OpenFile addFile(Node node, ContentReader reader, @Nullable LeasedWriter writer) {
    OpenFile file = new OpenFile(lastHandleId.incrementAndGet(), node, reader, writer);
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
