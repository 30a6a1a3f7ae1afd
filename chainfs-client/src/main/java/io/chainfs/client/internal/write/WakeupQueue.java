package io.chainfs.client.internal.write;

import io.chainfs.transport.EventLoop;
import io.netty.util.internal.PlatformDependent;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Wakes the threads whose flushes one event loop has completed. The loop wakes only the first of an
 * iteration, and each woken thread wakes two more. With thousands of blocked writers, wake-ups
 * would otherwise take a third of the loop's time. A loop with only one such writer is offered to
 * that writer's thread. See journal/flush-path.md and journal/client-flush-path.md.
 */
public final class WakeupQueue {
  private static final int FANOUT = 2;
  private static final int CAPACITY = 4096;

  /** After this many consecutive wake-ups of one waiter, it is presumed to be the only one. */
  private static final int EXCLUSIVE_WAKEUP_COUNT = 16;

  /** Bounds the delay if a woken thread does not run, as under a debugger. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  /** A blocked thread. It may be reused once {@link #await} has returned normally. */
  static final class Waiter implements BooleanSupplier {
    private final AtomicReference<@Nullable Thread> thread = new AtomicReference<>();

    void prepareWait() {
      thread.set(Thread.currentThread());
    }

    /** Returns false if the wait has ended already. */
    boolean wakeThread() {
      Thread waitingThread = thread.getAndSet(null);
      LockSupport.unpark(waitingThread);
      return waitingThread != null;
    }

    /** Returns whether the wait has ended. */
    @Override
    public boolean getAsBoolean() {
      return thread.get() == null;
    }
  }

  private final EventLoop loop;
  private final Queue<Waiter> waiters = PlatformDependent.newFixedMpmcQueue(CAPACITY);
  private final Runnable firstWakeup = this::wakeFirstThread;

  // Confined to the loop.
  private boolean firstWakeupScheduled;
  private boolean retryScheduled;
  private @Nullable Waiter lastWaiter;
  private int repeatCount;

  public WakeupQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** A virtual thread needs a free carrier, and a waiting pool worker may run another task. */
  public static boolean supportsThread(Thread thread) {
    return !(thread instanceof ForkJoinWorkerThread) && !PlatformDependent.isVirtualThread(thread);
  }

  /** Blocks until the loop has passed {@code waiter} to {@link #wakeWaiter}. */
  void await(Waiter waiter) throws InterruptedException {
    while (!waiter.getAsBoolean()) {
      LockSupport.park();
      if (Thread.currentThread().isInterrupted() && waiter.thread.getAndSet(null) != null) {
        throw new InterruptedException();
      }
    }
    wakeThreads(FANOUT);
  }

  /** Runs on the loop. */
  void wakeWaiter(Waiter waiter) {
    repeatCount = waiter.equals(lastWaiter) ? repeatCount + 1 : 0;
    lastWaiter = waiter;
    if (repeatCount == EXCLUSIVE_WAKEUP_COUNT) {
      repeatCount = 0;
      loop.offerToCallers();
    }
    if (waiter.thread.compareAndSet(Thread.currentThread(), null)) {
      return;
    }
    while (!waiters.offer(waiter)) {
      wakeThreads(1);
    }
    if (!firstWakeupScheduled) {
      firstWakeupScheduled = true;
      loop.executeAfterBatch(firstWakeup);
    }
  }

  private void wakeFirstThread() {
    firstWakeupScheduled = false;
    wakeThreads(1);
    if (!retryScheduled && !waiters.isEmpty()) {
      retryScheduled = true;
      loop.schedule(
          RETRY_DELAY,
          () -> {
            retryScheduled = false;
            wakeFirstThread();
          });
    }
  }

  private void wakeThreads(int threadCount) {
    for (int wokenCount = 0; wokenCount < threadCount; ) {
      Waiter waiter = waiters.poll();
      if (waiter == null) {
        return;
      }
      if (waiter.wakeThread()) {
        wokenCount++;
      }
    }
  }
}
