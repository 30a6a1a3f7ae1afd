package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.config.Units;
import io.chainfs.protocol.NodeWarnings;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeLoad;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code admin nodes} command. */
@Command(
    name = "nodes",
    description = "List storage nodes with state, usage and load.",
    footer = "  chainfs admin nodes | grep -v healthy")
final class NodesCommand extends ClientCommand {
  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    List<NodeInfo> nodes =
        getClient().getAdmin().listNodes().stream()
            .sorted(Comparator.comparing(NodeInfo::getAddress))
            .toList();
    output.printReport(Map.of("nodes", nodes), createTable(nodes)::print);
  }

  static Table createTable(List<NodeInfo> nodes) {
    Table table =
        new Table(
            "ADDRESS",
            "HOST",
            "RACK",
            "STATE",
            "USED",
            "AVAILABLE",
            "REPLICAS",
            "STREAMS",
            "STORAGE_ID",
            "REASON");
    for (NodeInfo node : nodes) {
      NodeLoad load = node.getLoad();
      boolean reported = node.getHeartbeatAgeMillis() >= 0;
      table.addRow(
          node.getAddress(),
          node.getHost(),
          node.getRack().isEmpty() ? "-" : node.getRack(),
          NodeWarnings.formatState(node),
          reported ? Units.formatSize(load.getUsedBytes()) : "-",
          reported ? Units.formatSize(load.getAvailableBytes()) : "-",
          load.getReplicaCount() < 0 ? "-" : load.getReplicaCount(),
          load.getStreamCount(),
          node.getStorageId(),
          node.getStateReason());
    }
    return table;
  }
}
