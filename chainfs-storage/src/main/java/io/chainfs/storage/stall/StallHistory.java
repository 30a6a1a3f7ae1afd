package io.chainfs.storage.stall;

import io.chainfs.protocol.message.ShardStalls;
import io.chainfs.protocol.message.Stall;
import java.time.Duration;

/** The latest intervals in which a shard delayed flushes. Recording does not allocate. */
public final class StallHistory {
  private static final long MIN_DURATION_NANOS = Duration.ofMillis(2).toNanos();

  /** Two seconds of uninterrupted shortest stalls. */
  private static final int CAPACITY = 1024;

  private static final int FIELD_COUNT = 4;

  /** A ring of cause, block ID, start and end. */
  private long[] fields = {};

  private long stallCount;

  /** Ignores a short stall. A {@code blockId} of 0 stands for all blocks of the shard. */
  public void recordStall(Stall.Cause cause, long blockId, long startNanos, long endNanos) {
    if (endNanos - startNanos < MIN_DURATION_NANOS) {
      return;
    }
    if (fields.length == 0) {
      fields = new long[CAPACITY * FIELD_COUNT];
    }
    int index = getFieldIndex(stallCount++);
    fields[index] = cause.getNumber();
    fields[index + 1] = blockId;
    fields[index + 2] = startNanos;
    fields[index + 3] = endNanos;
  }

  /** Returns the stalls that ended at {@code minEndNanos} or later. */
  public ShardStalls listStalls(long minEndNanos) {
    ShardStalls.Builder stalls = ShardStalls.newBuilder();
    for (long number = Math.max(0, stallCount - CAPACITY); number < stallCount; number++) {
      int index = getFieldIndex(number);
      if (fields[index + 3] - minEndNanos >= 0) {
        stalls.addStalls(
            Stall.newBuilder()
                .setCauseValue((int) fields[index])
                .setBlockId(fields[index + 1])
                .setStartNanos(fields[index + 2])
                .setEndNanos(fields[index + 3]));
      }
    }
    return stalls.build();
  }

  private static int getFieldIndex(long stallNumber) {
    return (int) (stallNumber % CAPACITY) * FIELD_COUNT;
  }
}
