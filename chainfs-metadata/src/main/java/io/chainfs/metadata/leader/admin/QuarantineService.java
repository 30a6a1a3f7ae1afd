package io.chainfs.metadata.leader.admin;

import io.chainfs.config.Settings;
import io.chainfs.config.Units;
import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.repair.PurgeFilter;
import io.chainfs.metadata.leader.restore.RestoredFileRecovery;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReleaseQuarantineCommand;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListQuarantineRequest;
import io.chainfs.protocol.message.ListQuarantineResponse;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineResponse;
import io.chainfs.protocol.message.QuarantinedReplica;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists and purges the quarantine for operators. */
public final class QuarantineService {
  private static final Logger logger = LoggerFactory.getLogger(QuarantineService.class);

  /** A larger quarantine suggests that the metadata is wrong. */
  private static final int MAX_UNCONFIRMED_PERCENT = 1;

  private static final Duration POLL_DURATION = Duration.ofSeconds(2);

  /** The cursor of a purge, without the fields that change between two polls. */
  private record PurgeCursor(long storageId, long replicaId) {}

  private final Map<PurgeCursor, CompletableFuture<PurgeQuarantineResponse>> runningPurges =
      new HashMap<>();
  private final LeaderRuntime runtime;
  private final StateView view;
  private final NodeRegistry registry;
  private final PurgeFilter purgeFilter;
  private final ClusterReporter reporter;
  private final long retentionMillis;

  public QuarantineService(
      LeaderRuntime runtime,
      NodeRegistry registry,
      NodeClient nodeClient,
      ClusterReporter reporter,
      Settings settings) {
    this.runtime = runtime;
    this.reporter = reporter;
    this.registry = registry;
    view = runtime.getView();
    purgeFilter = new PurgeFilter(view, registry, nodeClient);
    retentionMillis = settings.get(LeaderSettings.QUARANTINE_RETENTION).toMillis();
  }

  public void registerHandlers() {
    LeaderContext context = runtime.getContext();
    context.register(
        AdminMethods.LIST_QUARANTINE,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenCompose(confirmed -> checkInventoriesCompared())
                .thenApply(compared -> listReplicas(request)));
    context.register(
        AdminMethods.PURGE_QUARANTINE,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenCompose(confirmed -> checkInventoriesCompared())
                .thenCompose(compared -> checkRestoreComplete())
                .thenCompose(complete -> pollPurge(request)));
  }

  /**
   * Reading the retained replicas can outlast any call. An empty batch then makes the caller repeat
   * its request, which joins the running batch.
   */
  private CompletableFuture<PurgeQuarantineResponse> pollPurge(PurgeQuarantineRequest request) {
    QuarantinedReplica startAfter = request.getStartAfter();
    PurgeCursor cursor = new PurgeCursor(startAfter.getStorageId(), startAfter.getReplicaId());
    CompletableFuture<PurgeQuarantineResponse> batch =
        runningPurges.computeIfAbsent(cursor, unused -> purgeBatch(request));
    CompletableFuture<PurgeQuarantineResponse> response = new CompletableFuture<>();
    batch.whenComplete(
        (result, error) -> {
          if (error == null ? response.complete(result) : response.completeExceptionally(error)) {
            runningPurges.remove(cursor, batch);
          } else {
            // The result waits for the next poll.
            runtime.schedule(POLL_DURATION, () -> runningPurges.remove(cursor, batch));
          }
        });
    runtime.schedule(
        POLL_DURATION,
        () ->
            response.complete(
                PurgeQuarantineResponse.newBuilder()
                    .setHasMore(true)
                    .setLastReplica(startAfter)
                    .build()));
    return response;
  }

  /** A page has the replicas of one node. */
  private ListQuarantineResponse listReplicas(ListQuarantineRequest request) {
    QuarantinedReplica startAfter = request.getStartAfter();
    long startStorageId = request.hasStartAfter() ? startAfter.getStorageId() : Long.MIN_VALUE;
    StateSummary summary = view.getSummary();
    ListQuarantineResponse.Builder response = ListQuarantineResponse.newBuilder();
    if (!request.hasStartAfter()) {
      streamUnlistedNodes().forEach(response::addUnlistedNodes);
    }
    for (NodeRecord node : view.getNodes()) {
      long storageId = node.getStorageId();
      if (storageId < startStorageId || node.getQuarantinedReplicaCount() == 0) {
        continue;
      }
      long startAfterReplicaId = storageId == startStorageId ? startAfter.getReplicaId() : 0;
      for (QuarantineRecord record :
          view.listQuarantine(storageId, startAfterReplicaId, Limits.MAX_PAGE_ENTRIES)) {
        BlockRecord block = view.getBlock(record.getReplica().getBlockId());
        response.addReplicas(
            QuarantinedReplica.newBuilder()
                .setStorageId(storageId)
                .setAddress(node.getAddress())
                .setReplicaId(record.getReplica().getReplicaId())
                .setBlockId(record.getReplica().getBlockId())
                .setLength(record.getReplica().getLength())
                .setSealed(record.getReplica().getSealed())
                .setKeptUntilPurge(Quarantine.isKeptUntilPurge(record.getReplica(), block, summary))
                .setRemainingMillis(
                    Quarantine.getRemainingMillis(record, block, summary, retentionMillis)));
      }
      if (response.getReplicasCount() > 0) {
        break;
      }
    }
    return response.build();
  }

  private CompletableFuture<Void> checkInventoriesCompared() {
    List<Node> uncomparedNodes =
        registry.getNodes().stream()
            .filter(node -> node.isReachable() && !node.isComparedByThisLeader())
            .toList();
    if (view.getSummary().hasReversibleRestoreMillis() && !uncomparedNodes.isEmpty()) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.UNAVAILABLE,
              "the quarantine is incomplete, because the replicas of nodeCount=%d nodes, such as %s, are still being compared with the restored metadata; repeat the command later"
                  .formatted(uncomparedNodes.size(), uncomparedNodes.get(0).getAddress())));
    }
    return CompletableFuture.completedFuture(null);
  }

  private Stream<String> streamUnlistedNodes() {
    return registry.getNodes().stream()
        .filter(node -> node.getRecord().getRestoredReplicaId() != 0)
        .filter(node -> !registry.isRetired(node.getRecord()))
        .map(node -> node.getName());
  }

  /** The first purge lets replicas expire, so its count must include those of every node. */
  private CompletableFuture<Void> checkRestoreComplete() {
    if (!view.getSummary().hasReversibleRestoreMillis()) {
      return CompletableFuture.completedFuture(null);
    }
    Stream<String> nodeProblems =
        streamUnlistedNodes()
            .map(
                name ->
                    "the replicas of %s have not been listed since the restore; start that node, or run 'chainfs admin decommission'"
                        .formatted(name));
    Stream<String> fileProblems =
        view.getOpenFiles().values().stream()
            .filter(
                file -> file.getRecoveryStamp() != 0 && RestoredFileRecovery.isRestored(view, file))
            .map(
                file ->
                    "the lease recovery of fileId=%d needs the quarantine; see 'chainfs admin recoveries'"
                        .formatted(file.getFileId()));
    return Stream.concat(nodeProblems, fileProblems)
        .findFirst()
        .map(
            problem ->
                CompletableFuture.<Void>failedFuture(
                    new ChainFsException(
                        ErrorCode.INVALID_ARGUMENT, "nothing was purged: " + problem)))
        .orElse(CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<PurgeQuarantineResponse> purgeBatch(PurgeQuarantineRequest request) {
    ClusterSummary summary = reporter.summarizeCluster();
    long replicaCount = summary.getQuarantinedReplicaCount();
    boolean restored = view.getSummary().getRestoreFloor() != 0;
    if (replicaCount > request.getConfirmedReplicaCount() && (restored || isLarge(summary))) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.INVALID_ARGUMENT,
              "the quarantine holds %d replicas (%s), %s; if the metadata is the right one, repeat with --confirm %d"
                  .formatted(
                      replicaCount,
                      Units.formatSize(summary.getQuarantinedBytes()),
                      restored
                          ? "which may be the only copies of bytes that were written after a restored backup, and which --export saves"
                          : "over %d%% of the cluster's replicas or bytes"
                              .formatted(MAX_UNCONFIRMED_PERCENT),
                      replicaCount)));
    }
    return purgePages(request, PurgeQuarantineResponse.newBuilder());
  }

  /** Continues until a page has a purgeable replica, because clients of 0.3.0 send no cursor. */
  private CompletableFuture<PurgeQuarantineResponse> purgePages(
      PurgeQuarantineRequest request, PurgeQuarantineResponse.Builder response) {
    ListQuarantineRequest.Builder listing = ListQuarantineRequest.newBuilder();
    if (response.hasLastReplica() || request.hasStartAfter()) {
      listing.setStartAfter(
          response.hasLastReplica() ? response.getLastReplica() : request.getStartAfter());
    }
    List<QuarantinedReplica> page = listReplicas(listing.build()).getReplicasList();
    if (page.isEmpty()) {
      return finishRestore().thenApply(finished -> response.build());
    }
    if (response.getPurgedReplicaCount() > 0) {
      return CompletableFuture.completedFuture(response.setHasMore(true).build());
    }
    response.setLastReplica(page.get(page.size() - 1));
    List<Long> blockIds = page.stream().map(QuarantinedReplica::getBlockId).toList();
    return runtime
        .loadBlocks(blockIds)
        .thenCompose(loaded -> purgeFilter.selectBlockIds(blockIds))
        .thenCompose(purgeableIds -> purgeReplicas(page, purgeableIds, response))
        .thenCompose(purged -> purgePages(request, response));
  }

  private CompletableFuture<Void> purgeReplicas(
      List<QuarantinedReplica> page, Set<Long> blockIds, PurgeQuarantineResponse.Builder response) {
    List<QuarantinedReplica> batch =
        page.stream().filter(replica -> blockIds.contains(replica.getBlockId())).toList();
    response
        .setPurgedReplicaCount(batch.size())
        .setPurgedBytes(batch.stream().mapToLong(QuarantinedReplica::getLength).sum())
        .setRetainedReplicaCount(response.getRetainedReplicaCount() + page.size() - batch.size());
    if (batch.isEmpty()) {
      return CompletableFuture.completedFuture(null);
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
        .thenRun(() -> runtime.countEvents(LeaderEvent.REPLICA_PURGED, batch.size()));
  }

  private CompletableFuture<?> finishRestore() {
    return view.getSummary().hasReversibleRestoreMillis()
        ? runtime.propose(
            Command.newBuilder().setFinishRestore(Empty.getDefaultInstance()),
            RequestClass.BACKGROUND)
        : CompletableFuture.completedFuture(null);
  }

  private static boolean isLarge(ClusterSummary summary) {
    return 100 * summary.getQuarantinedReplicaCount()
            > MAX_UNCONFIRMED_PERCENT * summary.getBlockCount() * Limits.REPLICA_COUNT
        || summary.getQuarantinedBytes() > summary.getUsedBytes() / 100 * MAX_UNCONFIRMED_PERCENT;
  }
}
