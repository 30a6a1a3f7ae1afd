package io.chainfs.bench.plot;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** An SVG line chart with a linear x axis from 0 and a logarithmic y axis. */
public final class LineChart {
  /** A data point. Points with {@code y <= 0} are omitted. */
  public record Point(double x, double y) {}

  private record Series(String label, List<Point> points) {}

  private record Marker(double x, String label) {}

  /** Maps data values to pixels. The y axis spans whole powers of ten. */
  private record Scale(double maxX, int minExponent, int maxExponent) {
    double mapX(double x) {
      return LEFT + x / maxX * (RIGHT - LEFT);
    }

    double mapY(double y) {
      return BOTTOM - (Math.log10(y) - minExponent) / (maxExponent - minExponent) * (BOTTOM - TOP);
    }
  }

  private static final int LEFT = 80;
  private static final int RIGHT = 760;
  private static final int TOP = 60;
  private static final int BOTTOM = 420;

  /** The Okabe-Ito palette, which is distinguishable with color vision deficiency. */
  private static final List<String> COLORS =
      List.of("#0072b2", "#e69f00", "#d55e00", "#009e73", "#cc79a7", "#56b4e9", "#000000");

  private final String title;
  private final String xLabel;
  private final String yLabel;
  private final DoubleFunction<String> xTickFormat;
  private final List<Series> series = new ArrayList<>();
  private final List<Marker> markers = new ArrayList<>();

  public LineChart(String title, String xLabel, String yLabel, DoubleFunction<String> xTickFormat) {
    this.title = title;
    this.xLabel = xLabel;
    this.yLabel = yLabel;
    this.xTickFormat = xTickFormat;
  }

  /** Formats a tick value without an exponent or trailing zeros. */
  public static String formatNumber(double value) {
    return new BigDecimal(value, MathContext.DECIMAL32).stripTrailingZeros().toPlainString();
  }

  /** Adds a line. Lines with the same label share a color and a legend entry. */
  public void addSeries(String label, List<Point> points) {
    series.add(new Series(label, points.stream().filter(point -> point.y() > 0).toList()));
  }

  /** Adds a labelled vertical line. */
  public void addMarker(double x, String label) {
    markers.add(new Marker(x, label));
  }

  public void writeSvg(Path file) throws IOException {
    Scale scale = computeScale();
    List<String> elements = new ArrayList<>();
    elements.add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 940 480' font-family='sans-serif'"
            + " font-size='13'><rect width='940' height='480' fill='white'/>");
    elements.add(formatText((LEFT + RIGHT) / 2.0, 24, "middle", title));
    addAxes(elements, scale);
    addLines(elements, scale);
    for (int index = 0; index < markers.size(); index++) {
      double x = scale.mapX(Math.min(scale.maxX(), markers.get(index).x()));
      elements.add(formatLine(x, TOP, x, BOTTOM, "stroke='#555' stroke-dasharray='4'"));
      elements.add(
          formatText(x + 4, TOP + 14 * (1 + index % 6), "start", markers.get(index).label()));
    }
    elements.add("</svg>");
    Files.write(file, elements);
  }

  private Scale computeScale() {
    DoubleSummaryStatistics yRange = computeRange(point -> Math.log10(point.y()));
    if (yRange.getCount() == 0) {
      return new Scale(1, 0, 1);
    }
    return new Scale(
        Math.max(1, computeRange(Point::x).getMax()),
        (int) Math.floor(yRange.getMin()),
        (int) Math.floor(yRange.getMax()) + 1);
  }

  private DoubleSummaryStatistics computeRange(ToDoubleFunction<Point> coordinate) {
    return series.stream()
        .flatMap(line -> line.points().stream())
        .mapToDouble(coordinate)
        .summaryStatistics();
  }

  private void addAxes(List<String> elements, Scale scale) {
    for (int exponent = scale.minExponent(); exponent <= scale.maxExponent(); exponent++) {
      double value = Math.pow(10, exponent);
      double y = scale.mapY(value);
      elements.add(formatLine(LEFT, y, RIGHT, y, "stroke='#ddd'"));
      elements.add(formatText(LEFT - 8, y + 4, "end", formatNumber(value)));
    }
    // Steps of 1, 2, 5, 10, 20 and so on.
    long step = 1;
    for (int index = 0; scale.maxX() / step > 12; index++) {
      step = index % 3 == 1 ? step * 5 / 2 : step * 2;
    }
    for (long tick = 0; tick <= scale.maxX(); tick += step) {
      double x = scale.mapX((double) tick);
      elements.add(formatLine(x, TOP, x, BOTTOM, "stroke='#eee'"));
      elements.add(formatText(x, BOTTOM + 20, "middle", xTickFormat.apply((double) tick)));
    }
    elements.add(formatText((LEFT + RIGHT) / 2.0, BOTTOM + 44, "middle", xLabel));
    elements.add(formatText(12, TOP - 14, "start", yLabel));
  }

  private void addLines(List<String> elements, Scale scale) {
    List<String> labels = series.stream().map(Series::label).distinct().toList();
    for (Series line : series) {
      String points =
          line.points().stream()
              .map(point -> formatPoint(scale.mapX(point.x()), scale.mapY(point.y())))
              .collect(Collectors.joining(" "));
      elements.add(
          "<polyline fill='none' %s points='%s'/>"
              .formatted(formatStroke(labels.indexOf(line.label())), points));
    }
    for (int index = 0; index < labels.size(); index++) {
      int y = TOP + 10 + 20 * index;
      elements.add(formatLine(RIGHT + 12, y, RIGHT + 32, y, formatStroke(index)));
      elements.add(formatText(RIGHT + 38, y + 4, "start", labels.get(index)));
    }
  }

  private static String formatStroke(int colorIndex) {
    return "stroke-width='1.5' stroke='" + COLORS.get(colorIndex % COLORS.size()) + "'";
  }

  private static String formatPoint(double x, double y) {
    return String.format(Locale.ROOT, "%.1f,%.1f", x, y);
  }

  private static String formatLine(double x1, double y1, double x2, double y2, String attributes) {
    return "<path d='M%s L%s' %s/>".formatted(formatPoint(x1, y1), formatPoint(x2, y2), attributes);
  }

  private static String formatText(double x, double y, String anchor, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    return String.format(
        Locale.ROOT, "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, escaped);
  }
}
