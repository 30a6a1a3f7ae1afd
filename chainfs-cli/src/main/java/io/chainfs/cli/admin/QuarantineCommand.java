package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.config.Units;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.ListQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineResponse;
import io.chainfs.protocol.message.QuarantinedReplica;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code admin quarantine} command. */
@Command(
    name = "quarantine",
    description = "List or free the replicas that the metadata does not know.",
    footer = {"  chainfs admin quarantine", "  chainfs admin quarantine --purge"})
final class QuarantineCommand extends ClientCommand {
  @Option(
      names = "--purge",
      description = "Delete them now. A restore can then no longer be undone.")
  boolean purge;

  @Option(
      names = "--confirm",
      paramLabel = "COUNT",
      description =
          "With --purge: the number of replicas. Required above 1%% of the cluster's replicas or bytes.")
  long confirmedReplicaCount;

  @Mixin OutputOptions output;

  private long replicaCount;
  private long byteCount;

  @Override
  protected void runCommand() throws IOException {
    if (purge) {
      purgeReplicas();
    } else {
      output.printEntries("replicas", QuarantineCommand::formatLine, this::listReplicas);
    }
  }

  private Map<String, Object> listReplicas(IoConsumer<QuarantinedReplica> printer)
      throws IOException {
    ListQuarantineRequest.Builder request = ListQuarantineRequest.newBuilder();
    List<QuarantinedReplica> page;
    do {
      page =
          getClient()
              .getAdmin()
              .callLeader(AdminMethods.LIST_QUARANTINE, request.build())
              .getReplicasList();
      for (QuarantinedReplica replica : page) {
        printer.accept(replica);
        request.setStartAfter(replica);
        replicaCount++;
        byteCount += replica.getLength();
      }
    } while (!page.isEmpty());
    output.printTextLine(
        "%d quarantined replicas, %s".formatted(replicaCount, Units.formatSize(byteCount)));
    return Map.of("replica_count", replicaCount, "bytes", byteCount);
  }

  private void purgeReplicas() throws IOException {
    PurgeQuarantineResponse batch;
    do {
      batch =
          getClient()
              .getAdmin()
              .callLeader(
                  AdminMethods.PURGE_QUARANTINE,
                  PurgeQuarantineRequest.newBuilder()
                      .setConfirmedReplicaCount(confirmedReplicaCount - replicaCount)
                      .build());
      replicaCount += batch.getPurgedReplicaCount();
      byteCount += batch.getPurgedBytes();
    } while (batch.getHasMore());
    output.printReport(
        Map.of("purged_replica_count", replicaCount, "purged_bytes", byteCount),
        writer ->
            writer.printf("Purged %d replicas, %s%n", replicaCount, Units.formatSize(byteCount)));
  }

  private static String formatLine(QuarantinedReplica replica) {
    Duration remaining = Duration.ofMillis(replica.getRemainingMillis());
    return "%s: replica %d of block %d, %s, expires in %d h %d min"
        .formatted(
            replica.getAddress(),
            replica.getReplicaId(),
            replica.getBlockId(),
            Units.formatSize(replica.getLength()),
            remaining.toHours(),
            remaining.toMinutesPart());
  }
}
