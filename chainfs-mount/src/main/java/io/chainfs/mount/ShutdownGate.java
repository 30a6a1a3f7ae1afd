package io.chainfs.mount;

import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.util.concurrent.CompletableFuture;

/**
 * Admits mutations until the shutdown, which waits for their replies. So a call that the shutdown
 * fails has changed nothing. Thread-safe.
 */
final class ShutdownGate {
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private int runningCount;
  private boolean closed;

  /** If this returns, {@link #finishMutation} must follow the reply. */
  synchronized void startMutation() throws ErrnoException {
    if (closed) {
      throw new ErrnoException(Errno.ENOTCONN, "the mount is shutting down");
    }
    runningCount++;
  }

  synchronized void finishMutation() {
    if (--runningCount == 0 && closed) {
      drained.complete(null);
    }
  }

  /** Refuses further mutations. Completes when the admitted ones have finished. */
  synchronized CompletableFuture<Void> close() {
    closed = true;
    if (runningCount == 0) {
      drained.complete(null);
    }
    return drained.copy();
  }
}
