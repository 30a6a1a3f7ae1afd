package io.chainfs.metadata.scale;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CopyReplicaResponse;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A storage node without data, on a real socket: it sends heartbeats, lists its replicas, and
 * completes copies and deletions at once. Confined to the network's event loop.
 */
final class SimulatedNode {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final long CAPACITY_BYTES = 100_000_000_000_000L;
  private static final long MEAN_REPLICA_BYTES = 100_000_000;

  private final Network network;
  private final MetadataChannel metadata;
  private final RegisterNodeRequest.Builder registration;
  private final Network.Listener listener;

  /** The dataset's replicas on this node, in ascending order. */
  private final int[] replicaIndexes;

  /** Positions in {@link #replicaIndexes}. */
  private final BitSet deletedPositions = new BitSet();

  private final NavigableMap<Long, ReplicaReport> addedReplicas = new TreeMap<>();
  private Authority witnessedHistory = Authority.getDefaultInstance();
  private int copyCount;
  private boolean registered;
  private boolean stopped;

  SimulatedNode(
      Network network,
      List<String> metadataAddresses,
      RegisterNodeRequest.Builder registration,
      int[] replicaIndexes) {
    this.network = network;
    this.registration = registration;
    this.replicaIndexes = replicaIndexes;
    metadata =
        new MetadataChannel(network.getEventLoop(), new RpcClient(network), metadataAddresses);
    try {
      listener = network.listen(registration.getAddress(), createServer()::accept);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  CompletableFuture<?> start() {
    return registerNewBoot().thenRun(this::sendHeartbeat);
  }

  void stop() {
    stopped = true;
    listener.close();
  }

  CompletableFuture<?> registerNewBoot() {
    registered = false;
    registration.setBootId(network.getEventLoop().getRandom().nextLong(2, Long.MAX_VALUE));
    return metadata
        .call(
            MembershipMethods.REGISTER_NODE,
            registration.setLoad(describeLoad()).build(),
            CALL_TIMEOUT)
        .thenAccept(
            response -> {
              witnessedHistory = response.getAuthority();
              registered = true;
            });
  }

  long getStorageId() {
    return registration.getStorageId();
  }

  int getReplicaCount() {
    return replicaIndexes.length - deletedPositions.cardinality() + addedReplicas.size();
  }

  int getCopyCount() {
    return copyCount;
  }

  void addReplica(long replicaId, long blockId, long length) {
    addedReplicas.put(
        replicaId,
        ReplicaReport.newBuilder()
            .setReplicaId(replicaId)
            .setBlockId(blockId)
            .setLength(length)
            .setSealed(true)
            .build());
  }

  private RpcServer createServer() {
    CompletableFuture<Empty> empty = completedFuture(Empty.getDefaultInstance());
    RpcServer server = new RpcServer(network.getEventLoop());
    server.register(
        StorageMethods.CHECK_READY,
        (peer, request) ->
            registered
                ? empty
                : CompletableFuture.failedFuture(
                    new ChainFsException(ErrorCode.UNAVAILABLE, "the node is not registered")));
    server.register(
        StorageMethods.GET_WITNESSED_HISTORY, (peer, request) -> completedFuture(witnessedHistory));
    server.register(StorageMethods.SURVEY_NODE, (peer, request) -> completedFuture(surveyNode()));
    server.register(
        StorageMethods.LIST_REPLICAS, (peer, request) -> completedFuture(listReplicas(request)));
    server.register(
        StorageMethods.COPY_REPLICA,
        (peer, request) -> {
          copyCount++;
          addReplica(request.getReplicaId(), request.getBlockId(), request.getLength());
          return completedFuture(CopyReplicaResponse.getDefaultInstance());
        });
    server.register(
        StorageMethods.UPDATE_REPLICAS,
        (peer, request) -> {
          request.getDeletedReplicaIdsList().forEach(this::deleteReplica);
          return empty;
        });
    return server;
  }

  private void sendHeartbeat() {
    if (stopped) {
      return;
    }
    HeartbeatRequest request =
        HeartbeatRequest.newBuilder()
            .setClusterId(witnessedHistory.getClusterId())
            .setStorageId(getStorageId())
            .setBootId(registration.getBootId())
            .setLoad(describeLoad())
            .build();
    metadata
        .call(MembershipMethods.HEARTBEAT, request, CALL_TIMEOUT)
        .whenComplete(
            (response, error) -> {
              if (error == null) {
                witnessedHistory = response.getAuthority();
              } else if (ChainFsException.from(error).getCode() == ErrorCode.NOT_REGISTERED) {
                registerNewBoot().whenComplete((result, registrationError) -> sendHeartbeat());
                return;
              }
              Duration delay =
                  Duration.ofMillis(error == null ? response.getIntervalMillis() : 250);
              network.getEventLoop().schedule(delay, this::sendHeartbeat);
            });
  }

  /** A node with streams sends heartbeats at the higher rate. */
  private NodeLoad describeLoad() {
    long usedBytes = getReplicaCount() * MEAN_REPLICA_BYTES;
    return NodeLoad.newBuilder()
        .setCapacityBytes(CAPACITY_BYTES)
        .setUsedBytes(usedBytes)
        .setAvailableBytes(CAPACITY_BYTES - usedBytes)
        .setReplicaCount(getReplicaCount())
        .setStreamCount(15)
        .build();
  }

  /** Lists no replica, so a restored open file has no bytes. */
  private SurveyNodeResponse surveyNode() {
    return SurveyNodeResponse.newBuilder()
        .setHistory(witnessedHistory)
        .setAddress(registration.getAddress())
        .setHost(registration.getHost())
        .setRack(registration.getRack())
        .setMaxIdentifier(addedReplicas.isEmpty() ? 0 : addedReplicas.lastKey())
        .setTimeMillis(network.getEventLoop().currentTimeMillis())
        .build();
  }

  private ListReplicasResponse listReplicas(ListReplicasRequest request) {
    ListReplicasResponse.Builder page = ListReplicasResponse.newBuilder();
    int startPosition = Math.abs(findPosition(request.getStartAfterReplicaId()) + 1);
    for (int position = deletedPositions.nextClearBit(startPosition);
        position < replicaIndexes.length && page.getReplicasCount() < request.getLimit();
        position = deletedPositions.nextClearBit(position + 1)) {
      page.addReplicas(Dataset.describeReplica(replicaIndexes[position]));
    }
    addedReplicas.tailMap(request.getStartAfterReplicaId(), false).values().stream()
        .limit(request.getLimit() - page.getReplicasCount())
        .forEach(page::addReplicas);
    return page.setHasMore(page.getReplicasCount() == request.getLimit()).build();
  }

  private void deleteReplica(long replicaId) {
    addedReplicas.remove(replicaId);
    int position = findPosition(replicaId);
    if (position >= 0) {
      deletedPositions.set(position);
    }
  }

  /** Returns the result of {@link Arrays#binarySearch(int[], int)}. */
  private int findPosition(long replicaId) {
    return Arrays.binarySearch(
        replicaIndexes, (int) Math.min(Integer.MAX_VALUE, Dataset.getReplicaIndex(replicaId)));
  }
}
