package io.chainfs.bench.wal;

import io.chainfs.bench.fault.FaultEvent;
import io.chainfs.bench.plot.LineChart;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Latency over time. Each bucket holds the distribution, over the writers, of the highest latency
 * among a writer's records that were due in the bucket.
 */
final class Timeline implements Serializable {
  private static final long serialVersionUID = 1;
  private static final long MIN_BUCKET_NANOS = Duration.ofMillis(100).toNanos();
  private static final double SETTLED_SECONDS = 1;
  private static final int MAX_BUCKET_COUNT = 1200;

  private final long bucketNanos;
  private final Histogram[] buckets;

  Timeline(Duration duration) {
    long lastNanos = duration.toNanos() - 1;
    bucketNanos = Math.max(MIN_BUCKET_NANOS, lastNanos / MAX_BUCKET_COUNT + 1);
    buckets = new Histogram[(int) (lastNanos / bucketNanos) + 1];
    Arrays.setAll(buckets, index -> new Histogram(2));
  }

  long getBucketNanos() {
    return bucketNanos;
  }

  int getBucketCount() {
    return buckets.length;
  }

  /** A value of 0 means that the writer had no record in the bucket. */
  void addWriter(int[] maxMicrosByBucket) {
    for (int index = 0; index < buckets.length; index++) {
      if (maxMicrosByBucket[index] > 0) {
        buckets[index].recordValue(maxMicrosByBucket[index]);
      }
    }
  }

  void addAll(Timeline other) {
    for (int index = 0; index < buckets.length; index++) {
      buckets[index].add(other.buckets[index]);
    }
  }

  /** Returns the highest latency in the buckets that overlap the given range. */
  double getMaxMillis(double startSeconds, double endSeconds) {
    return IntStream.range(0, buckets.length)
        .filter(index -> getSeconds(index + 1) > startSeconds && getSeconds(index) <= endSeconds)
        .mapToDouble(index -> getMillis(index, 100))
        .max()
        .orElse(Double.NaN);
  }

  /**
   * Returns the time from {@code startSeconds} until the p99 writer's latency stays normal for
   * {@link #SETTLED_SECONDS}, or NaN if it does not before {@code endSeconds}. Normal is up to
   * twice its median before {@code baselineEndSeconds}.
   */
  double getSettlingSeconds(double baselineEndSeconds, double startSeconds, double endSeconds) {
    double[] baselineMillis =
        IntStream.range(0, buckets.length)
            .filter(index -> getSeconds(index + 1) < baselineEndSeconds)
            .mapToDouble(index -> getMillis(index, 99))
            .sorted()
            .toArray();
    if (baselineMillis.length == 0) {
      return Double.NaN;
    }
    double limitMillis = 2 * baselineMillis[baselineMillis.length / 2];
    double normalStartSeconds = startSeconds;
    for (int index = 0; index < buckets.length && getSeconds(index) < endSeconds; index++) {
      if (getMillis(index, 99) > limitMillis) {
        normalStartSeconds = Math.max(startSeconds, getSeconds(index + 1));
      } else if (getSeconds(index + 1) - normalStartSeconds >= SETTLED_SECONDS) {
        return normalStartSeconds - startSeconds;
      }
    }
    return Double.NaN;
  }

  void writeCsv(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("time_s,median_writer_ms,p99_writer_ms,worst_writer_ms");
    for (int index = 0; index < buckets.length; index++) {
      if (buckets[index].getTotalCount() > 0) {
        lines.add(
            String.format(
                Locale.ROOT,
                "%.3f,%.3f,%.3f,%.3f",
                getSeconds(index),
                getMillis(index, 50),
                getMillis(index, 99),
                getMillis(index, 100)));
      }
    }
    Files.write(file, lines);
  }

  void writePlot(Path file, List<FaultEvent> faults) throws IOException {
    LineChart chart =
        new LineChart(
            "Highest latency of each writer per %d ms".formatted(bucketNanos / 1_000_000),
            "Due time (s)",
            "Latency (ms)",
            LineChart::formatNumber);
    chart.addSeries("median writer", listPoints(50));
    chart.addSeries("p99 writer", listPoints(99));
    chart.addSeries("worst writer", listPoints(100));
    faults.forEach(fault -> chart.addMarker(fault.seconds(), fault.getLabel()));
    chart.writeSvg(file);
  }

  private List<LineChart.Point> listPoints(double percentile) {
    return IntStream.range(0, buckets.length)
        .mapToObj(index -> new LineChart.Point(getSeconds(index), getMillis(index, percentile)))
        .toList();
  }

  private double getSeconds(int index) {
    return index * bucketNanos / 1e9;
  }

  private double getMillis(int index, double percentile) {
    return buckets[index].getValueAtPercentile(percentile) / 1e3;
  }
}
