package io.chainfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.error.UnavailableException;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.netty.NettyTransport;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LoopCallsTest {
  private static final Duration CALL_TIMEOUT = Duration.ofHours(1);

  @Test
  void errorOnTheLoopFailsTheWaitingCaller() {
    EventLoop loop = ClientRuntime.getInstance().createNetwork(Settings.empty()).getEventLoop();

    assertThatThrownBy(
            () ->
                LoopCalls.call(
                    loop,
                    CALL_TIMEOUT,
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

    assertThat(LoopCalls.submit(loop, CALL_TIMEOUT, CompletableFuture::new))
        .isCompletedExceptionally();
  }

  @Test
  void errorInTheCallbackOfAFutureFailsTheCall(@TempDir Path directory) throws Exception {
    Path outputFile = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                LoopCallsTest.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      int exitStatus = process.waitFor();
      assertThat(exitStatus).as(Files.readString(outputFile)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** The body of the test above, for a JVM with a small heap. */
  public static void main(String[] arguments) {
    EventLoop loop = ClientRuntime.getInstance().createNetwork(Settings.empty()).getEventLoop();
    CompletableFuture<Void> response = new CompletableFuture<>();
    // This callback would complete the operation.
    CompletableFuture<?> callback = response.thenApply(unused -> new byte[128 << 20]);
    CompletableFuture<Void> call = LoopCalls.submit(loop, Duration.ZERO, CompletableFuture::new);
    CompletableFuture<Void> longCall = LoopCalls.submit(loop, CALL_TIMEOUT, CompletableFuture::new);

    loop.execute(() -> response.complete(null));

    assertThatThrownBy(callback::get).hasCauseInstanceOf(OutOfMemoryError.class);
    assertThatThrownBy(() -> LoopCalls.call(loop, Duration.ZERO, CompletableFuture::new))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("outlasted its timeout");
    assertThatThrownBy(call::get).hasMessageContaining("outlasted its timeout");
    assertThat(longCall.cancel(false)).as("a call within its timeout is pending").isTrue();
  }

  /** The JVM clears no soft reference for an error such as exhausted direct memory. */
  @Test
  void errorInACallbackFailsTheCallAlthoughTheHeapIsNotFull() throws Exception {
    EventLoop loop = ClientRuntime.getInstance().createNetwork(Settings.empty()).getEventLoop();
    CompletableFuture<Void> response = new CompletableFuture<>();
    CompletableFuture<Void> longCall = LoopCalls.submit(loop, CALL_TIMEOUT, CompletableFuture::new);
    CompletableFuture<Void> call =
        LoopCalls.submit(
            loop,
            Duration.ZERO,
            () -> {
              // This callback would complete the operation.
              response.whenComplete(
                  (value, error) -> {
                    throw new OutOfMemoryError("injected");
                  });
              return new CompletableFuture<>();
            });

    loop.execute(() -> response.complete(null));

    assertThatThrownBy(call::get).hasMessageContaining("outlasted its timeout");
    assertThat(longCall.cancel(false)).as("a call within its timeout is pending").isTrue();
  }

  @Test
  void terminatedLoopFailsTheWaitingCaller() {
    NettyTransport transport = NettyTransport.create("test", 1, error -> {});
    EventLoop loop = transport.createNetwork(Settings.empty()).getEventLoop();

    assertThatThrownBy(
            () ->
                LoopCalls.call(
                    loop,
                    CALL_TIMEOUT,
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
                LoopCalls.call(loop, CALL_TIMEOUT, () -> loop.sleep(Duration.ofMillis(200)));
                return enteredCount.get();
              }
            });

    pool.execute(caller);

    assertThat(caller.get()).isZero();
  }
}
