package io.chainfs.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes byte ranges for many targets from one loop to another, in order. The ranges of a batch
 * share one buffer, one task and one wake-up. Only the producing loop calls the methods.
 */
final class BatchQueue<T> {
  private static final int MIN_BUFFER_BYTES = 32 << 10;

  /** Lets the consumer start before the producer's iteration ends. */
  private static final int MAX_BATCH_ENTRIES = 32;

  private static final long CONGESTION_BYTES = 8 << 20;

  private final NettyEventLoop producerLoop;
  private final NettyEventLoop consumerLoop;
  private final ByteBufAllocator allocator;
  private final BiConsumer<T, ByteBuf> consumer;
  private final Runnable drainListener;
  private final Runnable submitTask = this::submitBatch;
  private final AtomicLong submittedBytes = new AtomicLong();
  private @Nullable Batch openBatch;

  /** {@code drainListener} runs on the producing loop after congestion has ended. */
  BatchQueue(
      NettyEventLoop producerLoop,
      NettyEventLoop consumerLoop,
      ByteBufAllocator allocator,
      BiConsumer<T, ByteBuf> consumer,
      Runnable drainListener) {
    this.producerLoop = producerLoop;
    this.consumerLoop = consumerLoop;
    this.allocator = allocator;
    this.consumer = consumer;
    this.drainListener = drainListener;
  }

  /** Returns a buffer to which the caller appends exactly {@code byteCount} bytes. */
  ByteBuf addEntry(T target, int byteCount) {
    if (openBatch == null || !openBatch.canAccept(byteCount)) {
      submitBatch();
      openBatch = new Batch(allocator.directBuffer(Math.max(MIN_BUFFER_BYTES, byteCount)));
      producerLoop.scheduleSocketWrite(submitTask, /* urgent= */ false);
    }
    return openBatch.addEntry(target, byteCount);
  }

  /** Makes the entries so far precede any later task for the consuming loop. */
  void submitBatch() {
    Batch batch = openBatch;
    openBatch = null;
    if (batch != null) {
      submittedBytes.addAndGet(batch.buffer.capacity());
      if (!consumerLoop.tryExecute(batch)) {
        batch.buffer.release();
      }
    }
  }

  boolean isCongested() {
    return submittedBytes.get() > CONGESTION_BYTES;
  }

  private final class Batch implements Runnable {
    private final ByteBuf buffer;
    private final List<T> targets = new ArrayList<>(MAX_BATCH_ENTRIES);
    private final int[] offsets = new int[MAX_BATCH_ENTRIES + 1];

    Batch(ByteBuf buffer) {
      this.buffer = buffer;
    }

    boolean canAccept(int byteCount) {
      return targets.size() < MAX_BATCH_ENTRIES && buffer.isWritable(byteCount);
    }

    ByteBuf addEntry(T target, int byteCount) {
      targets.add(target);
      offsets[targets.size()] = buffer.writerIndex() + byteCount;
      return buffer;
    }

    @Override
    public void run() {
      for (int index = 0; index < targets.size(); index++) {
        consumer.accept(targets.get(index), buffer.setIndex(offsets[index], offsets[index + 1]));
      }
      int capacity = buffer.capacity();
      buffer.release();
      long previousBytes = submittedBytes.getAndAdd(-capacity);
      if (previousBytes > CONGESTION_BYTES && previousBytes - capacity <= CONGESTION_BYTES) {
        producerLoop.tryExecute(drainListener);
      }
    }
  }
}
