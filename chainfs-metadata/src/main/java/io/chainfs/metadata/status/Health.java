package io.chainfs.metadata.status;

import static java.util.stream.Collectors.joining;

import io.chainfs.protocol.NodeWarnings;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.StatusReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The overall state of a cluster.
 *
 * @param outages conditions under which calls stall or fail
 * @param warnings conditions that reduce redundancy or need an operator
 */
record Health(List<String> outages, List<String> warnings) {
  private static final int MIN_AVAILABLE_PERCENT = 15;
  private static final List<NodeState> FAULT_STATES =
      List.of(
          NodeState.NODE_DEAD,
          NodeState.NODE_UNREACHABLE,
          NodeState.NODE_CHANGED,
          NodeState.NODE_SLOW,
          NodeState.NODE_FULL);

  static Health assessCluster(ClusterView view) {
    Health health = new Health(new ArrayList<>(), new ArrayList<>());
    Collection<Optional<MemberStatus>> members = view.members().values();
    addCount(
        health.warnings,
        members.stream().filter(Optional::isEmpty).count(),
        "unreachable metadata member");
    addCount(
        health.warnings,
        members.stream().flatMap(Optional::stream).filter(member -> !member.getVoting()).count(),
        "non-voting metadata member");
    StatusReport report = view.report();
    if (report != null && view.current()) {
      health.assessReport(report);
    } else {
      health.outages.add("no metadata leader answers this member");
    }
    return health;
  }

  String getLevel() {
    if (outages.isEmpty()) {
      return warnings.isEmpty() ? "Healthy" : "Degraded";
    }
    return "Critical";
  }

  String describeCauses() {
    String causes = Stream.concat(outages.stream(), warnings.stream()).collect(joining("; "));
    return causes.isEmpty() ? "the cluster accepts writes, and no block lacks a replica" : causes;
  }

  private void assessReport(StatusReport report) {
    ClusterSummary summary = report.getSummary();
    if (!report.getWritable()) {
      outages.add(
          "writes are impossible, because fewer than 3 storage hosts are up with free space and reach each other");
    }
    if (summary.getBlockCountsIncomplete()) {
      warnings.add("the leader has not checked all nodes and blocks yet");
    }
    addCount(outages, summary.getMissingBlockCount(), "missing block");
    addCount(
        warnings,
        summary.getUnderReplicatedCountEstimated() ? "about " : "",
        summary.getUnderReplicatedBlockCount(),
        "under-replicated block");
    addCount(warnings, summary.getUnverifiedNodeCount(), "unverified storage node");
    for (NodeState state : FAULT_STATES) {
      addCount(
          warnings,
          report.getNodesList().stream().filter(node -> node.getState() == state).count(),
          NodeWarnings.formatState(state) + " storage node");
    }
    List<NodeInfo> nodesInService =
        report.getNodesList().stream()
            .filter(node -> node.getState() != NodeState.NODE_DECOMMISSIONED)
            .toList();
    addCount(
        warnings,
        nodesInService.stream().mapToLong(node -> node.getLoad().getFailedDiskCount()).sum(),
        "failed disk");
    addCount(
        warnings,
        nodesInService.stream().filter(NodeWarnings::hasClockError).count(),
        "clock error");
    addCount(warnings, summary.getQuarantinedReplicaCount(), "quarantined replica");
    if (summary.getAvailableBytes() < summary.getCapacityBytes() / 100 * MIN_AVAILABLE_PERCENT) {
      warnings.add("less than " + MIN_AVAILABLE_PERCENT + "% of the capacity is available");
    }
  }

  private static void addCount(List<String> causes, long count, String noun) {
    addCount(causes, "", count, noun);
  }

  private static void addCount(List<String> causes, String prefix, long count, String noun) {
    if (count > 0) {
      causes.add(prefix + Figures.formatCount(count) + " " + noun + (count == 1 ? "" : "s"));
    }
  }
}
