package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Polling;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.config.TerminalText;
import io.chainfs.protocol.message.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin accept-directories} command. */
@Command(
    name = "accept-directories",
    description = "Accept the replaced, moved or removed directories of a storage node.",
    footer = "  chainfs admin accept-directories storage-7.example.com")
final class AcceptDirectoriesCommand extends ClientCommand {
  /** Covers the start of a node, and the time in which a running one finds a new disk. */
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Parameters(
      paramLabel = "NODE",
      description =
          "The address, host or storage ID of a node in the state 'changed'. Check first that all its disks are mounted.")
  String nodeName = "";

  @Option(
      names = "--accept-data-loss",
      description = "Proceed even if a block then has no confirmed replica.")
  boolean acceptDataLoss;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    ChainFsAdmin admin = getClient().getAdmin();
    NodeInfo node = awaitChangedNode(admin);
    admin.acceptDirectories(node, acceptDataLoss);
    output.printReport(
        node,
        writer ->
            writer.println(
                TerminalText.escape(
                    "Accepted the directories of %s: %s."
                        .formatted(node.getAddress(), node.getStateReason()))));
  }

  private NodeInfo awaitChangedNode(ChainFsAdmin admin) throws IOException {
    long deadlineNanos = System.nanoTime() + CHANGE_TIMEOUT.toNanos();
    do {
      List<NodeInfo> nodes =
          admin.listNodes().stream()
              .filter(NodeInfo::hasDirectoryChange)
              .filter(this::hasName)
              .toList();
      if (nodes.size() > 1) {
        throw new IOException(
            "host \"%s\" has %d changed nodes; name one by its address"
                .formatted(nodeName, nodes.size()));
      }
      if (nodes.size() == 1) {
        return nodes.get(0);
      }
      Polling.sleep(POLL_INTERVAL);
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new IOException(
        "no node \"%s\" has entered the state 'changed' within %d s; start it, and see 'chainfs admin nodes'"
            .formatted(nodeName, CHANGE_TIMEOUT.toSeconds()));
  }

  private boolean hasName(NodeInfo node) {
    return List.of(node.getAddress(), node.getHost(), Long.toString(node.getStorageId()))
        .contains(nodeName);
  }
}
