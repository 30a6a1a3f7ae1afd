package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.config.Units;
import io.chainfs.metadata.status.BlockCounts;
import io.chainfs.protocol.message.ClusterSummary;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code admin status} command. */
@Command(
    name = "status",
    description = "Print the leader, capacity, counts and repair backlog.",
    footer = "  chainfs admin status --json")
final class StatusCommand extends ClientCommand {
  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    ClusterSummary summary = getClient().getAdmin().getClusterSummary();
    Table table =
        new Table()
            .addRow("Cluster ID:", summary.getClusterId())
            .addRow("Cluster UUID:", summary.getClusterUuid())
            .addRow("Leader:", summary.getLeaderAddress())
            .addRow("Members:", String.join(" ", summary.getMemberAddressesList()))
            .addRow("Storage nodes:", summary.getNodeCount())
            .addRow("Writable nodes:", summary.getWritableNodeCount())
            .addRow("Capacity:", Units.formatSize(summary.getCapacityBytes()))
            .addRow("Used:", Units.formatSize(summary.getUsedBytes()))
            .addRow("Available:", Units.formatSize(summary.getAvailableBytes()))
            .addRow("Files:", summary.getFileCount())
            .addRow("Open files:", summary.getOpenFileCount())
            .addRow("Logs without a ready standby:", summary.getUnreadyStandbyCount())
            .addRow("Blocks:", summary.getBlockCount())
            .addRow("Missing blocks:", BlockCounts.formatMissingCount(summary))
            .addRow("Under-replicated blocks:", BlockCounts.formatUnderReplicatedCount(summary))
            .addRow("Quarantined replicas:", summary.getQuarantinedReplicaCount())
            .addRow("Snapshots:", summary.getSnapshotCount())
            .addRow("Kept only by snapshots:", Units.formatSize(summary.getSnapshotBytes()))
            .addRow("Repair backlog:", summary.getRepairBacklog())
            .addRow("Pending lease recoveries:", summary.getPendingRecoveryCount())
            .addRow("Pipeline recoveries (this term):", summary.getPipelineRecoveryCount())
            .addRow("Slow node evictions (this term):", summary.getSlowNodeEvictionCount());
    output.printReport(summary, table::print);
  }
}
