package io.chainfs.client.internal.write;

/**
 * Classifies a writer as bulk or low-latency from the sizes of its flushes. A change reopens the
 * chain, so after the first flush it needs repeated evidence.
 */
final class TrafficClassifier {
  private static final int LARGE_FLUSH_BYTES = WriteBuffer.MAX_SEGMENT_BYTES;
  private static final int SMALL_FLUSH_BYTES = 64 << 10;
  private static final int UNFLUSHED_BULK_BYTES = 4 << 20;
  private static final int REQUIRED_FLUSH_COUNT = 8;

  private boolean bulk;
  private boolean flushed;
  private int contraryFlushCount;

  boolean isBulk() {
    return bulk;
  }

  void recordWrite(long unflushedBytes) {
    if (unflushedBytes >= (flushed ? UNFLUSHED_BULK_BYTES : LARGE_FLUSH_BYTES)) {
      bulk = true;
    }
  }

  void recordFlush(long flushBytes) {
    flushed = true;
    boolean contrary = bulk ? flushBytes < SMALL_FLUSH_BYTES : flushBytes >= LARGE_FLUSH_BYTES;
    contraryFlushCount = contrary ? contraryFlushCount + 1 : 0;
    if (contraryFlushCount == REQUIRED_FLUSH_COUNT) {
      bulk = !bulk;
      contraryFlushCount = 0;
    }
  }
}
