package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import org.junit.jupiter.api.Test;

class SharedReadBufferTest {
  @Test
  void failedReleaseLeavesNoFreedBufferInUse() {
    SharedReadBuffer shared = new SharedReadBuffer(new FailingAllocator());
    shared.acquire().release();

    assertThatThrownBy(shared::release).isInstanceOf(OutOfMemoryError.class);

    assertThat(shared.acquire().refCnt()).isEqualTo(2);
  }

  private static final class FailingAllocator extends AbstractByteBufAllocator {
    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
      return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
        @Override
        protected void deallocate() {
          throw new OutOfMemoryError("in the pool");
        }
      };
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
      return newHeapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }
}
