package io.chainfs.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;

/**
 * The output buffers of one loop. Small ones are reused last in, first out, so they stay in the
 * processor's cache; the allocator rotates through hundreds of them.
 */
final class OutputBufferPool {
  private static final int SMALL_BUFFER_BYTES = 1024;
  private static final int MAX_SPARE_COUNT = 256;

  private final ByteBufAllocator allocator;
  private final ArrayDeque<ByteBuf> spareBuffers = new ArrayDeque<>();

  OutputBufferPool(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns an empty direct buffer, which the caller either recycles or releases. */
  ByteBuf acquire(int minCapacity) {
    return minCapacity <= SMALL_BUFFER_BYTES && !spareBuffers.isEmpty()
        ? spareBuffers.pop()
        : allocator.directBuffer(Math.max(minCapacity, SMALL_BUFFER_BYTES));
  }

  /** Takes the only reference to an acquired buffer. */
  void recycle(ByteBuf buffer) {
    if (buffer.capacity() == SMALL_BUFFER_BYTES && spareBuffers.size() < MAX_SPARE_COUNT) {
      spareBuffers.push(buffer.clear());
    } else {
      buffer.release();
    }
  }

  void release() {
    spareBuffers.forEach(ByteBuf::release);
    spareBuffers.clear();
  }
}
