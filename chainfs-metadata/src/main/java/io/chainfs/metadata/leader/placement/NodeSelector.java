package io.chainfs.metadata.leader.placement;

import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.NodeLoad;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Samples nodes under the host and rack rules, in constant time while most nodes are eligible. */
public final class NodeSelector<N extends NodeView> {
  /** A strategy that picks one of the nodes that match a filter. */
  interface NodeFinder<N extends NodeView> {
    @Nullable N findNode(Predicate<N> filter);
  }

  private static final int SAMPLE_COUNT = 16;

  /** Lets free space decide between nodes with few streams. */
  private static final int BASE_STREAM_COUNT = 4;

  /** A full node costs this much more than an empty one with the same streams. */
  private static final double FULL_NODE_PENALTY = 2;

  private static final double UNADMITTED_COST = 1e9;

  private final RandomGenerator random;
  private final NodeSet<N> registry;

  public NodeSelector(RandomGenerator random, NodeSet<N> registry) {
    this.random = random;
    this.registry = registry;
  }

  /**
   * Narrows {@code eligible} to the nodes that may join {@code members}: those on other hosts and,
   * if any of them is, in other racks. Two members may share a rack if the racks are too uneven.
   */
  public Predicate<N> applyTopology(List<? extends NodeView> members, Predicate<N> eligible) {
    Predicate<N> onOtherHost = node -> !sharesHost(members, node) && eligible.test(node);
    if (members.isEmpty() || !registry.hasSeveralRacks()) {
      return onOtherHost;
    }
    String rack = members.get(0).getRack();
    boolean needsOtherRack =
        registry.canSpanThreeRacks()
            || (members.size() > 1
                && members.stream().allMatch(node -> node.getRack().equals(rack)));
    Predicate<N> inOtherRack = node -> !sharesRack(members, node) && onOtherHost.test(node);
    return needsOtherRack && findRandomNode(inOtherRack) != null ? inOtherRack : onOtherHost;
  }

  /** Returns null only if no node matches. */
  public @Nullable N findRandomNode(Predicate<N> filter) {
    List<N> nodes = registry.getNodes();
    for (int sample = 0; sample < Math.min(SAMPLE_COUNT, nodes.size()); sample++) {
      N node = nodes.get(random.nextInt(nodes.size()));
      if (filter.test(node)) {
        return node;
      }
    }
    List<N> matches = nodes.stream().filter(filter).toList();
    return matches.isEmpty() ? null : matches.get(random.nextInt(matches.size()));
  }

  /** Returns the less loaded of two random matches. */
  public @Nullable N findLightlyLoadedNode(Predicate<N> filter) {
    N first = findRandomNode(filter);
    if (first == null) {
      return null;
    }
    // A filter can depend on the time, as a node's responsiveness does.
    N second = findRandomNode(filter);
    return second == null || estimateCost(first) <= estimateCost(second) ? first : second;
  }

  /** Appends eligible nodes until the chain is complete or none is left. */
  void extendChain(List<N> chain, Predicate<N> eligible, NodeFinder<N> finder) {
    while (chain.size() < Limits.REPLICA_COUNT) {
      N node = finder.findNode(applyTopology(chain, eligible));
      if (node == null) {
        return;
      }
      chain.add(node);
    }
  }

  double estimateCost(N node) {
    if (node.getAdmissionProbability() < 1
        && random.nextDouble() >= node.getAdmissionProbability()) {
      return UNADMITTED_COST;
    }
    NodeLoad load = node.getLoad();
    double fullFraction =
        load.getCapacityBytes() == 0
            ? 0
            : 1 - (double) load.getAvailableBytes() / load.getCapacityBytes();
    return (BASE_STREAM_COUNT + node.estimateStreamCount())
        * (1 + FULL_NODE_PENALTY * fullFraction * fullFraction);
  }

  /** Appends {@code node} unless the chain is complete or has its host. */
  static <N extends NodeView> void addMember(List<N> chain, N node) {
    if (chain.size() < Limits.REPLICA_COUNT && !sharesHost(chain, node)) {
      chain.add(node);
    }
  }

  static boolean sharesRack(List<? extends NodeView> members, NodeView node) {
    for (NodeView member : members) {
      if (member.getRack().equals(node.getRack())) {
        return true;
      }
    }
    return false;
  }

  public static boolean sharesHost(List<? extends NodeView> members, NodeView node) {
    for (NodeView member : members) {
      if (member.getHost().equals(node.getHost())) {
        return true;
      }
    }
    return false;
  }
}
