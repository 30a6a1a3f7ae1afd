package io.chainfs.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** The buffer into which one thread reads all its sockets, so an idle connection holds none. */
final class SharedReadBuffer {
  static final int CAPACITY_BYTES = 128 << 10;
  private static final int MIN_READ_BYTES = 32 << 10;

  private final ByteBufAllocator allocator;
  private @Nullable ByteBuf buffer;

  SharedReadBuffer(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns a retained buffer with no readable bytes. Retained slices are never overwritten. */
  ByteBuf acquire() {
    if (buffer != null && buffer.refCnt() == 1) {
      buffer.clear();
    } else if (buffer != null && buffer.isWritable(MIN_READ_BYTES)) {
      buffer.readerIndex(buffer.writerIndex());
    } else {
      release();
      buffer = allocator.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES);
    }
    return buffer.retain();
  }

  void release() {
    // Freeing a pooled buffer allocates, so it can fail after the last reference is gone.
    ByteBuf released = buffer;
    buffer = null;
    if (released != null) {
      released.release();
    }
  }
}
