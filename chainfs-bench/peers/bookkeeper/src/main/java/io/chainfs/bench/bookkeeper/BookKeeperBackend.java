package io.chainfs.bench.bookkeeper;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendClient;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.HashedWheelTimer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.util.EventLoopUtil;
import org.apache.bookkeeper.zookeeper.ZooKeeperClient;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;

/**
 * Creates BookKeeper clients that have their own connections and, like the ChainFS clients of one
 * JVM, share the event loops. Otherwise 2,000 clients would exceed the host's thread limit.
 */
final class BookKeeperBackend implements Backend {
  /** The log workload first connects its cleanup client and its shared client. */
  private static final int MULTI_WORKER_CLIENT_COUNT = 2;

  // BookKeeper has no namespace. A file is read only by the process that wrote it.
  private final Map<String, Long> ledgerIdsByPath = new ConcurrentHashMap<>();
  private final ClientConfiguration configuration;
  private final String zooKeeperAddress;
  private BookKeeper.@Nullable Builder writerClientBuilder;
  private int clientCount;

  BookKeeperBackend(ClientConfiguration configuration, String zooKeeperAddress) {
    this.configuration = configuration;
    this.zooKeeperAddress = zooKeeperAddress;
  }

  @Override
  public BackendClient connect() throws IOException {
    return new BookKeeperClient(BookKeeperClient.runCall(this::selectBuilder), ledgerIdsByPath);
  }

  private synchronized BookKeeper.Builder selectBuilder() throws IOException, InterruptedException {
    if (clientCount++ < MULTI_WORKER_CLIENT_COUNT) {
      return BookKeeper.forConfig(configuration);
    }
    if (writerClientBuilder == null) {
      writerClientBuilder = createWriterClientBuilder();
    }
    return writerClientBuilder;
  }

  private BookKeeper.Builder createWriterClientBuilder() throws IOException, InterruptedException {
    ThreadFactory threadFactory = new DefaultThreadFactory("writer-client", /* daemon= */ true);
    try {
      return BookKeeper.forConfig(new ClientConfiguration(configuration).setNumWorkerThreads(1))
          .zk(
              ZooKeeperClient.newBuilder()
                  .connectString(zooKeeperAddress)
                  .sessionTimeoutMs(configuration.getZkTimeout())
                  .build())
          .allocator(PooledByteBufAllocator.DEFAULT)
          .requestTimer(new HashedWheelTimer(threadFactory))
          .eventLoopGroup(EventLoopUtil.getClientEventLoopGroup(configuration, threadFactory));
    } catch (KeeperException error) {
      throw new IOException(error);
    }
  }
}
