package io.chainfs.client.internal;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The seconds within which a call should have ended, or started another step, by its own timers. It
 * counts the checks of a monitor instead of reading a clock, so a pause of the JVM does not consume
 * it. Thread-safe.
 */
public final class CallTimeout {
  private static final long GRACE_SECONDS = 10;

  private final AtomicLong remainingSeconds = new AtomicLong();

  public CallTimeout(Duration timeout) {
    extendTo(timeout);
  }

  /** Allows at least {@code timeout} from now on. */
  public void extendTo(Duration timeout) {
    remainingSeconds.accumulateAndGet(timeout.toSeconds(), Math::max);
  }

  /** Returns whether the call is overdue. */
  public boolean countSecond() {
    return remainingSeconds.decrementAndGet() < -GRACE_SECONDS;
  }
}
