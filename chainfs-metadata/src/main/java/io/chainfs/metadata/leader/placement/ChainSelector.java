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
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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

  /**
   * In a partition, any chain within one side precedes one that may cross it.
   *
   * @param avoidedHeadIds the storage IDs of the nodes that the writer has failed to reach
   */
  List<Node> chooseChain(Constraints constraints, Preference preference, Set<Long> avoidedHeadIds)
      throws ChainFsException {
    for (List<Set<Node>> sides : rankSides(avoidedHeadIds)) {
      List<Node> chain =
          findLinkedChain(restrictToSides(constraints, sides), preference, graph::isConnected);
      if (chain.isEmpty() && graph.areSidesComplete()) {
        chain = findFallbackChain(constraints, sides);
      }
      if (!chain.isEmpty() && !overloadsSmallSides(chain, constraints)) {
        return chain;
      }
    }
    List<Node> chain = findLinkedChain(constraints, preference, LinkGraph::isUsable);
    return chain.isEmpty() ? fallback.chooseChain(constraints, /* forWriter= */ true) : chain;
  }

  /**
   * One failed link suggests a partition, whose first sides are the few nodes that have reported a
   * working link. They take no more than their share, until all nodes have had time to report and
   * the writer has itself met a failure.
   */
  private boolean overloadsSmallSides(List<Node> chain, Constraints constraints) {
    if (graph.areMostNodesOnSides()
        || (graph.areSidesComplete() && !constraints.suspects().isEmpty())) {
      return false;
    }
    return chain.stream()
        .filter(node -> !constraints.holders().contains(node))
        .anyMatch(node -> replacements.isOverloaded(node, constraints::isPreferred));
  }

  /**
   * Groups the sides by the writer's failed links to them, fewest first, so that it need not try
   * the nodes of an unreachable side one by one. Omits a side that has no possible head.
   */
  private Collection<List<Set<Node>>> rankSides(Set<Long> avoidedHeadIds) {
    SortedMap<Long, List<Set<Node>>> sidesByFailureCount = new TreeMap<>();
    for (Set<Node> side : graph.listSides()) {
      long failureCount =
          side.stream().filter(node -> avoidedHeadIds.contains(node.getStorageId())).count();
      if (failureCount < side.size()) {
        sidesByFailureCount.computeIfAbsent(failureCount, unused -> new ArrayList<>()).add(side);
      }
    }
    return sidesByFailureCount.values();
  }

  private Constraints restrictToSides(Constraints constraints, List<Set<Node>> sides) {
    return constraints.excludeNodes(
        registry.getNodes().stream()
            .filter(node -> sides.stream().noneMatch(side -> side.contains(node)))
            .toList());
  }

  /** Returns no node unless one of the sides has a holder to copy from, and enough hosts. */
  private List<Node> findFallbackChain(Constraints constraints, List<Set<Node>> sides) {
    List<Node> holders = constraints.holders();
    for (Set<Node> side : sides) {
      if (holders.isEmpty() || !Collections.disjoint(side, holders)) {
        List<Node> chain =
            fallback.findChain(restrictToSides(constraints, List.of(side)), /* forWriter= */ true);
        if (!chain.isEmpty()) {
          return chain;
        }
      }
    }
    return List.of();
  }

  /**
   * Keeps as many survivors as a chain can have whose members all reach each other. Returns no node
   * if there is no such chain.
   */
  private List<Node> findLinkedChain(
      Constraints constraints, Preference preference, BiPredicate<Node, Node> linkTest) {
    List<Node> holders = constraints.holders();
    List<Node> promotion = choosePromotion(constraints, preference.standby());
    if (promotion.size() == Limits.REPLICA_COUNT) {
      return promotion;
    }
    if (holders.isEmpty()) {
      return chooseBestProposal(constraints, linkTest, preference.bulk());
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
    return List.of();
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
    return chain.stream().allMatch(node -> reachesAll(node, chain, graph::isPresumedWorking))
        ? chain
        : List.of();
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
