package io.chainfs.storage.server;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.http.HttpEndpoint;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.storage.control.NodeSettings;
import io.chainfs.storage.control.StorageNode;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.storage.store.ReplicaStores;
import io.chainfs.storage.store.StoreSettings;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.netty.ReloadHandler;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A storage node on real sockets, threads and disks. */
public final class StorageServer implements AutoCloseable {
  public static final List<Setting<?>> SETTINGS =
      Stream.of(TransportSettings.ALL, NodeSettings.ALL, StoreSettings.ALL)
          .flatMap(List::stream)
          .toList();

  private static final Logger logger = LoggerFactory.getLogger(StorageServer.class);
  private static final Path KERNEL_BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(40);

  private final CompletableFuture<Void> termination;
  private final NettyTransport transport;
  private final EventLoop loop;
  private final HttpEndpoint http;
  private final WarmUp.Progress warmUp;

  private final StorageNode node;
  private boolean closed;

  private StorageServer(
      Settings settings, NettyTransport transport, CompletableFuture<Void> termination)
      throws IOException {
    this.transport = transport;
    this.termination = termination;
    Settings fittedSettings =
        MemoryBudgets.fitToLimit(
            settings, getShardCount(settings), PlatformDependent.maxDirectMemory());
    Network network = transport.createNetworkWithBulkLoop(settings);
    loop = network.getEventLoop();
    CompletableFuture<StorageNode> startedNode = new CompletableFuture<>();
    http =
        HttpEndpoint.start(
            settings,
            transport,
            () -> startedNode.isDone() && startedNode.join().isReadyAndReachable());
    MeterRegistry meters = http.getMeterRegistry();
    warmUp =
        settings.get(NodeSettings.WARM_UP)
            ? WarmUp.start(
                settings, () -> !startedNode.isDone() || !startedNode.join().hasOpenedStream())
            : WarmUp.Progress.createCompleted();
    List<Network> networks = new CopyOnWriteArrayList<>(List.of(network));
    IntFunction<EventLoop> loops =
        index -> {
          while (networks.size() <= index) {
            networks.add(transport.createNetworkWithBulkLoop(settings));
          }
          return networks.get(index).getEventLoop();
        };
    List<ReplicaStore> stores;
    try {
      stores =
          await(
              callOnLoop(
                  loop,
                  () ->
                      ReplicaStores.openLocalShards(
                          getShardCountIfNew(settings),
                          loops,
                          network.getAllocator(),
                          fittedSettings,
                          meters)));
    } catch (IOException | RuntimeException e) {
      warmUp.finished().join();
      throw e;
    }
    // After a power loss, writers wait for the open replicas, and the node must register before
    // their handshakes queue at the leader.
    if (await(
        callOnLoop(
            loop,
            () -> CompletableFuture.completedFuture(stores.get(0).listOpenReplicas().isEmpty())))) {
      warmUp.sufficient().join();
    }
    try {
      node =
          await(
              callOnLoop(
                  loop,
                  () -> {
                    StorageNode newNode =
                        new StorageNode(
                            networks,
                            transport.createProbeNetwork(settings),
                            stores,
                            index ->
                                SharedMemoryFile.openMemory(stores.get(0).getStorageId(), index),
                            Files.readString(KERNEL_BOOT_ID_FILE).strip(),
                            fittedSettings,
                            meters,
                            termination::completeExceptionally);
                    newNode.registerHandler(
                        AdminMethods.RELOAD,
                        new ReloadHandler(transport, network.getEventLoop(), settings, SETTINGS));
                    newNode.start();
                    startedNode.complete(newNode);
                    return startedNode;
                  }));
    } catch (IOException | RuntimeException e) {
      await(
          CompletableFuture.allOf(
              IntStream.range(0, stores.size())
                  .mapToObj(index -> callOnLoop(loops.apply(index), stores.get(index)::close))
                  .toArray(CompletableFuture<?>[]::new)));
      throw e;
    }
  }

  /** Replays the journal and listens. Registration continues in the background. */
  public static StorageServer start(Settings settings) throws IOException {
    settings.validate(SETTINGS);
    if (settings.get(TransportSettings.METADATA_ADDRESSES).isEmpty()) {
      throw new ConfigurationException("metadata.addresses must list at least one host:port");
    }
    CompletableFuture<Void> termination = new CompletableFuture<>();
    NettyTransport transport =
        NettyTransport.create(
            "storage", Shards.MAX_SHARD_COUNT, settings, StorageServer::haltProcess);
    try {
      return new StorageServer(settings, transport, termination);
    } catch (IOException | RuntimeException e) {
      transport.close();
      throw e;
    }
  }

  /**
   * Blocks until the server is closed.
   *
   * @throws IOException if the node stopped by itself, as after a journal failure
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException e) {
      throw ChainFsException.from(e);
    }
  }

  /** Moves the node's streams to other nodes, and stops. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      await(
          callOnLoop(
                  loop,
                  () ->
                      node.drain()
                          .thenRunAsync(node::close, loop)
                          .thenCompose(stopped -> node.closeStores()))
              .orTimeout(CLOSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    } catch (IOException e) {
      logger.warn("The node did not stop cleanly: {}", e.getMessage());
    } finally {
      http.close();
      transport.close();
      // Its temporary files would outlive the process.
      warmUp.finished().join();
      termination.complete(null);
    }
  }

  private static int getShardCount(Settings settings) {
    int storedCount = ReplicaStores.countLocalShards(settings);
    return storedCount > 0 ? storedCount : getShardCountIfNew(settings);
  }

  private static int getShardCountIfNew(Settings settings) {
    int shardCount = settings.get(NodeSettings.SHARD_COUNT);
    return shardCount > 0
        ? shardCount
        : NodeSettings.computeDefaultShardCount(Runtime.getRuntime().availableProcessors());
  }

  /** After a violated invariant the node's state is unknown, so it must not send another ack. */
  private static void haltProcess(Throwable error) {
    try {
      logger.error("Stopping after an unexpected error", error);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static <T> CompletableFuture<T> callOnLoop(
      EventLoop loop, Callable<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation)
        .thenComposeAsync(
            task -> {
              try {
                return task.call();
              } catch (Exception e) {
                return CompletableFuture.failedFuture(e);
              }
            },
            loop);
  }

  private static <T> T await(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : ChainFsException.from(e);
    }
  }
}
