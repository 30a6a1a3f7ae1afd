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

  /** While set, only the appender may change {@code appendView} or free the last segment. */
  private boolean appending;

  private boolean released;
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

  /**
   * Copies as many bytes as fit and returns their count. One thread appends at a time. It allocates
   * and copies outside the monitor, for which the event loop would otherwise wait.
   */
  int append(ByteBuffer source) {
    if (!source.hasRemaining() || !startAppend()) {
      return 0;
    }
    int initialPosition = source.position();
    try {
      while (source.hasRemaining() && (appendView.hasRemaining() || tryAddSegment(source))) {
        int byteCount = Math.min(source.remaining(), appendView.remaining());
        appendView.put(appendView.position(), source, source.position(), byteCount);
        source.position(source.position() + byteCount);
        addLength(byteCount);
      }
    } finally {
      finishAppend();
    }
    return source.position() - initialPosition;
  }

  private synchronized boolean startAppend() {
    appending = !released;
    return appending;
  }

  private synchronized void addLength(int byteCount) {
    appendView.position(appendView.position() + byteCount);
    length += byteCount;
  }

  private synchronized void finishAppend() {
    appending = false;
    if (released) {
      release();
    }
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
    if (fileOffset != length || segments.isEmpty() || appending) {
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

  /** Releases all segments, at the end of the running append if there is one. */
  synchronized void release() {
    released = true;
    if (appending) {
      return;
    }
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

  private boolean tryAddSegment(ByteBuffer source) {
    int capacity = chooseSegmentBytes(source.remaining());
    if (capacity > 0) {
      addSegment(allocator.ioBuffer(capacity, capacity).writerIndex(capacity));
    }
    return capacity > 0;
  }

  /**
   * Segments grow with the backlog, so a log holds little memory and a stream has large packets.
   * Returns 0 if the window is full.
   */
  private synchronized int chooseSegmentBytes(int pendingBytes) {
    long backlogBytes = Math.min(length - discardedLength + pendingBytes, windowBytes / 2);
    long limitBytes = Math.min(MAX_SEGMENT_BYTES, budget.getAvailableBytes(allocatedBytes));
    return isWritable()
        ? Integer.highestOneBit(
            (int) Math.max(MIN_SEGMENT_BYTES, Math.min(limitBytes, backlogBytes)))
        : 0;
  }

  private synchronized void addSegment(ByteBuf data) {
    addAllocatedBytes(data.writerIndex());
    appendView = data.nioBuffer(0, data.writerIndex());
    segments.addLast(new Segment(length, data));
  }
}
