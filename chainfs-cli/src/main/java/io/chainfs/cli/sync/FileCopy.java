package io.chainfs.cli.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.cli.transfer.Streams;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Appends the bytes of one version of a source file to a copy that is its prefix. One thread at a
 * time may use it.
 */
final class FileCopy {
  private static final int COMPARISON_BYTES = 256 << 10;

  private final FileStatus original;
  private final ChainFsOutputStream output;
  private final SyncReport report;
  private final long startOffset;
  private final long startTruncationCount;
  private final CRC32C checksum = new CRC32C();

  /** {@code startTruncationCount} is that of the verified prefix, unless the prefix is empty. */
  FileCopy(
      FileStatus original,
      ChainFsOutputStream output,
      long startTruncationCount,
      SyncReport report) {
    this.original = original;
    this.output = output;
    this.startTruncationCount = startTruncationCount;
    this.report = report;
    startOffset = output.getLength();
  }

  static ChainFsException createConflictError(String path) {
    return new ChainFsException(ErrorCode.PRECONDITION_FAILED, path + " changed during its sync");
  }

  ChainFsOutputStream getOutput() {
    return output;
  }

  long getOriginalFileId() {
    return original.fileId();
  }

  long getLength() {
    return output.getLength();
  }

  /** Returns whether this still writes {@code copy}, from the same version as {@code current}. */
  boolean isCurrentCopy(FileStatus current, FileStatus copy) {
    return current.fileId() == original.fileId()
        && current.truncationCount() == original.truncationCount()
        && copy.fileId() == output.getFileId()
        && copy.open();
  }

  /** {@code endOffset} must not exceed the replicated length of {@code input}. */
  void copyBytes(ChainFsInputStream input, long endOffset) throws IOException {
    long byteCount = endOffset - getLength();
    if (byteCount > 0) {
      report.addExpectedBytes(byteCount);
      input.seek(getLength());
      Streams.copy(
          input, new CheckedOutputStream(output, checksum), byteCount, report::addCopiedBytes);
      input.releaseBuffers();
      if (getLength() != endOffset) {
        throw createConflictError(original.path());
      }
    }
  }

  /** Like {@link #copyBytes} and a flush, without a thread. */
  CompletableFuture<?> copyBytesAsync(ChainFsInputStream input, int byteCount) {
    ByteBuffer data = ByteBuffer.allocate(byteCount);
    try {
      return input
          .readFullyAsync(getLength(), data)
          .thenCompose(filled -> writeAsync(data.flip()))
          .thenCompose(written -> output.flushAsync());
    } catch (IOException e) {
      return failedFuture(e);
    }
  }

  private CompletableFuture<Void> writeAsync(ByteBuffer data) {
    try {
      int startIndex = data.position();
      int byteCount = output.tryWrite(data);
      checksum.update(data.slice(startIndex, byteCount));
      report.addCopiedBytes(byteCount);
    } catch (IOException e) {
      return failedFuture(e);
    }
    return data.hasRemaining()
        ? output.whenWritable().thenCompose(writable -> writeAsync(data))
        : completedFuture(null);
  }

  /** Has storage nodes read the new bytes of the closed copy, and returns its verified status. */
  FileStatus verifyCopy(ChainFsClient client, String path) throws IOException {
    FileStatus copy = client.getStatus(path, LengthMode.SEALED);
    if (copy.fileId() != output.getFileId()
        || copy.open()
        || copy.length() != getLength()
        || (startOffset > 0 && copy.truncationCount() != startTruncationCount)) {
      throw createConflictError(path);
    }
    if (startOffset < copy.length()) {
      try (ChainFsInputStream input = openVersion(client, copy)) {
        int actual = input.getChecksums(startOffset, copy.length()).crc32c();
        if (actual != (int) checksum.getValue()) {
          throw new IOException(
              "the destination's %s has crc32c=%08x from offset=%d, but the source has %08x"
                  .formatted(path, actual, startOffset, checksum.getValue()));
        }
      }
    }
    return copy;
  }

  /** Compares the first {@code byteCount} bytes of both streams. */
  static boolean hasEqualBytes(ChainFsInputStream first, ChainFsInputStream second, long byteCount)
      throws IOException {
    first.seek(0);
    second.seek(0);
    try {
      for (long offset = 0; offset < byteCount; offset += COMPARISON_BYTES) {
        int length = (int) Math.min(COMPARISON_BYTES, byteCount - offset);
        if (!Arrays.equals(first.readNBytes(length), second.readNBytes(length))) {
          return false;
        }
      }
      return true;
    } finally {
      first.releaseBuffers();
      second.releaseBuffers();
    }
  }

  /**
   * Opens the file of {@code status}, which may have grown since, but has not changed otherwise.
   */
  static ChainFsInputStream openVersion(ChainFsClient client, FileStatus status)
      throws IOException {
    ChainFsInputStream input = client.open(status.path());
    if (input.getFileId() != status.fileId()
        || input.getTruncationCount() != status.truncationCount()) {
      input.close();
      throw createConflictError(status.path());
    }
    return input;
  }
}
