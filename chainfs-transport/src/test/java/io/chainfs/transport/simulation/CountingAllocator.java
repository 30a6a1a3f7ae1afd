package io.chainfs.transport.simulation;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;

/** Allocates only heap buffers, which a crashed process may abandon, and counts unreleased ones. */
public final class CountingAllocator extends AbstractByteBufAllocator {
  private int liveBufferCount;
  private boolean failNextAllocation;

  public void failNextAllocation() {
    failNextAllocation = true;
  }

  public int getLiveBufferCount() {
    return liveBufferCount;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    if (failNextAllocation) {
      failNextAllocation = false;
      throw new OutOfMemoryError("simulated allocation failure");
    }
    liveBufferCount++;
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected void deallocate() {
        liveBufferCount--;
        super.deallocate();
      }
    };
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }
}
