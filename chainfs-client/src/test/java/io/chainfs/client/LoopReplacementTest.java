package io.chainfs.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.netty.NettyTransport;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopReplacementTest {
  /** An {@code Error} in Netty's own code ends a loop in the same state. */
  @Test
  void newClientGetsARunningLoopAfterOneHasTerminated() throws Exception {
    try (NettyTransport transport = NettyTransport.create("client", 1, error -> {})) {
      EventExecutor executor = findExecutor(transport);
      executor.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();

      assertThat(findExecutor(transport).isShuttingDown()).isFalse();
    }
  }

  /** The handler logs the error, which fails while the heap is full. */
  @Test
  void loopOutlastsAFullHeap() throws Exception {
    AtomicInteger reportCount = new AtomicInteger();
    Consumer<Throwable> handler =
        error -> {
          if (reportCount.incrementAndGet() < 3) {
            throw new OutOfMemoryError("in the handler");
          }
        };
    try (NettyTransport transport = NettyTransport.create("client", 1, handler)) {
      EventLoop loop = transport.createNetwork(Settings.empty()).getEventLoop();
      CompletableFuture<Integer> laterTask = new CompletableFuture<>();
      loop.execute(
          () -> {
            throw new OutOfMemoryError("in a task");
          });
      loop.execute(() -> laterTask.complete(reportCount.get()));

      assertThat(laterTask.get()).isEqualTo(3);
    }
  }

  private static EventExecutor findExecutor(NettyTransport transport) throws Exception {
    CompletableFuture<EventExecutor> executor = new CompletableFuture<>();
    transport
        .createNetwork(Settings.empty())
        .getEventLoop()
        .execute(() -> executor.complete(requireNonNull(ThreadExecutorMap.currentExecutor())));
    return executor.get();
  }
}
