package io.chainfs.bench.chaos.history;

import static java.util.Objects.requireNonNull;

/** An event and its Unix time, which advances with a monotonic clock. */
public record HistoryEntry(long timeMillis, Event event) {
  public HistoryEntry {
    requireNonNull(event, "event is missing");
  }
}
