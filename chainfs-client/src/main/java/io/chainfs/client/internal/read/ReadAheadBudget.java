package io.chainfs.client.internal.read;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Limits the bytes that cursors hold ahead of their callers, with equal shares. Thread-safe. */
final class ReadAheadBudget {
  private final Semaphore permits;
  private final int capacityBytes;
  private final AtomicInteger accountCount = new AtomicInteger();

  /** One cursor's part of the budget. Confined to that cursor's event loop. */
  final class Account {
    private int heldBytes;

    boolean tryAcquire(int byteCount) {
      boolean acquired = heldBytes + byteCount <= getShareBytes() && permits.tryAcquire(byteCount);
      heldBytes += acquired ? byteCount : 0;
      return acquired;
    }

    void release(int byteCount) {
      heldBytes -= byteCount;
      permits.release(byteCount);
    }

    void close() {
      release(heldBytes);
      accountCount.decrementAndGet();
    }
  }

  ReadAheadBudget(Semaphore permits) {
    this.permits = permits;
    capacityBytes = permits.availablePermits();
  }

  Account openAccount() {
    accountCount.incrementAndGet();
    return new Account();
  }

  int getShareBytes() {
    return capacityBytes / Math.max(1, accountCount.get());
  }
}
