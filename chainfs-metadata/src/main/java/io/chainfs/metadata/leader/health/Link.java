package io.chainfs.metadata.leader.health;

/** The connection between two storage nodes, whichever of them measured it. */
final class Link {
  final Node first;
  final Node second;
  long roundTripMicros;

  // The times of the latest round trip sample, proof that the link works, and failure report.
  long sampleMillis = Long.MIN_VALUE;
  long successMillis = Long.MIN_VALUE;
  long failureMillis = Long.MIN_VALUE;

  boolean slow;

  Link(Node first, Node second) {
    this.first = first;
    this.second = second;
  }

  boolean hasFailed() {
    return failureMillis > successMillis;
  }

  @Override
  public String toString() {
    return "link between " + first + " and " + second;
  }
}
