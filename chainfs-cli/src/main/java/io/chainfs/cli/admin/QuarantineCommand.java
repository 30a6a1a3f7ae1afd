package io.chainfs.cli.admin;

import io.chainfs.cli.admin.QuarantineExport.ExportedBlock;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.config.TerminalText;
import io.chainfs.config.Units;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.ListQuarantineRequest;
import io.chainfs.protocol.message.ListQuarantineResponse;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineResponse;
import io.chainfs.protocol.message.QuarantinedReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code admin quarantine} command. */
@Command(
    name = "quarantine",
    description = "List, export or free the replicas that the metadata does not know.",
    footer = {
      "  chainfs admin quarantine",
      "  chainfs admin quarantine --export saved-blocks",
      "  chainfs admin quarantine --purge"
    })
final class QuarantineCommand extends ClientCommand {
  @Option(
      names = "--purge",
      description = "Delete them now. A restore can then no longer be undone.")
  boolean purge;

  @Option(
      names = "--confirm",
      paramLabel = "COUNT",
      description =
          "With --purge: the number of replicas. Required in a cluster that was restored, and above 1%% of the cluster's replicas or bytes.")
  long confirmedReplicaCount;

  @Option(
      names = "--export",
      paramLabel = "DIRECTORY",
      description =
          "Save each block as the local file block-ID: at its sealed length, or else its longest replica. The paths of their files are unknown.")
  @Nullable Path exportDirectory;

  @Mixin OutputOptions output;

  private final List<String> unlistedNodes = new ArrayList<>();
  private long replicaCount;
  private long byteCount;

  @Override
  protected void runCommand() throws IOException {
    Path directory = exportDirectory;
    if (purge && directory != null) {
      throw createUsageError("--export and --purge are mutually exclusive");
    } else if (purge) {
      purgeReplicas();
    } else if (directory != null) {
      output.<ExportedBlock>printEntries(
          "blocks", QuarantineCommand::formatBlock, printer -> exportBlocks(directory, printer));
    } else {
      output.printEntries("replicas", QuarantineCommand::formatLine, this::listReplicas);
    }
  }

  private Map<String, Object> listReplicas(IoConsumer<QuarantinedReplica> printer)
      throws IOException {
    ListQuarantineRequest.Builder request = ListQuarantineRequest.newBuilder();
    List<QuarantinedReplica> page;
    do {
      ListQuarantineResponse response =
          getClient().getAdmin().callLeader(AdminMethods.LIST_QUARANTINE, request.build());
      unlistedNodes.addAll(response.getUnlistedNodesList());
      page = response.getReplicasList();
      for (QuarantinedReplica replica : page) {
        printer.accept(replica);
        request.setStartAfter(replica);
        replicaCount++;
        byteCount += replica.getLength();
      }
    } while (!page.isEmpty());
    output.printTextLine(
        "%d quarantined replicas, %s".formatted(replicaCount, Units.formatSize(byteCount)));
    if (!unlistedNodes.isEmpty() && exportDirectory == null) {
      output.printTextLine("There may be more, because " + describeUnlistedNodes());
    }
    return Map.of(
        "replica_count", replicaCount, "bytes", byteCount, "unlisted_nodes", unlistedNodes);
  }

  private String describeUnlistedNodes() {
    return "the replicas of %s have not been listed since the restore; start each node, or run 'chainfs admin decommission'"
        .formatted(String.join(", ", unlistedNodes));
  }

  private Map<String, Object> exportBlocks(Path directory, IoConsumer<ExportedBlock> printer)
      throws IOException {
    Map<Long, List<QuarantinedReplica>> replicasByBlockId = new TreeMap<>();
    Map<String, Object> totals =
        listReplicas(
            replica ->
                replicasByBlockId
                    .computeIfAbsent(replica.getBlockId(), unused -> new ArrayList<>())
                    .add(replica));
    Set<Long> retiredStorageIds =
        getClient().getAdmin().listNodes().stream()
            .filter(node -> node.getState() == NodeState.NODE_DECOMMISSIONING)
            .map(NodeInfo::getStorageId)
            .collect(Collectors.toSet());
    QuarantineExport export =
        new QuarantineExport(
            getClient().getAdmin()::readQuarantinedReplica,
            directory,
            retiredStorageIds,
            this::reportError,
            warning -> getErrorWriter().println("chainfs: " + TerminalText.escape(warning)));
    for (List<QuarantinedReplica> replicas : replicasByBlockId.values()) {
      ExportedBlock block = export.exportBlock(replicas);
      if (block != null) {
        printer.accept(block);
      }
    }
    if (!unlistedNodes.isEmpty()) {
      reportError(
          new IOException("the export may lack blocks, because " + describeUnlistedNodes()));
    }
    return totals;
  }

  private void purgeReplicas() throws IOException {
    PurgeQuarantineRequest.Builder request = PurgeQuarantineRequest.newBuilder();
    long retainedCount = 0;
    PurgeQuarantineResponse batch;
    do {
      batch =
          getClient()
              .getAdmin()
              .callLeader(
                  AdminMethods.PURGE_QUARANTINE,
                  request.setConfirmedReplicaCount(confirmedReplicaCount - replicaCount).build());
      replicaCount += batch.getPurgedReplicaCount();
      byteCount += batch.getPurgedBytes();
      retainedCount += batch.getRetainedReplicaCount();
      request.setStartAfter(batch.getLastReplica());
    } while (batch.getHasMore());
    output.printReport(
        Map.of("purged_replica_count", replicaCount, "purged_bytes", byteCount),
        writer ->
            writer.printf("Purged %d replicas, %s%n", replicaCount, Units.formatSize(byteCount)));
    if (retainedCount > 0) {
      reportError(
          new IOException(
              "kept %d replicas, because their blocks are open or lack three confirmed replicas; see 'chainfs fsck', and repeat the purge once those files are repaired or deleted"
                  .formatted(retainedCount)));
    }
  }

  private static String formatBlock(ExportedBlock block) {
    String line = "%s, %s".formatted(block.file(), Units.formatSize(block.length()));
    if (!block.sealed()) {
      line +=
          "; no replica is sealed, so its end may be unacknowledged, or repeated by the next block";
    }
    if (block.excessBytes() > 0) {
      line +=
          "; its last %d bytes, from an earlier export, exceed the sealed length"
              .formatted(block.excessBytes());
    }
    if (!block.unsealedFile().isEmpty()) {
      line +=
          "; an open replica exceeds the sealed length, and is saved as " + block.unsealedFile();
    }
    return line;
  }

  private static String formatLine(QuarantinedReplica replica) {
    Duration remaining = Duration.ofMillis(replica.getRemainingMillis());
    return "%s: replica %d of block %d, %s, %s"
        .formatted(
            replica.getAddress(),
            replica.getReplicaId(),
            replica.getBlockId(),
            Units.formatSize(replica.getLength()),
            replica.getKeptUntilPurge()
                ? "kept until the purge"
                : "expires in %d h %d min"
                    .formatted(remaining.toHours(), remaining.toMinutesPart()));
  }
}
