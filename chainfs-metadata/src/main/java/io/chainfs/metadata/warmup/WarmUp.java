package io.chainfs.metadata.warmup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.standby.StandbyManager;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.service.MetadataService;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.CopyReplicaResponse;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FollowReplicaResponse;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.netty.PortReservations;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Changes chains, rolls logs and recovers leases on a temporary service with imaginary storage
 * nodes, on loopback ports. A leader runs that code in rare bursts, and would otherwise load and
 * compile it while writers wait. See journal/standby-links.md.
 */
public final class WarmUp {
  /** The prefix of the threads, whose log and audit records the caller must discard. */
  public static final String THREAD_NAME = "metadata-warm-up";

  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final int WRITER_COUNT = 32;

  /** Enough for the first compiler. */
  static final int ROUND_COUNT = 12;

  /** Enough for the optimizing compiler. */
  private static final int MAX_ROUND_COUNT = 200;

  /** In each, another node pauses, and its writers promote their standbys. */
  private static final int PROMOTION_ROUND_COUNT = 16;

  private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(10);

  private static final String CLUSTER_ID = "warm-up";
  private static final int CONNECTIONS_PER_ROUND = 4;
  private static final int NODE_COUNT = 16;
  private static final int RACK_COUNT = 4;
  private static final long NODE_BYTES = 1L << 50;

  private final Network network;
  private final MetadataChannel channel;
  private final List<String> addresses;
  private final List<WarmUpWriter> writers = new ArrayList<>();
  private final Map<Integer, HeartbeatRequest> heartbeatsByIndex = new HashMap<>();

  /** The nodes up to this one have failed. */
  private volatile long failedStorageId;

  private volatile long pausedStorageId;

  private WarmUp(Network network, List<String> addresses) {
    this.network = network;
    this.addresses = addresses;
    channel =
        new MetadataChannel(
            network.getEventLoop(), new RpcClient(network), addresses.subList(0, 1));
  }

  /**
   * Blocks, and returns the number of committed chain changes.
   *
   * @param idle whether the process can spare the CPU time for another round
   */
  public static int runWorkload(Settings serverSettings, BooleanSupplier idle) throws IOException {
    Settings settings =
        Settings.of(
            Map.of(
                TransportSettings.TLS_DIRECTORY.key(),
                serverSettings.get(TransportSettings.TLS_DIRECTORY)));
    CompletableFuture<Integer> result = new CompletableFuture<>();
    try (PortReservations ports = new PortReservations();
        NettyTransport transport =
            NettyTransport.create(THREAD_NAME, 2, serverSettings, result::completeExceptionally)) {
      Network serviceNetwork = transport.createNetwork(settings);
      Network connectionNetwork = transport.createNetwork(settings);
      List<String> addresses = new ArrayList<>();
      while (addresses.size() < NODE_COUNT) {
        addresses.add(PortReservations.HOST + ":" + ports.reservePorts(1));
      }
      WarmUp warmUp = new WarmUp(connectionNetwork, addresses);
      RpcServer server =
          Tasks.await(
              Tasks.submit(
                  serviceNetwork.getEventLoop(),
                  () ->
                      warmUp.startService(
                          serviceNetwork, connectionNetwork.getEventLoop(), settings)));
      for (String address : addresses) {
        connectionNetwork.listen(address, server::accept);
      }
      Tasks.startCall(connectionNetwork.getEventLoop(), () -> warmUp.runRounds(idle))
          .handle(
              (count, error) ->
                  error == null ? result.complete(count) : result.completeExceptionally(error));
      return Tasks.await(result);
    }
  }

  /** Returns one server that answers for the service and for all nodes. */
  private RpcServer startService(Network network, EventLoop connectionLoop, Settings settings) {
    RpcServer server = new RpcServer(connectionLoop, network.getEventLoop());
    CompletableFuture<Empty> done = completedFuture(Empty.getDefaultInstance());
    server.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) -> completedFuture(MemberStatus.getDefaultInstance()));
    server.register(
        StorageMethods.CHECK_READY,
        (peer, authority) -> {
          if (authority.getStorageId() <= failedStorageId) {
            throw new ChainFsException(ErrorCode.UNAVAILABLE, "the node has failed");
          }
          return awaitResumption(network.getEventLoop(), authority.getStorageId());
        });
    server.register(
        StorageMethods.FOLLOW_REPLICA,
        (peer, request) ->
            completedFuture(
                FollowReplicaResponse.newBuilder()
                    .setState(FollowReplicaResponse.State.READY)
                    .build()));
    server.register(
        StorageMethods.FENCE_REPLICA,
        (peer, request) -> completedFuture(ReplicaLength.newBuilder().setLength(1).build()));
    server.register(
        StorageMethods.GET_REPLICA_LENGTH,
        (peer, request) -> completedFuture(ReplicaLength.newBuilder().setLength(1).build()));
    server.register(
        StorageMethods.COPY_REPLICA,
        (peer, request) -> completedFuture(CopyReplicaResponse.getDefaultInstance()));
    server.register(StorageMethods.UPDATE_REPLICAS, (peer, request) -> done);
    // An empty inventory would invalidate all replicas.
    server.register(StorageMethods.LIST_REPLICAS, (peer, request) -> new CompletableFuture<>());
    TransientLog log = new TransientLog(network.getEventLoop(), addresses.get(0));
    new MetadataService(
            network,
            network,
            log,
            new TransientStore(),
            server,
            settings,
            CLUSTER_ID,
            new SimpleMeterRegistry())
        .start();
    return server;
  }

  private CompletableFuture<Empty> awaitResumption(EventLoop loop, long storageId) {
    return storageId == pausedStorageId
        ? loop.sleep(PAUSE_POLL_INTERVAL).thenCompose(elapsed -> awaitResumption(loop, storageId))
        : completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<Integer> runRounds(BooleanSupplier idle) {
    IntStream.range(0, WRITER_COUNT)
        .forEach(index -> writers.add(new WarmUpWriter(channel, "/logs/" + index)));
    return runAll(NODE_COUNT, this::startNode)
        .thenCompose(started -> runAll(WRITER_COUNT, index -> writers.get(index).createFile()))
        .thenCompose(created -> runRounds(0, idle))
        .thenApply(finished -> writers.stream().mapToInt(WarmUpWriter::getChangeCount).sum());
  }

  /** In every second one of the first rounds, another node fails. */
  private CompletableFuture<Void> runRounds(int round, BooleanSupplier idle) {
    if (round >= ROUND_COUNT && (round == MAX_ROUND_COUNT || !idle.getAsBoolean())) {
      return completedFuture(null);
    }
    failedStorageId = 1L + Math.min(round, ROUND_COUNT - 1) / 2;
    return runAll(NODE_COUNT, this::sendHeartbeat)
        .thenCompose(
            sent ->
                runAll(WRITER_COUNT, index -> writers.get(index).runRound(round, failedStorageId)))
        .thenCompose(finished -> runAll(CONNECTIONS_PER_ROUND, index -> relayCall()))
        .thenCompose(
            finished -> round + 1 == ROUND_COUNT ? runPromotionRounds() : completedFuture(null))
        .thenCompose(finished -> runRounds(round + 1, idle));
  }

  private CompletableFuture<Void> runPromotionRounds() {
    EventLoop loop = network.getEventLoop();
    CompletableFuture<Void> rounds =
        loop.sleep(Duration.ofMillis(StandbyManager.MIN_BLOCK_AGE_MILLIS));
    for (int round = 0; round < PROMOTION_ROUND_COUNT; round++) {
      long storageId = NODE_COUNT - round % (NODE_COUNT - failedStorageId);
      rounds =
          rounds
              .thenCompose(finished -> runAll(NODE_COUNT, this::sendHeartbeat))
              .thenCompose(sent -> loop.sleep(JobRuntime.TICK_INTERVAL))
              .thenCompose(
                  ready -> {
                    pausedStorageId = storageId;
                    return runAll(WRITER_COUNT, index -> writers.get(index).suspectNode(storageId));
                  })
              .thenRun(() -> pausedStorageId = 0);
    }
    return rounds;
  }

  /** After a leader's failure, each client connects to a member that has had no connections. */
  private CompletableFuture<?> relayCall() {
    RpcClient client = new RpcClient(network);
    PathRequest request = PathRequest.newBuilder().setPath("/").build();
    return client
        .call(addresses.get(0), NamespaceMethods.GET_STATUS.withRelayFlag(), request, TIMEOUT)
        .whenComplete((status, error) -> client.close());
  }

  private CompletableFuture<?> startNode(int index) {
    RegisterNodeRequest registration =
        RegisterNodeRequest.newBuilder()
            .setStorageId(index + 1L)
            .setBootId(1)
            .setAddress(addresses.get(index))
            .setHost("host-" + index)
            .setRack("rack-" + index % RACK_COUNT)
            .setShardCount(2)
            .build();
    HeartbeatRequest.Builder heartbeat =
        HeartbeatRequest.newBuilder()
            .setClusterId(CLUSTER_ID)
            .setStorageId(registration.getStorageId())
            .setBootId(registration.getBootId())
            .setLoad(
                NodeLoad.newBuilder().setCapacityBytes(NODE_BYTES).setAvailableBytes(NODE_BYTES));
    return channel
        .call(MembershipMethods.REGISTER_NODE, registration, TIMEOUT)
        .thenCompose(
            response -> {
              heartbeatsByIndex.put(
                  index, heartbeat.setDurableSequence(response.getMinimumSequence()).build());
              return sendHeartbeat(index);
            });
  }

  /** The leader would otherwise declare every node unreachable during a long warm-up. */
  private CompletableFuture<?> sendHeartbeat(int index) {
    HeartbeatRequest heartbeat = requireNonNull(heartbeatsByIndex.get(index));
    return heartbeat.getStorageId() <= failedStorageId
        ? completedFuture(null)
        : channel.call(MembershipMethods.HEARTBEAT, heartbeat, TIMEOUT);
  }

  private static CompletableFuture<Void> runAll(int count, IntFunction<CompletableFuture<?>> task) {
    return CompletableFuture.allOf(
        IntStream.range(0, count).mapToObj(task).toArray(CompletableFuture<?>[]::new));
  }
}
