package io.chainfs.bench.compare;

import io.chainfs.bench.compare.Workload.Metric;
import io.chainfs.bench.plot.LineChart;
import io.chainfs.bench.support.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The runs of one workload at one cluster size. Runs with errors are excluded from the figures. */
final class Comparison {
  private static final int PLOTTED_NINES = 4;
  private static final int POINTS_PER_NINE = 25;
  private static final String ROW_FORMAT = "%-36s %12s %12s %12s %12s%n";

  private final Workload workload;
  private final String clusterLabel;
  private final Map<Variant, List<Report>> runsByVariant = new EnumMap<>(Variant.class);
  private final LineChart chart;

  Comparison(Workload workload, String clusterLabel) {
    this.workload = workload;
    this.clusterLabel = clusterLabel;
    chart =
        new LineChart(
            workload + " (" + clusterLabel + ")",
            "Percentile; one line per run",
            "Latency from due time (ms)",
            nines -> LineChart.formatNumber(toPercentile(nines)) + "%");
  }

  void addRun(Variant variant, Report report) {
    runsByVariant.computeIfAbsent(variant, key -> new ArrayList<>()).add(report);
  }

  void addLatencies(Variant variant, Histogram micros) {
    List<LineChart.Point> points = new ArrayList<>();
    for (int index = 0; index <= PLOTTED_NINES * POINTS_PER_NINE; index++) {
      double nines = (double) index / POINTS_PER_NINE;
      points.add(
          new LineChart.Point(nines, micros.getValueAtPercentile(toPercentile(nines)) / 1e3));
    }
    chart.addSeries(variant.toString(), points);
  }

  void writePlot(Path file) throws IOException {
    chart.writeSvg(file);
  }

  /** Returns the factor by which ChainFS's median is better than the variant's, or NaN. */
  double computeAdvantage(Variant variant, Metric metric) {
    return variant == variant.getBaseline()
        ? Double.NaN
        : metric.computeAdvantage(
            computeMedian(variant.getBaseline(), metric), computeMedian(variant, metric));
  }

  void printTable(PrintWriter output) {
    output.printf("%n%s (%s)%n", workload, clusterLabel);
    output.printf(ROW_FORMAT, "", "median", "min", "max", "advantage");
    for (Metric metric : listMeasuredMetrics()) {
      output.println(metric.name());
      for (Variant variant : runsByVariant.keySet()) {
        double[] values = collectSortedValues(variant, metric);
        double advantage = computeAdvantage(variant, metric);
        if (values.length > 0) {
          output.printf(
              ROW_FORMAT,
              "  " + variant,
              formatValue(computeMedian(variant, metric)),
              formatValue(values[0]),
              formatValue(values[values.length - 1]),
              Double.isFinite(advantage) ? formatValue(advantage) + "x" : "");
        }
      }
    }
    output.flush();
  }

  Report toReport() {
    Report systems = new Report();
    runsByVariant.forEach(
        (variant, runs) -> {
          Report medians = new Report();
          Report advantages = new Report();
          for (Metric metric : listMeasuredMetrics()) {
            medians.put(metric.name(), computeMedian(variant, metric));
            advantages.put(metric.name(), computeAdvantage(variant, metric));
          }
          systems.put(
              variant.toString(),
              new Report()
                  .put("median", medians)
                  .put("chainfs_advantage", advantages)
                  .putReports("runs", runs));
        });
    return new Report()
        .put("workload", workload.toString())
        .put("cluster", clusterLabel)
        .put("systems", systems);
  }

  private List<Metric> listMeasuredMetrics() {
    return workload.listMetrics().stream()
        .filter(
            metric ->
                runsByVariant.keySet().stream()
                    .anyMatch(variant -> collectSortedValues(variant, metric).length > 0))
        .toList();
  }

  private double[] collectSortedValues(Variant variant, Metric metric) {
    return runsByVariant.getOrDefault(variant, List.of()).stream()
        .filter(run -> !run.hasViolations())
        .mapToDouble(run -> run.getNumber(metric.pointer()))
        .filter(Double::isFinite)
        .sorted()
        .toArray();
  }

  double computeMedian(Variant variant, Metric metric) {
    double[] values = collectSortedValues(variant, metric);
    return values.length == 0
        ? Double.NaN
        : (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }

  private static String formatValue(double value) {
    return String.format(Locale.ROOT, value < 100 ? "%.2f" : "%,.0f", value);
  }

  private static double toPercentile(double nines) {
    return 100 - 100 * Math.pow(10, -nines);
  }
}
