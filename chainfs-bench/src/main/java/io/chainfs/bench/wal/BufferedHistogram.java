package io.chainfs.bench.wal;

import io.chainfs.bench.support.Histograms;
import org.HdrHistogram.Histogram;

/**
 * Records values in groups. The histograms of thousands of writers exceed the processor's caches,
 * so recording each value at once would add several cache misses to every flush.
 */
final class BufferedHistogram {
  private final int[] pendingValues = new int[128];
  private final Histogram histogram = Histograms.createHistogram();
  private int pendingCount;

  void recordValue(int micros) {
    pendingValues[pendingCount++] = micros;
    if (pendingCount == pendingValues.length) {
      recordPendingValues();
    }
  }

  /** Returns the histogram of all values so far. */
  Histogram getHistogram() {
    recordPendingValues();
    return histogram;
  }

  private void recordPendingValues() {
    while (pendingCount > 0) {
      histogram.recordValue(pendingValues[--pendingCount]);
    }
  }
}
