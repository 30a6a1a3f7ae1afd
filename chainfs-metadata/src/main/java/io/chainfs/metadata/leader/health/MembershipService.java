package io.chainfs.metadata.leader.health;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.RecordInventoryCommand;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.transport.Revocations;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the heartbeats of storage nodes. */
public final class MembershipService {
  private static final Logger logger = LoggerFactory.getLogger(MembershipService.class);

  private final LeaderRuntime runtime;
  private final LeaderContext context;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final SequenceRecorder sequences;
  private final NodeRing ring;
  private final HealthMonitor health;
  private final HistoryVerifier history;
  private final Predicate<Node> needsRegistration;
  private final long defaultBlockSize;
  private final int reservePercent;
  private List<String> revokedIds = List.of();
  private long revocationDigest;

  public MembershipService(
      LeaderRuntime runtime,
      NodeRegistry registry,
      LivenessMonitor liveness,
      HealthMonitor health,
      HistoryVerifier history,
      Predicate<Node> needsRegistration,
      Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    context = runtime.getContext();
    sequences = new SequenceRecorder(runtime);
    ring = new NodeRing(runtime, registry);
    this.health = health;
    this.history = history;
    this.needsRegistration = needsRegistration;
    defaultBlockSize = settings.get(ServiceSettings.BLOCK_SIZE);
    reservePercent = settings.get(LeaderSettings.PLACEMENT_RESERVE_PERCENT);
  }

  public void registerHandlers() {
    context.register(MembershipMethods.HEARTBEAT, (peer, request) -> handleHeartbeat(request));
  }

  private CompletableFuture<HeartbeatResponse> handleHeartbeat(HeartbeatRequest request)
      throws ChainFsException {
    if (!isOwnNode(request.getStorageId(), request.getClusterId(), request.getClusterUuid())) {
      return refuseForeignNode(
          request.getStorageId(), request.getClusterId(), request.getClusterUuid());
    }
    history.checkWitness(
        request.getStorageId(),
        request.getWitnessedLogIndex(),
        request.getWitnessedLogTerm(),
        /* journalLost= */ false);
    Node node = registry.findNode(request.getStorageId());
    if (node == null
        || node.record.getBootId() != request.getBootId()
        || needsRegistration.test(node)) {
      // The refusal ends the node's streams, so a deposed leader must not send it.
      return context
          .awaitReadBarrier(RequestClass.MEMBERSHIP)
          .thenCompose(confirmed -> requireRegistration(request));
    }
    if (node.record.getReplaced()) {
      // Of two nodes that advertise one address, only the one that listens there may reclaim it.
      return liveness.checkReady(node).thenCompose(ready -> requireRegistration(request));
    }
    HeartbeatResponse.Builder response = applyHeartbeat(node, request);
    if (request.getRequestsProbe()) {
      // Only the node needs the outcome, for its readiness.
      liveness.checkReady(node);
    }
    return recordDamage(request)
        .thenApply(
            recorded ->
                response
                    .setAuthority(context.createAuthority(node.getStorageId()))
                    .addAllTokenKeys(ClusterIdentity.listTokenKeys(runtime.getView().getSummary()))
                    .build());
  }

  private HeartbeatResponse.Builder applyHeartbeat(Node node, HeartbeatRequest request) {
    boolean disksChanged =
        request.getLoad().getFailedDiskCount() != node.load.getFailedDiskCount()
            || request.getLoad().getRestorationCount() != node.load.getRestorationCount();
    boolean hadHungDisk = node.hasHungDisk();
    node.applyHeartbeat(request);
    if (node.hasHungDisk() && !hadHungDisk) {
      logger.warn("A disk of node {} completes no I/O, so its replicas do not count", node);
      registry.notifyListeners(listener -> listener.onNodeUpdated(node));
    }
    sequences.recordSequence(node.record, request.getDurableSequence());

    registry.notifyListeners(listener -> listener.onLoadReported(request.getLoad()));
    if (disksChanged) {
      registry.notifyListeners(listener -> listener.onDisksChanged(node));
    }
    if (request.getIdleOpenBlockIdsCount() > 0) {
      registry.notifyListeners(
          listener -> listener.onIdleOpenBlocks(node, request.getIdleOpenBlockIdsList()));
    }
    if (request.getLaggingStandbyBlockIdsCount() > 0) {
      registry.notifyListeners(
          listener -> listener.onStandbysLagging(node, request.getLaggingStandbyBlockIdsList()));
    }
    HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder();
    health.recordHeartbeat(node, response);
    addRevocations(request, response);
    int nodeCount = registry.getNodes().size();
    int intervalMillis =
        node.hasTraffic() || node.draining || node.samplesRequested || response.getRunProbes()
            ? registry.heartbeatIntervals.getActiveMillis(nodeCount)
            : registry.heartbeatIntervals.getIdleMillis(nodeCount);
    liveness.recordHeartbeat(node, intervalMillis);
    return response
        .setIntervalMillis(node.samplesRequested ? intervalMillis / 2 : intervalMillis)
        .setTimeMillis(context.getEventLoop().currentTimeMillis())
        .setReserveBytes(node.getReserveBytes(reservePercent))
        .addAllUncountedStorageIds(node.hasTraffic() ? listUncountedStorageIds() : List.of())
        .addAllKnownNodes(ring.listSuccessors(node.getStorageId()))
        .setOtherRackAvailable(hasSpareInOtherRack(node))
        .setLeavePipelines(
            (node.isSlow() || node.isLeaving()) && registry.canFormChain(this::isSpare));
  }

  /** The set of revocations only grows, so its size reveals a change. */
  private void addRevocations(HeartbeatRequest request, HeartbeatResponse.Builder response) {
    Set<String> knownIds =
        context
            .getRpcClient()
            .findRevocations()
            .map(Revocations::getCertificateIds)
            .orElse(Set.of());
    if (Math.min(knownIds.size(), Revocations.MAX_SHARED_COUNT) != revokedIds.size()) {
      revokedIds = knownIds.stream().limit(Revocations.MAX_SHARED_COUNT).toList();
      revocationDigest =
          revokedIds.stream()
              .mapToLong(
                  id ->
                      UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8))
                          .getLeastSignificantBits())
              .sum();
    }
    response.setRevocationDigest(revocationDigest);
    if (request.getRequestsRevocations()) {
      response.addAllRevokedCertificateIds(revokedIds);
    }
  }

  /** Such a node may get no heartbeat response, so the other members tell its idle writers. */
  private List<Long> listUncountedStorageIds() {
    return registry.canFormChain(node -> isSpare(node) && !node.hasHungDisk())
        ? registry.getNodes().stream()
            .filter(node -> node.isDead() || node.hasHungDisk())
            .map(Node::getStorageId)
            .toList()
        : List.of();
  }

  /** Nodes without a rack name are not known to share a rack. */
  private boolean hasSpareInOtherRack(Node node) {
    return registry.hasSeveralRacks()
        && !node.getRack().isEmpty()
        && registry.getNodes().stream()
            .anyMatch(other -> !other.getRack().equals(node.getRack()) && isSpare(other));
  }

  /** A pending probe does not disqualify a node, because a drain ends as soon as none is spare. */
  private boolean isSpare(Node node) {
    return !node.isDegraded() && !node.isLeaving() && node.hasSpace(defaultBlockSize);
  }

  private CompletableFuture<Void> recordDamage(HeartbeatRequest request) throws ChainFsException {
    if (request.getDamagedReplicaIdsCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    Arguments.checkLimit(
        "replica count", request.getDamagedReplicaIdsCount(), Arguments.MAX_BATCH_SIZE);
    // A delayed request for a replica that was removed makes its node report it too.
    List<Long> referencedIds =
        request.getDamagedReplicaIdsList().stream()
            .filter(id -> runtime.getView().findBlockOfReplica(request.getStorageId(), id) != null)
            .toList();
    if (!referencedIds.isEmpty()) {
      logger.warn(
          "storageId={} reports {} damaged replicas, starting with replicaId={}",
          request.getStorageId(),
          referencedIds.size(),
          referencedIds.get(0));
    }
    // The command is conditional on the boot, because the next registration may precede it in the
    // log.
    RecordInventoryCommand.Builder command =
        RecordInventoryCommand.newBuilder()
            .setStorageId(request.getStorageId())
            .setBootId(request.getBootId());
    request.getDamagedReplicaIdsList().stream()
        .filter(id -> !isRecordedAsAbsent(request.getStorageId(), id))
        .forEach(command::addDamagedReplicaIds);
    return runtime
        .propose(Command.newBuilder().setRecordInventory(command), RequestClass.MEMBERSHIP)
        .thenRun(() -> runtime.countEvents(LeaderEvent.REPLICA_DAMAGED, referencedIds.size()));
  }

  private boolean isRecordedAsAbsent(long storageId, long replicaId) {
    BlockRecord block = runtime.getView().findBlockOfReplica(storageId, replicaId);
    return block != null && Blocks.getReplica(block, replicaId).getAbsent();
  }

  private static CompletableFuture<HeartbeatResponse> requireRegistration(
      HeartbeatRequest request) {
    return CompletableFuture.failedFuture(
        new ChainFsException(
            ErrorCode.NOT_REGISTERED,
            "storageId=%d is not registered with bootId=%d"
                .formatted(request.getStorageId(), request.getBootId())));
  }

  /** Fails for a node of another cluster, and for one that has seen entries that this log lacks. */
  public CompletableFuture<Void> checkCluster(RegisterNodeRequest request) throws ChainFsException {
    long storageId = request.getStorageId();
    if (!request.getClusterId().isEmpty()) {
      if (!isOwnNode(storageId, request.getClusterId(), request.getClusterUuid())) {
        return refuseForeignNode(storageId, request.getClusterId(), request.getClusterUuid());
      }
      history.checkWitness(
          storageId,
          request.getWitnessedLogIndex(),
          request.getWitnessedLogTerm(),
          request.getJournalLost());
    }
    return CompletableFuture.completedFuture(null);
  }

  private boolean isOwnNode(long storageId, String clusterId, String clusterUuid) {
    return clusterId.equals(context.getClusterId())
        && runtime.getView().isOwnNode(storageId, clusterUuid);
  }

  /** The refusal stops the node, so a deposed leader with an outdated state must not send it. */
  private <R> CompletableFuture<R> refuseForeignNode(
      long storageId, String clusterId, String clusterUuid) {
    return context
        .awaitReadBarrier(RequestClass.MEMBERSHIP)
        .thenCompose(
            confirmed -> {
              runtime.countEvent(LeaderEvent.NODE_WRONG_CLUSTER);
              String message =
                  clusterUuid.isEmpty() && clusterId.equals(context.getClusterId())
                      ? "storageId=%d has format version 1 and is unknown to clusterId=%s clusterUuid=%s; if it joined this cluster after the restored backup was taken, start it once with storage.upgrade.cluster.uuid set to that UUID"
                          .formatted(storageId, clusterId, context.getClusterUuid())
                      : "storageId=%d belongs to clusterId=%s clusterUuid=%s, the metadata service to clusterId=%s clusterUuid=%s; correct metadata.addresses, or restore the node's metadata"
                          .formatted(
                              storageId,
                              clusterId,
                              clusterUuid,
                              context.getClusterId(),
                              context.getClusterUuid());
              logger.warn("Refused a storage node: {}", message);
              return CompletableFuture.failedFuture(
                  new ChainFsException(ErrorCode.WRONG_CLUSTER, message));
            });
  }
}
