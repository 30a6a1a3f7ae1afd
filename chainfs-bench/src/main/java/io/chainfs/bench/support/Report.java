package io.chainfs.bench.support;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.stream.Collectors;
import org.HdrHistogram.AbstractHistogram;

/** The result of a benchmark: a JSON object that can also be printed as text. Not thread-safe. */
public final class Report {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int VALUE_COLUMN = 30;

  private final ObjectNode root;

  public Report() {
    this(MAPPER.createObjectNode());
  }

  private Report(ObjectNode root) {
    this.root = root;
  }

  public static Report parseJson(String json) throws IOException {
    return new Report(MAPPER.readValue(json, ObjectNode.class));
  }

  public Report put(String key, String value) {
    root.put(key, value);
    return this;
  }

  public Report put(String key, long value) {
    root.put(key, value);
    return this;
  }

  /** Rounds to three decimal places. A value that is not finite becomes null. */
  public Report put(String key, double value) {
    if (Double.isFinite(value)) {
      root.put(key, Math.rint(value * 1000) / 1000);
    } else {
      root.putNull(key);
    }
    return this;
  }

  public Report put(String key, Report value) {
    root.set(key, value.root);
    return this;
  }

  public Report putReports(String key, Collection<Report> values) {
    ArrayNode array = root.putArray(key);
    values.forEach(value -> array.add(value.root));
    return this;
  }

  public Report putStrings(String key, Collection<String> values) {
    values.forEach(root.putArray(key)::add);
    return this;
  }

  /** Adds the percentiles of a histogram of microseconds, in milliseconds. */
  public Report putPercentiles(String key, AbstractHistogram micros) {
    double divisor = micros.getTotalCount() == 0 ? Double.NaN : 1000;
    return put(
        key,
        new Report()
            .put("p50", micros.getValueAtPercentile(50) / divisor)
            .put("p99", micros.getValueAtPercentile(99) / divisor)
            .put("p99.9", micros.getValueAtPercentile(99.9) / divisor)
            .put("max", micros.getMaxValue() / divisor));
  }

  public Report putErrors(ErrorLog errors) {
    return put("error_count", errors.getCount()).putStrings("errors", errors.getMessages());
  }

  /** Returns true if an operation failed or returned wrong data. */
  public boolean hasViolations() {
    return getNumber("/error_count") > 0;
  }

  /** Returns the number at a JSON pointer such as {@code /latency_ms/p99}, or NaN if absent. */
  public double getNumber(String pointer) {
    return root.at(pointer).asDouble(Double.NaN);
  }

  public String toJson() {
    return root.toString();
  }

  public void printJsonOrText(PrintWriter output, boolean json) {
    if (json) {
      output.println(toJson());
      output.flush();
    } else {
      printText(output);
    }
  }

  public void printText(PrintWriter output) {
    root.properties().forEach(field -> printNode(output, "", field.getKey(), field.getValue()));
    output.flush();
  }

  private static void printNode(PrintWriter output, String indent, String key, JsonNode node) {
    if (node.isArray()) {
      node.forEach(element -> printNode(output, indent, key, element));
    } else if (node.valueStream().anyMatch(JsonNode::isObject)) {
      output.println(indent + key);
      node.properties()
          .forEach(field -> printNode(output, indent + "  ", field.getKey(), field.getValue()));
    } else {
      output.printf("%-" + VALUE_COLUMN + "s %s%n", indent + key, formatInline(node));
    }
  }

  private static String formatInline(JsonNode node) {
    if (node.isObject()) {
      return node.propertyStream()
          .map(field -> field.getKey() + "=" + formatInline(field.getValue()))
          .collect(Collectors.joining("  "));
    }
    return node.isArray() ? node.toString() : node.asText();
  }
}
