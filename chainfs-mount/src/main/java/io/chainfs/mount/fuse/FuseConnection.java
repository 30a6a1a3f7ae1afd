package io.chainfs.mount.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.LastErrorException;
import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads requests from {@code /dev/fuse} and sends replies. Thread-safe.
 *
 * <p>The thread that reads a request also handles it. Any thread can reply later, so a pending
 * {@code fsync} occupies none. libfuse's own loop and path-based API permit neither that nor a
 * correct {@code fstat} of a rotated log; see journal/mount.md.
 */
public final class FuseConnection {
  /** Must reply to each request except {@code FORGET} and {@code BATCH_FORGET}. */
  public interface Handler {
    void handleRequest(Request request, Worker worker);
  }

  /** The largest read or write. The kernel splits larger ones. */
  public static final int MAX_TRANSFER_SIZE = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(FuseConnection.class);
  private static final int BUFFER_SIZE = MAX_TRANSFER_SIZE + 4096;

  /** The size of {@code fuse_out_header}. */
  private static final int REPLY_HEADER_SIZE = 16;

  private static final int FUSE_NOTIFY_INVAL_INODE = 2;
  private static final int FUSE_NOTIFY_INVAL_ENTRY = 3;
  private static final int FUSE_NOTIFY_STORE = 4;
  private static final int FUSE_NOTIFY_PRUNE = 9;

  /** The protocol of Linux 6.18, which has {@code FUSE_NOTIFY_PRUNE}. */
  private static final int PRUNE_MINOR_VERSION = 45;

  /** The size of {@code fuse_out_header} and {@code fuse_notify_store_out}. */
  private static final int STORE_HEADER_SIZE = REPLY_HEADER_SIZE + 24;

  /** Bounds on the workers that are not blocked. The gap between them avoids restarts. */
  private static final int MIN_AVAILABLE_WORKERS =
      Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));

  private static final int MAX_AVAILABLE_WORKERS = MIN_AVAILABLE_WORKERS + 4;

  private final MountPoint mountPoint;
  private final int descriptor;
  private final AtomicInteger availableWorkerCount = new AtomicInteger();
  private final CompletableFuture<Void> disconnection = new CompletableFuture<>();
  private final Executor executor =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "fuse-worker");
            thread.setDaemon(true);
            return thread;
          });

  private volatile int kernelMinorVersion;

  /** Mounts. Calls block until {@link #startWorkers}. */
  public FuseConnection(MountPoint mountPoint, boolean readOnly, boolean allowOther)
      throws IOException {
    this.mountPoint = mountPoint;
    descriptor = mountPoint.mount(readOnly, allowOther);
  }

  public void startWorkers(Handler handler) {
    for (int index = 0; index < MIN_AVAILABLE_WORKERS; index++) {
      startWorker(handler);
    }
  }

  /** Completes once the file system is unmounted and unused, or fails with a read error. */
  public CompletableFuture<Void> whenDisconnected() {
    return disconnection;
  }

  /**
   * Detaches the mount. Files that are still open fail once this process has exited. After an error
   * the mount stays, like a killed one, so that programs do not reach the local directory.
   */
  public void unmount() throws IOException {
    if (!disconnection.isDone()) {
      mountPoint.unmount();
    }
  }

  /** Returns a buffer for {@link #sendReply}, positioned at the start of the reply's body. */
  public static ByteBuffer allocateReply(int maxBodySize) {
    return ByteBuffer.allocate(REPLY_HEADER_SIZE + maxBodySize)
        .order(ByteOrder.nativeOrder())
        .position(REPLY_HEADER_SIZE);
  }

  /** Sends {@code reply} up to its position. */
  public void sendReply(Request request, ByteBuffer reply) {
    sendReply(request, 0, reply);
  }

  public void answerInit(Request request) {
    kernelMinorVersion = request.body().getInt(4);
    sendReply(request, Replies.encodeInit(request.body()));
  }

  public void sendError(Request request, Errno errno) {
    sendReply(request, -errno.getNumber(), allocateReply(0));
  }

  /**
   * Raises the kernel's length of a file to the positive {@code length}, and never lowers it.
   * Blocks while a read of the last page is unanswered.
   *
   * <p>Only a store of at least one byte does that, and a stored byte can make its page valid. The
   * kernel sets the length before it copies the byte, so the byte's address is null.
   */
  public void raiseLength(long nodeId, long length) {
    try (Memory header = new Memory(STORE_HEADER_SIZE)) {
      ByteBuffer fields = header.getByteBuffer(0, STORE_HEADER_SIZE).order(ByteOrder.nativeOrder());
      fields.putInt(STORE_HEADER_SIZE + 1).putInt(FUSE_NOTIFY_STORE).putLong(0);
      fields.putLong(nodeId).putLong(length - 1).putInt(1).putInt(0);
      Libc.writev(descriptor, new long[] {Pointer.nativeValue(header), STORE_HEADER_SIZE, 0, 1}, 2);
    } catch (LastErrorException e) {
      // ENOENT means that the kernel has no such inode, and so no length.
      int number = e.getErrorCode();
      if (number != Errno.EFAULT.getNumber()
          && number != Errno.ENOENT.getNumber()
          && !disconnection.isDone()) {
        LOGGER.error(
            "The kernel refused length={} of nodeId={}: {}", length, nodeId, e.getMessage());
      }
    }
  }

  /** Removes all cached pages of a file. Blocks while a read of one is unanswered. */
  public void invalidatePages(long nodeId) {
    sendNotification(
        FUSE_NOTIFY_INVAL_INODE, nodeId, allocateReply(24).putLong(nodeId).putLong(0).putLong(0));
  }

  /**
   * Makes the kernel drop an entry, and forget its node unless that is in use. Blocks while a call
   * holds the lock of the parent.
   */
  public void invalidateEntry(long parentId, String name) {
    byte[] encodedName = name.getBytes(UTF_8);
    ByteBuffer message = allocateReply(16 + encodedName.length + 1);
    message.putLong(parentId).putInt(encodedName.length).putInt(0).put(encodedName).put((byte) 0);
    sendNotification(FUSE_NOTIFY_INVAL_ENTRY, parentId, message);
  }

  /** Makes the kernel forget those nodes that are not in use. Has no effect before Linux 6.18. */
  public void pruneNodes(List<Long> nodeIds) {
    if (nodeIds.isEmpty() || kernelMinorVersion < PRUNE_MINOR_VERSION) {
      return;
    }
    ByteBuffer message = allocateReply(16 + Long.BYTES * nodeIds.size());
    message.putInt(nodeIds.size()).putInt(0).putLong(0);
    nodeIds.forEach(message::putLong);
    sendNotification(FUSE_NOTIFY_PRUNE, nodeIds.get(0), message);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Every message comes from allocateReply.
  private void sendNotification(int code, long nodeId, ByteBuffer message) {
    message.putInt(0, message.position()).putInt(4, code);
    try {
      Libc.write(descriptor, message.array(), message.position());
    } catch (LastErrorException e) {
      // ENOENT means that the kernel has no such inode or entry.
      if (e.getErrorCode() != Errno.ENOENT.getNumber() && !disconnection.isDone()) {
        LOGGER.error(
            "The kernel refused notification={} of nodeId={}: {}", code, nodeId, e.getMessage());
      }
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // Every reply comes from allocateReply.
  private void sendReply(Request request, int status, ByteBuffer reply) {
    putHeader(request, status, reply);
    try {
      Libc.write(descriptor, reply.array(), reply.position());
    } catch (LastErrorException e) {
      reportReplyError(request, e);
    }
  }

  private static void putHeader(Request request, int status, ByteBuffer reply) {
    reply.putInt(0, reply.position()).putInt(4, status).putLong(8, request.id());
  }

  private static void reportReplyError(Request request, LastErrorException error) {
    // ENOENT means that the kernel has ended the request, as an unmount does.
    if (error.getErrorCode() != Errno.ENOENT.getNumber()) {
      LOGGER.error("The kernel refused the reply to {}: {}", request.opcode(), error.getMessage());
    }
  }

  private void startWorker(Handler handler) {
    executor.execute(() -> new Worker(handler).serveRequests());
    availableWorkerCount.incrementAndGet();
  }

  /** A thread and its buffer. */
  public final class Worker {
    private final Handler handler;
    private final Memory memory = new Memory(BUFFER_SIZE);
    private final ByteBuffer buffer =
        memory.getByteBuffer(0, BUFFER_SIZE).order(ByteOrder.nativeOrder());
    private boolean blocking;

    private Worker(Handler handler) {
      this.handler = handler;
    }

    /** Must precede any wait of the current request, so that it delays no other request. */
    public void prepareToBlock() {
      if (!blocking) {
        blocking = true;
        if (availableWorkerCount.decrementAndGet() < MIN_AVAILABLE_WORKERS) {
          startWorker(handler);
        }
      }
    }

    /** Returns the buffer for {@link #sendData}. It overlaps the body of the request. */
    public ByteBuffer getDataBuffer(int size) {
      return buffer.slice(REPLY_HEADER_SIZE, size);
    }

    public void sendData(Request request, int size) {
      putHeader(request, 0, buffer.position(REPLY_HEADER_SIZE + size));
      try {
        Libc.write(descriptor, memory, buffer.position());
      } catch (LastErrorException e) {
        reportReplyError(request, e);
      }
    }

    private void serveRequests() {
      try (memory) {
        while (readRequest()) {
          handler.handleRequest(Request.parse(buffer), this);
          if (blocking) {
            blocking = false;
            int previousCount =
                availableWorkerCount.getAndUpdate(
                    count -> count < MAX_AVAILABLE_WORKERS ? count + 1 : count);
            if (previousCount >= MAX_AVAILABLE_WORKERS) {
              return;
            }
          }
        }
        disconnection.complete(null);
      } catch (RuntimeException | Error e) {
        // A request may be unanswered, and only the end of the process releases its caller.
        disconnection.completeExceptionally(e);
      }
    }

    /** Returns false after the unmount. */
    private boolean readRequest() {
      while (true) {
        try {
          Libc.read(descriptor, memory, BUFFER_SIZE);
          return true;
        } catch (LastErrorException e) {
          int number = e.getErrorCode();
          if (number == Errno.ENODEV.getNumber() || number == Errno.ECONNABORTED.getNumber()) {
            return false;
          }
          if (number != Errno.EINTR.getNumber() && number != Errno.ENOENT.getNumber()) {
            throw e;
          }
        }
      }
    }
  }
}
