package io.chainfs.bench.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import io.chainfs.bench.compare.Workload.Metric;
import io.chainfs.bench.support.Report;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
  private static final Metric RATE = new Metric("/flushes_per_s");
  private static final Metric LATENCY = new Metric("/worst_writer_p99_ms");

  private final Comparison comparison = new Comparison(Workload.parse("wal"), "3-nodes");

  private void addRun(Variant variant, double rate, double latency, int errorCount) {
    comparison.addRun(
        variant,
        new Report()
            .put(RATE.name(), rate)
            .put(LATENCY.name(), latency)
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
  void comparesEachFaultInChronologicalOrder() {
    Workload workload = Workload.parse("wal --fault freeze@9s").withFaults(List.of("kill@2s"));
    Comparison faulted = new Comparison(workload, "3-nodes");
    faulted.addRun(Variant.CHAINFS, createFaultReport(50, 40));
    faulted.addRun(Variant.BOOKKEEPER, createFaultReport(100, 4000));

    assertThat(workload.arguments()).contains("--fault=kill@2s");
    assertThat(workload.listMetrics().subList(0, 2))
        .extracting(Metric::name, metric -> faulted.computeAdvantage(Variant.BOOKKEEPER, metric))
        .containsExactly(
            tuple("kill@2000ms/max_latency_ms", 2.0), tuple("freeze@9000ms/max_latency_ms", 100.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill@1s,duration=2s", "kill@1s,target=leader", "partition@1s"})
  void refusesFaultThatSignalsCannotInject(String fault) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.parse("wal").withFaults(List.of(fault)))
        .withMessageContaining("--fault must have target=storage");
  }

  private static Report createFaultReport(double... latencies) {
    return new Report()
        .putReports(
            "faults",
            Arrays.stream(latencies)
                .mapToObj(latency -> new Report().put("max_latency_ms", latency))
                .toList());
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
