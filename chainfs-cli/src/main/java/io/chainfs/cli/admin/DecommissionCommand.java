package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.support.TerminalText;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin decommission} command. */
@Command(
    name = "decommission",
    description = "Move all replicas off a storage node, keeping three copies throughout.",
    footer = "  chainfs admin decommission --wait storage-7.example.com:7410")
final class DecommissionCommand extends ClientCommand {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Parameters(paramLabel = "NODE", description = "The node's address or storage ID.")
  String nodeName;

  @Option(names = "--wait", description = "Return only when the node can be stopped.")
  boolean awaitCompletion;

  @Option(names = "--cancel", description = "Return the node to service.")
  boolean cancel;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    ChainFsAdmin admin = getClient().getAdmin();
    NodeInfo node = admin.decommissionNode(nodeName, cancel);
    if (awaitCompletion && !cancel) {
      node = awaitDecommissioned(admin, node.getStorageId());
    }
    output.printReport(node, NodesCommand.createTable(List.of(node))::print);
  }

  private NodeInfo awaitDecommissioned(ChainFsAdmin admin, long storageId) throws IOException {
    String reportedReason = "";
    while (true) {
      NodeInfo node =
          admin.listNodes().stream()
              .filter(candidate -> candidate.getStorageId() == storageId)
              .findFirst()
              .orElseThrow(() -> new IOException(nodeName + " is no longer registered"));
      if (node.getState() == NodeState.NODE_DECOMMISSIONED) {
        return node;
      }
      if (node.getState() == NodeState.NODE_HEALTHY) {
        throw new IOException("the decommissioning of " + nodeName + " was cancelled");
      }
      if (!node.getStateReason().equals(reportedReason)) {
        reportedReason = node.getStateReason();
        getErrorWriter().println(TerminalText.escape(reportedReason));
      }
      Polling.sleep(POLL_INTERVAL);
    }
  }
}
