package io.chainfs.client.internal.write;

import java.time.Duration;

/**
 * Estimates the median time for which a client's logs wait for an ack. Each sample moves it by at
 * most a sixteenth, so that it follows the network and the load, but not a stall.
 */
final class TypicalAckWait {
  /** A first stream needs connections, and may run cold code. */
  private static final long INITIAL_NANOS = Duration.ofMillis(50).toNanos();

  private static final long MIN_NANOS = Duration.ofMillis(1).toNanos();
  private static final int STEP_DIVISOR = 16;

  private long nanos;

  long getNanos() {
    return nanos == 0 ? INITIAL_NANOS : nanos;
  }

  void recordWait(long waitNanos) {
    long stepNanos = nanos / STEP_DIVISOR;
    long nextNanos =
        nanos == 0
            ? Math.min(INITIAL_NANOS, waitNanos)
            : Math.max(nanos - stepNanos, Math.min(nanos + stepNanos, waitNanos));
    nanos = Math.max(MIN_NANOS, nextNanos);
  }
}
