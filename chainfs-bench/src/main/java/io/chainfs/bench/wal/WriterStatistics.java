package io.chainfs.bench.wal;

import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Window;
import org.HdrHistogram.Histogram;

/** The measurements of one writer. Recording neither allocates nor touches shared memory. */
final class WriterStatistics {
  private final BufferedHistogram recordLatency = new BufferedHistogram();
  private final BufferedHistogram flushLatency = new BufferedHistogram();
  private final long bucketNanos;
  private final int[] maxMicrosByBucket;
  private long flushCount;
  private long recordCount;
  private long byteCount;

  WriterStatistics(Timeline timeline) {
    bucketNanos = timeline.getBucketNanos();
    maxMicrosByBucket = new int[timeline.getBucketCount()];
  }

  /** Counts each record that is due in the window, even if its flush returns afterward. */
  void addRecord(Window window, long dueTime, long flushEnd) {
    if (window.contains(dueTime)) {
      int micros = Math.max(1, Histograms.toMicros(flushEnd - dueTime));
      recordLatency.recordValue(micros);
      int bucket = (int) ((dueTime - window.start()) / bucketNanos);
      maxMicrosByBucket[bucket] = Math.max(maxMicrosByBucket[bucket], micros);
    }
  }

  /** Counts each flush call that overlaps the window or follows it. */
  void addFlushCall(Window window, long flushStart, long flushEnd) {
    if (flushEnd >= window.start()) {
      flushLatency.recordValue(Histograms.toMicros(flushEnd - flushStart));
    }
  }

  /** Rates count only the flushes that succeed in the window. */
  void addThroughput(Window window, long flushEnd, long batchRecordCount, long batchByteCount) {
    if (window.contains(flushEnd)) {
      flushCount++;
      recordCount += batchRecordCount;
      byteCount += batchByteCount;
    }
  }

  void addTo(WalResult result) {
    Histogram recordHistogram = recordLatency.getHistogram();
    result.recordLatency.add(recordHistogram);
    result.flushLatency.add(flushLatency.getHistogram());
    result.timeline.addWriter(maxMicrosByBucket);
    result.worstWriterP99Micros =
        Math.max(result.worstWriterP99Micros, recordHistogram.getValueAtPercentile(99));
    result.flushCount += flushCount;
    result.recordCount += recordCount;
    result.byteCount += byteCount;
  }
}
