package io.chainfs.client.internal.write;

import io.chainfs.transport.EventLoop;

/**
 * Tells a bulk stream from a log. A leaky bucket counts the bytes that are acked while many more
 * wait. So a writer that waits for small flushes stays a log at any rate, and so does one whose
 * backlog comes from a stall or from overload, where a file sync for each log would reduce goodput.
 */
final class RateClassifier {
  private static final long MIN_BULK_BACKLOG_BYTES = 256 << 10;
  private static final long BUCKET_BYTES = 3 << 20;

  /** The bucket leaks 2 MB/s, and is emptied by eight flushes of a small backlog. */
  private static final long LEAK_NANOS_PER_BYTE = 500;

  private static final long LEAK_BYTES_PER_FLUSH = BUCKET_BYTES / 8;

  private final EventLoop loop;
  private boolean bulk;
  private boolean flushed;
  private long levelBytes;
  private long leakTimeNanos;

  /** The part of the last write for which the buffer had no space. */
  private long unbufferedBytes;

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

  void recordWrite(long unackedBytes, long remainingBytes) {
    unbufferedBytes = remainingBytes;
    bulk |= !flushed && unackedBytes + remainingBytes >= WriteBuffer.MAX_SEGMENT_BYTES;
  }

  /** {@code unackedBytes} includes the {@code byteCount} bytes that have become durable. */
  void recordAck(long byteCount, long unackedBytes) {
    if (!flushed || unackedBytes + unbufferedBytes < MIN_BULK_BACKLOG_BYTES) {
      return;
    }
    long nowNanos = loop.nanoTime();
    long remainingBytes =
        Math.max(0, levelBytes - (nowNanos - leakTimeNanos) / LEAK_NANOS_PER_BYTE);
    leakTimeNanos = nowNanos;
    levelBytes = Math.min(BUCKET_BYTES, remainingBytes + byteCount);
    bulk |= levelBytes == BUCKET_BYTES;
  }

  void recordFlush(long backlogBytes) {
    flushed = true;
    if (backlogBytes < MIN_BULK_BACKLOG_BYTES) {
      levelBytes = Math.max(0, levelBytes - LEAK_BYTES_PER_FLUSH);
      bulk &= levelBytes > 0;
    }
  }
}
