package io.chainfs.bench.compare;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.compare.Workload.Metric;
import io.chainfs.bench.support.Report;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  private static final Metric RATE = new Metric("/flushes_per_s");
  private static final Metric LATENCY = new Metric("/worst_writer_p99_ms");

  private final Comparison comparison = new Comparison(Workload.parse("wal"), "3-nodes");

  private void addRun(Variant variant, double rate, double latency, int errorCount) {
    comparison.addRun(
        variant,
        new Report()
            .put(RATE.getName(), rate)
            .put(LATENCY.getName(), latency)
            .put("error_count", errorCount));
  }

  @Test
  void comparesMediansOfRunsWithoutErrors() {
    addRun(Variant.CHAINFS, 900, 1, 0);
    addRun(Variant.CHAINFS, 100, 9, 0);
    addRun(Variant.CHAINFS, 200, 2, 0);
    addRun(Variant.CHAINFS, 9000, 0.1, 1);
    addRun(Variant.BOOKKEEPER, 100, 6, 0);

    assertThat(comparison.computeAdvantage(Variant.BOOKKEEPER, RATE)).isEqualTo(2);
    assertThat(comparison.computeAdvantage(Variant.BOOKKEEPER, LATENCY)).isEqualTo(3);
  }

  @Test
  void comparesAsynchronousPeerOnlyWithAsynchronousChainFs() {
    addRun(Variant.CHAINFS, 200, 2, 0);
    addRun(Variant.BOOKKEEPER_ASYNC, 100, 6, 0);
    assertThat(comparison.computeAdvantage(Variant.BOOKKEEPER_ASYNC, RATE)).isNaN();

    addRun(Variant.CHAINFS_ASYNC, 50, 2, 0);
    assertThat(comparison.computeAdvantage(Variant.BOOKKEEPER_ASYNC, RATE)).isEqualTo(0.5);
  }
}
