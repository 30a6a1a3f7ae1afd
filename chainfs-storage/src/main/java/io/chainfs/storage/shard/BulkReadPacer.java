package io.chainfs.storage.shard;

import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Leaves a shard's time to its flushes. Cached bulk reads are limited only by the processor, so
 * their rate falls as the shard's packet rate rises. See journal/node-shards.md.
 */
final class BulkReadPacer {
  private static final int MIN_BULK_READ_BYTES = 128 << 10;

  /** The rate of bulk reads at one packet per second: 2 GB/s at 2,000, and 80 MB/s at 50,000. */
  private static final double RATE_PRODUCT = 4e12;

  private static final long MIN_SAMPLE_NANOS = Duration.ofMillis(100).toNanos();

  /** Beyond this, delayed reads would be repeated on other replicas. */
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final LongSupplier totalPacketCount;
  private long sampleStartNanos;
  private long sampleStartPacketCount;
  private double packetsPerSecond;
  private long nextReadNanos;

  BulkReadPacer(EventLoop loop, LongSupplier totalPacketCount) {
    this.loop = loop;
    this.totalPacketCount = totalPacketCount;
    sampleStartNanos = loop.nanoTime();
    nextReadNanos = sampleStartNanos;
  }

  /** Returns how long a read of {@code byteCount} bytes waits. */
  Duration reserveDelay(int byteCount) {
    if (byteCount < MIN_BULK_READ_BYTES) {
      return Duration.ZERO;
    }
    long nowNanos = loop.nanoTime();
    if (nowNanos - sampleStartNanos >= MIN_SAMPLE_NANOS) {
      long packetCount = totalPacketCount.getAsLong();
      packetsPerSecond =
          (packetCount - sampleStartPacketCount) * 1e9 / (nowNanos - sampleStartNanos);
      sampleStartPacketCount = packetCount;
      sampleStartNanos = nowNanos;
    }
    long delayNanos = Math.min(MAX_DELAY_NANOS, Math.max(0, nextReadNanos - nowNanos));
    nextReadNanos =
        nowNanos + delayNanos + (long) (byteCount * packetsPerSecond / RATE_PRODUCT * 1e9);
    return Duration.ofNanos(delayNanos);
  }
}
