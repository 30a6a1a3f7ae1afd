package io.chainfs.bench.compare;

import io.chainfs.bench.compare.Workload.Metric;
import io.chainfs.bench.plot.LineChart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/** Plots the medians of several log comparisons on one cluster size against their offered load. */
final class LoadPlots {
  private static final Metric LOAD = new Metric("/offered_records_per_s");

  private record Plot(String name, Metric metric, String axisLabel) {}

  private static final List<Plot> PLOTS =
      List.of(
          new Plot("p50", new Metric("/latency_ms/p50"), "p50 from due time (ms)"),
          new Plot("p99", new Metric("/latency_ms/p99"), "p99 from due time (ms)"),
          new Plot("cpu", new Metric("/cpu_us_per_flush/total"), "CPU time per flush (µs)"));

  private LoadPlots() {}

  static void writePlots(List<Comparison> comparisons, String clusterLabel, Path directory)
      throws IOException {
    for (Plot plot : PLOTS) {
      LineChart chart =
          new LineChart(
              "Log writers (" + clusterLabel + ")",
              "Offered load (1,000 records/s)",
              plot.axisLabel(),
              LineChart::formatNumber);
      for (Variant variant : Variant.values()) {
        List<LineChart.Point> points =
            comparisons.stream()
                .map(
                    comparison ->
                        new LineChart.Point(
                            comparison.computeMedian(variant, LOAD) / 1000,
                            comparison.computeMedian(variant, plot.metric())))
                .filter(point -> Double.isFinite(point.y()))
                .sorted(Comparator.comparingDouble(LineChart.Point::x))
                .toList();
        if (!points.isEmpty()) {
          chart.addSeries(variant.toString(), points);
        }
      }
      chart.writeSvg(directory.resolve("load-%s-%s.svg".formatted(plot.name(), clusterLabel)));
    }
  }
}
