package io.chainfs.mount;

import static java.util.Objects.requireNonNull;

import io.chainfs.client.ChainFsClient;
import io.chainfs.mount.OpenFiles.OpenFile;
import io.chainfs.mount.fuse.AttributeChange;
import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.mount.fuse.FuseConnection;
import io.chainfs.mount.fuse.FuseConnection.Worker;
import io.chainfs.mount.fuse.Replies;
import io.chainfs.mount.fuse.Request;
import io.chainfs.protocol.message.ClusterSummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes and answers requests. The offsets are those of the structures in {@code linux/fuse.h}.
 */
final class RequestDispatcher implements FuseConnection.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);

  /** These error numbers hide their cause. */
  private static final Set<Errno> LOGGED_ERRNOS =
      EnumSet.of(Errno.EIO, Errno.ESTALE, Errno.EBUSY, Errno.EOPNOTSUPP, Errno.EINVAL);

  private static final int O_ACCMODE = 03;
  private static final int O_TRUNC = 01000;
  private static final int O_APPEND = 02000;

  /** {@code O_SYNC} includes this bit. */
  private static final int O_DSYNC = 010000;

  private static final int RENAME_NOREPLACE = 1;
  private static final int FUSE_GETATTR_FH = 1;

  /** Set in a direct read, and not in one for the page cache. */
  private static final int FUSE_READ_LOCKOWNER = 2;

  private static final int MODE_MASK = 07777;
  private static final int REPLICA_COUNT = 3;

  private final FuseConnection connection;
  private final ChainFsClient client;
  private final NodeTable nodes;
  private final NamespaceOperations namespace;
  private final OpenFiles files;
  private final KernelCache kernelCache;
  private final AccessChecks accessChecks;
  private final ShutdownGate shutdownGate;

  RequestDispatcher(
      FuseConnection connection,
      NamespaceOperations namespace,
      OpenFiles files,
      KernelCache kernelCache,
      ShutdownGate shutdownGate) {
    this.shutdownGate = shutdownGate;
    this.connection = connection;
    this.namespace = namespace;
    this.files = files;
    this.kernelCache = kernelCache;
    client = namespace.client();
    nodes = namespace.nodes();
    accessChecks = new AccessChecks(client, namespace.resolver());
  }

  @Override
  public void handleRequest(Request request, Worker worker) {
    try {
      dispatchRequest(request, worker);
    } catch (IOException e) {
      sendError(request, e);
    } catch (RuntimeException e) {
      LOGGER.error("{} of nodeId={} failed", request.opcode(), request.nodeId(), e);
      connection.sendError(request, Errno.EIO);
    }
  }

  private void dispatchRequest(Request request, Worker worker) throws IOException {
    ByteBuffer body = request.body();
    switch (request.opcode()) {
      case WRITE -> writeData(request, worker);
      // Every close sends FLUSH. That of a reader must not wait for the file's writer.
      case FLUSH -> replyWhenDurable(request, getFile(request).writer(), Replies.encodeEmpty());
      case FSYNC -> syncFile(request);
      case READ -> readData(request, worker);
      case RELEASE -> {
        connection.sendReply(request, Replies.encodeEmpty());
        worker.prepareToBlock();
        files.releaseFile(body.getLong(0));
      }
      case RELEASEDIR -> {
        files.releaseDirectory(body.getLong(0));
        connection.sendReply(request, Replies.encodeEmpty());
      }
      // A namespace operation is durable when it returns.
      case FSYNCDIR -> connection.sendReply(request, Replies.encodeEmpty());
      case FORGET -> nodes.removeReferences(request.nodeId(), body.getLong(0));
      case BATCH_FORGET -> {
        for (int index = 0; index < body.getInt(0); index++) {
          nodes.removeReferences(body.getLong(8 + 16 * index), body.getLong(16 + 16 * index));
        }
      }
      case INIT -> connection.answerInit(request);
      case LINK, SYMLINK, MKNOD -> connection.sendError(request, Errno.EPERM);
      case IOCTL -> connection.sendError(request, Errno.ENOTTY);
      // The kernel then uses a default, or fails such calls itself. This includes interrupts.
      case UNKNOWN -> connection.sendError(request, Errno.ENOSYS);
      default -> {
        worker.prepareToBlock();
        boolean mutation = isMutation(request);
        if (mutation) {
          shutdownGate.startMutation();
        }
        try {
          connection.sendReply(request, runNodeOperation(request, nodes.getNode(request.nodeId())));
        } finally {
          if (mutation) {
            shutdownGate.finishMutation();
          }
        }
      }
    }
  }

  private static boolean isMutation(Request request) {
    return switch (request.opcode()) {
      case OPEN -> (request.body().getInt(0) & (O_ACCMODE | O_TRUNC)) != 0;
      case CREATE, MKDIR, SETATTR, UNLINK, RMDIR, RENAME, RENAME2 -> true;
      default -> false;
    };
  }

  private ByteBuffer runNodeOperation(Request request, Node node) throws IOException {
    ByteBuffer body = request.body();
    return switch (request.opcode()) {
      case LOOKUP -> Replies.encodeEntry(kernelCache.lookUpEntry(node, request.readName(0)));
      case GETATTR -> {
        // With direct I/O, only lseek names a handle.
        boolean hasHandle = (body.getInt(0) & FUSE_GETATTR_FH) != 0 && !node.attributes.directory();
        LeasedWriter writer = hasHandle ? files.getFile(body.getLong(8)).writer() : null;
        Attributes attributes = kernelCache.readAttributes(node, writer);
        if (hasHandle) {
          kernelCache.refreshLength(node);
        }
        yield Replies.encodeAttributes(attributes);
      }
      case SETATTR -> {
        AttributeChange change = AttributeChange.parse(body);
        Long handleId = change.length() == null ? null : change.handleId();
        LeasedWriter writer = handleId == null ? null : files.getFile(handleId).writer();
        Attributes attributes = namespace.changeAttributes(node, change, writer);
        kernelCache.invalidateChangedPages(node, attributes);
        if (change.length() != null) {
          node.kernelLength.recordTruncation();
        }
        node.kernelLength.recordAssignment(attributes.length());
        yield Replies.encodeAttributes(attributes);
      }
      case ACCESS -> {
        accessChecks.checkAccess(node, body.getInt(0));
        yield Replies.encodeEmpty();
      }
      case OPEN -> openFile(node, body.getInt(0));
      case OPENDIR -> {
        // Java's File.list takes an error of readdir for the end of the directory.
        accessChecks.checkAccess(node, AccessChecks.R_OK | AccessChecks.X_OK);
        yield Replies.encodeOpen(files.openDirectory(node), /* writable= */ false);
      }
      case CREATE -> {
        OpenFile file =
            files.createFile(
                node, request.readName(16), body.getInt(0), body.getInt(4) & MODE_MASK);
        yield Replies.encodeCreate(file.node().attributes, file.handleId(), file.writer() != null);
      }
      case MKDIR ->
          Replies.encodeEntry(
              namespace.createDirectory(node, request.readName(8), body.getInt(0) & MODE_MASK));
      case UNLINK -> {
        namespace.deleteFile(node, request.readName(0));
        yield Replies.encodeEmpty();
      }
      case RMDIR -> {
        namespace.deleteDirectory(node, request.readName(0));
        yield Replies.encodeEmpty();
      }
      case RENAME -> renameEntry(request, node, 8, 0);
      case RENAME2 -> renameEntry(request, node, 16, body.getInt(8));
      case READDIR -> {
        ByteBuffer reply = FuseConnection.allocateReply(body.getInt(16));
        files.getDirectory(body.getLong(0)).readEntries(body.getLong(8), reply);
        yield reply;
      }
      case STATFS -> {
        ClusterSummary summary = client.getAdmin().getClusterSummary();
        yield Replies.encodeCapacity(
            summary.getCapacityBytes() / REPLICA_COUNT,
            summary.getUsedBytes() / REPLICA_COUNT,
            summary.getAvailableBytes() / REPLICA_COUNT);
      }
      default -> throw new IllegalArgumentException("opcode=" + request.opcode());
    };
  }

  private ByteBuffer openFile(Node node, int flags) throws IOException {
    OpenFile file = files.openFile(node, flags);
    LeasedWriter writer = file.writer();
    if ((flags & O_TRUNC) != 0) {
      node.kernelLength.recordTruncation();
    } else if (writer == null) {
      namespace
          .guard()
          .recordRead(NodeTable.listPathIds(node.id, node.location), file.reader().getVersion());
    } else {
      try {
        kernelCache.publishLeasedLength(writer);
      } catch (IOException e) {
        files.releaseFile(file.handleId());
        throw e;
      }
    }
    return Replies.encodeOpen(file.handleId(), writer != null);
  }

  /** Another descriptor's writer fails this call only if it has lost accepted bytes. */
  private void syncFile(Request request) throws IOException {
    OpenFile file = getFile(request);
    LeasedWriter own = file.writer();
    LeasedWriter other = file.node().writer;
    CompletableFuture<?> flush =
        own != null
            ? own.syncAsync()
            : other != null
                ? other.flushAsync().exceptionally(error -> null)
                : CompletableFuture.completedFuture(null);
    flush.whenComplete(
        (length, flushError) -> {
          IOException writeError = file.errors().takeError();
          IOException error = flushError != null ? Errnos.unwrapError(flushError) : writeError;
          if (error == null) {
            connection.sendReply(request, Replies.encodeEmpty());
          } else {
            sendError(request, error);
          }
        });
  }

  private void writeData(Request request, Worker worker) throws IOException {
    ByteBuffer body = request.body();
    OpenFile file = getFile(request);
    LeasedWriter writer = requireNonNull(file.writer());
    int flags = body.getInt(32);
    // The kernel computes the offset of an append from a length that may be outdated.
    Long offset = (flags & O_APPEND) != 0 ? null : body.getLong(8);
    // Without the page cache, the kernel sends no FSYNC for O_SYNC.
    boolean synchronous = (flags & O_DSYNC) != 0;
    int byteCount =
        writer.writeData(
            offset, body.slice(40, body.getInt(16)), synchronous, worker::prepareToBlock);
    file.node().kernelLength.recordAssignment(body.getLong(8) + byteCount);
    replyWhenDurable(request, synchronous ? writer : null, Replies.encodeWrite(byteCount));
  }

  private void readData(Request request, Worker worker) throws IOException {
    boolean direct = (request.body().getInt(20) & FUSE_READ_LOCKOWNER) != 0;
    OpenFile file = getFile(request);
    worker.prepareToBlock();
    if (!direct && !kernelCache.admitPageRead(file.node(), file.reader())) {
      // After this error number, callers of sendfile and copy_file_range fall back to read.
      connection.sendError(request, Errno.EINVAL);
      return;
    }
    long offset = request.body().getLong(8);
    ByteBuffer target = worker.getDataBuffer(request.body().getInt(16));
    file.reader().readData(offset, target);
    worker.sendData(request, target.position());
  }

  private ByteBuffer renameEntry(Request request, Node parent, int nameOffset, int flags)
      throws IOException {
    if ((flags & ~RENAME_NOREPLACE) != 0) {
      throw new ErrnoException(Errno.EINVAL, "rename does not support flags=" + flags);
    }
    Node newParent = nodes.getNode(request.body().getLong(0));
    Node.Location source = new Node.Location(parent, request.readName(nameOffset));
    Node.Location destination =
        new Node.Location(newParent, request.readName(request.body().position()));
    namespace.renameEntry(source, destination, /* overwrite= */ flags == 0);
    return Replies.encodeEmpty();
  }

  /** Replies at once if {@code writer} is null. */
  private void replyWhenDurable(Request request, @Nullable LeasedWriter writer, ByteBuffer reply) {
    if (writer == null) {
      connection.sendReply(request, reply);
      return;
    }
    writer
        .syncAsync()
        .whenComplete(
            (length, error) -> {
              if (error == null) {
                connection.sendReply(request, reply);
              } else {
                sendError(request, Errnos.unwrapError(error));
              }
            });
  }

  private OpenFile getFile(Request request) throws ErrnoException {
    return files.getFile(request.body().getLong(0));
  }

  private void sendError(Request request, IOException error) {
    Errno errno = Errnos.convertError(request.opcode(), error);
    connection.sendError(request, errno);
    if (LOGGED_ERRNOS.contains(errno)) {
      LOGGER.warn(
          "{} of fileId={} failed with {}: {}",
          request.opcode(),
          request.nodeId(),
          errno,
          error.getMessage());
    }
  }
}
