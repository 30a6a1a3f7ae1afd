package io.chainfs.metadata.leader.placement;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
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
    long firstLogRing = loop.currentTimeMillis() / LOG_ROTATION_MILLIS;
    return Math.floorMod(
        firstLogRing + loop.getRandom().nextInt(bulk ? ringCount : logRingCount), ringCount);
  }

  @Nullable Node findSuccessor(int ringIndex, Node node, Predicate<Node> filter) {
    NavigableMap<Long, Node> ring = rings.computeIfAbsent(ringIndex, this::createRing);
    long hash = hashNode(node, ringIndex);
    for (Map<Long, Node> range : List.of(ring.tailMap(hash, false), ring.headMap(hash, false))) {
      for (Node successor : range.values()) {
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
