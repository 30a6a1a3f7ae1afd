package io.chainfs.metadata.status;

import io.chainfs.protocol.message.FlushSummary;
import io.chainfs.protocol.message.StatusReport;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;

/** An SVG chart of one flush figure over time. It has a gap wherever no leader reported. */
record FlushChart(
    String title, ToDoubleFunction<FlushSummary> figure, DoubleFunction<String> format) {
  private static final long MIN_SPAN_MILLIS = 60_000;
  private static final long MAX_GAP_MILLIS = StatusMonitor.POLL_INTERVAL.toMillis() * 7 / 4;

  void appendChart(HtmlWriter html, ClusterView view, StatusReport report) {
    NavigableMap<Long, FlushSummary> history = view.flushHistory();
    long spanMinutes =
        history.isEmpty()
            ? 1
            : Math.max(
                1,
                (view.timeMillis() - history.firstKey() + MIN_SPAN_MILLIS - MAX_GAP_MILLIS)
                    / MIN_SPAN_MILLIS);
    double maximum = history.values().stream().mapToDouble(figure).max().orElse(0);
    StringBuilder path = new StringBuilder();
    long previousMillis = 0;
    for (Map.Entry<Long, FlushSummary> sample : history.entrySet()) {
      double x =
          100 - 100.0 * (view.timeMillis() - sample.getKey()) / (spanMinutes * MIN_SPAN_MILLIS);
      double y = maximum == 0 ? 100 : 100 - 100 * figure.applyAsDouble(sample.getValue()) / maximum;
      path.append(
          String.format(
              Locale.ROOT,
              sample.getKey() - previousMillis > MAX_GAP_MILLIS ? "M%.2f %.1fh0" : "L%.2f %.1f",
              x,
              y));
      previousMillis = sample.getKey();
    }
    html.appendMarkup(
        """
        <div><dt>{}</dt><dd>{}</dd><div class="axis"><span>0 to {}</span></div>
        <svg viewBox="0 -2 100 104" preserveAspectRatio="none" role="img" aria-label="{} over time"><path d="{}"/></svg>
        <div class="axis"><span>{} min ago</span><span>now</span></div></div>
        """,
        title,
        report.hasFlushes() ? format.apply(figure.applyAsDouble(report.getFlushes())) : "-",
        maximum == 0 ? "0" : format.apply(maximum),
        title,
        path,
        spanMinutes);
  }
}
