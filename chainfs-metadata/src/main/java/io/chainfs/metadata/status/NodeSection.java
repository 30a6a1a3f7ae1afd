package io.chainfs.metadata.status;

import io.chainfs.config.Units;
import io.chainfs.protocol.NodeWarnings;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.StatusReport;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The storage nodes on the status page: a grid by rack, and tables of all and of the unhealthy
 * ones.
 */
final class NodeSection {
  private static final int MAX_TABLE_ROWS = 100;
  private static final int MAX_EXPANDED_NODE_COUNT = 12;

  /** The RPC method, system call and socket address around the cause of a failed call. */
  private static final Pattern CALL_DETAILS =
      Pattern.compile(
          "^\\w+ to \\S+ failed: |\\w+\\(\\.\\.\\) failed( with error\\(-?\\d+\\))?: |: \\S*/\\S+:\\d+(?=;|$)");

  private NodeSection() {}

  static void appendNodes(HtmlWriter html, StatusReport report) {
    List<NodeInfo> nodes =
        report.getNodesList().stream().sorted(Comparator.comparing(NodeInfo::getAddress)).toList();
    html.appendMarkup(
        "<h2>{}</h2><div class=\"legend\">",
        StatusPage.formatTitle("Storage nodes", nodes.size(), report.getSummary().getNodeCount()));
    nodes.stream()
        .sorted(Comparator.comparing(NodeInfo::getState))
        .collect(
            Collectors.groupingBy(
                NodeWarnings::formatState, LinkedHashMap::new, Collectors.counting()))
        .forEach(
            (state, count) ->
                html.appendMarkup(
                    "<span><span class=\"node {}\"></span> {} {}</span>", state, count, state));
    html.appendMarkup("</div><div class=\"racks\">");
    nodes.stream()
        .collect(Collectors.groupingBy(NodeInfo::getRack, TreeMap::new, Collectors.toList()))
        .forEach((rack, rackNodes) -> appendRack(html, rack, rackNodes));
    html.appendMarkup("</div>");
    appendAllNodes(html, nodes);
    appendUnhealthyNodes(
        html, nodes.stream().filter(node -> !NodeWarnings.isHealthy(node)).toList());
  }

  static String formatReason(String reason) {
    return CALL_DETAILS.matcher(reason).replaceAll("");
  }

  private static void appendRack(HtmlWriter html, String rack, List<NodeInfo> nodes) {
    html.appendMarkup("<div><div class=\"muted\">{}</div><div class=\"grid\">", rack);
    for (NodeInfo node : nodes) {
      String state = NodeWarnings.formatState(node);
      NodeLoad load = node.getLoad();
      html.appendMarkup(
          "<span class=\"node {}\" title=\"{} {}: {}, {} streams, {} used, {} available\"></span>\n",
          state,
          node.getHost(),
          node.getAddress(),
          state,
          formatStreamCount(node),
          formatLoad(node, Units.formatSize(load.getUsedBytes())),
          formatLoad(node, Units.formatSize(load.getAvailableBytes())));
    }
    html.appendMarkup("</div></div>");
  }

  private static void appendAllNodes(HtmlWriter html, List<NodeInfo> nodes) {
    html.appendMarkup(
        "<details {}><summary>Node list</summary>",
        nodes.size() <= MAX_EXPANDED_NODE_COUNT ? "open" : "");
    html.appendTable(
        List.of("Host", "Address", "Rack", "State", "Streams", "Used", "Capacity"),
        nodes.stream()
            .map(
                node ->
                    List.<Object>of(
                        node.getHost(),
                        node.getAddress(),
                        node.getRack(),
                        NodeWarnings.formatState(node),
                        formatStreamCount(node),
                        formatLoad(node, Units.formatSize(node.getLoad().getUsedBytes())),
                        formatLoad(node, Units.formatSize(node.getLoad().getCapacityBytes()))))
            .toList());
    html.appendMarkup("</details>");
  }

  private static String formatStreamCount(NodeInfo node) {
    return node.getState() == NodeState.NODE_UNREACHABLE || node.getState() == NodeState.NODE_DEAD
        ? "-"
        : formatLoad(node, Integer.toString(node.getLoad().getStreamCount()));
  }

  /** The load of a node that has sent this leader no heartbeat is unknown. */
  private static String formatLoad(NodeInfo node, String figure) {
    return node.getHeartbeatAgeMillis() < 0 ? "-" : figure;
  }

  private static void appendUnhealthyNodes(HtmlWriter html, List<NodeInfo> nodes) {
    html.appendTable(
        StatusPage.formatTitle("Unhealthy nodes", MAX_TABLE_ROWS, nodes.size()),
        List.of("Host", "Address", "Rack", "State", "Last heartbeat", "Reason"),
        nodes.stream()
            .limit(MAX_TABLE_ROWS)
            .map(
                node ->
                    List.<Object>of(
                        node.getHost(),
                        node.getAddress(),
                        node.getRack(),
                        NodeWarnings.formatState(node),
                        node.getHeartbeatAgeMillis() < 0
                            ? "before the election"
                            : node.getHeartbeatAgeMillis() / 1000 + " s ago",
                        formatReason(node.getStateReason())))
            .toList());
  }
}
