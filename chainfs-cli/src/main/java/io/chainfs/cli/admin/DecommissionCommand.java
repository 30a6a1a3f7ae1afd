package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import java.io.IOException;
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

  @Parameters(paramLabel = "NODE", description = "The node's address, host or storage ID.")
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
      node =
          NodePolling.awaitNode(
              admin,
              node,
              getErrorWriter(),
              current -> current.getState() == NodeState.NODE_DECOMMISSIONED);
    }
    output.printReport(node, NodesCommand.createTable(List.of(node))::print);
  }
}
