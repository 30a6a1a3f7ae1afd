package io.chainfs.metadata.leader.health;

import java.util.Arrays;

/** The connection between two storage nodes, whichever of them measured it. */
final class Link {
  final Node first;
  final Node second;
  long roundTripMicros;

  // The times of the latest round trip sample, proof that the link works, and failure report.
  long sampleMillis = Long.MIN_VALUE;
  long successMillis = Long.MIN_VALUE;
  long failureMillis = Long.MIN_VALUE;

  /** The first report of the current or last failure. */
  long failureStartMillis;

  boolean slow;

  private final long[] recentDelayMicros = new long[3];
  private int nextDelayIndex;

  Link(Node first, Node second) {
    this.first = first;
    this.second = second;
  }

  /** Adds a sample of the link's own delay, and returns the least of the last three. */
  long updatePersistentDelay(long delayMicros) {
    recentDelayMicros[nextDelayIndex] = delayMicros;
    nextDelayIndex = (nextDelayIndex + 1) % recentDelayMicros.length;
    return Arrays.stream(recentDelayMicros).min().orElseThrow();
  }

  boolean hasFailed() {
    return failureMillis > successMillis;
  }

  @Override
  public String toString() {
    return "link between " + first + " and " + second;
  }
}
