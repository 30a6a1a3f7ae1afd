package io.chainfs.cli.support;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a state of another process. */
public final class Polling {
  private static final long MAX_INTERVAL_MILLIS = 100;

  /** A condition whose evaluation performs I/O. */
  public interface Condition {
    boolean isSatisfied() throws IOException;
  }

  private Polling() {}

  /** Returns true as soon as {@code condition} is satisfied, or false after {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    long startNanos = System.nanoTime();
    long intervalMillis = 1;
    while (!condition.isSatisfied()) {
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        return false;
      }
      sleep(Duration.ofMillis(intervalMillis));
      intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS);
    }
    return true;
  }

  public static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting");
    }
  }
}
