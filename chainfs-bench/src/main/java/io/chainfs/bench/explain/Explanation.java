package io.chainfs.bench.explain;

import io.chainfs.bench.support.Report;
import java.io.Serializable;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The time in slow flushes by cause, in a form that merges without loss. */
public final class Explanation implements Serializable {
  private static final long serialVersionUID = 1;
  private static final int REPORTED_NODE_COUNT = 3;

  private final EnumMap<Cause, Double> nanosByCause = new EnumMap<>(Cause.class);
  private final HashMap<String, Double> nanosByNode = new HashMap<>();
  long flushCount;
  long failedQueryCount;

  public void addAll(Explanation other) {
    other.nanosByCause.forEach(this::addTime);
    other.nanosByNode.forEach((node, nanos) -> nanosByNode.merge(node, nanos, Double::sum));
    flushCount += other.flushCount;
    failedQueryCount += other.failedQueryCount;
  }

  public Report createReport() {
    double totalNanos = nanosByCause.values().stream().mapToDouble(Double::doubleValue).sum();
    double nanosPerPercent = Math.max(1, totalNanos) / 100;
    Report causes = new Report();
    for (Cause cause : Cause.values()) {
      causes.put(
          cause.name().toLowerCase(Locale.ROOT),
          nanosByCause.getOrDefault(cause, 0.0) / nanosPerPercent);
    }
    Report nodes = new Report();
    nanosByNode.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(REPORTED_NODE_COUNT)
        .forEach(node -> nodes.put(node.getKey(), node.getValue() / nanosPerPercent));
    return new Report()
        .put("count", flushCount)
        .put("total_s", totalNanos / 1e9)
        .put("percent_by_cause", causes)
        .put("percent_by_node", nodes)
        .put("failed_queries", failedQueryCount);
  }

  void addTime(Cause cause, double nanos) {
    nanosByCause.merge(cause, nanos, Double::sum);
  }

  void addNodeTime(Cause cause, String address, double nanos) {
    if (nanos > 0) {
      addTime(cause, nanos);
      nanosByNode.merge(address, nanos, Double::sum);
    }
  }
}
