package io.chainfs.client.internal.write;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the write buffers of many clients together. Each stream may hold one small segment
 * regardless, so none waits for another. Thread-safe.
 */
public final class WriteBudget {
  private static final long MAX_DEFAULT_BYTES = 1L << 30;

  private final AtomicLong availableBytes;

  public WriteBudget(long maxBytes) {
    availableBytes = new AtomicLong(maxBytes);
  }

  /** Uses a quarter of the maximum heap size, which is also the default limit of direct memory. */
  public static WriteBudget createDefault() {
    return new WriteBudget(Math.min(MAX_DEFAULT_BYTES, Runtime.getRuntime().maxMemory() / 4));
  }

  boolean hasAvailable(long byteCount) {
    return availableBytes.get() >= byteCount;
  }

  void acquire(long byteCount) {
    availableBytes.addAndGet(-byteCount);
  }

  void release(long byteCount) {
    availableBytes.addAndGet(byteCount);
  }
}
