package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.protocol.message.ClusterSummary;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code df} command. */
@Command(
    name = "df",
    description = "Print the cluster's disk capacity and usage, replicas included.",
    footer = "  chainfs df -h")
public final class DiskFreeCommand extends ClientCommand {
  record Report(long capacityBytes, long usedBytes, long availableBytes) {}

  @Parameters(arity = "0..1", paramLabel = "PATH", description = "Any path or URI in the cluster.")
  String path = "/";

  @Mixin SizeFormatOption sizeFormat;
  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    ClusterSummary summary = parsePath(path).client().getAdmin().getClusterSummary();
    Report report =
        new Report(summary.getCapacityBytes(), summary.getUsedBytes(), summary.getAvailableBytes());
    Table table =
        new Table("CAPACITY", "USED", "AVAILABLE")
            .addRow(
                sizeFormat.formatSize(report.capacityBytes()),
                sizeFormat.formatSize(report.usedBytes()),
                sizeFormat.formatSize(report.availableBytes()));
    output.printReport(report, table::print);
  }
}
