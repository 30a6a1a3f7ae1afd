package io.chainfs.metadata.leader.placement;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the nodes in hash rings, from which chains take consecutive nodes. A node has one
 * downstream neighbor per ring whatever the cluster's size, and a node that joins or leaves affects
 * only its neighbors. The rings depend on storage IDs alone, so all leaders build the same ones.
 */
final class HashRings implements NodeRegistry.Listener {
  /** Logs move on to other rings at this interval, so that the ones that are kept spread too. */
  private static final long LOG_ROTATION_MILLIS = Duration.ofHours(1).toMillis();

  private final EventLoop loop;
  private final NodeRegistry registry;
  private final int logRingCount;
  private final int ringCount;

  /** The rings that have been used, by index. */
  private final Map<Integer, NavigableMap<Long, Node>> rings = new HashMap<>();

  HashRings(EventLoop loop, NodeRegistry registry, Settings settings) {
    this.loop = loop;
    this.registry = registry;
    logRingCount = settings.get(LeaderSettings.PLACEMENT_FANOUT);
    ringCount = Math.max(logRingCount, settings.get(LeaderSettings.PLACEMENT_BULK_FANOUT));
    registry.addListener(this);
  }

  /**
   * Logs share a few rings, so that their packets batch. Bulk blocks use all, for a fast repair.
   */
  int chooseRing(boolean bulk) {
    return Math.floorMod(
        getFirstLogRing() + loop.getRandom().nextInt(bulk ? ringCount : logRingCount), ringCount);
  }

  /**
   * Returns the ring of that class in which {@code successor} follows {@code node} most closely.
   */
  int findNearestRing(Node node, Node successor, boolean bulk) {
    long firstRing = getFirstLogRing();
    int nearestIndex = 0;
    long nearestDistance = -1;
    for (int offset = 0; offset < (bulk ? ringCount : logRingCount); offset++) {
      int ringIndex = Math.floorMod(firstRing + offset, ringCount);
      long distance = hashNode(successor, ringIndex) - hashNode(node, ringIndex);
      if (Long.compareUnsigned(distance, nearestDistance) <= 0) {
        nearestIndex = ringIndex;
        nearestDistance = distance;
      }
    }
    return nearestIndex;
  }

  @Nullable Node findSuccessor(int ringIndex, Node node, Predicate<Node> filter) {
    return findSuccessor(ringIndex, node, filter, Integer.MAX_VALUE);
  }

  /** Examines only the next {@code maxNodeCount} nodes. */
  @Nullable Node findSuccessor(int ringIndex, Node node, Predicate<Node> filter, int maxNodeCount) {
    NavigableMap<Long, Node> ring = rings.computeIfAbsent(ringIndex, this::createRing);
    long hash = hashNode(node, ringIndex);
    int nodeCount = 0;
    for (Map<Long, Node> range : List.of(ring.tailMap(hash, false), ring.headMap(hash, false))) {
      for (Node successor : range.values()) {
        if (nodeCount++ == maxNodeCount) {
          return null;
        }
        if (filter.test(successor)) {
          return successor;
        }
      }
    }
    return null;
  }

  @Override
  public void onNodeAdded(Node node) {
    rings.forEach((ringIndex, ring) -> ring.put(hashNode(node, ringIndex), node));
  }

  @Override
  public void onNodeRemoved(Node node) {
    rings.forEach((ringIndex, ring) -> ring.remove(hashNode(node, ringIndex)));
  }

  private long getFirstLogRing() {
    return loop.currentTimeMillis() / LOG_ROTATION_MILLIS;
  }

  private NavigableMap<Long, Node> createRing(int ringIndex) {
    NavigableMap<Long, Node> ring = new TreeMap<>();
    registry.getNodes().forEach(node -> ring.put(hashNode(node, ringIndex), node));
    return ring;
  }

  /** SplitMix64, which is a bijection, so two nodes never collide in a ring. */
  private static long hashNode(Node node, int ringIndex) {
    long hash = node.getStorageId() + (ringIndex + 1) * 0x9e3779b97f4a7c15L;
    hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    return hash ^ (hash >>> 31);
  }
}
