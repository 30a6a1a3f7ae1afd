package io.chainfs.gateway.support;

import io.chainfs.config.ConfigurationException;
import io.netty.util.internal.PlatformDependent;

/**
 * The limits that keep a gateway within its memory. The heap and direct memory each hold {@code
 * memoryBytes}, of which the Java client's budgets take three eighths of the direct memory.
 */
public record GatewayLimits(long memoryBytes, boolean tls) {
  /** The size of the buffers that every stream or request may hold. */
  public static final int BUFFER_BYTES = 32 << 10;

  public static final int LARGE_BUFFER_BYTES = 256 << 10;

  private static final long MIN_MEMORY_BYTES = 60 << 20;

  /** Above this, the client's budgets and the connection count no longer grow. */
  private static final long MAX_MEMORY_BYTES = 4L << 30;

  private static final int MAX_CONNECTION_COUNT = 16_384;

  /** Throws {@link ConfigurationException} if the JVM has too little memory. */
  public static GatewayLimits createForRuntime(boolean tls) {
    long memoryBytes = Math.min(MAX_MEMORY_BYTES, Runtime.getRuntime().maxMemory());
    if (memoryBytes < MIN_MEMORY_BYTES) {
      throw new ConfigurationException(
          "heapBytes=%d is too small for a gateway; use at least -Xmx64m".formatted(memoryBytes));
    }
    if (PlatformDependent.maxDirectMemory() < memoryBytes) {
      throw new ConfigurationException(
          "MaxDirectMemorySize=%d is below the %d bytes that a gateway with this heap needs; raise it or lower -Xmx"
              .formatted(PlatformDependent.maxDirectMemory(), memoryBytes));
    }
    return new GatewayLimits(memoryBytes, tls);
  }

  /** A connection takes up to 64 KiB of half the heap. */
  public int getConnectionCount() {
    return (int) Math.min(MAX_CONNECTION_COUNT, memoryBytes / (128 << 10));
  }

  /**
   * Streams and running requests together. Each holds two buffers, and with TLS three records. The
   * remaining connections let the gateway refuse others promptly.
   */
  public int getTransferCount() {
    return (int)
        Math.min(getConnectionCount() * 3L / 4, memoryBytes / (tls ? 256 << 10 : 128 << 10));
  }

  /** Leaves half of the transfers to streams. */
  public int getRequestCount() {
    return getTransferCount() / 2;
  }

  /** Each holds up to 8 MiB that it has read ahead, as much that it is sending, and its files. */
  public int getDirectoryFollowerCount() {
    return (int) Math.max(1, memoryBytes / (64 << 20));
  }

  /** The requests that may build a page of a listing at once, and likewise a content summary. */
  public int getListingCount() {
    return (int) (memoryBytes / (16 << 20));
  }

  /** The heap for encoded pages that wait for their clients. */
  public int getUnsentPageBytes() {
    return (int) (memoryBytes / 8);
  }

  public int getLargeBufferCount() {
    return (int) (memoryBytes / 16 / LARGE_BUFFER_BYTES);
  }

  public long getPooledBufferBytes() {
    return memoryBytes / 32;
  }

  /** The heap for request headers beyond a connection's own allowance. */
  public int getLargeHeaderBytes() {
    return (int) (memoryBytes / 8);
  }
}
