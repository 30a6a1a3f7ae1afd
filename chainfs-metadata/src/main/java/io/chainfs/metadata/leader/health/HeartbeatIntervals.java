package io.chainfs.metadata.leader.health;

/** Heartbeat intervals, which grow with the cluster so that the leader's load is bounded. */
final class HeartbeatIntervals {
  private HeartbeatIntervals() {}

  /** For a node with streams or probes: at most 2,000 heartbeats per second in all. */
  static int getActiveMillis(int nodeCount) {
    return Math.max(250, nodeCount / 2);
  }

  /** Up to 6,000 nodes, the result is below the idle timeout of an RPC connection. */
  static int getIdleMillis(int nodeCount) {
    return Math.max(getActiveMillis(nodeCount), Math.min(3000, Math.max(1000, 5 * nodeCount)));
  }
}
