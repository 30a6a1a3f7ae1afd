package io.chainfs.transport.netty;

import io.chainfs.config.Settings;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The I/O threads and the buffer pool of a process. Thread-safe. Threads start on first use. */
public final class NettyTransport implements AutoCloseable {
  private static final long MAX_BUFFER_CACHE_BYTES = 256 << 20;
  private static final Duration BUFFER_TRIM_INTERVAL = Duration.ofSeconds(5);
  private static final int RESOLVER_THREAD_COUNT = 4;
  private static final int RESOLVER_IDLE_SECONDS = 10;

  static {
    if (System.getProperty("io.netty.leakDetection.level") == null) {
      ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }
  }

  private record TlsFiles(Path directory, long modificationTimeMillis) {}

  private final IoBackend backend;
  private final BufferAllocator allocator;
  private final List<NettyEventLoop> loops;
  private final List<NettyEventLoop> bulkLoops;
  private final List<NettyEventLoop> socketLoops;
  private final AtomicInteger nextLoopIndex = new AtomicInteger();
  private final AtomicInteger nextBulkLoopIndex = new AtomicInteger();
  private final ThreadPoolExecutor resolverExecutor;
  private final Map<TlsFiles, TlsContext> tlsContexts = new ConcurrentHashMap<>();

  private NettyTransport(
      String threadName,
      int loopCount,
      int bulkThreadCount,
      int socketThreadCount,
      Settings settings,
      Consumer<Throwable> uncaughtErrorHandler) {
    if (loopCount < 1 || bulkThreadCount < 0) {
      throw new IllegalArgumentException(
          "invalid loopCount=%d or bulkThreadCount=%d".formatted(loopCount, bulkThreadCount));
    }
    backend = IoBackend.select(settings);
    // The maximum heap size is also the default limit of direct memory.
    long cacheBytes = Math.min(MAX_BUFFER_CACHE_BYTES, Runtime.getRuntime().maxMemory() / 8);
    allocator = new BufferAllocator(loopCount, cacheBytes, this::scheduleBufferTrim);
    loops = createLoops(threadName, loopCount, uncaughtErrorHandler);
    bulkLoops =
        bulkThreadCount == 0
            ? loops
            : createLoops(threadName + "-bulk", bulkThreadCount, uncaughtErrorHandler);
    socketLoops = createLoops(threadName + "-socket", socketThreadCount, uncaughtErrorHandler);
    resolverExecutor =
        new ThreadPoolExecutor(
            RESOLVER_THREAD_COUNT,
            RESOLVER_THREAD_COUNT,
            RESOLVER_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName + "-resolver", /* daemon= */ true),
            new ThreadPoolExecutor.DiscardPolicy());
    resolverExecutor.allowCoreThreadTimeOut(true);
  }

  /**
   * Creates a transport with the default I/O backend.
   *
   * @param bulkThreadCount with 0, the event loops also do the socket I/O of bulk connections
   * @param uncaughtErrorHandler receives what a task, timer or connection handler throws; the loop
   *     keeps running
   */
  public static NettyTransport create(
      String threadName,
      int loopCount,
      int bulkThreadCount,
      Consumer<Throwable> uncaughtErrorHandler) {
    return create(threadName, loopCount, bulkThreadCount, Settings.empty(), uncaughtErrorHandler);
  }

  /** Creates a transport with the I/O backend that {@code settings} select. */
  public static NettyTransport create(
      String threadName,
      int loopCount,
      int bulkThreadCount,
      Settings settings,
      Consumer<Throwable> uncaughtErrorHandler) {
    return new NettyTransport(
        threadName, loopCount, bulkThreadCount, 0, settings, uncaughtErrorHandler);
  }

  /**
   * Creates a transport with one event loop, and the bulk and socket threads of {@code settings}.
   */
  public static NettyTransport createForServer(
      String threadName,
      int coreCount,
      Settings settings,
      Consumer<Throwable> uncaughtErrorHandler) {
    return new NettyTransport(
        threadName,
        1,
        settings.get(TransportSettings.BULK_THREADS),
        Math.min(
            settings.get(TransportSettings.SOCKET_THREADS), countUsefulSocketThreads(coreCount)),
        settings,
        uncaughtErrorHandler);
  }

  /** Socket threads cost CPU time, so they gain only on idle cores. See journal/flush-path.md. */
  public static int countUsefulSocketThreads(int coreCount) {
    return Math.max(0, coreCount / 2 - 1);
  }

  /**
   * Returns a network on the next event loop, in round-robin order.
   *
   * @throws ConfigurationException if the TLS files are missing or invalid
   */
  public Network createNetwork(Settings settings) {
    return new NettyNetwork(this, selectLoop(loops, nextLoopIndex), settings);
  }

  /** Serves another protocol on a bulk thread, under the same TLS rules as every listener. */
  public Network.Listener listenWithPipeline(
      String address, Settings settings, int maxConnections, Consumer<ChannelPipeline> initializer)
      throws IOException {
    NettyEventLoop loop = getNextBulkLoop();
    TlsContext tls = getTlsContext(settings);
    return SocketListener.bind(
        this,
        loop,
        Addresses.resolveListenAddress(address, settings),
        maxConnections,
        channel -> {
          if (tls != null) {
            channel.pipeline().addLast(tls.createServerHandler(allocator));
          }
          initializer.accept(channel.pipeline());
          loop.register(channel);
        });
  }

  /** Returns when the certificate in {@code tls.directory} expires, or nothing without TLS. */
  public Optional<Instant> getCertificateExpiry(Settings settings) {
    return Optional.ofNullable(getTlsContext(settings)).map(TlsContext::getExpiry);
  }

  /** Closes all sockets and waits for the threads to end, unless one of them is the caller. */
  @Override
  public void close() {
    resolverExecutor.shutdownNow();
    List<NettyEventLoop> allLoops =
        Stream.of(loops, bulkLoops, socketLoops).flatMap(List::stream).toList();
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

  Executor getResolverExecutor() {
    return resolverExecutor;
  }

  SocketRelayPool createRelayPool(NettyEventLoop eventLoop) {
    return new SocketRelayPool(eventLoop, socketLoops, allocator);
  }

  NettyEventLoop getNextBulkLoop() {
    return selectLoop(bulkLoops, nextBulkLoopIndex);
  }

  /** Networks share a context until the certificate file is replaced. */
  @Nullable TlsContext getTlsContext(Settings settings) {
    String directoryName = settings.get(TransportSettings.TLS_DIRECTORY);
    if (directoryName.isEmpty()) {
      return null;
    }
    Path directory = Path.of(directoryName);
    TlsFiles files =
        new TlsFiles(
            directory, directory.resolve(TlsContext.CERTIFICATE_FILE).toFile().lastModified());
    return tlsContexts.computeIfAbsent(files, key -> new TlsContext(key.directory()));
  }

  private void scheduleBufferTrim(Runnable task) {
    NettyEventLoop loop = bulkLoops.get(0);
    loop.tryExecute(() -> loop.schedule(BUFFER_TRIM_INTERVAL, task));
  }

  private List<NettyEventLoop> createLoops(
      String threadName, int count, Consumer<Throwable> uncaughtErrorHandler) {
    ThreadFactory threadFactory = new DefaultThreadFactory(threadName, /* daemon= */ true);
    return Stream.generate(
            () ->
                new NettyEventLoop(
                    threadFactory, backend.handlerFactory(), allocator, uncaughtErrorHandler))
        .limit(count)
        .toList();
  }

  private static NettyEventLoop selectLoop(
      List<NettyEventLoop> candidates, AtomicInteger nextIndex) {
    return candidates.get(Math.floorMod(nextIndex.getAndIncrement(), candidates.size()));
  }
}
