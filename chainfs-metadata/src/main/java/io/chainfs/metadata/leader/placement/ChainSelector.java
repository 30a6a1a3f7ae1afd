package io.chainfs.metadata.leader.placement;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.health.LinkGraph;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.ReplacementSelector.Preference;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds three healthy nodes that reach each other, and keeps as many holders as that allows. */
final class ChainSelector {
  private static final int PROPOSAL_COUNT = 3;
  private static final double MAX_SUCCESSOR_COST_RATIO = 1.2;

  private final NodeRegistry registry;
  private final NodeSelector<Node> selector;
  private final LinkGraph graph;
  private final HashRings rings;
  private final ReplacementSelector replacements;
  private final FallbackSelector fallback;
  private final boolean randomPlacement;

  ChainSelector(
      NodeRegistry registry,
      NodeSelector<Node> selector,
      LinkGraph graph,
      HashRings rings,
      ReplacementSelector replacements,
      FallbackSelector fallback,
      Settings settings) {
    this.registry = registry;
    this.selector = selector;
    this.graph = graph;
    this.rings = rings;
    this.replacements = replacements;
    this.fallback = fallback;
    randomPlacement = settings.get(LeaderSettings.PLACEMENT_POLICY).equals("random");
  }

  /** Keeps as many survivors as a chain can have whose members all reach each other. */
  List<Node> chooseChain(Constraints constraints, Preference preference) throws ChainFsException {
    List<Node> holders = constraints.holders();
    List<Node> promotion = choosePromotion(constraints, preference.standby());
    if (promotion.size() == Limits.REPLICA_COUNT) {
      return promotion;
    }
    for (BiPredicate<Node, Node> linkTest : graph.listLinkTests()) {
      if (holders.isEmpty()) {
        List<Node> chain = chooseBestProposal(constraints, linkTest, preference.bulk());
        if (!chain.isEmpty()) {
          return chain;
        }
        continue;
      }
      Predicate<Node> reachesHolder =
          node -> holders.stream().anyMatch(holder -> linkTest.test(holder, node));
      for (List<Node> chain : listSubsets(constraints.listSurvivors(), linkTest)) {
        if (addReplacements(
            chain,
            constraints,
            reachesHolder.and(node -> reachesAll(node, chain, linkTest)),
            preference)) {
          return chain;
        }
      }
    }
    return fallback.chooseChain(constraints, /* forWriter= */ true);
  }

  /**
   * Returns a complete chain if two survivors and the standby can form one. It may have a slow
   * link, which costs less than a copy of the block, and which another order often avoids.
   */
  private List<Node> choosePromotion(Constraints constraints, @Nullable Node standby) {
    List<Node> chain = constraints.listSurvivors();
    if (standby == null
        || chain.size() != Limits.REPLICA_COUNT - 1
        || !constraints.isUnsuspected(standby)) {
      return List.of();
    }
    replacements.addStandby(chain, standby, constraints::isPreferred);
    BiPredicate<Node, Node> linkTest =
        (node, peer) -> !LinkGraph.hasFailed(node, peer) && graph.sharesSide(node, peer);
    return chain.stream().allMatch(node -> reachesAll(node, chain, linkTest)) ? chain : List.of();
  }

  /**
   * Chooses the nodes of a recovered block. They form no chain, and need to reach only one of
   * {@code sources}, which hold all its bytes.
   */
  List<Node> chooseRecoveryNodes(Constraints constraints, List<Node> sources)
      throws ChainFsException {
    for (BiPredicate<Node, Node> linkTest : graph.listLinkTests()) {
      Predicate<Node> reachesSource =
          node ->
              sources.contains(node)
                  || sources.stream().anyMatch(source -> linkTest.test(source, node));
      List<Node> nodes = constraints.listSurvivors();
      nodes.removeIf(reachesSource.negate());
      if (addReplacements(nodes, constraints, reachesSource, Preference.NONE)) {
        return nodes;
      }
    }
    return fallback.chooseChain(constraints, /* forWriter= */ false);
  }

  /**
   * Returns the subsets whose nodes reach each other: the largest first, then the best connected.
   */
  private static List<List<Node>> listSubsets(List<Node> nodes, BiPredicate<Node, Node> linkTest) {
    List<List<Node>> subsets = new ArrayList<>();
    subsets.add(new ArrayList<>());
    for (Node node : nodes) {
      for (List<Node> subset : List.copyOf(subsets)) {
        if (reachesAll(node, subset, linkTest)) {
          List<Node> extended = new ArrayList<>(subset);
          extended.add(node);
          subsets.add(extended);
        }
      }
    }
    subsets.sort(
        Comparator.<List<Node>>comparingInt(subset -> -subset.size())
            .thenComparingLong(
                subset -> subset.stream().mapToLong(LinkGraph::countUnusableLinks).sum()));
    return subsets;
  }

  /** A node fails the test with itself if its side of a partition is too small for a chain. */
  private static boolean reachesAll(
      Node node, List<Node> members, BiPredicate<Node, Node> linkTest) {
    return linkTest.test(node, node)
        && members.stream().allMatch(member -> linkTest.test(member, node));
  }

  /** Returns whether the chain is complete. */
  private boolean addReplacements(
      List<Node> chain,
      Constraints constraints,
      Predicate<Node> linkFilter,
      Preference preference) {
    Predicate<Node> eligible = node -> constraints.isPreferred(node) && linkFilter.test(node);
    Node standby = preference.standby();
    if (standby != null && constraints.isUnsuspected(standby) && linkFilter.test(standby)) {
      replacements.addStandby(chain, standby, eligible);
    }
    replacements.extendChain(chain, eligible, constraints.suspects(), preference);
    return chain.size() == Limits.REPLICA_COUNT;
  }

  private List<Node> chooseBestProposal(
      Constraints constraints, BiPredicate<Node, Node> linkTest, boolean bulk) {
    List<Node> bestChain = List.of();
    double bestCost = Double.POSITIVE_INFINITY;
    for (int proposal = 0; proposal < PROPOSAL_COUNT; proposal++) {
      List<Node> chain = new ArrayList<>();
      int ringIndex = rings.chooseRing(bulk);
      selector.extendChain(
          chain,
          node -> constraints.isPreferred(node) && reachesAll(node, chain, linkTest),
          filter ->
              chain.isEmpty() || randomPlacement
                  ? selector.findRandomNode(filter)
                  : chooseSuccessor(ringIndex, chain.get(chain.size() - 1), filter));
      if (chain.size() < Limits.REPLICA_COUNT) {
        continue;
      }
      // A head also serves the client's connection, so heads are balanced separately.
      double cost = chain.get(0).getRecentHeadCount();
      for (Node member : chain) {
        cost += selector.estimateCost(member);
      }
      if (cost < bestCost) {
        bestCost = cost;
        bestChain = chain;
      }
    }
    return bestChain;
  }

  /** The rack rule makes several nodes of a ring share one successor, which may then be skipped. */
  private @Nullable Node chooseSuccessor(int ringIndex, Node node, Predicate<Node> filter) {
    Node first = rings.findSuccessor(ringIndex, node, filter);
    if (first == null || !registry.canSpanThreeRacks()) {
      return first;
    }
    Node second = rings.findSuccessor(ringIndex, first, filter);
    return second != null
            && selector.estimateCost(first)
                > MAX_SUCCESSOR_COST_RATIO * selector.estimateCost(second)
        ? second
        : first;
  }
}
