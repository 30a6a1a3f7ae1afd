package io.chainfs.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.netty.NettyTransport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class WakeupQueueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final NettyTransport transport =
      NettyTransport.create("test", 1, Throwable::printStackTrace);
  private final EventLoop loop = transport.createNetwork(Settings.empty()).getEventLoop();
  private final WakeupQueue wakeups = new WakeupQueue(loop);

  private record Caller(WakeupQueue.Waiter waiter, Thread thread, FutureTask<Void> outcome) {}

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void wakesOnlyTheCompletedCallers() {
    Caller pending = startCaller();

    List<Caller> callers = Stream.generate(this::startCaller).limit(50).toList();
    loop.execute(
        () -> {
          callers.forEach(caller -> wakeups.wakeWaiter(caller.waiter));
        });
    callers.forEach(caller -> assertThat(caller.outcome).succeedsWithin(TIMEOUT));

    assertThat(pending.outcome).isNotDone();

    pending.thread.interrupt();
    assertThat(pending.outcome)
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(InterruptedException.class);
  }

  @RepeatedTest(20)
  void interruptedCallersDoNotBlockTheOthers() {
    List<Caller> callers = Stream.generate(this::startCaller).limit(16).toList();
    loop.execute(() -> callers.forEach(caller -> wakeups.wakeWaiter(caller.waiter)));
    callers.subList(0, 8).forEach(caller -> caller.thread.interrupt());
    callers.subList(8, 16).forEach(caller -> assertThat(caller.outcome).succeedsWithin(TIMEOUT));
  }

  private Caller startCaller() {
    WakeupQueue.Waiter waiter = new WakeupQueue.Waiter();
    FutureTask<Void> outcome =
        new FutureTask<>(
            () -> {
              waiter.prepareWait();
              wakeups.await(waiter);
              return null;
            });
    Thread thread = new Thread(outcome);
    thread.start();
    while (thread.getState() != Thread.State.WAITING && !outcome.isDone()) {
      Thread.onSpinWait();
    }
    return new Caller(waiter, thread, outcome);
  }
}
