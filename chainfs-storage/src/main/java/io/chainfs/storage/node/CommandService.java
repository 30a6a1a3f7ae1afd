package io.chainfs.storage.node;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.replica.ReplicaStore;
import io.chainfs.transport.rpc.RpcServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Executes the metadata leader's commands: fence, copy, seal, delete and inventory. */
final class CommandService {
  private static final int MAX_INVENTORY_PAGE_ENTRIES = 50_000;

  private final AccessControl access;
  private final ReplicaStore store;
  private final ReplicaTable replicas;
  private final ReplicaCopier copier;

  CommandService(
      AccessControl access, ReplicaStore store, ReplicaTable replicas, ReplicaCopier copier) {
    this.access = access;
    this.store = store;
    this.replicas = replicas;
    this.copier = copier;
  }

  void registerHandlers(RpcServer server) {
    server.register(StorageMethods.FENCE_REPLICA, (peer, request) -> fenceReplica(request));
    server.register(StorageMethods.COPY_REPLICA, (peer, request) -> toEmpty(copyReplica(request)));
    server.register(
        StorageMethods.UPDATE_REPLICAS, (peer, request) -> toEmpty(updateReplicas(request)));
    server.register(
        StorageMethods.LIST_REPLICAS,
        (peer, request) -> CompletableFuture.completedFuture(listReplicas(request)));
    server.register(
        StorageMethods.GET_WITNESSED_HISTORY,
        (peer, request) -> CompletableFuture.completedFuture(getWitnessedHistory()));
    server.register(
        StorageMethods.CHECK_READY,
        (peer, authority) -> {
          access.checkCommand(authority);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  private CompletableFuture<ReplicaLength> fenceReplica(FenceReplicaRequest request)
      throws ChainFsException {
    access.checkCommand(request.getAuthority());
    // Trust is checked first: raising the stamp of a stale replica would hide that it is stale.
    Replica replica = replicas.getCommitted(request.getReplicaId(), request.getCommittedStamp());
    if (replica.getLength() < request.getCommittedLength()) {
      String reason =
          "length=%d is below committedLength=%d"
              .formatted(replica.getLength(), request.getCommittedLength());
      replica.markDamaged(reason);
      throw new ChainFsException(ErrorCode.STALE_REPLICA, reason);
    }
    long stamp = request.getRecoveryStamp();
    ReplicaLength.Builder response =
        ReplicaLength.newBuilder()
            .setStamp(stamp)
            .setLength(replica.getLength())
            .setSealed(replica.isSealed());
    if (!replica.isSealed()) {
      if (replica.getStamp() != stamp) {
        replicas.supersede(replica, stamp);
        replica.adoptStamp(stamp);
      }
      response.setRestarted(replicas.activate(replica).isRestarted());
    }
    replica.expediteWrites();
    return replica.sync().thenApply(synced -> response.build());
  }

  private CompletableFuture<Void> copyReplica(CopyReplicaRequest request) throws ChainFsException {
    access.checkCommand(request.getAuthority());
    long stamp = request.getStamp();
    long length = request.getLength();
    if (length < 0 || length > Limits.MAX_BLOCK_BYTES || request.getReplicaId() <= 0) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid copy: replicaId=%d length=%d".formatted(request.getReplicaId(), length));
    }
    // A new replica has stamp 0 until it is complete, so it answers no reader before then.
    Replica replica = replicas.getOrCreate(request.getReplicaId(), request.getBlockId(), 0);
    if (replica.isSealed() && replica.getLength() == length) {
      return replica.sync();
    }
    // A fenced member has the request's stamp already, and must accept it.
    replicas.supersede(replica, stamp + 1);
    var task = new ReplicaCopy.Task(replica, request.getSourcesList(), stamp, length);
    ReplicaCopy copy =
        request.getRepair() ? copier.copyForRepair(task) : copier.copyForRecovery(task);
    replicas.activate(replica).setAppender(copy);
    return copy.getResult()
        .thenCompose(
            copied -> {
              if (request.getRepair()) {
                return replicas
                    .sealReplica(replica.getReplicaId(), length)
                    .thenCompose(result -> replica.sync());
              }
              if (replica.getStamp() < stamp) {
                replica.adoptStamp(stamp);
              }
              return replica.sync();
            });
  }

  private CompletableFuture<Void> updateReplicas(UpdateReplicasRequest request)
      throws ChainFsException {
    access.checkCommand(request.getAuthority());
    access.checkHistory(request.getAuthority());
    request.getSuspectReplicaIdsList().forEach(store::scrubReplica);
    return replicas.applyUpdates(request.getDeletedReplicaIdsList(), request.getSealsList());
  }

  private ListReplicasResponse listReplicas(ListReplicasRequest request) throws ChainFsException {
    access.checkCommand(request.getAuthority());
    int limit = Math.max(1, Math.min(request.getLimit(), MAX_INVENTORY_PAGE_ENTRIES));
    List<Replica> page = store.listReplicas(request.getStartAfterReplicaId(), limit + 1);
    return ListReplicasResponse.newBuilder()
        .addAllReplicas(page.stream().limit(limit).map(ReplicaTable::createReport).toList())
        .setHasMore(page.size() > limit)
        .build();
  }

  /** Answered even before registration, because metadata members ask before they vote. */
  private Authority getWitnessedHistory() {
    return Authority.newBuilder()
        .setClusterId(access.getCluster().name())
        .setClusterUuid(access.getCluster().uuid())
        .setStorageId(store.getStorageId())
        .setLogIndex(access.getWitnessedLogIndex())
        .setLogTerm(access.getWitnessedLogTerm())
        .setFeatureLevel(VersionRange.FEATURE_LEVELS.max())
        .build();
  }

  private static CompletableFuture<Empty> toEmpty(CompletableFuture<Void> operation) {
    return operation.thenApply(result -> Empty.getDefaultInstance());
  }
}
