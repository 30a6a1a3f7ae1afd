package io.chainfs.metadata.leader.health;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.runtime.LeaderSettings;

/** Heartbeat intervals, which grow with the cluster so that the leader's load is bounded. */
final class HeartbeatIntervals {
  private final int minimumMillis;

  HeartbeatIntervals(Settings settings) {
    minimumMillis = (int) settings.get(LeaderSettings.HEARTBEAT_INTERVAL).toMillis();
  }

  /** For a node with streams or probes: at most 2,000 heartbeats per second in all. */
  int getActiveMillis(int nodeCount) {
    return Math.max(minimumMillis, nodeCount / 2);
  }

  /** Up to 6,000 nodes, the result is below the idle timeout of an RPC connection. */
  int getIdleMillis(int nodeCount) {
    return Math.max(getActiveMillis(nodeCount), Math.min(3000, Math.max(1000, 5 * nodeCount)));
  }
}
