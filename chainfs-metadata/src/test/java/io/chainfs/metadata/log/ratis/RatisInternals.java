package io.chainfs.metadata.log.ratis;

import java.io.IOException;

/** Gives the tests of other packages access to the Ratis server of a node. */
public final class RatisInternals {
  private RatisInternals() {}

  public static long getProgressNanos(RaftNode node) {
    return node.getGate().getProgressNanos();
  }

  public static Object getServerLock(RaftNode node) throws IOException {
    return node.getServer().getDivision(node.getServer().getGroupIds().iterator().next());
  }
}
