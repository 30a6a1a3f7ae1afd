package io.chainfs.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.testing.ExpectedFailure;
import io.chainfs.transport.netty.NettyTransport;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopReplacementTest {
  /** An {@code OutOfMemoryError} in Netty's own code ends a loop in the same state. */
  @Test
  @ExpectedFailure("RejectedExecutionException")
  void newClientGetsARunningLoopAfterOneHasTerminated() throws Exception {
    try (NettyTransport transport = NettyTransport.create("client", 1, error -> {})) {
      EventExecutor executor = findExecutor(transport);
      executor.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();

      assertThat(findExecutor(transport).isShuttingDown()).isFalse();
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
