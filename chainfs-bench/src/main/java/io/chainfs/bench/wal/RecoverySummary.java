package io.chainfs.bench.wal;

import io.chainfs.bench.backend.RecoveryEvent;
import io.chainfs.bench.fault.FaultEvent;
import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Report;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** Summarizes pipeline recoveries and compares the blamed nodes with the injected faults. */
final class RecoverySummary {
  private RecoverySummary() {}

  static Report createReport(WalResult result, List<FaultEvent> faults) {
    List<RecoveryEvent> recoveries = result.recoveries;
    List<RecoveryEvent> planned = recoveries.stream().filter(RecoveryEvent::planned).toList();
    Set<String> blamedWithoutFault = collectBlamedAddresses(recoveries);
    faults.forEach(
        fault -> fault.nodes().forEach(node -> blamedWithoutFault.remove(node.address())));
    Report report =
        new Report()
            .put("count", recoveries.size())
            .put("planned_count", planned.size())
            .put("wasted_replacement_count", result.wastedReplacementCount)
            .put("evicted_node_count", collectBlamedAddresses(planned).size())
            .putStrings("blamed_without_fault", blamedWithoutFault)
            .putStrings("causes_without_fault", countCauses(recoveries, blamedWithoutFault));
    if (recoveries.isEmpty()) {
      return report;
    }
    RecoveryEvent slowest =
        Collections.max(recoveries, Comparator.comparing(RecoveryEvent::getTotalDuration));
    Report breakdown = new Report();
    report.putPercentiles(
        "total_ms", collectDurations(recoveries, RecoveryEvent::getTotalDuration));
    for (int index = 0; index < RecoveryEvent.PHASE_NAMES.size(); index++) {
      int phaseIndex = index;
      String key = RecoveryEvent.PHASE_NAMES.get(index) + "_ms";
      report.putPercentiles(
          key, collectDurations(recoveries, event -> event.phases().get(phaseIndex)));
      breakdown.put(key, slowest.phases().get(index).toNanos() / 1e6);
    }
    return report.put(
        "slowest",
        breakdown
            .put("attempts", slowest.attemptCount())
            .put("blamed", slowest.blamedAddress())
            .put("cause", slowest.cause()));
  }

  /** Counts the recoveries that blamed one of {@code addresses} by cause, without its numbers. */
  private static List<String> countCauses(List<RecoveryEvent> recoveries, Set<String> addresses) {
    Map<String, Integer> countByCause = new TreeMap<>();
    for (RecoveryEvent recovery : recoveries) {
      if (addresses.contains(recovery.blamedAddress())) {
        countByCause.merge(recovery.cause().replaceAll("\\d+([.:]\\d+)*", "N"), 1, Integer::sum);
      }
    }
    return countByCause.entrySet().stream()
        .map(entry -> entry.getValue() + " x " + entry.getKey())
        .toList();
  }

  private static Set<String> collectBlamedAddresses(List<RecoveryEvent> recoveries) {
    return recoveries.stream()
        .map(RecoveryEvent::blamedAddress)
        .filter(address -> !address.isEmpty())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Histogram collectDurations(
      List<RecoveryEvent> recoveries, Function<RecoveryEvent, Duration> selector) {
    Histogram histogram = Histograms.createHistogram();
    recoveries.forEach(
        event -> histogram.recordValue(Histograms.toMicros(selector.apply(event).toNanos())));
    return histogram;
  }
}
