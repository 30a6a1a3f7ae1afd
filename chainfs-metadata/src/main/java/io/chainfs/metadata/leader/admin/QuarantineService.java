package io.chainfs.metadata.leader.admin;

import io.chainfs.config.Settings;
import io.chainfs.config.Units;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReleaseQuarantineCommand;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListQuarantineRequest;
import io.chainfs.protocol.message.ListQuarantineResponse;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineResponse;
import io.chainfs.protocol.message.QuarantinedReplica;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists and purges the quarantine for operators. */
public final class QuarantineService {
  private static final Logger logger = LoggerFactory.getLogger(QuarantineService.class);

  /** A larger quarantine suggests that the metadata is wrong. */
  private static final int MAX_UNCONFIRMED_PERCENT = 1;

  private final LeaderRuntime runtime;
  private final StateView view;
  private final ClusterReporter reporter;
  private final long retentionMillis;

  public QuarantineService(LeaderRuntime runtime, ClusterReporter reporter, Settings settings) {
    this.runtime = runtime;
    this.reporter = reporter;
    view = runtime.getView();
    retentionMillis = settings.get(LeaderSettings.QUARANTINE_RETENTION).toMillis();
  }

  public void registerHandlers() {
    LeaderContext context = runtime.getContext();
    context.register(
        AdminMethods.LIST_QUARANTINE,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenApply(confirmed -> listReplicas(request)));
    context.register(
        AdminMethods.PURGE_QUARANTINE,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenCompose(confirmed -> purgeBatch(request)));
  }

  /** A page has the replicas of one node. */
  private ListQuarantineResponse listReplicas(ListQuarantineRequest request) {
    QuarantinedReplica startAfter = request.getStartAfter();
    long startStorageId = request.hasStartAfter() ? startAfter.getStorageId() : Long.MIN_VALUE;
    long nowMillis = view.getSummary().getElapsedMillis();
    ListQuarantineResponse.Builder response = ListQuarantineResponse.newBuilder();
    for (NodeRecord node : view.getNodes()) {
      long storageId = node.getStorageId();
      if (storageId < startStorageId || node.getQuarantinedReplicaCount() == 0) {
        continue;
      }
      long startAfterReplicaId = storageId == startStorageId ? startAfter.getReplicaId() : 0;
      for (QuarantineRecord record :
          view.listQuarantine(storageId, startAfterReplicaId, Limits.MAX_PAGE_ENTRIES)) {
        response.addReplicas(
            QuarantinedReplica.newBuilder()
                .setStorageId(storageId)
                .setAddress(node.getAddress())
                .setReplicaId(record.getReplica().getReplicaId())
                .setBlockId(record.getReplica().getBlockId())
                .setLength(record.getReplica().getLength())
                .setRemainingMillis(
                    Math.max(0, record.getStartMillis() + retentionMillis - nowMillis)));
      }
      if (response.getReplicasCount() > 0) {
        break;
      }
    }
    return response.build();
  }

  private CompletableFuture<PurgeQuarantineResponse> purgeBatch(PurgeQuarantineRequest request) {
    List<QuarantinedReplica> batch =
        listReplicas(ListQuarantineRequest.getDefaultInstance()).getReplicasList();
    if (batch.isEmpty()) {
      return CompletableFuture.completedFuture(PurgeQuarantineResponse.getDefaultInstance());
    }
    ClusterSummary summary = reporter.summarizeCluster();
    long replicaCount = summary.getQuarantinedReplicaCount();
    if (replicaCount > request.getConfirmedReplicaCount() && needsConfirmation(summary)) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.INVALID_ARGUMENT,
              "the quarantine holds %d replicas (%s), over %d%% of the cluster's replicas or bytes; if the metadata is the right one, repeat with --confirm %d"
                  .formatted(
                      replicaCount,
                      Units.formatSize(summary.getQuarantinedBytes()),
                      MAX_UNCONFIRMED_PERCENT,
                      replicaCount)));
    }
    ReleaseQuarantineCommand.Builder command =
        ReleaseQuarantineCommand.newBuilder().setStorageId(batch.get(0).getStorageId());
    batch.forEach(replica -> command.addPurgedReplicaIds(replica.getReplicaId()));
    logger.warn(
        "An operator purges {} quarantined replicas of storageId={}",
        batch.size(),
        command.getStorageId());
    return runtime
        .propose(Command.newBuilder().setReleaseQuarantine(command), RequestClass.BACKGROUND)
        .thenApply(
            purged -> {
              runtime.countEvents(LeaderEvent.REPLICA_PURGED, batch.size());
              return PurgeQuarantineResponse.newBuilder()
                  .setPurgedReplicaCount(batch.size())
                  .setPurgedBytes(batch.stream().mapToLong(QuarantinedReplica::getLength).sum())
                  .setHasMore(batch.size() < replicaCount)
                  .build();
            });
  }

  private static boolean needsConfirmation(ClusterSummary summary) {
    return 100 * summary.getQuarantinedReplicaCount()
            > MAX_UNCONFIRMED_PERCENT * summary.getBlockCount() * Limits.REPLICA_COUNT
        || summary.getQuarantinedBytes() > summary.getUsedBytes() / 100 * MAX_UNCONFIRMED_PERCENT;
  }
}
