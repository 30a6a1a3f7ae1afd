package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.config.Units;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.status.BlockCounts;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.protocol.message.ClusterSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code admin status} command. */
@Command(
    name = "status",
    description = "Print the leader, capacity, counts and repair backlog.",
    footer = "  chainfs admin status --json")
final class StatusCommand extends ClientCommand {
  interface PageReader {
    CheckFileResponse readPage(CheckFileRequest request) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(StatusCommand.class);

  /** The status must also appear while the leader answers no call about files. */
  private static final Duration SNAPSHOT_CHECK_TIMEOUT = Duration.ofSeconds(2);

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    ChainFsAdmin admin = getClient().getAdmin();
    ClusterSummary leaderSummary = admin.getClusterSummary();
    ClusterSummary summary =
        addSnapshotLosses(
            leaderSummary,
            request ->
                admin.callServer(
                    leaderSummary.getLeaderAddress(),
                    AdminMethods.CHECK_FILE,
                    request,
                    SNAPSHOT_CHECK_TIMEOUT),
            SNAPSHOT_CHECK_TIMEOUT);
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
            .addRow(
                "Missing blocks:",
                BlockCounts.formatMissingCount(summary)
                    + (summary.getSnapshotsUnchecked()
                        ? ", without those of snapshots; run fsck"
                        : ""))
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

  /** No block record describes the bytes of a snapshot that a lease recovery has given up. */
  static ClusterSummary addSnapshotLosses(
      ClusterSummary summary, PageReader reader, Duration timeout) {
    if (!summary.getSnapshotsUnchecked()) {
      return summary;
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    CheckFileRequest.Builder request =
        CheckFileRequest.newBuilder()
            .setPath("/")
            .setDirectoryId(Namespace.ROOT_ID)
            .setStartBlockId(Long.MAX_VALUE);
    Set<Long> lostBlockIds = new HashSet<>();
    boolean complete = false;
    try {
      // Other users get only the problems of the files that they can reach.
      boolean unrestricted = reader.readPage(request.build()).getUnrestricted();
      CheckFileResponse page = CheckFileResponse.getDefaultInstance();
      while (unrestricted && !complete && System.nanoTime() - deadlineNanos < 0) {
        page = reader.readPage(request.setSnapshotCursor(page.getSnapshotCursor()).build());
        page.getProblemsList().forEach(problem -> lostBlockIds.add(problem.getBlockId()));
        complete = !page.getHasMore();
      }
    } catch (IOException e) {
      LOG.debug("Cannot check the snapshots", e);
    }
    return summary.toBuilder()
        .setMissingBlockCount(summary.getMissingBlockCount() + lostBlockIds.size())
        .setSnapshotsUnchecked(!complete)
        .build();
  }
}
