package io.chainfs.client.internal.write;

import io.chainfs.transport.EventLoop;

/**
 * Tells a bulk stream from a log. A leaky bucket counts the bytes that are written far ahead of the
 * durable length, so a writer that waits for small flushes stays a log at any rate, and so does a
 * slow writer whose backlog grows in a stall.
 */
final class RateClassifier {
  private static final long MIN_BULK_BACKLOG_BYTES = 256 << 10;
  private static final long BUCKET_BYTES = 4 << 20;

  /** The bucket leaks 250 kB/s, and is emptied by eight flushes of a small backlog. */
  private static final long LEAK_NANOS_PER_BYTE = 4000;

  private static final long LEAK_BYTES_PER_FLUSH = BUCKET_BYTES / 8;

  private final EventLoop loop;
  private boolean bulk;
  private boolean flushed;
  private long levelBytes;
  private long leakTimeNanos;

  RateClassifier(EventLoop loop) {
    this.loop = loop;
    leakTimeNanos = loop.nanoTime();
  }

  boolean isBulk() {
    return bulk;
  }

  boolean wasFlushed() {
    return flushed;
  }

  void recordWrite(int byteCount, long backlogBytes) {
    if (backlogBytes < MIN_BULK_BACKLOG_BYTES) {
      return;
    }
    long nowNanos = loop.nanoTime();
    long remainingBytes =
        Math.max(0, levelBytes - (nowNanos - leakTimeNanos) / LEAK_NANOS_PER_BYTE);
    leakTimeNanos = nowNanos;
    levelBytes = flushed ? Math.min(BUCKET_BYTES, remainingBytes + byteCount) : 0;
    bulk |= flushed ? levelBytes == BUCKET_BYTES : backlogBytes >= WriteBuffer.MAX_SEGMENT_BYTES;
  }

  void recordFlush(long backlogBytes) {
    flushed = true;
    if (backlogBytes < MIN_BULK_BACKLOG_BYTES) {
      levelBytes = Math.max(0, levelBytes - LEAK_BYTES_PER_FLUSH);
      bulk &= levelBytes > 0;
    }
  }
}
