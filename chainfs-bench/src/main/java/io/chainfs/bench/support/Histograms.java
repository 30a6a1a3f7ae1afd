package io.chainfs.bench.support;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogReader;
import org.HdrHistogram.HistogramLogWriter;

/** Latency histograms in microseconds with 1% precision. Recording never allocates. */
public final class Histograms {
  /** Longer latencies are recorded as this value. */
  private static final int MAX_MICROS = (int) TimeUnit.MINUTES.toMicros(30);

  private Histograms() {}

  public static Histogram createHistogram() {
    return new Histogram(MAX_MICROS, 2);
  }

  /** Writes one histogram in the HdrHistogram log format. */
  public static void writeLog(Histogram histogram, Path file) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    HistogramLogWriter writer = new HistogramLogWriter(bytes);
    writer.outputLogFormatVersion();
    writer.outputIntervalHistogram(0, 0, histogram, 1000);
    Files.write(file, bytes.toByteArray());
  }

  public static Histogram readLog(Path file) throws IOException {
    try (HistogramLogReader reader = new HistogramLogReader(file.toFile())) {
      if (reader.nextIntervalHistogram() instanceof Histogram histogram) {
        return histogram;
      }
      throw new IOException("file=" + file + " contains no histogram");
    }
  }

  /** Converts a latency to a recordable value. */
  public static int toMicros(long nanos) {
    return (int) Math.max(0, Math.min(MAX_MICROS, nanos / 1000));
  }
}
