package io.chainfs.bench.support;

import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;

/** Measures the throughput of an operation that several threads call without delay. */
public final class ClosedLoop {
  private ClosedLoop() {}

  /**
   * Calls {@code operation} with the thread index until the window ends. The latencies include the
   * calls that are in progress at the end. A thread stops at its first error.
   */
  public static Report measureOperation(
      String name, int threadCount, Window window, ErrorLog errors, Tasks.IndexedTask operation)
      throws InterruptedException {
    Histogram latency = Histograms.createHistogram();
    LongAdder callCount = new LongAdder();
    Tasks.runParallel(
        name,
        threadCount,
        threadCount,
        errors,
        threadIndex -> {
          Histogram threadLatency = Histograms.createHistogram();
          long start = System.nanoTime();
          do {
            operation.run(threadIndex);
            long end = System.nanoTime();
            if (end >= window.start()) {
              threadLatency.recordValue(Histograms.toMicros(end - start));
            }
            if (window.contains(end)) {
              callCount.increment();
            }
            start = end;
          } while (start < window.end());
          synchronized (latency) {
            latency.add(threadLatency);
          }
        });
    return new Report()
        .put("operations_per_s", callCount.sum() / window.getSeconds())
        .putPercentiles("latency_ms", latency);
  }
}
