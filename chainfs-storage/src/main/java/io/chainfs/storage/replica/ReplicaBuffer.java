package io.chainfs.storage.replica;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the file of a replica lacks: the bytes after its durable length, and its pending checksums.
 * Appended bytes never change, so other threads may read retained ranges.
 */
final class ReplicaBuffer {
  private static final int MIN_PAGE_BYTES = 1024;
  private static final int MAX_PAGE_BYTES = 32 << 10;

  private final ByteBufAllocator allocator;
  private final ArrayDeque<ByteBuf> segments = new ArrayDeque<>(2);

  /** The last segment, unless that is a retained slice of a caller's buffer. */
  private @Nullable ByteBuf writablePage;

  private int[] pendingChecksums = ReplicaFile.NO_CHECKSUMS;
  private int fileLength;
  private int length;

  ReplicaBuffer(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns the block offset of the first buffered byte, which is a chunk boundary. */
  int getFileLength() {
    return fileLength;
  }

  int getLength() {
    return length;
  }

  /** Returns an array that is never modified. */
  int[] getPendingChecksums() {
    return pendingChecksums;
  }

  void appendCopy(ByteBuf data, int index, int byteCount) {
    for (int copiedBytes = 0; copiedBytes < byteCount; ) {
      int remainingBytes = byteCount - copiedBytes;
      if (writablePage == null || !writablePage.isWritable()) {
        // Pages grow with the buffer, which keeps the unused fraction small.
        int pageBytes = Math.max(2 * remainingBytes - 1, (length - fileLength) / 2);
        pageBytes = Math.max(MIN_PAGE_BYTES, Math.min(MAX_PAGE_BYTES, pageBytes));
        pageBytes = Integer.highestOneBit(pageBytes);
        writablePage = allocator.buffer(pageBytes, pageBytes);
        segments.add(writablePage);
      }
      int stepBytes = Math.min(remainingBytes, writablePage.writableBytes());
      writablePage.writeBytes(data, index + copiedBytes, stepBytes);
      copiedBytes += stepBytes;
      length += stepBytes;
    }
  }

  /** Retains the range, unless it is too short to justify keeping all of {@code data} alive. */
  void appendRetained(ByteBuf data, int index, int byteCount) {
    if (byteCount <= MAX_PAGE_BYTES) {
      appendCopy(data, index, byteCount);
      return;
    }
    segments.add(data.retainedSlice(index, byteCount));
    writablePage = null;
    length += byteCount;
  }

  /** Retains the buffered bytes between two block offsets, which may lie outside the buffer. */
  RetainedRange retainRange(int start, int end) {
    List<ByteBuf> slices = new ArrayList<>();
    int segmentStart = fileLength;
    for (ByteBuf segment : segments) {
      if (segmentStart >= end) {
        break;
      }
      int from = Math.max(start - segmentStart, 0);
      int to = Math.min(end - segmentStart, segment.readableBytes());
      if (from < to) {
        slices.add(segment.retainedSlice(segment.readerIndex() + from, to - from));
      }
      segmentStart += segment.readableBytes();
    }
    return new RetainedRange(Math.max(start, fileLength), slices);
  }

  /** Drops the bytes that the file now holds. In replay, the file may be ahead of the buffer. */
  void advanceFileLength(int newFileLength, int[] newPendingChecksums) {
    int remainingBytes = Math.min(length, newFileLength) - fileLength;
    while (remainingBytes > 0) {
      ByteBuf segment = segments.element();
      int skippedBytes = Math.min(remainingBytes, segment.readableBytes());
      remainingBytes -= skippedBytes;
      if (!segment.skipBytes(skippedBytes).isReadable()) {
        segments.remove().release();
      }
    }
    fileLength = newFileLength;
    length = Math.max(length, newFileLength);
    pendingChecksums = newPendingChecksums;
    if (length - fileLength < CHUNK_BYTES) {
      compactTail();
    }
  }

  /** A partial chunk may stay indefinitely, so it must not keep a large segment alive. */
  private void compactTail() {
    List<ByteBuf> oldSegments = List.copyOf(segments);
    segments.clear();
    writablePage = null;
    length = fileLength;
    for (ByteBuf segment : oldSegments) {
      appendCopy(segment, segment.readerIndex(), segment.readableBytes());
      segment.release();
    }
  }

  /** Drops all buffered bytes. */
  void release() {
    segments.forEach(ByteBuf::release);
    segments.clear();
    writablePage = null;
    length = fileLength;
  }
}
