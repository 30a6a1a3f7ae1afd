package io.chainfs.mount;

import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.LeaseControl;
import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The output stream of an open file. Its first error is the result of every later call, so that no
 * byte follows a gap. Thread-safe; the kernel's inode lock orders writes and truncations.
 */
final class LeasedWriter {
  /** A file that grows faster than this between two write-backs sends its bytes without a flush. */
  private static final long MAX_WRITE_BACK_GROWTH_BYTES = 128 << 10;

  final Node node;

  /** Whether the cluster's feature level lets the close store the time of the last write. */
  final boolean closesWithTime;

  /** Completes when the last descriptor is closed. */
  final CompletableFuture<Void> released = new CompletableFuture<>();

  /** Completes when the lease has ended, or cannot be ended. */
  final CompletableFuture<Void> finished = new CompletableFuture<>();

  /**
   * The stored modification time, if the close must keep it. {@code cp -p} and {@code tar} set the
   * time before they close. A write clears it.
   */
  volatile @Nullable Instant finalModificationTime;

  /** Whether the descriptor may serve only for a lock: it neither appends nor truncates. */
  volatile boolean possibleLockHolder;

  private final LeaseControl control;
  private volatile @Nullable IOException failure;
  private volatile ChainFsOutputStream output;
  private volatile long lastWriteMillis;
  private volatile long durableLength;

  /** The end of the last write that has returned before its bytes were durable. */
  private volatile long acceptedLength;

  /** Whether the stream has bytes. Only then does it have a chain, which reports a lost lease. */
  private volatile boolean written;

  private volatile boolean closing;
  private long lengthAtWriteBack;
  private CompletableFuture<?> writeBackResult = CompletableFuture.completedFuture(null);

  LeasedWriter(
      Node node, ChainFsOutputStream output, LeaseControl control, boolean closesWithTime) {
    this.node = node;
    this.output = output;
    this.control = control;
    this.closesWithTime = closesWithTime;
    durableLength = output.getLength();
    lengthAtWriteBack = durableLength;
  }

  ChainFsOutputStream getOutput() {
    return output;
  }

  long getLength() {
    return output.getLength();
  }

  boolean hasFailed() {
    return findFailure() != null;
  }

  boolean hasUnflushedBytes() {
    return getLength() > durableLength && !hasFailed();
  }

  boolean hasModifiedFile() {
    return lastWriteMillis != 0;
  }

  /**
   * Appends {@code data}, and returns the count of accepted bytes. Only a concurrent close leaves a
   * remainder.
   *
   * @param offset must be the length of the file; null for {@code O_APPEND}
   * @param synchronous whether the caller flushes before it replies
   * @param beforeBlocking runs before any wait
   */
  int writeData(
      @Nullable Long offset, ByteBuffer data, boolean synchronous, Runnable beforeBlocking)
      throws IOException {
    int byteCount = data.remaining();
    boolean firstBufferedWrite = !written && !synchronous;
    if (firstBufferedWrite) {
      beforeBlocking.run();
      checkLeaseAsync().join();
    }
    checkWritable();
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
      // An abort would cancel the close, and discard the bytes of earlier writes.
      if (!closing) {
        throw abort(e);
      }
      if (data.remaining() == byteCount) {
        throw createClosedError();
      }
    }
    written = true;
    recordModification();
    if (firstBufferedWrite && byteCount > control.getInitialCapacity(output)) {
      // A quota or a lack of nodes has limited the first block. Shells ignore an error of close.
      Errnos.awaitResult(flushAsync());
    } else if (!synchronous) {
      acceptedLength = getLength();
    }
    return byteCount - data.remaining();
  }

  void recordModification() {
    finalModificationTime = null;
    lastWriteMillis = System.currentTimeMillis();
  }

  /** Completes once all earlier writes are durable, possibly on the client's event loop. */
  CompletableFuture<?> flushAsync() {
    IOException error = failure;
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
              } else {
                recordFlush(flushed, length);
              }
            });
  }

  /** Like {@link #flushAsync}, but also fails if a stream without bytes has lost its lease. */
  CompletableFuture<?> syncAsync() {
    return written ? flushAsync() : checkLeaseAsync().thenCompose(checked -> flushAsync());
  }

  /** Fails this writer if its lease is lost. Completes normally also if the leader is silent. */
  CompletableFuture<?> checkLeaseAsync() {
    return control.checkLeaseAsync(output).exceptionally(error -> null);
  }

  /** Called periodically by one thread, so that a program without {@code fsync} buffers briefly. */
  void writeBack() {
    long growthBytes = getLength() - lengthAtWriteBack;
    lengthAtWriteBack += growthBytes;
    if (writeBackResult.isDone()
        && hasUnflushedBytes()
        && growthBytes <= MAX_WRITE_BACK_GROWTH_BYTES) {
      writeBackResult = flushAsync();
    }
  }

  /** Ends the lease with all accepted bytes. Later writes fail. */
  CompletableFuture<?> closeAsync() {
    closing = true;
    IOException error = failure;
    if (error != null) {
      return CompletableFuture.failedFuture(error);
    }
    if (closesWithTime) {
      boolean keepTime = finalModificationTime != null || !hasModifiedFile();
      control.setModificationTime(output, keepTime ? null : Instant.ofEpochMilli(lastWriteMillis));
    }
    return output.closeAsync();
  }

  /** Replaces the closed stream after a truncation. */
  synchronized void continueWith(ChainFsOutputStream replacement) {
    output = replacement;
    durableLength = replacement.getLength();
    acceptedLength = 0;
    written = false;
    recordModification();
  }

  /** Fails all later calls, and returns {@code error}. */
  synchronized IOException abort(IOException error) {
    if (failure == null) {
      if (getLength() > durableLength) {
        node.writeErrors.recordError(error, /* reported= */ acceptedLength <= durableLength);
      }
      failure = error;
    }
    output.abort();
    return error;
  }

  void checkWritable() throws IOException {
    IOException error = findFailure();
    if (error != null) {
      throw error;
    }
    if (closing) {
      throw createClosedError();
    }
  }

  /**
   * Adds what the cluster does not know yet. Blocks, because a greater length than the stored one
   * is also that of a fenced writer whose successor has truncated the file.
   *
   * @param leased whether the file had a lease when {@code stored} was read
   */
  Attributes addLocalChanges(Attributes stored, boolean leased) {
    if (leased && getLength() > stored.length() && !hasFailed()) {
      checkLeaseAsync().join();
    }
    if (hasFailed()) {
      return stored;
    }
    return addTimes(stored.withLength(Math.max(stored.length(), leased ? getLength() : 0)));
  }

  /** Returns the attributes without a call, or null if this writer cannot vouch for its lease. */
  @Nullable Attributes findLocalAttributes() {
    return written && !hasFailed() ? addTimes(node.attributes.withLength(getLength())) : null;
  }

  private Attributes addTimes(Attributes stored) {
    Attributes modified =
        hasModifiedFile() ? stored.addModification(Instant.ofEpochMilli(lastWriteMillis)) : stored;
    Instant time = finalModificationTime;
    return time == null ? modified : modified.withModificationTime(time);
  }

  private synchronized void recordFlush(ChainFsOutputStream flushed, long length) {
    if (flushed.equals(output)) {
      durableLength = Math.max(durableLength, length);
    }
  }

  private @Nullable IOException findFailure() {
    IOException streamError = failure == null ? control.findFailure(output) : null;
    if (streamError != null) {
      abort(streamError);
    }
    return failure;
  }

  private ErrnoException createClosedError() {
    return new ErrnoException(Errno.ESTALE, "the mount has closed fileId=" + node.id);
  }
}
