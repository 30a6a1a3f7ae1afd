package io.chainfs.client.internal.write;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides the memory for write buffers among the streams of many clients. Every open stream owns an
 * equal part of a quarter, so one that starts late does not wait for the others to drain. The rest
 * is shared equally by the streams that have a backlog. Thread-safe.
 */
public final class WriteBudget {
  private static final long MAX_DEFAULT_BYTES = 1L << 30;

  /** A stream that holds more than this has a backlog. */
  private static final long BACKLOG_BYTES = 32 << 10;

  private final long reservedBytes;
  private final long sharedBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger streamCount = new AtomicInteger();
  private final AtomicInteger backloggedCount = new AtomicInteger();

  public WriteBudget(long maxBytes) {
    reservedBytes = maxBytes / 4;
    sharedBytes = maxBytes - reservedBytes;
  }

  /** Uses a quarter of the maximum heap size, which is also the default limit of direct memory. */
  public static WriteBudget createDefault() {
    return new WriteBudget(Math.min(MAX_DEFAULT_BYTES, Runtime.getRuntime().maxMemory() / 4));
  }

  void addStream() {
    streamCount.incrementAndGet();
  }

  void removeStream() {
    streamCount.decrementAndGet();
  }

  /** Returns how much a stream that holds {@code heldBytes} may add; possibly a negative value. */
  long getAvailableBytes(long heldBytes) {
    long ownBytes = reservedBytes / Math.max(1, streamCount.get());
    long shareBytes = sharedBytes / Math.max(1, backloggedCount.get());
    return Math.max(
        ownBytes - heldBytes, Math.min(shareBytes - heldBytes, sharedBytes - usedBytes.get()));
  }

  void updateUsage(long previousHeldBytes, long heldBytes) {
    usedBytes.addAndGet(heldBytes - previousHeldBytes);
    if ((previousHeldBytes > BACKLOG_BYTES) != (heldBytes > BACKLOG_BYTES)) {
      backloggedCount.addAndGet(heldBytes > BACKLOG_BYTES ? 1 : -1);
    }
  }
}
