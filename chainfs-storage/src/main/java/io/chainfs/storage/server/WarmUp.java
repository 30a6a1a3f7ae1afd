package io.chainfs.storage.server;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.storage.access.AccessControl;
import io.chainfs.storage.copy.RepairPacer;
import io.chainfs.storage.shard.RequestRouter;
import io.chainfs.storage.shard.Shard;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.storage.store.ReplicaStores;
import io.chainfs.storage.store.StoreSettings;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.netty.PortReservations;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs three shards on temporary directories and loopback ports, and writes through them, while the
 * node replays its log. The JVM has then loaded, linked and compiled what flushes, block
 * boundaries, rolls and recoveries run. See journal/node-shards.md.
 */
final class WarmUp implements Shard.Listener {
  private static final Logger logger = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String DIRECTORY_PREFIX = "chainfs-warm-up-";
  private static final Duration ABANDONED_DIRECTORY_AGE = Duration.ofMinutes(10);
  private static final long BUFFER_BYTES = 4 << 20;

  /** No round starts later, so that a busy machine runs only the first. */
  private static final Duration MAX_REPETITION_TIME = Duration.ofSeconds(3);

  /** Rounds that start later run beside the registration, while clients are still starting. */
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(1);

  /** The blocks of a round run concurrently. Each has its packets, and then its chain changes. */
  record Workload(int maxRoundCount, int blockCount, int packetCount, int changeCount) {
    /**
     * The changes of one round reach the first compiler's threshold, and the packets of ten rounds
     * that of the optimizing compiler. See journal/cold-start.md.
     */
    static final Workload FULL = new Workload(10, 16, 64, 16);

    /**
     * Compiles only the flush path, and loads the classes of the rest. A node with one processor
     * shares it with many others, whose flushes wait for each warm-up. See
     * journal/large-cluster-wake-ups.md.
     */
    static final Workload SHORT = new Workload(1, 2, 70, 2);
  }

  /** The node may serve once {@code sufficient} has completed. */
  record Progress(CompletableFuture<Void> sufficient, CompletableFuture<Void> finished) {
    static Progress createCompleted() {
      return new Progress(
          CompletableFuture.completedFuture(null), CompletableFuture.completedFuture(null));
    }
  }

  private final Network network;
  private final Workload workload;
  private final Duration stepTimeout;
  private final List<ReplicaLocation> nodes = new ArrayList<>();
  private final List<Shard> shards = new ArrayList<>();

  private WarmUp(Network network, Workload workload, Duration stepTimeout) {
    this.workload = workload;
    this.stepTimeout = stepTimeout;
    this.network = network;
  }

  /**
   * Never fails, because the node also works without a warm-up.
   *
   * @param idle whether the node has had no stream, which would compete with another round
   */
  static Progress start(Settings settings, BooleanSupplier idle) {
    long startNanos = System.nanoTime();
    CompletableFuture<Void> sufficient = new CompletableFuture<>();
    Workload workload =
        Runtime.getRuntime().availableProcessors() > 1 ? Workload.FULL : Workload.SHORT;
    BooleanSupplier repeat =
        () -> {
          long elapsedNanos = System.nanoTime() - startNanos;
          if (elapsedNanos >= MAX_START_DELAY.toNanos()) {
            sufficient.complete(null);
          }
          return elapsedNanos < MAX_REPETITION_TIME.toNanos() && idle.getAsBoolean();
        };
    CompletableFuture<Void> finished =
        CompletableFuture.runAsync(
            () -> {
              try {
                long byteCount = runWorkload(settings, workload, TIMEOUT, repeat);
                logger.info(
                    "Warmed up with bytes={} in durationMillis={}",
                    byteCount,
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
              } catch (IOException | RuntimeException e) {
                logger.warn(
                    "The warm-up did not finish, so the first flushes may be slow: {}",
                    e.toString());
              } finally {
                sufficient.complete(null);
              }
            },
            task -> new Thread(task, "warm-up").start());
    return new Progress(sufficient, finished);
  }

  /**
   * Returns the bytes of one round that all three shards have acked, and that were read back.
   *
   * @param repeat is asked before each further round
   */
  static long runWorkload(
      Settings settings, Workload workload, Duration stepTimeout, BooleanSupplier repeat)
      throws IOException {
    Path directory = Files.createTempDirectory(DIRECTORY_PREFIX);
    try (PortReservations ports = new PortReservations();
        NettyTransport transport =
            NettyTransport.create(
                "warm-up",
                1,
                settings,
                error -> logger.warn("Uncaught error in the warm-up", error))) {
      WarmUp warmUp =
          new WarmUp(transport.createNetworkWithBulkLoop(settings), workload, stepTimeout);
      try {
        for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
          warmUp.startShard(
              Files.createDirectory(directory.resolve("shard-" + index)),
              PortReservations.HOST + ":" + ports.reservePorts(1));
        }
        return warmUp.runRounds(repeat);
      } finally {
        warmUp.shards.forEach(warmUp::closeShard);
      }
    } finally {
      deleteDirectories(directory);
    }
  }

  /** Also deletes the directories of processes that were killed during their warm-up. */
  private static void deleteDirectories(Path ownDirectory) throws IOException {
    UserPrincipal owner = Files.getOwner(ownDirectory);
    deleteTree(ownDirectory);
    Instant cutoff = Instant.now().minus(ABANDONED_DIRECTORY_AGE);
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(ownDirectory.getParent(), DIRECTORY_PREFIX + "*")) {
      for (Path directory : directories) {
        if (Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(owner)
            && Files.getLastModifiedTime(directory).toInstant().isBefore(cutoff)) {
          deleteTree(directory);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      logger.debug("Another process may be deleting the same directories", e);
    }
  }

  private static void deleteTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  @Override
  public void onReplicaDamaged() {}

  @Override
  public void onOpenReplicaRestored() {}

  @Override
  public void onFirstStream() {}

  @Override
  public void onStoreFailed(ChainFsException cause) {
    shards.forEach(shard -> shard.getStreams().cancelStreams(cause));
  }

  private void startShard(Path directory, String address) throws IOException {
    EventLoop loop = network.getEventLoop();
    MeterRegistry meters = new SimpleMeterRegistry();
    Settings storeSettings =
        Settings.of(
            Map.of(
                StoreSettings.DATA_DIRECTORIES.key(),
                directory.toString(),
                StoreSettings.JOURNAL_SIZE.key(),
                "4MiB",
                StoreSettings.CACHE_SIZE.key(),
                "1MiB",
                StoreSettings.RESERVED_SIZE.key(),
                "0"));
    ReplicaStore store =
        callOnLoop(
            () ->
                ReplicaStores.openLocalShards(
                        1, shardIndex -> loop, network.getAllocator(), storeSettings, meters)
                    .thenApply(shards -> shards.get(0)));
    AccessControl access = new AccessControl(loop, store);
    byte[] tokenKey = new byte[BlockTokens.KEY_BYTES];
    new SecureRandom().nextBytes(tokenKey);
    access.startServing(List.of(ByteString.copyFrom(tokenKey)));
    Shard shard =
        new Shard(
            0,
            network,
            store,
            new Shard.Environment(
                1, access, new RepairPacer(loop, () -> BUFFER_BYTES), BUFFER_BYTES, meters));
    RpcServer server = new RpcServer(loop);
    new RequestRouter(shard, List.of(shard), access).registerHandlers(server);
    callOnLoop(
        () -> {
          shards.add(shard);
          shard.start(this);
          return store.completeRegistration("warm-up", store.getDurableSequence() + 1);
        });
    network.listen(
        address, connection -> shard.getStreams().accept(connection, server.accept(connection)));
    nodes.add(
        ReplicaLocation.newBuilder()
            .setStorageId(store.getStorageId())
            .setAddress(address)
            .build());
  }

  /** Returns the bytes of the first round. */
  private long runRounds(BooleanSupplier repeat) {
    long byteCount = callOnLoop(() -> writeBlocks(1));
    for (int round = 1; round < workload.maxRoundCount() && repeat.getAsBoolean(); round++) {
      int firstBlockId = 1 + round * workload.blockCount();
      callOnLoop(() -> writeBlocks(firstBlockId));
    }
    return byteCount;
  }

  private CompletableFuture<Long> writeBlocks(int firstBlockId) {
    ChainLinkPool links = new ChainLinkPool(network);
    RpcClient rpc = new RpcClient(network);
    return IntStream.range(firstBlockId, firstBlockId + workload.blockCount())
        .mapToObj(
            blockId ->
                new WarmUpBlock(links, rpc, stepTimeout, nodes, blockId, workload.packetCount())
                    .writeBlock(workload.changeCount())
                    .thenCompose(length -> retireBlock(rpc, blockId, length)))
        .reduce(
            CompletableFuture.completedFuture(0L),
            (first, second) -> first.thenCombine(second, Long::sum));
  }

  /** Reads and deletes the head's replica, as follows the roll of a log. Returns the bytes read. */
  private CompletableFuture<Long> retireBlock(RpcClient rpc, long blockId, long length) {
    long replicaId = WarmUpBlock.getHeadReplicaId(blockId);
    ReadReplicaRequest request =
        ReadReplicaRequest.newBuilder()
            .setBlockId(blockId)
            .setReplicaId(replicaId)
            .setLength((int) length)
            .build();
    return rpc.callWithAttachment(
            nodes.get(0).getAddress(),
            TrafficClass.BULK,
            StorageMethods.READ_REPLICA,
            request,
            stepTimeout)
        .thenCompose(
            reply -> {
              long readBytes = reply.attachment().readableBytes();
              reply.attachment().release();
              return shards
                  .get(0)
                  .getStore()
                  .deleteReplica(replicaId)
                  .thenApply(deleted -> readBytes);
            });
  }

  private void closeShard(Shard shard) {
    callOnLoop(
        () -> {
          shard
              .getStreams()
              .cancelStreams(new ChainFsException(ErrorCode.UNAVAILABLE, "the warm-up has ended"));
          shard.close();
          return shard.getStore().close();
        });
  }

  private <T> T callOnLoop(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, network.getEventLoop())
        .thenCompose(Function.identity())
        .orTimeout(stepTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
