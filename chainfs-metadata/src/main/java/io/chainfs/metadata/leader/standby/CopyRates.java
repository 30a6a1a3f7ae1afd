package io.chainfs.metadata.leader.standby;

import io.chainfs.metadata.leader.health.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the replicas that catch up, and divides their nodes' bandwidth among them. */
final class CopyRates {
  /** Fills a block of 128 MiB in 11 s. */
  private static final long MIN_BYTES_PER_SECOND = 12 << 20;

  /**
   * What a node's copies share, in each direction, beyond their least rates. A failed node's chains
   * have few survivors, so the long copies speed up as the short ones end.
   */
  private static final long SHARED_BYTES_PER_SECOND = 32 << 20;

  /** Shared by a node's copies, of which there are many after bulk streams have become logs. */
  private static final long MAX_NODE_BYTES_PER_SECOND = 64 << 20;

  /** A copy alternates between this many members. */
  private static final int SOURCE_COUNT = 2;

  private final Map<Node, Integer> countsByTarget = new HashMap<>();
  private final Map<Node, Integer> countsBySource = new HashMap<>();

  void clear() {
    countsByTarget.clear();
    countsBySource.clear();
  }

  boolean isEmpty() {
    return countsByTarget.isEmpty();
  }

  void addCopy(Node target, List<Node> sources) {
    countsByTarget.merge(target, 1, Integer::sum);
    sources.forEach(source -> countsBySource.merge(source, 1, Integer::sum));
  }

  int countCopiesTo(Node target) {
    return countsByTarget.getOrDefault(target, 0);
  }

  long computeBytesPerSecond(Node target, List<Node> sources) {
    int targetCount = Math.max(1, countCopiesTo(target));
    int sourceCount =
        sources.stream().mapToInt(source -> countsBySource.getOrDefault(source, 1)).max().orElse(1);
    long shareBytesPerSecond =
        Math.min(
            SHARED_BYTES_PER_SECOND / targetCount,
            SOURCE_COUNT * SHARED_BYTES_PER_SECOND / sourceCount);
    return Math.min(
        MAX_NODE_BYTES_PER_SECOND / targetCount,
        Math.max(MIN_BYTES_PER_SECOND, shareBytesPerSecond));
  }
}
