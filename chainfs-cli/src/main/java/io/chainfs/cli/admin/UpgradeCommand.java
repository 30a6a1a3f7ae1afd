package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.ServerLevel;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.protocol.message.UpgradeStatus;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code admin upgrade} command. */
@Command(
    name = "upgrade",
    description = "Show the feature levels of the cluster and its servers, or finalize an upgrade.",
    footer = "  chainfs admin upgrade --finalize")
final class UpgradeCommand extends ClientCommand {
  record Server(String address, String role, @Nullable Integer maxFeatureLevel) {}

  record Report(int featureLevel, List<Server> servers) {}

  @Option(
      names = "--finalize",
      description =
          "Commit the newest feature level, which all servers must support. Older releases cannot run afterward.")
  boolean finalizeUpgrade;

  @Option(
      names = "--skip-unreachable",
      description =
          "Finalize although some storage nodes do not answer. Upgrade them before they return.")
  boolean skipUnreachable;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    if (skipUnreachable && !finalizeUpgrade) {
      throw createUsageError("--skip-unreachable requires --finalize");
    }
    UpgradeStatus status =
        getClient()
            .getAdmin()
            .callLeader(
                GroupMethods.UPGRADE,
                UpgradeRequest.newBuilder()
                    .setFinalize(finalizeUpgrade)
                    .setSkipUnreachableNodes(skipUnreachable)
                    .build());
    Report report =
        new Report(
            status.getCommittedLevel(),
            status.getServersList().stream().map(UpgradeCommand::describeServer).toList());
    output.printReport(
        report,
        writer -> {
          for (Server server : report.servers()) {
            writer.printf(
                "%-8s  %s  %s%n",
                server.role(),
                server.address(),
                server.maxFeatureLevel() == null
                    ? "no answer"
                    : "supports level " + server.maxFeatureLevel());
          }
          writer.printf("Committed feature level: %d%n", report.featureLevel());
        });
  }

  private static Server describeServer(ServerLevel server) {
    return new Server(
        server.getAddress(),
        server.getMetadataMember() ? "metadata" : "storage",
        server.getFeatureLevel() == 0 ? null : server.getFeatureLevel());
  }
}
