package io.chainfs.storage.node;

import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.replica.ReplicaStore;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The protocol state machine of a storage node, on top of its {@link ReplicaStore}. It is
 * constructed and used on the network's event loop.
 */
public final class StorageNode {
  private final Network network;
  private final ReplicaStore store;
  private final Settings settings;
  private final Consumer<ChainFsException> fatalErrorHandler;
  private final RpcClient rpcClient;
  private final RpcServer rpcServer;
  private final MetadataChannel metadata;
  private final ChainLinkPool links;
  private final ReplicaTable replicas;
  private final FlowControl flowControl;
  private final StreamService streams;
  private final LoadMonitor monitor;
  private final Membership membership;
  private Network.@Nullable Listener listener;

  /**
   * Creates a node that is not yet listening.
   *
   * @param fatalErrorHandler called after the node has closed itself, because its journal has
   *     failed or the cluster refuses it
   */
  public StorageNode(
      Network network,
      ReplicaStore store,
      Settings settings,
      MeterRegistry meters,
      Consumer<ChainFsException> fatalErrorHandler) {
    this.network = network;
    this.store = store;
    this.settings = settings;
    this.fatalErrorHandler = fatalErrorHandler;
    EventLoop loop = network.getEventLoop();
    rpcClient = new RpcClient(network);
    rpcServer = new RpcServer(loop, settings.get(NodeSettings.READ_BUFFER_SIZE));
    metadata =
        new MetadataChannel(loop, rpcClient, settings.get(TransportSettings.METADATA_ADDRESSES));
    LinkMonitor linkMonitor = new LinkMonitor(network);
    links = linkMonitor.getLinks();
    replicas = new ReplicaTable(store);
    flowControl = new FlowControl(settings.get(NodeSettings.TRANSFER_BUFFER_SIZE));
    AccessControl access = new AccessControl(loop, store);
    rpcServer.setClusterUuid(() -> access.getCluster().uuid());
    ReplicaCopier copier = new ReplicaCopier(loop, rpcClient, settings, meters);
    TrafficStatistics statistics = new TrafficStatistics(meters);
    PauseMeter pauses = new PauseMeter(loop);
    streams =
        new StreamService(loop, access, replicas, copier, links, flowControl, statistics, pauses);
    monitor = new LoadMonitor(loop, store, streams, linkMonitor, statistics, pauses, meters);
    Registration registration = new Registration(metadata, store, replicas, access, settings);
    membership =
        new Membership(
            loop, metadata, registration, store, replicas, access, streams, monitor, this::fail);

    streams.registerHandlers(rpcServer);
    new ReadService(loop, access, replicas, meters).registerHandlers(rpcServer);
    new CommandService(access, store, replicas, copier).registerHandlers(rpcServer);
  }

  /** Adds a method of the surrounding server, before {@link #start}. */
  public <Q extends MessageLite, R extends MessageLite> void registerHandler(
      RpcMethod<Q, R> method, RpcServer.Handler<Q, R> handler) {
    rpcServer.register(method, handler);
  }

  /** Listens and starts to register. */
  public void start() throws IOException {
    store.setListener(
        new ReplicaStore.Listener() {
          @Override
          public void onReplicaDamaged(Replica replica) {
            replicas.reportDamage(replica.getReplicaId());
          }

          @Override
          public void onSaturationEnded() {
            flowControl.resumeStreams();
          }

          @Override
          public void onStoreFailed(ChainFsException cause) {
            fail(cause);
          }
        });
    listener =
        network.listen(
            settings.get(TransportSettings.LISTEN_ADDRESS),
            connection -> streams.accept(connection, rpcServer.accept(connection)));
    membership.start();
  }

  /** Returns whether the node has registered and serves requests. Thread-safe. */
  public boolean isReady() {
    return membership.isRegistered();
  }

  /** Asks the writers to replace this node, and completes when it can stop. */
  public CompletableFuture<Void> drain() {
    return membership.drain();
  }

  /** Stops all network activity. The caller closes the store. */
  public void close() {
    membership.close();
    monitor.close();
    if (listener != null) {
      listener.close();
      listener = null;
    }
    links.close();
    metadata.close();
    rpcClient.close();
  }

  private void fail(ChainFsException cause) {
    close();
    fatalErrorHandler.accept(cause);
  }
}
