package io.chainfs.client.internal.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The unacked bytes of one file, in pooled segments. Application threads append, and the event loop
 * sends and discards. Bytes are never overwritten, so a socket may keep a reference to them.
 */
final class WriteBuffer {
  /** A segment's bytes start at {@code fileOffset}. Only the event loop accesses {@code data}. */
  record Segment(long fileOffset, ByteBuf data) {
    long getEndOffset() {
      return fileOffset + data.writerIndex();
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
        || (allocatedBytes < windowBytes && budget.hasAvailable(MIN_SEGMENT_BYTES));
  }

  /** Returns the segment that holds a byte that was appended and not discarded. */
  synchronized Segment findSegment(long fileOffset) {
    for (Segment segment : segments) {
      if (fileOffset >= segment.fileOffset() && fileOffset < segment.getEndOffset()) {
        return segment;
      }
    }
    throw new IllegalStateException(
        "fileOffset=%d is outside [%d, %d)".formatted(fileOffset, discardedLength, length));
  }

  synchronized void discardBefore(long fileOffset) {
    discardedLength = fileOffset;
    while (!segments.isEmpty() && segments.getFirst().getEndOffset() <= fileOffset) {
      ByteBuf data = segments.removeFirst().data();
      allocatedBytes -= data.writerIndex();
      budget.release(data.writerIndex());
      data.release();
    }
  }

  /** Releases all segments. No append may follow. */
  synchronized void release() {
    appendView = ByteBuffer.allocate(0);
    discardBefore(Long.MAX_VALUE);
  }

  /**
   * Segments grow with the backlog, so a log holds little memory and a stream has large packets.
   */
  private void addSegment(int pendingBytes) {
    long backlogBytes = Math.min(length - discardedLength + pendingBytes, windowBytes / 2);
    int capacity =
        (int)
            Math.max(
                MIN_SEGMENT_BYTES, Math.min(MAX_SEGMENT_BYTES, Long.highestOneBit(backlogBytes)));
    if (!budget.hasAvailable(capacity)) {
      capacity = MIN_SEGMENT_BYTES;
    }
    ByteBuf data = allocator.ioBuffer(capacity, capacity).writerIndex(capacity);
    budget.acquire(capacity);
    allocatedBytes += capacity;
    appendView = data.nioBuffer(0, capacity);
    segments.addLast(new Segment(length, data));
  }
}
