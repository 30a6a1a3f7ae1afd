package io.chainfs.metadata.leader;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.CopyReplicaResponse;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.LinkLatency;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.ReplicaSeal;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** A storage node that speaks the control protocol and holds replica lengths in place of data. */
final class FakeStorageNode {
  static final long NORMAL_LATENCY_MICROS = 500;

  final long storageId;
  final String address;
  final NavigableMap<Long, ReplicaReport> replicas = new TreeMap<>();
  final Set<Long> corruptReplicaIds = new TreeSet<>();
  final List<CopyReplicaRequest> copyRequests = new ArrayList<>();
  final List<FakeStorageNode> downstreamPeers = new ArrayList<>();

  String host;
  String rack = "";
  long capacityBytes = 1L << 40;
  long foreignBytes;
  long durableSequence;
  long bootId;
  boolean draining;
  boolean openReplicaLimitReached;
  boolean heartbeatsEnabled = true;
  boolean failCopies;
  Duration copyDuration = Duration.ZERO;
  boolean serialCopies;
  Duration listingDuration = Duration.ZERO;
  LongSupplier syncLatencyMicros = () -> NORMAL_LATENCY_MICROS;
  final Set<FakeStorageNode> unreachablePeers = new HashSet<>();
  LongSupplier queueMicros = () -> 0;
  int tailStreamCount;
  FollowReplicaResponse.State standbyState = FollowReplicaResponse.State.BULK;
  long networkDelayMicros;
  LongSupplier retransmissionMicros = () -> 0;
  long writtenBytesPerHeartbeat;
  int runningCopyCount;
  int maxRunningCopyCount;
  int listingCount;
  boolean hasWitness;
  boolean supportsVerification = true;
  HeartbeatResponse instructions = HeartbeatResponse.getDefaultInstance();
  SimulatedProcess process;

  private final LeaderFixture cluster;
  private final Set<Long> unreportedDamage = new TreeSet<>();
  private final Set<Long> deletedReplicaIds = new TreeSet<>();

  private record CopyKey(EventLoop processLoop, long replicaId, long stamp) {}

  private record Copy(long startNanos, Duration duration, CompletableFuture<Empty> result) {}

  private final Map<CopyKey, Copy> copies = new HashMap<>();
  private CompletableFuture<Void> lastCopy = CompletableFuture.completedFuture(null);
  private MetadataChannel channel;
  private boolean serving;

  FakeStorageNode(LeaderFixture cluster, long storageId) {
    this.cluster = cluster;
    this.storageId = storageId;
    host = "storage-" + storageId;
    address = host + ":1";
  }

  /** Creates a node with an empty disk at the address of {@code predecessor}. */
  FakeStorageNode(LeaderFixture cluster, long storageId, FakeStorageNode predecessor) {
    this.cluster = cluster;
    this.storageId = storageId;
    host = predecessor.host;
    address = predecessor.address;
  }

  void start() {
    bootId++;
    serving = false;
    process = cluster.startProcess(address);
    channel = LeaderFixture.createChannel(process);
    RpcServer server = LeaderFixture.startServer(process, address);
    server.register(
        StorageMethods.PING_PEER,
        (peer, location) -> CompletableFuture.completedFuture(Empty.getDefaultInstance()));
    server.register(StorageMethods.CHECK_READY, (peer, authority) -> checkReady(authority));
    server.register(
        StorageMethods.GET_WITNESSED_HISTORY,
        (peer, request) ->
            CompletableFuture.completedFuture(
                Authority.newBuilder().setStorageId(storageId).setJournalLost(false).build()));
    server.register(
        StorageMethods.FOLLOW_REPLICA,
        (peer, request) ->
            CompletableFuture.completedFuture(
                FollowReplicaResponse.newBuilder().setState(standbyState).build()));
    server.register(StorageMethods.FENCE_REPLICA, (peer, request) -> fenceReplica(request));
    server.register(StorageMethods.COPY_REPLICA, (peer, request) -> copyReplica(request));
    server.register(StorageMethods.UPDATE_REPLICAS, (peer, request) -> updateReplicas(request));
    server.register(StorageMethods.LIST_REPLICAS, (peer, request) -> listReplicas(request));
    channel
        .call(
            MembershipMethods.REGISTER_NODE,
            createRegistration().build(),
            LeaderFixture.CALL_TIMEOUT)
        .thenAccept(
            response -> {
              durableSequence = response.getMinimumSequence();
              serving = true;
              response.getObsoleteReplicaIdsList().forEach(replicas::remove);
              sendHeartbeat();
            });
  }

  void restart() {
    process.crash();
    start();
  }

  void storeReplica(long replicaId, long blockId, long stamp, long length, boolean sealed) {
    replicas.put(
        replicaId,
        ReplicaReport.newBuilder()
            .setReplicaId(replicaId)
            .setBlockId(blockId)
            .setStamp(stamp)
            .setLength(length)
            .setSealed(sealed)
            .build());
  }

  void updateReplica(long replicaId, UnaryOperator<ReplicaReport.Builder> update) {
    replicas.computeIfPresent(
        replicaId, (unused, replica) -> update.apply(replica.toBuilder()).build());
  }

  void reportAbsentReplica(long replicaId) {
    unreportedDamage.add(replicaId);
  }

  void markDamaged(long replicaId) {
    updateReplica(replicaId, replica -> replica.setDamaged(true));
    unreportedDamage.add(replicaId);
  }

  RegisterNodeRequest.Builder createRegistration() {
    return RegisterNodeRequest.newBuilder()
        .setStorageId(storageId)
        .setBootId(bootId)
        .setAddress(address)
        .setHost(host)
        .setRack(rack)
        .setDurableSequence(durableSequence)
        .addAllOpenReplicas(
            replicas.values().stream().filter(replica -> !replica.getSealed()).toList());
  }

  HeartbeatRequest.Builder createHeartbeat() {
    return HeartbeatRequest.newBuilder()
        .setClusterId(LeaderFixture.CLUSTER_ID)
        .setStorageId(storageId)
        .setBootId(bootId)
        .setDurableSequence(durableSequence)
        .setDraining(draining)
        .setLoad(createLoad())
        .addAllDamagedReplicaIds(unreportedDamage);
  }

  private NodeLoad.Builder createLoad() {
    long usedBytes = replicas.values().stream().mapToLong(ReplicaReport::getLength).sum();
    NodeLoad.Builder load =
        NodeLoad.newBuilder()
            .setCapacityBytes(capacityBytes)
            .setUsedBytes(usedBytes)
            .setAvailableBytes(capacityBytes - usedBytes - foreignBytes)
            .setReplicaCount(replicas.size())
            .setOpenReplicaLimitReached(openReplicaLimitReached)
            .setStreamCount(downstreamPeers.size() + tailStreamCount)
            .setWrittenBytes(writtenBytesPerHeartbeat)
            .setIntervalMicros(instructions.getIntervalMillis() * 1000L);
    Set<FakeStorageNode> peers = new LinkedHashSet<>(downstreamPeers);
    instructions.getProbePeersList().forEach(peer -> peers.add(cluster.getNode(peer)));
    for (FakeStorageNode peer : peers) {
      load.addLinks(
          LinkLatency.newBuilder()
              .setPeerStorageId(peer.storageId)
              .setSampleCount(5)
              .setSilentMillis(
                  unreachablePeers.contains(peer) || peer.unreachablePeers.contains(this) ? 250 : 0)
              .setRoundTripMicros(
                  NORMAL_LATENCY_MICROS
                      + networkDelayMicros
                      + peer.networkDelayMicros
                      + retransmissionMicros.getAsLong()
                      + peer.retransmissionMicros.getAsLong()));
    }
    if (peers.isEmpty()) {
      return load;
    }
    load.setSyncCount(5)
        .setSyncLatencyMicros(syncLatencyMicros.getAsLong())
        .setQueueMicros(queueMicros.getAsLong());
    // A flush waits in three queues on its way down the chain, and in two on its way up.
    return load.setFlushP50Micros(load.getSyncLatencyMicros() + 5 * load.getQueueMicros());
  }

  private void sendHeartbeat() {
    if (!heartbeatsEnabled) {
      return;
    }
    HeartbeatRequest request = createHeartbeat().build();
    channel
        .call(MembershipMethods.HEARTBEAT, request, LeaderFixture.CALL_TIMEOUT)
        .thenAccept(
            response -> {
              instructions = response;
              request.getDamagedReplicaIdsList().forEach(unreportedDamage::remove);
              process
                  .getEventLoop()
                  .schedule(Duration.ofMillis(response.getIntervalMillis()), this::sendHeartbeat);
            });
  }

  private CompletableFuture<Empty> checkReady(Authority authority) throws ChainFsException {
    if (!serving || authority.getStorageId() != storageId) {
      throw new ChainFsException(ErrorCode.UNAVAILABLE, "not registered, or wrong addressee");
    }
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<ReplicaLength> fenceReplica(FenceReplicaRequest request)
      throws ChainFsException {
    ReplicaReport replica = replicas.get(request.getReplicaId());
    if (replica == null || replica.getDamaged()) {
      unreportedDamage.add(request.getReplicaId());
      throw new ChainFsException(ErrorCode.REPLICA_UNKNOWN, "absent or damaged");
    }
    updateReplica(request.getReplicaId(), fenced -> fenced.setStamp(request.getRecoveryStamp()));
    return CompletableFuture.completedFuture(
        ReplicaLength.newBuilder()
            .setLength(replica.getLength())
            .setRestarted(bootId > 1 && !hasWitness)
            .build());
  }

  /** A running copy reports progress in proportion to {@link #copyDuration}. */
  private CompletableFuture<CopyReplicaResponse> copyReplica(CopyReplicaRequest request)
      throws ChainFsException {
    EventLoop loop = process.getEventLoop();
    CopyKey key = new CopyKey(loop, request.getReplicaId(), request.getStamp());
    if (!copies.containsKey(key)) {
      copies.put(key, new Copy(loop.nanoTime(), copyDuration, startCopy(request)));
    }
    Copy copy = copies.get(key);
    CompletableFuture<CopyReplicaResponse> response =
        copy.result.thenApply(copied -> CopyReplicaResponse.getDefaultInstance());
    loop.schedule(
        Duration.ofMillis(request.getWaitMillis()),
        () -> {
          double share =
              Math.min(1, (double) (loop.nanoTime() - copy.startNanos) / copy.duration.toNanos());
          response.complete(
              CopyReplicaResponse.newBuilder()
                  .setRunning(true)
                  .setCopiedLength((long) (share * request.getLength()))
                  .setThrottled(serialCopies)
                  .build());
        });
    return response;
  }

  private CompletableFuture<Empty> startCopy(CopyReplicaRequest request) throws ChainFsException {
    copyRequests.add(request);
    if (failCopies) {
      throw new ChainFsException(ErrorCode.DISK_FAILED, "injected disk failure");
    }
    if (request.getSourcesList().stream()
        .noneMatch(source -> cluster.getNode(source).canServe(source.getReplicaId(), request))) {
      throw new ChainFsException(ErrorCode.BLOCK_UNAVAILABLE, "no source has the data");
    }
    maxRunningCopyCount = Math.max(maxRunningCopyCount, ++runningCopyCount);
    lastCopy =
        serialCopies
            ? lastCopy.thenCompose(finished -> process.getEventLoop().sleep(copyDuration))
            : process.getEventLoop().sleep(copyDuration);
    return lastCopy.thenApply(
        elapsed -> {
          runningCopyCount--;
          if (deletedReplicaIds.contains(request.getReplicaId())) {
            throw new CompletionException(new ChainFsException(ErrorCode.STALE_STAMP, "deleted"));
          }
          storeReplica(
              request.getReplicaId(),
              request.getBlockId(),
              request.getStamp(),
              request.getLength(),
              request.getRepair());
          return Empty.getDefaultInstance();
        });
  }

  private boolean canServe(long replicaId, CopyReplicaRequest request) {
    ReplicaReport replica = replicas.get(replicaId);
    return process.isRunning()
        && replica != null
        && replica.getLength() >= request.getLength()
        && (replica.getSealed() || replica.getStamp() >= request.getStamp());
  }

  private CompletableFuture<Empty> updateReplicas(UpdateReplicasRequest request)
      throws ChainFsException {
    CompletableFuture<Empty> response = checkReady(request.getAuthority());
    request.getDeletedReplicaIdsList().forEach(replicas::remove);
    deletedReplicaIds.addAll(request.getDeletedReplicaIdsList());
    for (ReplicaSeal seal : request.getSealsList()) {
      updateReplica(
          seal.getReplicaId(),
          replica ->
              replica.setSealed(true).setLength(Math.min(replica.getLength(), seal.getLength())));
    }
    request.getSuspectReplicaIdsList().stream()
        .filter(corruptReplicaIds::contains)
        .forEach(this::markDamaged);
    return response;
  }

  private CompletableFuture<ListReplicasResponse> listReplicas(ListReplicasRequest request) {
    listingCount++;
    Collection<ReplicaReport> remaining =
        replicas.tailMap(request.getStartAfterReplicaId(), false).values();
    ListReplicasResponse response =
        ListReplicasResponse.newBuilder()
            .addAllReplicas(remaining.stream().limit(request.getLimit()).toList())
            .setHasMore(remaining.size() > request.getLimit())
            .setReplicasVerified(supportsVerification && request.getVerifiedReplicaIdsCount() > 0)
            .build();
    return process.getEventLoop().sleep(listingDuration).thenApply(elapsed -> response);
  }

  @Override
  public String toString() {
    return address;
  }
}
