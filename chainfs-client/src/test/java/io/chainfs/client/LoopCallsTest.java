package io.chainfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.testing.ExpectedFailure;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.netty.NettyTransport;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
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
  void errorBeforeTheSubmissionReturnsFailsTheCall() {
    EventLoop loop =
        (EventLoop)
            Proxy.newProxyInstance(
                EventLoop.class.getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (proxy, method, arguments) -> {
                  LoopCalls.failPendingCalls(new OutOfMemoryError("injected"));
                  return null;
                });

    assertThat(LoopCalls.submit(loop, CompletableFuture::new)).isCompletedExceptionally();
  }

  @Test
  @ExpectedFailure("the call ends")
  void errorInTheCallbackOfAFutureFailsTheCall() throws Exception {
    EventLoop loop = ClientRuntime.getInstance().createNetwork(Settings.empty()).getEventLoop();
    CompletableFuture<Void> response = new CompletableFuture<>();
    CompletableFuture<Void> call =
        LoopCalls.submit(
            loop,
            () -> {
              // This callback would complete the operation.
              response.whenComplete(
                  (value, error) -> {
                    throw new OutOfMemoryError("injected");
                  });
              return new CompletableFuture<>();
            });

    loop.execute(() -> response.complete(null));
    CompletableFuture.runAsync(() -> {}, loop).get();

    boolean pending = call.cancel(false);
    assertThat(pending).as("the call ends").isFalse();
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

  @Test
  void waitingPoolWorkerRunsNoOtherTask() throws Exception {
    EventLoop loop = ClientRuntime.getInstance().createNetwork(Settings.empty()).getEventLoop();
    ForkJoinPool pool = ForkJoinPool.commonPool();
    FutureTask<Integer> caller =
        new FutureTask<>(
            () -> {
              // Like a stream's lock, this stops other workers but admits nested tasks.
              Object monitor = new Object();
              AtomicInteger enteredCount = new AtomicInteger();
              synchronized (monitor) {
                for (int index = 0; index < pool.getParallelism() + 1000; index++) {
                  CompletableFuture.runAsync(
                      () -> {
                        synchronized (monitor) {
                          enteredCount.incrementAndGet();
                        }
                      },
                      pool);
                }
                LoopCalls.call(loop, () -> loop.sleep(Duration.ofMillis(200)));
                return enteredCount.get();
              }
            });

    pool.execute(caller);

    assertThat(caller.get()).isZero();
  }
}
