package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BufferAllocatorTest {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final long MAX_CACHED_BYTES = 4 << 20;

  private final Queue<Runnable> trimTasks = new ArrayDeque<>();
  private final BufferAllocator allocator =
      new BufferAllocator(1, MAX_CACHED_BYTES, trimTasks::add);

  @AfterEach
  void clearCache() {
    allocator.clearCache();
  }

  @Test
  void bufferIsReusedOnlyAfterItsLastSliceIsReleased() {
    ByteBuf first = allocateBuffer().writeLong(1);
    ByteBuf slice = first.retainedSlice();
    first.release();
    ByteBuf second = allocateBuffer().writeLong(2);
    assertThat(slice.getLong(0)).isEqualTo(1);

    slice.release();
    ByteBuf third = allocateBuffer();
    assertThat(third.getLong(0)).isEqualTo(1);
    assertThat(third.writableBytes()).isEqualTo(BUFFER_BYTES);
    second.release();
    third.release();
  }

  @Test
  void allocationsBeyondTheLimitAreNotCached() {
    List<ByteBuf> buffers = Stream.generate(this::allocateBuffer).limit(8).toList();
    assertThat(allocator.getCachedBytes()).isBetween(MAX_CACHED_BYTES / 2, MAX_CACHED_BYTES);
    buffers.forEach(ByteBuf::release);
  }

  @Test
  void idleCacheEmptiesWithoutFreeingBuffersInUse() {
    ByteBuf retained = allocateBuffer().writeLong(1);
    allocateBuffer().release();
    trimTasks.remove().run();
    trimTasks.remove().run();

    assertThat(allocator.getCachedBytes()).isZero();
    assertThat(trimTasks).isEmpty();
    assertThat(retained.readLong()).isEqualTo(1);
    assertThat(retained.release()).isTrue();
  }

  private ByteBuf allocateBuffer() {
    return allocator.directBuffer(BUFFER_BYTES, BUFFER_BYTES);
  }
}
