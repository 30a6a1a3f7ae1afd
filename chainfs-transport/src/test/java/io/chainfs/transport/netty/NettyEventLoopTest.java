package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class NettyEventLoopTest {
  private final LoopbackFixture fixture = new LoopbackFixture("auto");
  private final Network network = fixture.getTransport().createNetwork(Settings.empty());
  private final EventLoop loop = network.getEventLoop();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void afterBatchTasksFollowTasksAndCancelledTimersDoNotRun() throws Exception {
    loop.execute(
        () -> {
          loop.schedule(Duration.ofMillis(1), () -> events.add("cancelled")).cancel();
          loop.schedule(Duration.ofMillis(20), () -> events.add("timer"));
          loop.executeAfterBatch(() -> events.add("after batch"));
          loop.execute(() -> events.add("task"));
          events.add("caller");
        });
    assertThat(List.of(events.take(), events.take(), events.take(), events.take()))
        .containsExactly("caller", "task", "after batch", "timer");
  }

  @Test
  void taskThatResubmitsItselfDoesNotStarveTimers() {
    CompletableFuture<Void> timer =
        LoopbackFixture.callOnLoop(network, () -> loop.sleep(Duration.ofMillis(20)));
    resubmitUntilDone(timer);
    assertThat(timer).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void everyTaskFromAnotherThreadWakesTheLoop() throws Exception {
    for (int index = 0; index < 5_000; index++) {
      loop.execute(() -> events.add("task"));
      assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo("task");
    }
  }

  @Test
  void exceptionGoesToTheHandlerAndTheLoopContinues() {
    RuntimeException error = new IllegalStateException();
    loop.execute(
        () -> {
          throw error;
        });
    assertThat(LoopbackFixture.<Throwable>callOnLoop(network, fixture.getUncaughtErrors()::remove))
        .isSameAs(error);
  }

  @Test
  void closedLoopRejectsTasks() {
    fixture.close();
    assertThatThrownBy(() -> loop.execute(() -> {})).isInstanceOf(RejectedExecutionException.class);
  }

  private void resubmitUntilDone(CompletableFuture<Void> future) {
    if (!future.isDone()) {
      loop.execute(() -> resubmitUntilDone(future));
    }
  }
}
