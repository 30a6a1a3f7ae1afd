package io.chainfs.metadata.leader.admin;

import io.chainfs.metadata.leader.runtime.LeaderMetrics;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.NodeState;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Renders the read-only status page, which has no scripts and no external assets. */
public final class StatusPage {
  private static final int MAX_TABLE_ROWS = 100;
  private static final String HEAD =
      """
      <!DOCTYPE html>
      <html lang="en"><head><meta charset="utf-8"><meta http-equiv="refresh" content="5">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <title>ChainFS status</title>
      <style>
      :root { color-scheme: light dark; font: 14px/1.4 system-ui, sans-serif }
      body { max-width: 1200px; margin: 24px auto; padding: 0 16px }
      h1 { margin: 0 } h2 { margin: 24px 0 8px; font-size: 16px }
      .muted, dt, th { opacity: .7; font-weight: normal }
      dl { display: grid; grid-template-columns: repeat(auto-fill, minmax(210px, 1fr)); gap: 8px }
      dl div { border: 1px solid #8884; border-radius: 6px; padding: 8px 12px }
      dd { margin: 0; font-size: 20px }
      .racks, .legend { display: flex; flex-wrap: wrap; gap: 8px 20px; margin: 8px 0 }
      .grid { display: flex; flex-wrap: wrap; gap: 2px }
      .node { display: inline-block; width: 18px; height: 18px; border-radius: 3px; color: #fff;
        font: bold 12px/18px monospace; text-align: center; vertical-align: top }
      .healthy { background: #2e8b57 }
      .slow { background: #b87400 } .slow::after { content: "S" }
      .draining { background: #2b6cb0 } .draining::after { content: "D" }
      .unreachable { background: #d9480f } .unreachable::after { content: "?" }
      .dead { background: #a11 } .dead::after { content: "X" }
      .decommissioning { background: #7048b8 } .decommissioning::after { content: "R" }
      .decommissioned { background: #777 } .decommissioned::after { content: "-" }
      table { border-collapse: collapse; width: 100% }
      th, td { border-bottom: 1px solid #8884; padding: 4px 12px 4px 0; text-align: left;
        max-width: 360px; overflow-wrap: break-word }
      </style></head><body>
      """;

  private final ClusterReporter reporter;
  private final PipelineRecoveryLog recoveryLog;

  public StatusPage(ClusterReporter reporter, PipelineRecoveryLog recoveryLog) {
    this.reporter = reporter;
    this.recoveryLog = recoveryLog;
  }

  public String renderPage() {
    ClusterSummary summary = reporter.summarizeCluster();
    List<NodeInfo> nodes = reporter.listNodes();
    HtmlWriter html = new HtmlWriter();
    html.appendMarkup(HEAD);
    html.appendMarkup(
        "<h1>ChainFS</h1><p class=\"muted\">Cluster {} &middot; leader {} &middot; members {}</p>",
        summary.getClusterId(),
        summary.getLeaderAddress(),
        String.join(", ", summary.getMemberAddressesList()));
    appendSummary(html, summary, nodes);
    appendNodeGrid(html, nodes);
    appendUnhealthyNodes(html, nodes);
    appendLeaseRecoveries(html, summary.getPendingRecoveryCount());
    appendPipelineRecoveries(html);
    html.appendMarkup("</body></html>\n");
    return html.toString();
  }

  private static void appendSummary(HtmlWriter html, ClusterSummary summary, List<NodeInfo> nodes) {
    List<NodeLoad> headLoads =
        nodes.stream()
            .filter(
                node ->
                    node.getState() != NodeState.NODE_UNREACHABLE
                        && node.getState() != NodeState.NODE_DEAD)
            .map(NodeInfo::getLoad)
            .filter(load -> load.getFlushP50Micros() > 0)
            .sorted(Comparator.comparingLong(NodeLoad::getFlushP50Micros))
            .toList();
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put(
        "Used of " + formatBytes(summary.getCapacityBytes()), formatBytes(summary.getUsedBytes()));
    figures.put("Available", formatBytes(summary.getAvailableBytes()));
    figures.put("Writable nodes", summary.getWritableNodeCount() + " of " + summary.getNodeCount());
    figures.put(
        "Flush p50, median head",
        formatLatency(
            headLoads.isEmpty() ? 0 : headLoads.get(headLoads.size() / 2).getFlushP50Micros()));
    figures.put(
        "Flush p99, worst head",
        formatLatency(headLoads.stream().mapToLong(NodeLoad::getFlushP99Micros).max().orElse(0)));
    figures.put("Files", summary.getFileCount());
    figures.put("Open files", summary.getOpenFileCount());
    figures.put("Blocks", summary.getBlockCount());
    figures.put("Repair backlog, blocks", summary.getRepairBacklog());
    figures.put("Pipeline recoveries", summary.getPipelineRecoveryCount());
    html.appendMarkup("<dl>");
    figures.forEach(
        (label, value) -> html.appendMarkup("<div><dt>{}</dt><dd>{}</dd></div>", label, value));
    html.appendMarkup("</dl>\n");
  }

  private void appendNodeGrid(HtmlWriter html, List<NodeInfo> nodes) {
    html.appendMarkup("<h2>Storage nodes</h2><div class=\"legend\">");
    reporter
        .countNodesByState()
        .forEach(
            (state, count) -> {
              String name = LeaderMetrics.formatState(state);
              html.appendMarkup(
                  "<span><span class=\"node {}\"></span> {} {}</span>", name, count, name);
            });
    html.appendMarkup("</div><div class=\"racks\">");
    nodes.stream()
        .collect(Collectors.groupingBy(NodeInfo::getRack, TreeMap::new, Collectors.toList()))
        .forEach((rack, rackNodes) -> appendRack(html, rack, rackNodes));
    html.appendMarkup("</div>");
  }

  private static void appendRack(HtmlWriter html, String rack, List<NodeInfo> nodes) {
    html.appendMarkup("<div><div class=\"muted\">{}</div><div class=\"grid\">", rack);
    for (NodeInfo node : nodes) {
      String state = LeaderMetrics.formatState(node.getState());
      NodeLoad load = node.getLoad();
      html.appendMarkup(
          "<span class=\"node {}\" title=\"{}: {}, {} streams, {} used, {} available\"></span>\n",
          state,
          node.getAddress(),
          state,
          load.getStreamCount(),
          formatBytes(load.getUsedBytes()),
          formatBytes(load.getAvailableBytes()));
    }
    html.appendMarkup("</div></div>");
  }

  private static void appendUnhealthyNodes(HtmlWriter html, List<NodeInfo> nodes) {
    List<NodeInfo> unhealthyNodes =
        nodes.stream()
            .filter(
                node ->
                    node.getState() != NodeState.NODE_HEALTHY
                        || node.getLoad().getFailedDiskCount() > 0)
            .toList();
    html.appendTable(
        formatTitle("Unhealthy nodes", unhealthyNodes.size()),
        List.of("Address", "Rack", "State", "Last heartbeat", "Failed disks", "Reason"),
        unhealthyNodes.stream()
            .limit(MAX_TABLE_ROWS)
            .map(
                node ->
                    List.<Object>of(
                        node.getAddress(),
                        node.getRack(),
                        LeaderMetrics.formatState(node.getState()),
                        node.getHeartbeatAgeMillis() / 1000 + " s ago",
                        node.getLoad().getFailedDiskCount(),
                        node.getStateReason()))
            .toList());
  }

  private void appendLeaseRecoveries(HtmlWriter html, long pendingCount) {
    ListOpenFilesRequest request =
        ListOpenFilesRequest.newBuilder().setOnlyRecovering(true).build();
    html.appendTable(
        formatTitle("Pending lease recoveries", pendingCount),
        List.of("File", "Reason"),
        reporter.listOpenFiles(request, MAX_TABLE_ROWS).getFilesList().stream()
            .map(file -> List.<Object>of(file.getPath(), file.getPendingReason()))
            .toList());
  }

  private void appendPipelineRecoveries(HtmlWriter html) {
    html.appendTable(
        "Recent pipeline recoveries",
        List.of("Time", "File", "Block", "Stamps", "Blamed node", "Duration", "Cause"),
        recoveryLog.listRecentRecoveries().stream()
            .map(
                recovery ->
                    List.<Object>of(
                        recovery.time().truncatedTo(ChronoUnit.SECONDS),
                        Objects.requireNonNullElse(
                            reporter.findPath(recovery.fileId()), "(deleted)"),
                        recovery.blockId(),
                        recovery.oldStamp() + " to " + recovery.newStamp(),
                        recovery.blamedAddress(),
                        recovery.durationMillis() + " ms",
                        recovery.cause()))
            .toList());
  }

  private static String formatTitle(String title, long rowCount) {
    return rowCount > MAX_TABLE_ROWS
        ? "%s (first %d of %d)".formatted(title, MAX_TABLE_ROWS, rowCount)
        : title;
  }

  private static String formatLatency(long micros) {
    return micros == 0 ? "no flushes" : String.format(Locale.ROOT, "%.2f ms", micros / 1e3);
  }

  private static String formatBytes(long byteCount) {
    if (byteCount < 1024) {
      return byteCount + " B";
    }
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return String.format(
        Locale.ROOT,
        "%.1f %ciB",
        (double) byteCount / (1L << (10 * exponent)),
        "KMGTPE".charAt(exponent - 1));
  }
}
