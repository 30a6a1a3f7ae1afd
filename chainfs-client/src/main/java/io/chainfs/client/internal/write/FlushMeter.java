package io.chainfs.client.internal.write;

import io.chainfs.protocol.message.WriterStatistics;

/** The flush latencies of one file since its last lease renewal. Confined to the event loop. */
final class FlushMeter {
  private final WriteStatistics statistics;
  private long flushCount;
  private long totalMicros;
  private long maxMicros;
  private long startNanos;

  FlushMeter(WriteStatistics statistics, long startNanos) {
    this.startNanos = startNanos;
    this.statistics = statistics;
  }

  void recordFlush(long latencyNanos) {
    long micros = Math.max(0, latencyNanos / 1000);
    flushCount++;
    totalMicros += micros;
    maxMicros = Math.max(maxMicros, micros);
    statistics.recordFlush(micros);
  }

  /**
   * Starts a new interval. The maximum includes a flush that has waited for {@code pendingNanos}.
   */
  WriterStatistics.Builder collectStatistics(long nowNanos, long pendingNanos) {
    WriterStatistics.Builder interval =
        WriterStatistics.newBuilder()
            .setIntervalMillis((nowNanos - startNanos) / 1_000_000)
            .setFlushCount(flushCount)
            .setMeanFlushMicros(totalMicros / Math.max(1, flushCount))
            .setMaxFlushMicros(Math.max(maxMicros, pendingNanos / 1000));
    startNanos = nowNanos;
    flushCount = 0;
    totalMicros = 0;
    maxMicros = 0;
    return interval;
  }
}
