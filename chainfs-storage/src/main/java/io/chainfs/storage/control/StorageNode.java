package io.chainfs.storage.control;

import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.active.WitnessMemory;
import io.chainfs.storage.copy.RepairPacer;
import io.chainfs.storage.shard.RequestRouter;
import io.chainfs.storage.shard.Shard;
import io.chainfs.storage.shard.ShardSet;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A storage node: its shards, and its membership in the cluster. It is constructed and used on the
 * event loop of its first shard.
 */
public final class StorageNode {
  private static final Duration MEMBER_REFRESH_INTERVAL = Duration.ofSeconds(2);
  private static final Duration PEER_PING_TIMEOUT = Duration.ofMillis(200);

  private final Network network;
  private final Network probeNetwork;
  private final Settings settings;
  private final Consumer<ChainFsException> fatalErrorHandler;
  private final RpcClient rpcClient;
  private final MetadataChannel metadata;
  private final ShardSet shards;
  private final Membership membership;
  private final List<RpcServer> rpcServers = new ArrayList<>();
  private final List<Network.Acceptor> acceptors = new ArrayList<>();
  private Network.@Nullable Listener listener;
  private volatile boolean streamOpened;

  /**
   * Creates a node that is not yet listening.
   *
   * @param networks the network on the loop of each store
   * @param probeNetwork accepts connections and answers probes, on a loop that carries no data
   * @param witnessMemories opens the memory of a shard index
   * @param kernelBootId equal for the nodes of one machine, and for no others
   * @param fatalErrorHandler called after the node has closed itself, because its journal has
   *     failed or the cluster refuses it
   */
  public StorageNode(
      List<Network> networks,
      Network probeNetwork,
      List<ReplicaStore> stores,
      IntFunction<WitnessMemory> witnessMemories,
      String kernelBootId,
      Settings settings,
      MeterRegistry meters,
      Consumer<ChainFsException> fatalErrorHandler) {
    network = networks.get(0);
    this.probeNetwork = probeNetwork;
    this.settings = settings;
    this.fatalErrorHandler = fatalErrorHandler;
    EventLoop loop = network.getEventLoop();
    rpcClient = new RpcClient(network);

    metadata =
        new MetadataChannel(loop, rpcClient, settings.get(TransportSettings.METADATA_ADDRESSES));
    ReplicaStore firstStore = stores.get(0);
    AccessControl access = new AccessControl(loop, firstStore);
    var environment =
        new Shard.Environment(
            stores.size(),
            access,
            new RepairPacer(loop, () -> settings.get(NodeSettings.REPAIR_RATE)),
            settings.get(NodeSettings.TRANSFER_BUFFER_SIZE),
            meters);
    List<Shard> shardList =
        IntStream.range(0, stores.size())
            .mapToObj(
                index ->
                    new Shard(
                        index,
                        networks.get(index),
                        stores.get(index),
                        witnessMemories.apply(index),
                        environment))
            .toList();
    shardList.forEach(shard -> addAcceptor(shard, shardList, access));
    addProbeAcceptor(access);
    shards = new ShardSet(loop, shardList);
    registerHandler(
        StorageMethods.PING_PEER,
        (peer, location) -> {
          rpcClient.getHostCache().recordHint(location);
          return rpcClient.call(
              location.getAddress(),
              StorageMethods.PING,
              Empty.getDefaultInstance(),
              PEER_PING_TIMEOUT);
        });
    var registration =
        new Registration(loop, metadata, firstStore, shards, access, settings, kernelBootId);
    registerHandler(
        StorageMethods.SURVEY_NODE, (peer, request) -> registration.surveyNode(request));
    membership =
        new Membership(loop, metadata, registration, firstStore, shards, access, this::fail);
    registerHandler(
        StorageMethods.RECORD_FEATURE_LEVEL,
        (peer, authority) -> {
          access.checkCommand(authority);
          return registration
              .recordFeatureLevel(authority)
              .thenApply(recorded -> Empty.getDefaultInstance());
        });
    meters.gauge(
        "chainfs.storage.streams", membership, source -> source.getLastLoad().getStreamCount());
    meters.gauge(
        "chainfs.storage.flush.p99.seconds",
        membership,
        source -> source.getLastLoad().getFlushP99Micros() / 1e6);
    meters.gauge(
        "chainfs.storage.failed.disks",
        membership,
        source -> source.getLastLoad().getFailedDiskCount());
    meters.gauge(
        "chainfs.storage.clock.offset.seconds",
        membership,
        source -> source.getLastLoad().getClockOffsetMillis() / 1e3);
  }

  /** Adds a method of the surrounding server to the first shard, before {@link #start}. */
  public <Q extends MessageLite, R extends MessageLite> void registerHandler(
      RpcMethod<Q, R> method, RpcServer.Handler<Q, R> handler) {
    rpcServers.get(0).register(method, handler);
  }

  /** Listens and starts to register. */
  public void start() throws IOException {
    EventLoop loop = network.getEventLoop();
    var shardListener =
        new Shard.Listener() {
          @Override
          public void onReplicaDamaged() {
            loop.execute(membership::requestHeartbeat);
          }

          @Override
          public void onOpenReplicaRestored() {
            loop.execute(membership::requestRegistration);
          }

          @Override
          public void onFirstStream() {
            streamOpened = true;
            loop.execute(membership::reportActivity);
          }

          @Override
          public void onStoreFailed(ChainFsException cause) {
            loop.execute(() -> fail(cause));
          }
        };
    shards.runOnAll(shard -> shard.start(shardListener));
    listener = probeNetwork.listen(settings.get(TransportSettings.LISTEN_ADDRESS), acceptors);
    membership.start();
    loop.schedule(MEMBER_REFRESH_INTERVAL, () -> metadata.refreshMembers(MEMBER_REFRESH_INTERVAL));
  }

  /** Thread-safe. */
  public boolean hasOpenedStream() {
    return streamOpened;
  }

  /** Returns whether the node has registered and serves requests. Thread-safe. */
  public boolean isReady() {
    return membership.isReady();
  }

  /** Also requires that the leader has reached the node's advertised address. Thread-safe. */
  public boolean isReadyAndReachable() {
    return isReady() && membership.isReachable();
  }

  /** Asks the writers to replace this node, and completes when it can stop. */
  public CompletableFuture<Void> drain() {
    return membership.drain();
  }

  /** Stops all network activity. The caller then calls {@link #closeStores}. */
  public void close() {
    membership.close();

    if (listener != null) {
      listener.close();
      listener = null;
    }
    shards.runOnAll(Shard::close);
    metadata.close();
    rpcClient.close();
  }

  public CompletableFuture<?> closeStores() {
    return shards.callAll(Shard::closeStore);
  }

  private void addAcceptor(Shard shard, List<Shard> shardList, AccessControl access) {
    long readBufferBytes = settings.get(NodeSettings.READ_BUFFER_SIZE) / shardList.size();
    // Paused clients can hold the rest, and a writer may be waiting for the copy.
    long copyReserveBytes = readBufferBytes / 8;
    var server =
        new RpcServer(shard.getNetwork().getEventLoop(), readBufferBytes, copyReserveBytes);
    server.setClusterUuid(() -> access.getCluster().uuid());
    new RequestRouter(shard, shardList, access).registerHandlers(server);
    rpcServers.add(server);
    acceptors.add(
        new Network.Acceptor(
            shard.getNetwork(),
            connection -> shard.getStreams().accept(connection, server.accept(connection))));
  }

  /**
   * Its index follows those of the shards; see {@link io.chainfs.protocol.Shards#getProbeAddress}.
   */
  private void addProbeAcceptor(AccessControl access) {
    var server = new RpcServer(probeNetwork.getEventLoop());
    RequestRouter.registerProbeHandler(server, access);
    acceptors.add(new Network.Acceptor(probeNetwork, server::accept));
  }

  private void fail(ChainFsException cause) {
    close();
    fatalErrorHandler.accept(cause);
  }
}
