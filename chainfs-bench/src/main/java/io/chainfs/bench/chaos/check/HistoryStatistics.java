package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.DataObserved;
import io.chainfs.bench.chaos.history.Event.FaultInjected;
import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.Event.RunStarted;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import io.chainfs.bench.support.Report;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts what a history covers, because a run without load or faults also has no violation. */
final class HistoryStatistics {
  private final Map<String, Long> totals = new TreeMap<>();
  private final Map<String, Long> callCounts = new TreeMap<>();
  private final Map<String, Long> faultCounts = new TreeMap<>();

  void countEvent(Event event, HistoryModel model) {
    totals.merge("event_count", 1L, Long::sum);
    totals.merge(
        "failed_call_count",
        ProgressChecker.describeUnexpectedFailure(event, model) == null ? 0L : 1L,
        Long::sum);
    if (event instanceof RunStarted run) {
      totals.put("seed", run.seed());
    } else if (event instanceof WriterProgress progress) {
      callCounts.merge("flush", progress.flushCount(), Long::sum);
    } else if (event instanceof FileCall call) {
      callCounts.merge(call.operation().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    } else if (event instanceof NamespaceCall) {
      callCounts.merge("namespace", 1L, Long::sum);
    } else if (event instanceof DataObserved data) {
      totals.merge("verified_bytes", data.endOffset() - data.startOffset(), Long::sum);
    } else if (event instanceof FaultInjected fault) {
      faultCounts.merge(fault.kind(), 1L, Long::sum);
    }
  }

  Report createReport() {
    return toReport(totals).put("calls", toReport(callCounts)).put("faults", toReport(faultCounts));
  }

  private static Report toReport(Map<String, Long> counts) {
    Report report = new Report();
    counts.forEach(report::put);
    return report;
  }
}
