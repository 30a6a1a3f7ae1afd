package io.chainfs.mount;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LeaseControl;
import io.chainfs.client.Precondition;
import io.chainfs.client.error.LeaseHeldException;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.mount.PathResolver.PathOperation;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes and ends the leases of this mount. Thread-safe.
 *
 * <p>All of them carry the mount point's identity as their writer ID. If a file has such a lease
 * but no writer here, then its holder has exited or failed, and the cluster lets this mount recover
 * it. The cluster refuses that for every other lease.
 */
final class Leases {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leases.class);

  /**
   * How long a second writer waits for the first. The kernel sends {@code RELEASE} after {@code
   * close} has returned, so a writer that seems open, here or on another mount, may have ended.
   */
  private static final long RELEASE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final long REMOTE_POLL_NANOS = MILLISECONDS.toNanos(100);

  private final ChainFsClient client;
  private final LeaseControl control;
  private final NodeTable nodes;
  private final PathResolver resolver;
  private final UUID writerId;
  private final Set<LeasedWriter> writers = ConcurrentHashMap.newKeySet();

  Leases(ChainFsClient client, NodeTable nodes, PathResolver resolver, UUID writerId) {
    this.client = client;
    control = client.getLeaseControl();
    this.nodes = nodes;
    this.resolver = resolver;
    this.writerId = writerId;
  }

  ChainFsOutputStream createFile(ChainFsClient conditional, String path, int mode)
      throws IOException {
    CreateOptions options = CreateOptions.DEFAULT.withCreateParents(false).withMode(mode);
    return conditional.createResumable(path, options, writerId);
  }

  /** Returns whether the cluster can truncate under a lease, and close with a given time. */
  boolean hasLeaseControl() throws IOException {
    try {
      client.checkFeatureLevel(LeaseControl.FEATURE_LEVEL);
      return true;
    } catch (ChainFsException e) {
      if (e.getCode() == ErrorCode.UNSUPPORTED_VERSION) {
        return false;
      }
      throw e;
    }
  }

  LeasedWriter attachWriter(Node node, ChainFsOutputStream output, boolean closesWithTime) {
    LeasedWriter writer = new LeasedWriter(node, output, control, closesWithTime);
    nodes.addReference(node);
    node.writer = writer;
    writers.add(writer);
    return writer;
  }

  LeasedWriter openWriter(Node node, boolean truncate) throws IOException {
    boolean hasControl = hasLeaseControl();
    return runWithoutWriter(
        node,
        status -> {
          String path = status.path();
          if (truncate) {
            ChainFsOutputStream output =
                hasControl ? truncateWithLease(node, path, 0) : truncateAndAppend(node, path, 0);
            LeasedWriter writer = attachWriter(node, output, hasControl);
            writer.recordModification();
            return writer;
          }
          LeasedWriter writer = attachWriter(node, appendToFile(node, path), hasControl);
          if (!hasControl) {
            // An open without a write modifies nothing.
            writer.finalModificationTime = status.modificationTime();
          }
          return writer;
        });
  }

  /** Shortens a file that has no writer. */
  void truncateFile(Node node, long length) throws IOException {
    runWithoutWriter(
        node,
        status -> {
          checkNotExtended(length, status.length());
          try {
            resolver.requireNode(node, status.path()).truncate(status.path(), length);
          } catch (ChainFsException e) {
            // Only a lease makes several mutations one truncation.
            if (e.getCode() != ErrorCode.LIMIT_EXCEEDED || !hasLeaseControl()) {
              throw e;
            }
            truncateWithLease(node, status.path(), length).close();
          }
          return node.contentVersion.incrementAndGet();
        });
  }

  /** Shortens the writer's file. Below feature level 6, the file has no lease meanwhile. */
  void truncateFile(LeasedWriter writer, long length) throws IOException {
    Node node = writer.node;
    node.lock.lock();
    try {
      if (length >= writer.getLength()) {
        writer.checkLeaseAsync().join();
        writer.checkWritable();
        checkNotExtended(length, writer.getLength());
        return;
      }
      writer.checkWritable();
      String path = hasLeaseControl() ? null : resolver.runAtPath(node, FileStatus::path);
      Errnos.awaitResult(writer.flushAsync());
      try {
        if (path == null) {
          writer.continueWith(control.truncateFile(writer.getOutput(), writerId, length));
          node.contentVersion.incrementAndGet();
        } else {
          Errnos.awaitResult(writer.getOutput().suspendAsync());
          writer.continueWith(truncateAndAppend(node, path, length));
        }
      } catch (IOException e) {
        throw writer.abort(e);
      }
    } finally {
      node.lock.unlock();
    }
  }

  /** Returns the writer of a descriptor that has changed nothing and may only hold a lock. */
  @Nullable LeasedWriter findLockHolder(Node node) {
    LeasedWriter writer = node.writer;
    return writer != null && writer.possibleLockHolder && !writer.hasModifiedFile() ? writer : null;
  }

  /**
   * Runs {@code operation} under the node's lock, while the file has no lease.
   *
   * @throws ErrnoException with {@code EBUSY} if another writer keeps the file open
   */
  <T> T runWithoutWriter(Node node, PathOperation<T> operation) throws IOException {
    long deadline = System.nanoTime() + RELEASE_TIMEOUT_NANOS;
    while (true) {
      String reason;
      node.lock.lock();
      try {
        return resolver.runAtPath(node, status -> operation.run(endStaleLease(node, status)));
      } catch (LeaseHeldException | WriterActiveException e) {
        reason = String.valueOf(e.getMessage());
      } finally {
        node.lock.unlock();
      }
      LeasedWriter writer = node.writer;
      long remainingNanos = deadline - System.nanoTime();
      if (writer != null && awaitRelease(writer, remainingNanos)) {
        writer.finished.join();
      } else if (remainingNanos <= 0) {
        throw new ErrnoException(Errno.EBUSY, reason);
      } else if (writer == null) {
        LockSupport.parkNanos(Math.min(remainingNanos, REMOTE_POLL_NANOS));
      }
    }
  }

  /** Ends the lease. The kernel ignores the result, but {@code close} has flushed before. */
  void releaseWriter(LeasedWriter writer) {
    if (!writer.released.complete(null)) {
      writer.finished.join();
      return;
    }
    Node node = writer.node;
    node.lock.lock();
    try {
      Errnos.awaitResult(writer.closeAsync());
      Instant time = writer.finalModificationTime;
      if (time != null && !writer.closesWithTime) {
        // The condition keeps the time of another writer's append since the close.
        resolver.mutateAtPath(
            node,
            (conditional, path) ->
                conditional
                    .withPreconditions(new Precondition(path).withLength(writer.getLength()))
                    .setTimes(path, time, null));
      }
    } catch (IOException e) {
      writer.abort(e);
      LOGGER.warn("Closing fileId={} failed: {}", node.id, e.getMessage());
    } finally {
      node.closeNanos = System.nanoTime();
      if (writer.equals(node.writer)) {
        node.writer = null;
      }
      node.lock.unlock();
      writers.remove(writer);
      nodes.removeReferences(node.id, 1);
      writer.finished.complete(null);
    }
  }

  void writeBack() {
    writers.forEach(LeasedWriter::writeBack);
  }

  void releaseAllWriters() {
    List<LeasedWriter> remaining = List.copyOf(writers);
    // The closes overlap. Each stream then reports its outcome again.
    remaining.forEach(LeasedWriter::closeAsync);
    remaining.forEach(this::releaseWriter);
  }

  /**
   * Returns the status of the closed file. Recovers a lease of this mount that has no writer.
   * Another writer's suspended file counts as leased, since any change would end its right to
   * resume.
   */
  private FileStatus endStaleLease(Node node, FileStatus status) throws IOException {
    LeasedWriter writer = node.writer;
    if (writer != null) {
      if (writer.released.isDone() || (status.open() && !writer.hasFailed())) {
        throw new WriterActiveException(status.path() + " is open for writing on this mount");
      }
      writer.abort(
          new ErrnoException(Errno.ESTALE, "the lease of " + status.path() + " has ended"));
      node.writer = null;
    }
    if (!status.open()) {
      return status;
    }
    try {
      resolver.requireNode(node, status.path()).resume(status.path(), writerId, 0).close();
    } catch (LeaseLostException e) {
      throw new WriterActiveException(status.path() + " has another writer");
    }
    return resolver.runAtPath(node, current -> current);
  }

  private ChainFsOutputStream truncateWithLease(Node node, String path, long length)
      throws IOException {
    ChainFsOutputStream output =
        resolver.requireNode(node, path).getLeaseControl().truncateFile(path, writerId, length);
    node.contentVersion.incrementAndGet();
    return output;
  }

  /** Below feature level 6, another writer can take the lease between these two mutations. */
  private ChainFsOutputStream truncateAndAppend(Node node, String path, long length)
      throws IOException {
    resolver.requireNode(node, path).truncate(path, length);
    node.contentVersion.incrementAndGet();
    try {
      ChainFsOutputStream output = appendToFile(node, path);
      if (output.getLength() == length) {
        return output;
      }
      output.close();
    } catch (LeaseHeldException e) {
      // EBUSY would say that nothing has changed.
    }
    throw new ErrnoException(Errno.EIO, "another writer opened " + path + " after its truncation");
  }

  private ChainFsOutputStream appendToFile(Node node, String path) throws IOException {
    return resolver.requireNode(node, path).appendResumable(path, writerId);
  }

  private static boolean awaitRelease(LeasedWriter writer, long timeoutNanos) {
    CompletableFuture<Boolean> released = writer.released.thenApply(unused -> true);
    return released.completeOnTimeout(false, timeoutNanos, NANOSECONDS).join();
  }

  private static void checkNotExtended(long length, long currentLength) throws ErrnoException {
    if (length > currentLength) {
      throw new ErrnoException(
          Errno.EPERM, "length=%d exceeds the file's length=%d".formatted(length, currentLength));
    }
  }

  /** The file has a writer that this mount must not fence. */
  private static final class WriterActiveException extends IOException {
    private static final long serialVersionUID = 1;

    WriterActiveException(String message) {
      super(message);
    }
  }
}
