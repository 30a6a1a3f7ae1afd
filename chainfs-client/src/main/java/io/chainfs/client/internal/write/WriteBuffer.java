package io.chainfs.client.internal.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The unacked bytes of one file, in pooled segments. Application threads append, and the event loop
 * sends and discards. Bytes are not overwritten while a socket has a reference to them.
 */
final class WriteBuffer {
  /** A segment's bytes start at {@code fileOffset}. Only the event loop accesses {@code data}. */
  static final class Segment {
    private final ByteBuf data;
    private long fileOffset;

    private Segment(long fileOffset, ByteBuf data) {
      this.fileOffset = fileOffset;
      this.data = data;
    }

    ByteBuf getData() {
      return data;
    }

    long getFileOffset() {
      return fileOffset;
    }

    long getEndOffset() {
      return fileOffset + data.writerIndex();
    }

    int toIndex(long offset) {
      return (int) (offset - fileOffset);
    }
  }

  /** A packet never spans segments, so this is also the largest payload. */
  static final int MAX_SEGMENT_BYTES = 512 << 10;

  private static final int MIN_SEGMENT_BYTES = 16 << 10;

  private final ByteBufAllocator allocator;
  private final WriteBudget budget;
  private final long windowBytes;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();

  /** The appenders' own view of the last segment, because a ByteBuf is not thread-safe. */
  private ByteBuffer appendView = ByteBuffer.allocate(0);

  private long allocatedBytes;
  private long discardedLength;
  private long length;

  WriteBuffer(
      ByteBufAllocator allocator, WriteBudget budget, long windowBytes, long initialLength) {
    this.allocator = allocator;
    this.budget = budget;
    this.windowBytes = windowBytes;
    discardedLength = initialLength;
    length = initialLength;
    budget.addStream();
  }

  /** Copies as many bytes as fit and returns their count. */
  synchronized int append(ByteBuffer source) {
    int initialPosition = source.position();
    while (source.hasRemaining() && isWritable()) {
      if (!appendView.hasRemaining()) {
        addSegment(source.remaining());
      }
      int byteCount = Math.min(source.remaining(), appendView.remaining());
      appendView.put(appendView.position(), source, source.position(), byteCount);
      appendView.position(appendView.position() + byteCount);
      source.position(source.position() + byteCount);
      length += byteCount;
    }
    return source.position() - initialPosition;
  }

  synchronized long getLength() {
    return length;
  }

  synchronized boolean isWritable() {
    return appendView.hasRemaining()
        || length - discardedLength < MIN_SEGMENT_BYTES
        || (allocatedBytes < windowBytes
            && budget.getAvailableBytes(allocatedBytes) >= MIN_SEGMENT_BYTES);
  }

  /** Returns the segment that holds a byte that was appended and not discarded. */
  synchronized Segment findSegment(long fileOffset) {
    for (Segment segment : segments) {
      if (fileOffset >= segment.getFileOffset() && fileOffset < segment.getEndOffset()) {
        return segment;
      }
    }
    throw new IllegalStateException(
        "fileOffset=%d is outside [%d, %d)".formatted(fileOffset, discardedLength, length));
  }

  synchronized void discardBefore(long fileOffset) {
    discardedLength = fileOffset;
    while (!segments.isEmpty() && segments.getFirst().getEndOffset() <= fileOffset) {
      removeSegment();
    }
    if (fileOffset != length || segments.isEmpty()) {
      return;
    }
    // A log reuses the same few cache lines, and an idle stream keeps no large segment.
    Segment segment = segments.getFirst();
    if (allocatedBytes == MIN_SEGMENT_BYTES && segment.data.refCnt() == 1) {
      segment.fileOffset = length;
      appendView.clear();
    } else {
      appendView.position(appendView.limit());
      removeSegment();
    }
  }

  /** Releases all segments. No append may follow. */
  synchronized void release() {
    appendView = ByteBuffer.allocate(0);
    discardBefore(Long.MAX_VALUE);
    budget.removeStream();
  }

  private void removeSegment() {
    ByteBuf data = segments.removeFirst().data;
    addAllocatedBytes(-data.writerIndex());
    data.release();
  }

  private void addAllocatedBytes(long byteCount) {
    budget.updateUsage(allocatedBytes, allocatedBytes + byteCount);
    allocatedBytes += byteCount;
  }

  /**
   * Segments grow with the backlog, so a log holds little memory and a stream has large packets.
   */
  private void addSegment(int pendingBytes) {
    long backlogBytes = Math.min(length - discardedLength + pendingBytes, windowBytes / 2);
    long limitBytes = Math.min(MAX_SEGMENT_BYTES, budget.getAvailableBytes(allocatedBytes));
    int capacity =
        Integer.highestOneBit(
            (int) Math.max(MIN_SEGMENT_BYTES, Math.min(limitBytes, backlogBytes)));
    ByteBuf data = allocator.ioBuffer(capacity, capacity).writerIndex(capacity);
    addAllocatedBytes(capacity);
    appendView = data.nioBuffer(0, capacity);
    segments.addLast(new Segment(length, data));
  }
}
