package io.chainfs.transport.netty;

import io.chainfs.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Netty's pool, with a cache for the packets and read responses of bulk transfers. Netty frees a
 * chunk once it is empty, so a stream would keep mapping and zeroing chunks, under an arena lock
 * that flushes need too. See journal/bulk-streams.md. Thread-safe.
 */
final class BufferAllocator extends PooledByteBufAllocator {
  private static final int PAGE_BYTES = 8192;

  /** The pool grows in chunks of 4 MiB, and does not keep larger buffers. */
  private static final int CHUNK_ORDER = 9;

  private static final int MAX_UNCACHED_PAYLOAD_BYTES = 256 << 10;
  private static final int HEADER_ALLOWANCE_BYTES = 16 << 10;

  /** The cache owns one reference, so a buffer with no other reference is free. */
  private static final class CacheEntry {
    private final ByteBuf buffer;
    private boolean usedSinceTrim = true;

    CacheEntry(ByteBuf buffer) {
      this.buffer = buffer;
    }
  }

  private final long maxCachedBytes;
  private final Executor trimScheduler;
  private final List<CacheEntry> entries = new ArrayList<>();
  private long cachedBytes;
  private boolean trimScheduled;

  /**
   * @param trimScheduler runs a task after the time for which an unused buffer stays cached
   */
  BufferAllocator(int arenaCount, long maxCachedBytes, Executor trimScheduler) {
    super(
        /* preferDirect= */ true,
        /* nHeapArena= */ 1,
        /* nDirectArena= */ arenaCount,
        PAGE_BYTES,
        CHUNK_ORDER,
        defaultSmallCacheSize(),
        defaultNormalCacheSize(),
        /* useCacheForAllThreads= */ false);
    this.maxCachedBytes = maxCachedBytes;
    this.trimScheduler = trimScheduler;
  }

  @Override
  protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
    ByteBuf buffer = null;
    int payloadBytes = capacity - HEADER_ALLOWANCE_BYTES;
    if (capacity == maxCapacity
        && payloadBytes > MAX_UNCACHED_PAYLOAD_BYTES
        && payloadBytes <= Limits.MAX_READ_BYTES) {
      int bufferBytes = 2 * Integer.highestOneBit(payloadBytes - 1) + HEADER_ALLOWANCE_BYTES;
      buffer = retainFreeBuffer(bufferBytes);
      if (buffer == null && getCachedBytes() + bufferBytes <= maxCachedBytes) {
        buffer = Unpooled.directBuffer(bufferBytes, bufferBytes);
        addEntry(new CacheEntry(buffer.retain()));
      }
    }
    return buffer == null
        ? super.newDirectBuffer(capacity, maxCapacity)
        : buffer.slice(0, capacity).clear();
  }

  /** May exceed {@code maxCachedBytes} by one buffer per concurrent allocation. */
  synchronized long getCachedBytes() {
    return cachedBytes;
  }

  /** A buffer that is still in use is freed by its last user. */
  void clearCache() {
    removeEntries(entry -> true).forEach(ByteBuf::release);
  }

  /** Prefers the first entries, so that the surplus after a burst stays unused and is trimmed. */
  private synchronized @Nullable ByteBuf retainFreeBuffer(int bufferBytes) {
    for (CacheEntry entry : entries) {
      if (entry.buffer.capacity() == bufferBytes && entry.buffer.refCnt() == 1) {
        entry.usedSinceTrim = true;
        return entry.buffer.retain();
      }
    }
    return null;
  }

  private synchronized void addEntry(CacheEntry entry) {
    entries.add(entry);
    cachedBytes += entry.buffer.capacity();
    scheduleTrim();
  }

  private synchronized void scheduleTrim() {
    if (!trimScheduled && !entries.isEmpty()) {
      trimScheduled = true;
      trimScheduler.execute(this::trimCache);
    }
  }

  private void trimCache() {
    removeEntries(entry -> !entry.usedSinceTrim).forEach(ByteBuf::release);
    synchronized (this) {
      entries.forEach(entry -> entry.usedSinceTrim = false);
      trimScheduled = false;
      scheduleTrim();
    }
  }

  /** Returns the buffers, so that the caller unmaps them outside the monitor. */
  private synchronized List<ByteBuf> removeEntries(Predicate<CacheEntry> filter) {
    List<ByteBuf> buffers = entries.stream().filter(filter).map(entry -> entry.buffer).toList();
    entries.removeIf(filter);
    cachedBytes -= buffers.stream().mapToLong(ByteBuf::capacity).sum();
    return buffers;
  }
}
