package io.chainfs.metadata.status;

import io.chainfs.protocol.message.RepairStatus;
import io.chainfs.protocol.message.StatusReport;
import java.util.ArrayList;
import java.util.List;

/** The line of the status page that says whether repair runs or waits. */
final class RepairSection {
  private RepairSection() {}

  static void appendRepair(HtmlWriter html, StatusReport report) {
    if (!report.hasRepair()) {
      return; // The leader runs an older release.
    }
    RepairStatus repair = report.getRepair();
    String backlog = Figures.formatCount(report.getSummary().getRepairBacklog());
    List<String> states = new ArrayList<>();
    if (repair.getRunningCopyCount() > 0) {
      states.add(
          "running (copies: %d, queued blocks: %s)"
              .formatted(repair.getRunningCopyCount(), backlog));
    } else if (report.getSummary().getRepairBacklog() > 0) {
      states.add("no copy is running (queued blocks: %s)".formatted(backlog));
    }
    if (repair.hasRemainingDelayMillis()) {
      long seconds = (repair.getRemainingDelayMillis() + 999) / 1000;
      states.add(
          "waiting %d min %d s more for an unreachable node to return (repair.delay)"
              .formatted(seconds / 60, seconds % 60));
    }
    if (repair.getWaitsForMaintenance()) {
      states.add("waiting for the maintenance of a stopped node to end");
    }
    html.appendMarkup(
        "<p><strong>Repair:</strong> {}.</p>\n",
        states.isEmpty() ? "idle" : String.join("; ", states));
  }
}
