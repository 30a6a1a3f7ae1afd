package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.FileHandle;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Reads an open file by its ID, across appends, renames, truncations and its move to the trash.
 * Thread-safe.
 */
final class ContentReader {
  private static final long CHECK_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Limits.TRUNCATION_CHECK_INTERVAL_MILLIS);

  private record Check(long startNanos, CompletableFuture<?> result) {}

  private interface StreamCall<T> {
    T run(ChainFsInputStream stream) throws IOException;
  }

  private final ChainFsClient client;
  private final Node node;

  /** Reads share it, and the replacement of the stream excludes them. */
  private final ReadWriteLock streamLock = new ReentrantReadWriteLock();

  private final Lock positionLock = new ReentrantLock();
  private @Nullable ChainFsInputStream input;

  /** Signed after the first open, so that later ones also find the file in the trash. */
  private FileHandle handle;

  /** The {@link Node#contentVersion} up to which the stream has checked for truncations. */
  private volatile long checkedVersion;

  /**
   * The start of the last successful check. The cluster delays truncations until it has expired.
   */
  private volatile long checkNanos;

  private volatile Check lastCheck = new Check(0, CompletableFuture.completedFuture(null));

  /** A read that continues the previous one uses the stream's position, and so its read-ahead. */
  private volatile long nextOffset;

  ContentReader(ChainFsClient client, Node node, String path) {
    handle = new FileHandle(node.id, path).withTrashAccess();
    this.client = client;
    this.node = node;
  }

  /** Fails without read permission. */
  void openStream() throws IOException {
    try {
      replaceStream(null);
    } catch (PathNotFoundException e) {
      // The file was removed after its lookup, so the open may still get it.
      FileHandle signedHandle = node.readerHandle;
      if (signedHandle == null) {
        throw e;
      }
      handle = signedHandle;
      replaceStream(null);
    }
  }

  /** Requires {@link #openStream}, and must precede the first read. */
  DeletionGuard.Version getVersion() {
    ChainFsInputStream stream = Objects.requireNonNull(input);
    return new DeletionGuard.Version(stream.getLength(), stream.getTruncationCount());
  }

  /** Returns whether the file has a writer. Otherwise the next read has its present content. */
  boolean hasWriter() throws IOException {
    return callStream(
        stream -> {
          stream.refreshLength();
          return stream.isWriterUnfinished();
        });
  }

  /** Fills {@code target}, unless the file ends first: programs take a short read for the end. */
  void readData(long offset, ByteBuffer target) throws IOException {
    callStream(
        stream -> {
          readFromStream(stream, offset, target.clear());
          return target;
        });
  }

  private <T> T callStream(StreamCall<T> call) throws IOException {
    while (true) {
      ChainFsInputStream stream = null;
      streamLock.readLock().lock();
      try {
        stream = input;
        if (stream != null) {
          return call.run(stream);
        }
      } catch (ChainFsException e) {
        // After other errors, a new stream could continue discarded bytes with a later writer's.
        if (e.getCode() != ErrorCode.FILE_TRUNCATED) {
          throw e;
        }
      } finally {
        streamLock.readLock().unlock();
      }
      replaceStream(stream);
    }
  }

  void close() {
    streamLock.writeLock().lock();
    try {
      if (input != null) {
        input.close();
        input = null;
      }
    } finally {
      streamLock.writeLock().unlock();
    }
  }

  private void replaceStream(@Nullable ChainFsInputStream previous) throws IOException {
    streamLock.writeLock().lock();
    try {
      if (Objects.equals(input, previous)) {
        close();
        checkedVersion = node.contentVersion.get();
        checkNanos = System.nanoTime();
        input = client.open(handle);
        handle = input.getHandle();
        node.readerHandle = handle;
      }
    } finally {
      streamLock.writeLock().unlock();
    }
  }

  /** Starts the next check early, so that a sequential reader never waits for it. */
  private void renewCheck(ChainFsInputStream stream, long nowNanos) throws IOException {
    long ageNanos = nowNanos - checkNanos;
    if (ageNanos <= CHECK_INTERVAL_NANOS / 2) {
      return;
    }
    Check check = lastCheck;
    if (check.result().isDone() || nowNanos - check.startNanos() > CHECK_INTERVAL_NANOS) {
      check =
          new Check(nowNanos, stream.checkNotTruncatedAsync().thenRun(() -> checkNanos = nowNanos));
      lastCheck = check;
    }
    if (ageNanos > CHECK_INTERVAL_NANOS) {
      Errnos.awaitResult(check.result());
    }
  }

  private void readFromStream(ChainFsInputStream stream, long offset, ByteBuffer target)
      throws IOException {
    long version = node.contentVersion.get();
    long startNanos = System.nanoTime();
    if (version != checkedVersion || target.remaining() > stream.getLength() - offset) {
      // A local program expects to read what another has written, even without fsync.
      LeasedWriter writer = node.writer;
      if (writer != null && writer.hasUnflushedBytes()) {
        writer.flushAsync().exceptionally(error -> null).join();
      }
      stream.refreshLength();
      checkedVersion = version;
      checkNanos = startNanos;
    } else {
      renewCheck(stream, startNanos);
    }
    if (offset >= stream.getLength()) {
      return;
    }
    target.limit((int) Math.min(target.limit(), stream.getLength() - offset));
    if (offset == nextOffset && positionLock.tryLock()) {
      try {
        stream.seek(offset);
        int byteCount = 0;
        while (target.hasRemaining() && byteCount >= 0) {
          byteCount = stream.read(target);
        }
      } finally {
        positionLock.unlock();
      }
    } else {
      stream.read(offset, target);
    }
    nextOffset = offset + target.position();
  }
}
