package io.chainfs.client;

import io.chainfs.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A fair semaphore whose balance may become negative. Confined to one event loop. */
final class LoopSemaphore {
  private record Waiter(long permitCount, CompletableFuture<Void> granted) {}

  private final EventLoop loop;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long availableCount;

  LoopSemaphore(EventLoop loop, long permitCount) {
    this.loop = loop;
    availableCount = permitCount;
  }

  CompletableFuture<Void> acquirePermits(long permitCount) {
    if (waiters.isEmpty() && permitCount <= availableCount) {
      availableCount -= permitCount;
      return CompletableFuture.completedFuture(null);
    }
    Waiter waiter = new Waiter(permitCount, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.granted();
  }

  /** Takes the permits without waiting. */
  void forcePermits(long permitCount) {
    availableCount -= permitCount;
  }

  /** Waiters continue in their own tasks, so that a long queue does not overflow the stack. */
  void releasePermits(long permitCount) {
    availableCount += permitCount;
    while (!waiters.isEmpty() && waiters.element().permitCount() <= availableCount) {
      Waiter waiter = waiters.remove();
      availableCount -= waiter.permitCount();
      loop.execute(() -> waiter.granted().complete(null));
    }
  }
}
