package io.chainfs.transport.netty;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which thread runs an event loop. Normally that is the loop's own thread. While that
 * thread lends the loop, blocking callers take turns, and between their calls nobody polls the
 * sockets.
 */
final class LoopOwnership {
  /** The loop's thread resumes after one to two such periods without a borrower. */
  static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();

  private final AtomicReference<@Nullable Thread> owner = new AtomicReference<>();
  private volatile @Nullable Thread loopThread;
  private volatile boolean lent;
  private volatile boolean borrowedInPeriod;
  private volatile boolean reclaimRequested;

  boolean isLent() {
    return lent;
  }

  boolean isOwner(Thread thread) {
    return thread.equals(owner.get());
  }

  boolean isReclaimRequested() {
    return reclaimRequested;
  }

  /** Blocks the loop's thread until it owns the loop again. */
  void lendLoop(BooleanSupplier hasTasks) {
    Thread thread = Thread.currentThread();
    loopThread = thread;
    owner.set(thread);
    reclaimRequested = false;
    lent = true;
    // A submitter either sees that the loop is lent, or has its task seen here.
    if (!hasTasks.getAsBoolean()) {
      owner.set(null);
      do {
        borrowedInPeriod = false;
        LockSupport.parkNanos(PERIOD_NANOS);
      } while ((borrowedInPeriod && !reclaimRequested) || !owner.compareAndSet(null, thread));
    }
    lent = false;
  }

  boolean tryBorrow() {
    if (!lent || reclaimRequested || !owner.compareAndSet(null, Thread.currentThread())) {
      return false;
    }
    borrowedInPeriod = true;
    return true;
  }

  void returnLoop(boolean unfinished) {
    owner.set(null);
    if (unfinished || reclaimRequested) {
      requestReclaim();
    }
  }

  /** Makes the loop's thread resume as soon as no borrower runs. */
  void requestReclaim() {
    if (lent) {
      reclaimRequested = true;
      LockSupport.unpark(loopThread);
    }
  }
}
