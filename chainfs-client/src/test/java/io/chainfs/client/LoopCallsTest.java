package io.chainfs.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.netty.NettyTransport;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopCallsTest {
  @Test
  void errorOnTheLoopFailsTheWaitingCaller() {
    EventLoop loop = ClientRuntime.getInstance().createNetwork(Settings.empty()).getEventLoop();

    assertThatThrownBy(
            () ->
                LoopCalls.call(
                    loop,
                    () -> {
                      loop.execute(
                          () -> {
                            throw new OutOfMemoryError("injected");
                          });
                      return new CompletableFuture<>();
                    }))
        .isInstanceOf(ChainFsException.class)
        .hasMessageContaining("OutOfMemoryError: injected");
  }

  @Test
  void terminatedLoopFailsTheWaitingCaller() {
    NettyTransport transport = NettyTransport.create("test", 1, error -> {});
    EventLoop loop = transport.createNetwork(Settings.empty()).getEventLoop();

    assertThatThrownBy(
            () ->
                LoopCalls.call(
                    loop,
                    () -> {
                      transport.close();
                      return new CompletableFuture<>();
                    }))
        .hasMessageContaining("event loop has terminated");
  }
}
