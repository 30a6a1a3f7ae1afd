package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainfs.config.Settings;
import io.chainfs.transport.EventLoop;
import io.netty.channel.epoll.Epoll;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopOwnershipTest {
  private final NettyTransport transport =
      NettyTransport.create("test", 1, Throwable::printStackTrace);
  private final EventLoop loop = transport.createNetwork(Settings.empty()).getEventLoop();
  private int unsynchronizedCount;

  @BeforeEach
  void requireEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void borrowerRunsNoSubmittedTasks() {
    CompletableFuture<Thread> taskThread = new CompletableFuture<>();

    borrowLoop(
        () ->
            loop.schedule(
                Duration.ZERO,
                () -> {
                  loop.execute(() -> taskThread.complete(Thread.currentThread()));
                }),
        taskThread::isDone);

    assertThat(taskThread.join()).isNotEqualTo(Thread.currentThread());
  }

  @Test
  void loopResumesAfterItsLastBorrower() {
    CompletableFuture<Thread> timerThread = new CompletableFuture<>();

    borrowLoop(
        () ->
            loop.schedule(Duration.ofMillis(1), () -> timerThread.complete(Thread.currentThread())),
        () -> true);

    assertThat(timerThread.join()).isNotEqualTo(Thread.currentThread());
    assertThat(loop.inEventLoop()).isFalse();
  }

  @Test
  void loopWithAWaiterIsNotLent() {
    loop.execute(() -> loop.addWaiters(1));
    for (int attempt = 0; attempt < 100; attempt++) {
      offerLoop();
      assertThat(loop.tryRunUntil(() -> {}, () -> true)).isFalse();
    }
  }

  @Test
  void borrowersAndTasksExcludeEachOther() {
    Runnable increment =
        () -> {
          int count = unsynchronizedCount;
          Thread.onSpinWait();
          unsynchronizedCount = count + 1;
          loop.offerToCallers();
        };

    IntStream.range(0, 20_000)
        .parallel()
        .forEach(
            index -> {
              if (index % 5 == 0 || !loop.tryRunUntil(increment, () -> true)) {
                CompletableFuture.runAsync(increment, loop).join();
              }
            });

    assertThat(CompletableFuture.supplyAsync(() -> unsynchronizedCount, loop).join())
        .isEqualTo(20_000);
  }

  private void borrowLoop(Runnable task, BooleanSupplier done) {
    while (!loop.tryRunUntil(task, done)) {
      offerLoop();
    }
  }

  private void offerLoop() {
    CompletableFuture.runAsync(loop::offerToCallers, loop).join();
    LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
  }
}
