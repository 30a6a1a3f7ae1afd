package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event.RunEnded;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.bench.support.Report;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks a history against every promise, in one pass over its entries. Thread-safe. */
public final class HistoryChecker {
  private static final String PROGRESS = "progress";
  private static final int MAX_MESSAGES_PER_CHECKER = 5;

  private final Map<String, PromiseChecker> checkersByName =
      new TreeMap<>(
          Map.of(
              "p1_durability",
              new DurabilityChecker(),
              "p2_visibility",
              new VisibilityChecker(),
              "p2_monotonic_length",
              new MonotonicLengthChecker(),
              "p3_single_writer",
              new SingleWriterChecker(),
              "p4_prefix",
              new PrefixChecker(),
              "p5_three_copies",
              new ThreeCopiesChecker(),
              "p6_stale_replicas",
              new StaleReplicaChecker(),
              "p7_namespace",
              new NamespaceChecker()));
  private final HistoryModel model = new HistoryModel();
  private final HistoryStatistics statistics = new HistoryStatistics();
  private final Map<String, Long> violationCounts = new TreeMap<>();
  private final List<String> messages = new ArrayList<>();
  private boolean ended;

  public HistoryChecker() {
    checkersByName.put(PROGRESS, new ProgressChecker());
  }

  /** Throws {@link IllegalArgumentException} if the entry refers to an unknown call or writer. */
  public synchronized void checkEntry(HistoryEntry entry) {
    checkersByName.forEach(
        (name, checker) ->
            checker.checkEntry(
                entry,
                model,
                message ->
                    addViolation(name, Instant.ofEpochMilli(entry.timeMillis()) + " " + message)));
    statistics.countEvent(entry.event(), model);
    model.applyEntry(entry);
    ended = entry.event() instanceof RunEnded;
  }

  public synchronized boolean hasViolations() {
    return !violationCounts.isEmpty();
  }

  /** Must be called once, after the last entry. */
  public synchronized Report finishReport() {
    if (!ended) {
      addViolation(PROGRESS, "the history is truncated: its last event is not RunEnded");
    }
    Report counts = new Report();
    checkersByName
        .keySet()
        .forEach(name -> counts.put(name, violationCounts.getOrDefault(name, 0L)));
    return statistics
        .createReport()
        .put("violation_counts", counts)
        .put("violation_count", violationCounts.values().stream().mapToLong(Long::longValue).sum())
        .putStrings("violations", messages);
  }

  synchronized Set<String> getFailedCheckerNames() {
    return Set.copyOf(violationCounts.keySet());
  }

  private void addViolation(String checkerName, String message) {
    if (violationCounts.merge(checkerName, 1L, Long::sum) <= MAX_MESSAGES_PER_CHECKER) {
      messages.add(checkerName + ": " + message);
    }
  }
}
