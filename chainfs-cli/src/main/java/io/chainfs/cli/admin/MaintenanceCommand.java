package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.config.TerminalText;
import io.chainfs.config.Units;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The {@code admin maintenance} command. */
@Command(
    name = "maintenance",
    description = "Plan an outage of a storage node: move its writers, and postpone its repair.",
    footer = {
      "  chainfs admin maintenance --duration 4h --wait storage-7.example.com",
      "  chainfs admin maintenance --cancel storage-7.example.com"
    })
final class MaintenanceCommand extends ClientCommand {
  static final class DurationParser implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      try {
        return Units.parseDuration(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  @Parameters(
      arity = "0..1",
      paramLabel = "NODE",
      description =
          "The node's address, host or storage ID. Without it, list the nodes in maintenance.")
  String nodeName = "";

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationParser.class,
      description = "The time after which the maintenance ends by itself. Default: 1h.")
  Duration duration = Duration.ofHours(1);

  @Option(
      names = "--wait",
      description =
          "Return only when the node has no streams, and its blocks have a holder outside maintenance.")
  boolean awaitCompletion;

  @Option(names = "--cancel", description = "Return the node to service.")
  boolean cancel;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    ChainFsAdmin admin = getClient().getAdmin();
    if (nodeName.isEmpty() && !cancel && !awaitCompletion) {
      List<NodeInfo> nodes =
          admin.listNodes().stream()
              .filter(node -> node.getState() == NodeState.NODE_MAINTENANCE)
              .toList();
      output.printReport(Map.of("nodes", nodes), NodesCommand.createTable(nodes)::print);
      return;
    }
    NodeInfo node = admin.setMaintenance(nodeName, cancel ? Duration.ZERO : duration);
    if (awaitCompletion && !cancel && isOutOfService(node)) {
      node = awaitSafeStop(admin, node);
    }
    output.printReport(node, NodesCommand.createTable(List.of(node))::print);
  }

  /** A dead node keeps that state in maintenance, and clients may still reach it. */
  private static boolean isOutOfService(NodeInfo node) {
    return node.getState() == NodeState.NODE_MAINTENANCE || node.getState() == NodeState.NODE_DEAD;
  }

  private NodeInfo awaitSafeStop(ChainFsAdmin admin, NodeInfo initial) throws IOException {
    String reportedConflict = "";
    while (true) {
      NodeInfo node =
          NodePolling.awaitNode(
              admin,
              initial,
              getErrorWriter(),
              current -> isOutOfService(current) && current.getLoad().getStreamCount() == 0);
      Optional<String> conflict = admin.findStopConflict(node.getStorageId());
      if (conflict.isEmpty()) {
        return node;
      }
      if (!conflict.get().equals(reportedConflict)) {
        reportedConflict = conflict.get();
        getErrorWriter().println(TerminalText.escape("waiting for a copy of " + reportedConflict));
      }
    }
  }
}
