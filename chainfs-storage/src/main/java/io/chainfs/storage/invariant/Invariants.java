package io.chainfs.storage.invariant;

import io.chainfs.transport.EventLoop;

/**
 * Checks that stay on in production. Two other nodes hold each flushed byte, so a node whose state
 * is impossible stops instead of acknowledging or deleting anything more.
 */
public final class Invariants {
  private Invariants() {}

  /**
   * Requires {@code value <= limit}, without allocating.
   *
   * @param format the message of a violation, with a {@code %d} for the value, the limit and the ID
   */
  public static void requireAtMost(EventLoop loop, long value, long limit, String format, long id) {
    if (value > limit) {
      IllegalStateException violation =
          new IllegalStateException(format.formatted(value, limit, id));
      // A future around the caller would swallow the exception, but one in a task ends the process.
      loop.execute(
          () -> {
            throw violation;
          });
      throw violation;
    }
  }
}
