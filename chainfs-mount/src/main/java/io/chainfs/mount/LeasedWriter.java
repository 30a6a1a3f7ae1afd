package io.chainfs.mount;

import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The output stream of an open file. Its first error is the result of every later call, so that no
 * byte follows a gap. Thread-safe; the kernel's inode lock orders writes and truncations.
 */
final class LeasedWriter {
  /** A file that grows faster than this between two write-backs sends its bytes without a flush. */
  private static final long MAX_WRITE_BACK_GROWTH_BYTES = 1 << 20;

  final Node node;

  /** Completes when the last descriptor is closed. */
  final CompletableFuture<Void> released = new CompletableFuture<>();

  /** Completes when the lease has ended, or cannot be ended. */
  final CompletableFuture<Void> finished = new CompletableFuture<>();

  /**
   * The modification time that the file must have after its close, which would set the current
   * time. {@code cp -p} and {@code tar} set the time before they close. A write clears it.
   */
  volatile @Nullable Instant finalModificationTime;

  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
  private volatile ChainFsOutputStream output;
  private volatile long lastWriteMillis;
  private volatile long durableLength;
  private long lengthAtWriteBack;

  LeasedWriter(Node node, ChainFsOutputStream output) {
    this.node = node;
    this.output = output;
    durableLength = output.getLength();
  }

  long getLength() {
    return output.getLength();
  }

  boolean hasFailed() {
    return failure.get() != null;
  }

  boolean hasUnflushedBytes() {
    return !hasFailed() && getLength() > durableLength;
  }

  /**
   * Appends all of {@code data}.
   *
   * @param offset must be the length of the file; null for {@code O_APPEND}
   * @param beforeBlocking runs if the window is full
   */
  void writeData(@Nullable Long offset, ByteBuffer data, Runnable beforeBlocking)
      throws IOException {
    checkNotFailed();
    if (offset != null && offset != getLength()) {
      throw new ErrnoException(
          Errno.EOPNOTSUPP,
          "offset=%d is not length=%d; files are written sequentially"
              .formatted(offset, getLength()));
    }
    try {
      output.tryWrite(data);
      if (data.hasRemaining()) {
        beforeBlocking.run();
        output.write(data);
      }
    } catch (IOException e) {
      throw abort(e);
    }
    finalModificationTime = null;
    lastWriteMillis = System.currentTimeMillis();
  }

  /** Completes once all earlier writes are durable, possibly on the client's event loop. */
  CompletableFuture<?> flushAsync() {
    IOException error = failure.get();
    if (error != null) {
      return CompletableFuture.failedFuture(error);
    }
    ChainFsOutputStream flushed = output;
    return flushed
        .flushAsync()
        .whenComplete(
            (length, flushError) -> {
              if (flushError != null) {
                abort(Errnos.unwrapError(flushError));
              } else if (flushed.equals(output)) {
                durableLength = length;
              }
            });
  }

  /** Called periodically, so that a program without {@code fsync} does not buffer forever. */
  synchronized void writeBack() {
    long growthBytes = getLength() - lengthAtWriteBack;
    lengthAtWriteBack += growthBytes;
    if (hasUnflushedBytes() && growthBytes <= MAX_WRITE_BACK_GROWTH_BYTES) {
      flushAsync();
    }
  }

  /** Ends the lease. */
  CompletableFuture<?> closeAsync() {
    IOException error = failure.get();
    return error != null ? CompletableFuture.failedFuture(error) : output.closeAsync();
  }

  /** Ends the lease, but keeps the file's followers waiting for {@link #continueWith}. */
  CompletableFuture<?> suspendAsync() {
    return output.suspendAsync();
  }

  /** Replaces the closed stream after a truncation. */
  void continueWith(ChainFsOutputStream replacement) {
    output = replacement;
    durableLength = replacement.getLength();
    finalModificationTime = null;
    lastWriteMillis = System.currentTimeMillis();
  }

  /** Fails all later calls, and returns {@code error}. */
  IOException abort(IOException error) {
    failure.compareAndSet(null, error);
    output.abort();
    return error;
  }

  void checkNotFailed() throws IOException {
    IOException error = failure.get();
    if (error != null) {
      throw error;
    }
  }

  /**
   * Adds what the cluster does not know yet.
   *
   * @param leased whether the file had a lease when {@code stored} was read
   */
  Attributes addLocalChanges(Attributes stored, boolean leased) {
    if (hasFailed()) {
      return stored;
    }
    Instant time = finalModificationTime;
    if (time == null) {
      time =
          Instant.ofEpochMilli(Math.max(lastWriteMillis, stored.modificationTime().toEpochMilli()));
    }
    return new Attributes(
        stored.inodeNumber(),
        stored.directory(),
        leased ? Math.max(stored.length(), getLength()) : stored.length(),
        stored.mode(),
        stored.deleted(),
        time,
        stored.accessTime());
  }
}
