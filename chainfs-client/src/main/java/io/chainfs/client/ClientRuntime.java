package io.chainfs.client;

import io.chainfs.client.internal.read.ReadResources;
import io.chainfs.client.internal.write.RecoveryWarmUp;
import io.chainfs.client.internal.write.WakeupQueue;
import io.chainfs.client.internal.write.WriteBudget;
import io.chainfs.client.internal.write.WriteResources;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.relay.RelayNetwork;
import io.chainfs.transport.rpc.PinnedNetwork;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads and memory budgets that all clients of a JVM share. The threads are daemons and start
 * on first use. System properties, named {@code chainfs.} and a key below, override the sizes.
 */
final class ClientRuntime {
  private static final Logger logger = LoggerFactory.getLogger(ClientRuntime.class);

  // Few busy loops need fewer wake-ups than many half-idle ones. See journal/flush-path.md.
  private static final Setting<Integer> EVENT_LOOP_THREADS =
      Setting.ofInt(
              "client.event.loop.threads",
              computeDefaultThreadCount(4),
              "Threads that run clients.")
          .withRange("1", "256");
  private static final Setting<Integer> BULK_THREADS =
      Setting.ofInt(
              "client.bulk.threads",
              computeDefaultThreadCount(2),
              "Threads that send, receive and verify the bytes of bulk streams.")
          .withRange("1", "256");
  private static final long MAX_READ_AHEAD_BUDGET_BYTES = 512 << 20;
  private static final ThreadLocal<Boolean> onEventLoop = ThreadLocal.withInitial(() -> false);

  private static @Nullable ClientRuntime instance;

  private final NettyTransport transport;
  private final NettyTransport bulkTransport;
  private final WriteResources writeResources;
  private final ReadResources readResources;
  private final Executor workerExecutor;
  private final AtomicBoolean recoveryWarmedUp = new AtomicBoolean();

  private final Map<EventLoop, WakeupQueue> wakeupQueues = new ConcurrentHashMap<>();

  private ClientRuntime(Settings settings) {
    int bulkThreadCount = settings.get(BULK_THREADS);
    transport =
        NettyTransport.create(
            "chainfs-client",
            settings.get(EVENT_LOOP_THREADS),
            settings,
            ClientRuntime::handleUncaughtError);
    // The maximum heap size is also the default limit of direct memory.
    long budgetBytes = Math.min(MAX_READ_AHEAD_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 8);
    bulkTransport =
        NettyTransport.create(
            "chainfs-client-bulk", bulkThreadCount, settings, ClientRuntime::handleUncaughtError);
    readResources =
        new ReadResources(
            new Semaphore((int) budgetBytes),
            clientSettings ->
                Stream.generate(() -> bulkTransport.createNetwork(clientSettings))
                    .limit(bulkThreadCount)
                    .toList());
    workerExecutor =
        new ForkJoinPool(
            bulkThreadCount, ClientRuntime::createWorkerThread, null, /* asyncMode= */ true);
    CompletableFuture<String> hostName =
        CompletableFuture.supplyAsync(ClientRuntime::findHostName, getWorkerExecutor());
    writeResources =
        new WriteResources(
            WriteBudget.createDefault(),
            loop -> wakeupQueues.computeIfAbsent(loop, this::createWakeupQueue),
            settings.get(EVENT_LOOP_THREADS),
            this::createNetwork,
            () -> hostName.getNow(""));
  }

  static synchronized ClientRuntime getInstance() {
    if (instance == null) {
      Map<String, String> values = new HashMap<>();
      for (Setting<?> setting :
          List.of(EVENT_LOOP_THREADS, BULK_THREADS, TransportSettings.IO_BACKEND)) {
        values.put(
            setting.key(),
            System.getProperty(ClientSettings.KEY_PREFIX + setting.key(), setting.defaultText()));
      }
      instance = new ClientRuntime(Settings.of(values));
    }
    return instance;
  }

  /** Returns whether the caller runs on the event loop of any client. */
  static boolean isEventLoopThread() {
    return onEventLoop.get();
  }

  Network createNetwork(Settings settings) {
    Network network = transport.createNetwork(settings);
    network.getEventLoop().execute(() -> onEventLoop.set(true));
    return new RelayNetwork(network, bulkTransport.createNetwork(settings));
  }

  Optional<String> findCertificateSubject(Settings settings) {
    return transport.findCertificateSubject(settings);
  }

  AsyncClient createClient(PinnedNetwork network, Settings settings) {
    return new AsyncClient(network, settings, writeResources, readResources);
  }

  /** Returns the threads for the copies of asynchronous reads. */
  Executor getWorkerExecutor() {
    return workerExecutor;
  }

  private WakeupQueue createWakeupQueue(EventLoop loop) {
    // The first queue is created for the JVM's first writer.
    if (!recoveryWarmedUp.getAndSet(true)) {
      getWorkerExecutor()
          .execute(() -> ClientStatistics.formatRecovery("", RecoveryWarmUp.run(loop)));
    }
    return new WakeupQueue(loop);
  }

  /** May wait for the name service. */
  private static String findHostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      return "";
    }
  }

  private static void handleUncaughtError(Throwable throwable) {
    if (throwable instanceof Error error) {
      LoopCalls.failPendingCalls(error);
    }
    logger.error("Uncaught error on a client event loop", throwable);
  }

  private static String computeDefaultThreadCount(int coresPerThread) {
    int threadCount = Runtime.getRuntime().availableProcessors() / coresPerThread;
    return Integer.toString(Math.max(2, Math.min(16, threadCount)));
  }

  private static ForkJoinWorkerThread createWorkerThread(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setName("chainfs-client-worker");
    return thread;
  }
}
