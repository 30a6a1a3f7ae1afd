package io.chainfs.transport.netty;

import io.chainfs.config.Settings;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.relay.RelayNetwork;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The I/O threads and the buffer pool of a process. Thread-safe. Loops are created on first use.
 */
public final class NettyTransport implements AutoCloseable {
  private static final long MAX_BUFFER_CACHE_BYTES = 256 << 20;

  /** Each arena keeps partly used chunks of 4 MiB, which no budget counts. */
  private static final long MEMORY_BYTES_PER_ARENA = 128 << 20;

  private static final Duration BUFFER_TRIM_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_HANDSHAKE_LOOP_COUNT = 4;

  static {
    if (System.getProperty("io.netty.leakDetection.level") == null) {
      ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }
  }

  private final IoBackend backend;
  private final BufferAllocator allocator;
  private final int loopCount;
  private final Supplier<NettyEventLoop> loopFactory;
  private final Map<Integer, NettyEventLoop> loops = new ConcurrentHashMap<>();
  private final Supplier<NettyEventLoop> bulkLoopFactory;
  private final Supplier<NettyEventLoop> probeLoopFactory;
  private final List<NettyEventLoop> dedicatedLoops = new CopyOnWriteArrayList<>();

  /** Serves HTTP and trims the buffer cache. */
  private final NettyEventLoop backgroundLoop;

  private final AtomicInteger nextLoopIndex = new AtomicInteger();

  private final Supplier<NettyEventLoop> handshakeLoopFactory;
  private final Map<Integer, NettyEventLoop> handshakeLoops = new ConcurrentHashMap<>();
  private final AtomicInteger nextHandshakeLoopIndex = new AtomicInteger();
  private final int handshakeLoopCount =
      Math.min(
          MAX_HANDSHAKE_LOOP_COUNT, Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  private final Map<Path, TlsContext> tlsContexts = new ConcurrentHashMap<>();
  private volatile boolean closed;

  private NettyTransport(
      String threadName,
      int loopCount,
      Settings settings,
      Consumer<Throwable> uncaughtErrorHandler) {
    if (loopCount < 1) {
      throw new IllegalArgumentException("invalid loopCount=" + loopCount);
    }
    backend = IoBackend.select(settings);
    long memoryBytes =
        Math.min(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory());
    long cacheBytes = Math.min(MAX_BUFFER_CACHE_BYTES, memoryBytes / 8);
    long arenaCount =
        Math.min(
            Runtime.getRuntime().availableProcessors() / 4,
            PlatformDependent.maxDirectMemory() / MEMORY_BYTES_PER_ARENA);
    allocator =
        new BufferAllocator(
            (int) Math.min(loopCount, Math.max(1, arenaCount)),
            cacheBytes,
            this::scheduleBufferTrim);
    this.loopCount = loopCount;
    loopFactory = createLoopFactory(threadName, uncaughtErrorHandler);
    bulkLoopFactory = createLoopFactory(threadName + "-bulk", uncaughtErrorHandler);
    probeLoopFactory = createLoopFactory(threadName + "-probe", uncaughtErrorHandler);
    handshakeLoopFactory = createLoopFactory(threadName + "-handshake", uncaughtErrorHandler);
    backgroundLoop = createLoopFactory(threadName + "-background", uncaughtErrorHandler).get();
  }

  /**
   * Creates a transport with the default I/O backend.
   *
   * @param uncaughtErrorHandler receives what a task, timer or connection handler throws; the loop
   *     keeps running
   */
  public static NettyTransport create(
      String threadName, int loopCount, Consumer<Throwable> uncaughtErrorHandler) {

    return create(threadName, loopCount, Settings.empty(), uncaughtErrorHandler);
  }

  /** Creates a transport with the I/O backend that {@code settings} select. */
  public static NettyTransport create(
      String threadName,
      int loopCount,
      Settings settings,
      Consumer<Throwable> uncaughtErrorHandler) {
    return new NettyTransport(threadName, loopCount, settings, uncaughtErrorHandler);
  }

  /**
   * Returns a network on the next event loop, in round-robin order.
   *
   * @throws ConfigurationException if the TLS files are missing or invalid
   */
  public Network createNetwork(Settings settings) {
    return createSharedNetwork(settings);
  }

  /**
   * Like {@link #createNetwork}, but its connections close when the certificate of this process is
   * replaced. It thus stays connected only to peers that accept the current certificate. Its
   * handshakes do not queue behind those of other networks.
   */
  public Network createReauthenticatingNetwork(Settings settings) {
    NettyNetwork network = createSharedNetwork(settings);
    network.enableCloseOnRenewal();
    return network;
  }

  private NettyNetwork createSharedNetwork(Settings settings) {
    return new NettyNetwork(this, selectSharedLoop(), settings);
  }

  private NettyEventLoop selectSharedLoop() {
    return getRunningLoop(
        loops, Math.floorMod(nextLoopIndex.getAndIncrement(), loopCount), loopFactory);
  }

  /** Replaces a loop that an {@link Error} has terminated, so that it fails no later network. */
  private NettyEventLoop getRunningLoop(
      Map<Integer, NettyEventLoop> loopsByIndex, int index, Supplier<NettyEventLoop> factory) {
    return loopsByIndex.compute(
        index,
        (unused, loop) ->
            loop == null || (loop.isShuttingDown() && !closed) ? factory.get() : loop);
  }

  /**
   * Like {@link #createNetwork}, with paced polls, and a new loop for the sockets of its bulk
   * connections.
   */
  public Network createNetworkWithBulkLoop(Settings settings) {
    NettyEventLoop loop = selectSharedLoop();
    loop.enablePacing();
    return new RelayNetwork(
        new NettyNetwork(this, loop, settings), createDedicatedNetwork(bulkLoopFactory, settings));
  }

  /** Returns a network on a new loop, for work that must not wait behind data. */
  public Network createProbeNetwork(Settings settings) {
    return createDedicatedNetwork(probeLoopFactory, settings);
  }

  /** Serves another protocol on a thread of its own, under the same TLS rules as every listener. */
  public Network.Listener listenWithPipeline(
      String address, Settings settings, int maxConnections, Consumer<ChannelPipeline> initializer)
      throws IOException {
    NettyEventLoop loop = backgroundLoop;
    TlsContext tls = getTlsContext(settings);
    return SocketListener.bind(
        this,
        loop,
        Addresses.resolveListenAddress(address, settings),
        maxConnections,
        channel -> {
          if (tls != null) {
            channel
                .pipeline()
                .addLast(tls.createServerHandler(allocator, /* closeOnRenewal= */ false));
          }
          initializer.accept(channel.pipeline());
          loop.register(channel);
        });
  }

  /**
   * Reads {@code tls.directory} again for all networks and listeners. Blocks.
   *
   * @throws ConfigurationException if the files are invalid, in which case nothing changes
   */
  public void reloadTlsFiles() {
    tlsContexts.values().forEach(TlsContext::reloadFiles);
  }

  /** Returns a server's TLS context, or nothing without TLS or before its first network. */
  public Optional<TlsContext> findTlsContext() {
    return tlsContexts.values().stream().findAny();
  }

  /** Closes all sockets and waits for the threads to end, unless one of them is the caller. */
  @Override
  public void close() {
    closed = true;
    tlsContexts.values().forEach(TlsContext::close);
    List<NettyEventLoop> allLoops =
        Stream.of(loops.values(), dedicatedLoops, handshakeLoops.values(), List.of(backgroundLoop))
            .flatMap(Collection::stream)
            .toList();
    List<? extends Future<?>> terminations =
        allLoops.stream().map(NettyEventLoop::shutDown).toList();
    if (allLoops.stream().noneMatch(NettyEventLoop::inEventLoop)) {
      terminations.forEach(Future::awaitUninterruptibly);
    }
    allocator.clearCache();
  }

  IoBackend getBackend() {
    return backend;
  }

  ByteBufAllocator getAllocator() {
    return allocator;
  }

  /** Returns a loop for one TLS handshake, whose millisecond of CPU time must delay no flush. */
  NettyEventLoop selectHandshakeLoop() {
    return getRunningLoop(
        handshakeLoops,
        Math.floorMod(nextHandshakeLoopIndex.getAndIncrement(), handshakeLoopCount),
        handshakeLoopFactory);
  }

  /** Returns a loop that {@link #selectHandshakeLoop} never selects. */
  NettyEventLoop getReservedHandshakeLoop() {
    return getRunningLoop(handshakeLoops, handshakeLoopCount, handshakeLoopFactory);
  }

  /** Returns the subject that new connections with {@code settings} present, if they use TLS. */
  public Optional<String> findCertificateSubject(Settings settings) {
    return Optional.ofNullable(getTlsContext(settings)).map(TlsContext::getSubject);
  }

  /** Networks share the context of their directory, which is brought up to date first. */
  @Nullable TlsContext getTlsContext(Settings settings) {
    String directoryName = settings.get(TransportSettings.TLS_DIRECTORY);
    if (directoryName.isEmpty()) {
      return null;
    }
    TlsContext context = tlsContexts.computeIfAbsent(Path.of(directoryName), TlsContext::new);
    context.reloadChangedFiles();
    return context;
  }

  private Network createDedicatedNetwork(Supplier<NettyEventLoop> factory, Settings settings) {
    NettyEventLoop loop = factory.get();
    dedicatedLoops.add(loop);
    return new NettyNetwork(this, loop, settings);
  }

  private void scheduleBufferTrim(Runnable task) {
    backgroundLoop.tryExecute(() -> backgroundLoop.schedule(BUFFER_TRIM_INTERVAL, task));
  }

  private Supplier<NettyEventLoop> createLoopFactory(
      String threadName, Consumer<Throwable> uncaughtErrorHandler) {
    ThreadFactory threadFactory = new DefaultThreadFactory(threadName, /* daemon= */ true);
    return () ->
        new NettyEventLoop(
            threadFactory, backend.handlerFactory(), allocator, uncaughtErrorHandler);
  }
}
