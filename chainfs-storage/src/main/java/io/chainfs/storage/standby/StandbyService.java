package io.chainfs.storage.standby;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.chain.StreamService;
import io.chainfs.storage.copy.ReplicaCopier;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the standby replicas of one shard. A standby keeps the stamp 0, so every read, length query
 * and fence refuses it, until {@code OpenStream} promotes it. Only the leader deletes it.
 */
public final class StandbyService {
  private final AccessControl access;
  private final ReplicaStore store;
  private final ReplicaTable replicas;
  private final StreamService streams;
  private final StandbyFollower.Context context;

  /** A stopped follower stays until its replica is followed again, promoted or deleted. */
  private final Map<Replica, StandbyFollower> followers = new LinkedHashMap<>();

  public StandbyService(
      Network network,
      RpcClient rpc,
      AccessControl access,
      ReplicaStore store,
      ReplicaTable replicas,
      StreamService streams,
      ReplicaCopier copier,
      MeterRegistry meters) {
    this.access = access;
    this.store = store;
    this.replicas = replicas;
    this.streams = streams;
    context =
        new StandbyFollower.Context(
            network,
            rpc,
            copier,
            new StandbyPacer(network.getEventLoop(), this::getCongestion),
            this::admitRound,
            meters.counter("chainfs.storage.copied.bytes", "purpose", "standby"),
            follower -> followers.remove(follower.getReplica(), follower));
  }

  public CompletableFuture<FollowReplicaResponse> followReplica(FollowReplicaRequest request)
      throws ChainFsException {
    access.checkCommand(request.getAuthority());
    checkRequest(request);
    Replica replica = prepareReplica(request);
    StandbyFollower follower = followers.get(replica);
    if (follower == null || follower.isStopped()) {
      // Refuses every stamp but 0, so a delayed request cannot end a stream.
      replicas.supersede(replica, 1);
      follower = new StandbyFollower(context, replica, request);
      followers.put(replica, follower);
      replicas.activate(replica).setAppender(follower);
    }
    return follower.awaitReadiness(
        request, Duration.ofMillis(Math.min(request.getWaitMillis(), Limits.MAX_WAIT_MILLIS)));
  }

  public boolean isFollowing(Replica replica) {
    StandbyFollower follower = followers.get(replica);
    return follower != null && !follower.isStopped();
  }

  public List<Long> listLaggingBlockIds() {
    return followers.values().stream()
        .filter(StandbyFollower::isLagging)
        .map(follower -> follower.getReplica().getBlockId())
        .toList();
  }

  public void close() {
    var cause = new ChainFsException(ErrorCode.UNAVAILABLE, "the storage node is stopping");
    followers.values().forEach(follower -> follower.stop(cause));
  }

  private static void checkRequest(FollowReplicaRequest request) throws ChainFsException {
    if (request.getReplica().getReplicaId() <= 0
        || request.getStamp() <= 0
        || request.getSourcesCount() == 0
        || request.getWaitMillis() < 0
        || request.getCopyBytesPerSecond() <= 0) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid standby: replicaId=%d stamp=%d sourceCount=%d waitMillis=%d copyBytesPerSecond=%d"
              .formatted(
                  request.getReplica().getReplicaId(),
                  request.getStamp(),
                  request.getSourcesCount(),
                  request.getWaitMillis(),
                  request.getCopyBytesPerSecond()));
    }
  }

  private Replica prepareReplica(FollowReplicaRequest request) throws ChainFsException {
    long replicaId = request.getReplica().getReplicaId();
    checkSpace();
    if (store.getReplica(replicaId) == null
        && store.getReplica(request.getDemotedReplicaId()) != null) {
      // A demotion removes the member's ID, as a deletion does.
      access.checkHistory(request.getAuthority());
      replicas.demoteReplica(
          request.getDemotedReplicaId(), replicaId, request.getBlockId(), request.getStamp());
    }
    Replica replica = replicas.getOrCreate(replicaId, request.getBlockId(), 0);
    if (replica.getBlockId() != request.getBlockId()) {
      throw new ChainFsException(
          ErrorCode.REPLICA_UNKNOWN,
          "replicaId=%d is not a replica of blockId=%d".formatted(replicaId, request.getBlockId()));
    }
    return replica;
  }

  /** A standby can be recomputed, so it yields to the streams whenever they lack something. */
  private double getCongestion() {
    return streams.hasLogBacklog() || store.isLogNearlyFull()
        ? Double.POSITIVE_INFINITY
        : store.getLogCongestion();
  }

  private boolean admitRound(Replica replica) throws ChainFsException {
    checkSpace();
    return !replica.isSaturated(/* unlogged= */ false);
  }

  private void checkSpace() throws ChainFsException {
    if (streams.isReserveInUse() || store.isOpenReplicaLimitNear()) {
      throw new ChainFsException(
          ErrorCode.NO_SPACE,
          "storageId=%d keeps its remaining space and open replicas for members"
              .formatted(store.getStorageId()));
    }
  }
}
