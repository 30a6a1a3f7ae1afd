package io.chainfs.storage.command;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Executes the metadata leader's commands on one shard: fence, seal, delete and inventory. */
public final class CommandService {

  private final AccessControl access;
  private final ReplicaStore store;
  private final ReplicaTable replicas;

  public CommandService(AccessControl access, ReplicaStore store, ReplicaTable replicas) {
    this.access = access;
    this.store = store;
    this.replicas = replicas;
  }

  public CompletableFuture<ReplicaLength> fenceReplica(FenceReplicaRequest request)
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
    // The stamp before the fence shows whether a later pipeline or recovery included the replica.
    ReplicaLength.Builder response =
        ReplicaLength.newBuilder()
            .setStamp(replica.getStamp())
            .setLength(replica.getLength())
            .setSealed(replica.isSealed());
    if (!replica.isSealed()) {
      if (replica.getStamp() != stamp) {
        replicas.supersede(replica, stamp);
        replica.adoptStamp(stamp);
      }
      response.setRestarted(replicas.activate(replica).isRestarted());
    }
    replica.markAsFenced();
    replica.expediteWrites();
    return replica.sync().thenApply(synced -> response.build());
  }

  /**
   * Applies the updates of the replicas that {@code filter} accepts. The caller checks the
   * authority.
   */
  public CompletableFuture<Void> updateReplicas(
      UpdateReplicasRequest request, Predicate<Long> filter) {
    request.getSuspectReplicaIdsList().stream().filter(filter).forEach(store::scrubReplica);
    return replicas.applyUpdates(
        request.getDeletedReplicaIdsList().stream().filter(filter).toList(),
        request.getSealsList().stream().filter(seal -> filter.test(seal.getReplicaId())).toList());
  }

  /** Stops serving the replicas that a registration has found unknown or invalid. */
  public void excludeReplicas(RegisterNodeResponse response) {
    replicas.recordRegistration(response.getLastReplicaId());
    List<Long> replicaIds = new ArrayList<>(response.getUnknownReplicaIdsList());
    replicaIds.addAll(response.getInvalidReplicaIdsList());
    replicas.withholdReplicas(replicaIds);
  }

  public List<ReplicaReport> listReplicas(long startAfterReplicaId, int limit) {
    return store.listReplicas(startAfterReplicaId, limit).stream()
        .map(ReplicaTable::createReport)
        .toList();
  }

  public List<ReplicaReport> listOpenReplicas() {
    return store.listOpenReplicas().stream().map(ReplicaTable::createReport).toList();
  }
}
