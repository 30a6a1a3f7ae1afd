package io.chainfs.metadata.leader.placement;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Takes consecutive nodes from one of a few hash rings. A node has one downstream neighbor per ring
 * whatever the cluster's size, and a node that joins or leaves affects only its neighbors. The
 * rings depend on storage IDs alone, so all leaders build the same ones.
 */
final class CopysetPolicy implements PlacementPolicy, NodeRegistry.Listener {
  private static final int MIN_RING_COUNT = 2;
  private static final int NODES_PER_RING = 8;

  private final RandomGenerator random;
  private final NodeSelector selector;
  private final List<NavigableMap<Long, Node>> rings = new ArrayList<>();

  CopysetPolicy(
      RandomGenerator random, NodeRegistry registry, NodeSelector selector, int maxRingCount) {
    this.random = random;
    this.selector = selector;
    for (int ringIndex = 0; ringIndex < maxRingCount; ringIndex++) {
      rings.add(new TreeMap<>());
    }
    registry.addListener(this);
  }

  @Override
  public List<Node> proposeChain(Predicate<Node> eligible) {
    int nodeCount = rings.get(0).size();
    int ringCount =
        Math.min(rings.size(), Math.max(MIN_RING_COUNT, 1 + nodeCount / NODES_PER_RING));
    int ringIndex = random.nextInt(ringCount);
    List<Node> chain = new ArrayList<>();
    selector.extendChain(
        chain,
        eligible,
        filter ->
            chain.isEmpty()
                ? selector.findRandomNode(filter)
                : findSuccessor(ringIndex, chain.get(chain.size() - 1), filter));
    return chain;
  }

  @Override
  public void onNodeAdded(Node node) {
    for (int ringIndex = 0; ringIndex < rings.size(); ringIndex++) {
      rings.get(ringIndex).put(hashNode(node, ringIndex), node);
    }
  }

  @Override
  public void onNodeRemoved(Node node) {
    for (int ringIndex = 0; ringIndex < rings.size(); ringIndex++) {
      rings.get(ringIndex).remove(hashNode(node, ringIndex));
    }
  }

  private @Nullable Node findSuccessor(int ringIndex, Node node, Predicate<Node> filter) {
    NavigableMap<Long, Node> ring = rings.get(ringIndex);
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

  /** SplitMix64, which is a bijection, so two nodes never collide in a ring. */
  private static long hashNode(Node node, int ringIndex) {
    long hash = node.getStorageId() + (ringIndex + 1) * 0x9e3779b97f4a7c15L;
    hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    return hash ^ (hash >>> 31);
  }
}
