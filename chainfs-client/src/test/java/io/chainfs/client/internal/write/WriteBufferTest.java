package io.chainfs.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
  private static final int BUDGET_BYTES = 16 << 20;
  private static final int STREAM_COUNT = 16;

  private final WriteBudget budget = new WriteBudget(BUDGET_BYTES);
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
  private final List<WriteBuffer> buffers =
      Stream.generate(() -> new WriteBuffer(allocator, budget, 32 << 20, 0))
          .limit(STREAM_COUNT)
          .toList();
  private final ByteBuffer source = ByteBuffer.allocate(BUDGET_BYTES);

  @AfterEach
  void releaseBuffers() {
    buffers.forEach(WriteBuffer::release);
  }

  @Test
  void lateStreamsGetTheirReservedPartAtOnceAndAnEqualShareAfterOneRound() {
    List<Integer> firstRound = buffers.stream().map(this::refillBuffer).toList();
    assertThat(firstRound).allMatch(byteCount -> byteCount >= BUDGET_BYTES / 4 / STREAM_COUNT);
    assertThat(allocator.metric().usedDirectMemory()).isLessThanOrEqualTo(BUDGET_BYTES);

    assertThat(buffers).map(this::refillBuffer).containsOnly(BUDGET_BYTES * 3 / 4 / STREAM_COUNT);
  }

  @Test
  void idleStreamReleasesItsLargeSegment() {
    WriteBuffer buffer = buffers.get(0);
    buffer.append(source.limit(600_000));

    buffer.discardBefore(600_000);

    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  @Test
  void ackedBytesAreNotOverwrittenWhileASocketHoldsThem() {
    WriteBuffer buffer = buffers.get(0);
    buffer.append(ByteBuffer.wrap(new byte[] {1}));
    ByteBuf queuedPayload = buffer.findSegment(0).getData().retainedSlice(0, 1);

    buffer.discardBefore(1);
    buffer.append(ByteBuffer.wrap(new byte[] {2}));

    assertThat(queuedPayload.getByte(0)).isOne();
    queuedPayload.release();
  }

  private int refillBuffer(WriteBuffer buffer) {
    buffer.discardBefore(buffer.getLength());
    return buffer.append(source.clear());
  }
}
