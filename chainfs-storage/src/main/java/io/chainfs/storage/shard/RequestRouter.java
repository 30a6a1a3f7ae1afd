package io.chainfs.storage.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.ListStallsRequest;
import io.chainfs.protocol.message.ListStallsResponse;
import io.chainfs.protocol.message.ReadBatchRequest;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.RpcServer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the calls that arrive on one shard's connections, on the shards that they concern. A
 * caller that connects to the block's shard avoids two thread handoffs.
 */
public final class RequestRouter {
  private static final int MAX_INVENTORY_PAGE_ENTRIES = 50_000;

  private final Shard localShard;
  private final ShardSet shards;
  private final AccessControl access;

  public RequestRouter(Shard localShard, List<Shard> shards, AccessControl access) {
    this.localShard = localShard;
    this.shards = new ShardSet(localShard.getNetwork().getEventLoop(), shards);
    this.access = access;
  }

  public void registerHandlers(RpcServer server) {
    server.registerWithAttachment(
        StorageMethods.READ_REPLICA,
        ReadReplicaRequest::getLength,
        ReadReplicaRequest::getCopy,
        (peer, request) ->
            callShard(request.getBlockId(), shard -> shard.getReads().readReplica(peer, request)));
    server.registerWithAttachment(
        StorageMethods.CHECKSUM_REPLICA,
        ReadReplicaRequest::getLength,
        (peer, request) ->
            callShard(
                request.getBlockId(), shard -> shard.getReads().computeChecksum(peer, request)));
    server.registerWithAttachment(
        StorageMethods.EXPORT_REPLICA,
        ReadReplicaRequest::getLength,
        (peer, request) ->
            callShard(request.getBlockId(), shard -> shard.getReads().exportReplica(request)));
    server.register(
        StorageMethods.GET_REPLICA_LENGTH,
        (peer, request) ->
            callShard(request.getBlockId(), shard -> queryLength(shard, peer, request)));

    server.register(
        StorageMethods.COPY_REPLICA,
        (peer, request) ->
            callShard(request.getBlockId(), shard -> shard.getCopies().copyReplica(request)));
    server.register(
        StorageMethods.FOLLOW_REPLICA,
        (peer, request) ->
            callShard(request.getBlockId(), shard -> shard.getStandbys().followReplica(request)));
    server.registerWithAttachment(
        StorageMethods.READ_BATCH,
        ReadBatchRequest::getMaxLength,
        (peer, request) ->
            callShard(request.getBlockId(), shard -> shard.getReads().readBatch(request)));
    server.register(StorageMethods.FENCE_REPLICA, (peer, request) -> fenceReplica(request));
    server.register(
        StorageMethods.UPDATE_REPLICAS, (peer, request) -> toEmpty(updateReplicas(request)));
    server.register(StorageMethods.LIST_REPLICAS, (peer, request) -> listReplicas(request));
    server.register(
        StorageMethods.GET_WITNESSED_HISTORY,
        (peer, request) -> completedFuture(access.getWitnessedHistory()));
    server.register(StorageMethods.LIST_STALLS, (peer, request) -> listStalls(request));
    server.register(
        StorageMethods.VERIFY_JOURNAL,
        (peer, request) ->
            shards.callAll(shard -> shard.getStore().verifyJournal()).thenApply(all -> request));
    registerProbeHandler(server, access);
  }

  public static void registerProbeHandler(RpcServer server, AccessControl access) {
    server.register(StorageMethods.PING, (peer, request) -> completedFuture(request));
    server.register(
        StorageMethods.CHECK_READY,
        (peer, authority) -> {
          access.checkCommand(authority);
          return completedFuture(Empty.getDefaultInstance());
        });
  }

  private <T> CompletableFuture<T> callShard(long blockId, ShardSet.Operation<T> operation) {
    return shards.call(shards.getShardOfBlock(blockId), operation);
  }

  private static CompletableFuture<ReplicaLength> queryLength(
      Shard shard, PeerIdentity peer, GetReplicaLengthRequest request) throws ChainFsException {
    CompletableFuture<ReplicaLength> length = shard.getReads().awaitLength(peer, request);
    return request.getSyncJournal() && peer.role() == Role.NODE
        ? shard.getStore().probeJournal().thenCompose(probed -> length)
        : length;
  }

  /** Any shard can refuse and report a replica that is absent. */
  private CompletableFuture<ReplicaLength> fenceReplica(FenceReplicaRequest request) {
    return shards
        .findShardsOfReplicas(List.of(request.getReplicaId()))
        .thenCompose(
            owners ->
                shards.call(
                    owners.getOrDefault(request.getReplicaId(), localShard),
                    shard -> shard.getCommands().fenceReplica(request)));
  }

  private CompletableFuture<Void> updateReplicas(UpdateReplicasRequest request)
      throws ChainFsException {
    access.checkCommand(request.getAuthority());
    access.checkHistory(request.getAuthority());
    return shards.updateReplicas(request);
  }

  private CompletableFuture<ListReplicasResponse> listReplicas(ListReplicasRequest request)
      throws ChainFsException {
    if (request.getAllowUnregistered()) {
      access.checkIdentity(request.getAuthority());
    } else {
      access.checkCommand(request.getAuthority());
    }
    int limit = Math.max(1, Math.min(request.getLimit(), MAX_INVENTORY_PAGE_ENTRIES));
    return shards
        .queryAll(
            shard -> shard.getCommands().listReplicas(request.getStartAfterReplicaId(), limit + 1))
        .thenCompose(
            pages -> {
              List<ReplicaReport> reports =
                  pages.stream()
                      .flatMap(List::stream)
                      .sorted(Comparator.comparingLong(ReplicaReport::getReplicaId))
                      .toList();
              return verifyReplicas(request, reports.subList(0, Math.min(limit, reports.size())))
                  .thenApply(
                      page ->
                          ListReplicasResponse.newBuilder()
                              .addAllReplicas(page)
                              .setHasMore(reports.size() > limit)
                              .setReplicasVerified(true)
                              .build());
            });
  }

  /** Reads the requested replicas of {@code page}, and returns it with their results. */
  private CompletableFuture<List<ReplicaReport>> verifyReplicas(
      ListReplicasRequest request, List<ReplicaReport> page) {
    Set<Long> replicaIds = Set.copyOf(request.getVerifiedReplicaIdsList());
    List<CompletableFuture<Optional<ReplicaReport>>> results =
        page.stream()
            .map(
                report ->
                    replicaIds.contains(report.getReplicaId())
                        ? verifyReplica(report, request.getVerifiedSuffixBytes())
                        : CompletableFuture.completedFuture(Optional.of(report)))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(verified -> results.stream().flatMap(result -> result.join().stream()).toList());
  }

  /** Completes without a report if the replica is deleted meanwhile, because that is no damage. */
  private CompletableFuture<Optional<ReplicaReport>> verifyReplica(
      ReplicaReport report, long suffixBytes) {
    long replicaId = report.getReplicaId();
    return callShard(
        report.getBlockId(),
        shard ->
            shard
                .getStore()
                .verifyReplica(replicaId, suffixBytes)
                .thenApply(
                    intact ->
                        Optional.ofNullable(shard.getStore().getReplica(replicaId))
                            .map(present -> report.toBuilder().setDamaged(!intact).build())));
  }

  private CompletableFuture<ListStallsResponse> listStalls(ListStallsRequest request) {
    long nowNanos = localShard.getNetwork().getEventLoop().nanoTime();
    return shards
        .queryAll(
            shard ->
                shard.getStore().getStallHistory().listStalls(nowNanos - request.getMaxAgeNanos()))
        .thenApply(
            stalls ->
                ListStallsResponse.newBuilder().setNowNanos(nowNanos).addAllShards(stalls).build());
  }

  private static CompletableFuture<Empty> toEmpty(CompletableFuture<Void> operation) {
    return operation.thenApply(result -> Empty.getDefaultInstance());
  }
}
