package io.chainfs.simulation;

import java.util.SortedMap;
import java.util.TreeMap;

/** Counts how often named events occur, within one run or over many. */
public final class Coverage {
  private final SortedMap<String, Long> counts = new TreeMap<>();

  public void count(String event) {
    add(event, 1);
  }

  public void add(String event, long count) {
    counts.merge(event, count, Long::sum);
  }

  void addAll(Coverage other) {
    other.counts.forEach(this::add);
  }

  SortedMap<String, Long> getCounts() {
    return counts;
  }

  @Override
  public String toString() {
    StringBuilder table = new StringBuilder();
    counts.forEach((event, count) -> table.append("%,15d  %s%n".formatted(count, event)));
    return table.toString();
  }
}
