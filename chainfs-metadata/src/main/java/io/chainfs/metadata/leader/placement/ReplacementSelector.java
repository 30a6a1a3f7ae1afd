package io.chainfs.metadata.leader.placement;

import io.chainfs.metadata.leader.health.LinkGraph;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.protocol.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes that replace members of a chain. Each pipeline names its <em>spares</em> in
 * advance, so that its members are connected to them when one is needed.
 */
final class ReplacementSelector {
  /**
   * What a writer has prepared.
   *
   * @param spares best first; empty for lease recovery
   * @param standby the node that has most bytes of the block already
   */
  record Preference(List<Node> spares, boolean bulk, @Nullable Node standby) {
    static final Preference NONE = new Preference(List.of(), false, null);
  }

  /** A longer search would make the nodes of one small rack everybody's spares. */
  private static final int MAX_RACK_SEARCH_LENGTH = 8;

  private static final int MAX_STANDBY_SEARCH_LENGTH = 32;

  // A connected node is preferred up to twice another node's load, plus a few streams.
  private static final double MAX_COST_RATIO = 2;
  private static final double MAX_COST_EXCESS = 16;

  private static final long RECOVERY_COPY_MILLIS = 200;

  private final NodeRegistry registry;
  private final NodeSelector<Node> selector;
  private final HashRings rings;

  ReplacementSelector(NodeRegistry registry, NodeSelector<Node> selector, HashRings rings) {
    this.registry = registry;
    this.selector = selector;
    this.rings = rings;
  }

  /**
   * Returns the spare of each member, or none. Spares follow the tail in the chain's ring, so many
   * chains share their links. One in another rack serves for all members, and outlasts their racks.
   */
  List<Node> chooseSpares(List<Node> chain, long blockSize, boolean bulk) {
    Node middle = chain.get(1);
    Node tail = chain.get(2);
    int ringIndex = rings.findNearestRing(middle, tail, bulk);
    Predicate<Node> eligible =
        node ->
            node.isWritable(blockSize)
                && !NodeSelector.sharesHost(chain, node)
                && LinkGraph.isUsable(middle, node)
                && LinkGraph.isUsable(tail, node);
    Node common =
        registry.hasSeveralRacks()
            ? rings.findSuccessor(
                ringIndex,
                tail,
                node -> !NodeSelector.sharesRack(chain, node) && eligible.test(node),
                MAX_RACK_SEARCH_LENGTH)
            : rings.findSuccessor(ringIndex, tail, eligible);
    if (common != null) {
      return Collections.nCopies(chain.size(), common);
    }
    List<Node> spares = new ArrayList<>();
    for (Node member : chain) {
      List<Node> survivors = new ArrayList<>(chain);
      survivors.remove(member);
      Node spare =
          rings.findSuccessor(ringIndex, tail, selector.applyTopology(survivors, eligible));
      if (spare == null) {
        return List.of();
      }
      spares.add(spare);
    }
    return spares;
  }

  /**
   * Returns the first spare in the chain's ring that is {@code idle}. One in another rack outlasts
   * any member's rack. Otherwise, one in the rack of a single member keeps the chain in two racks.
   */
  @Nullable Node chooseStandby(List<Node> chain, Predicate<Node> filter, Predicate<Node> idle) {
    Node tail = chain.get(2);
    int ringIndex = rings.findNearestRing(chain.get(1), tail, /* bulk= */ false);
    Predicate<Node> eligible =
        candidate -> filter.test(candidate) && LinkGraph.reachesHealthyNodes(candidate, chain);
    for (int sharedCount = 0; sharedCount < 2 && registry.hasSeveralRacks(); sharedCount++) {
      int maxSharedCount = sharedCount;
      Predicate<Node> spread =
          node -> countRackPeers(chain, node) <= maxSharedCount && eligible.test(node);
      if (rings.findSuccessor(ringIndex, tail, spread, MAX_RACK_SEARCH_LENGTH) != null) {
        return rings.findSuccessor(ringIndex, tail, idle.and(spread), MAX_RACK_SEARCH_LENGTH);
      }
    }
    return rings.findSuccessor(ringIndex, tail, idle.and(eligible), MAX_STANDBY_SEARCH_LENGTH);
  }

  static long countRackPeers(List<Node> chain, Node node) {
    return chain.stream().filter(member -> member.getRack().equals(node.getRack())).count();
  }

  /** A second rack outranks the copy that the standby saves, but a third one does not. */
  void addStandby(List<Node> chain, Node standby, Predicate<Node> eligible) {
    if (!registry.hasSeveralRacks()
        || !formsSingleRackChain(chain, standby)
        || selector.findRandomNode(
                node ->
                    !formsSingleRackChain(chain, node)
                        && !NodeSelector.sharesHost(chain, node)
                        && eligible.test(node))
            == null) {
      NodeSelector.addMember(chain, standby);
    }
  }

  /** Appends eligible nodes to {@code chain} until it is complete or none is left. */
  void extendChain(
      List<Node> chain, Predicate<Node> eligible, List<Node> suspects, Preference preference) {
    List<Node> failedRacks = listSuspectsOfFailedRacks(suspects);
    NodeSelector.NodeFinder<Node> finder =
        filter -> chooseNode(chain, filter, suspects, preference);
    if (!failedRacks.isEmpty()) {
      selector.extendChain(
          chain,
          eligible.and(
              node ->
                  !NodeSelector.sharesRack(failedRacks, node)
                      && !formsSingleRackChain(chain, node)),
          finder);
    }
    selector.extendChain(chain, eligible, finder);
  }

  /** A second rack outranks a guess that the racks have failed. */
  private static boolean formsSingleRackChain(List<Node> chain, Node node) {
    return chain.size() == Limits.REPLICA_COUNT - 1
        && chain.stream().allMatch(member -> member.getRack().equals(node.getRack()));
  }

  /** Two suspected hosts in one rack suggest that its other nodes will not answer either. */
  private List<Node> listSuspectsOfFailedRacks(List<Node> suspects) {
    if (suspects.size() < 2 || !registry.hasSeveralRacks()) {
      return List.of();
    }
    return suspects.stream()
        .filter(
            suspect ->
                suspects.stream()
                    .anyMatch(
                        other ->
                            other.getRack().equals(suspect.getRack())
                                && !other.getHost().equals(suspect.getHost())))
        .toList();
  }

  /** Avoids the suspects' hosts, whose other nodes may have failed too, and then copying nodes. */
  private @Nullable Node chooseNode(
      List<Node> chain, Predicate<Node> eligible, List<Node> suspects, Preference preference) {
    Predicate<Node> onOtherHost =
        node -> !NodeSelector.sharesHost(suspects, node) && eligible.test(node);
    Node connected = findConnectedNode(chain, onOtherHost, suspects, preference);
    if (connected != null && !isOverloaded(connected, onOtherHost)) {
      return connected;
    }
    for (Predicate<Node> filter :
        List.of(onOtherHost.and(node -> !node.hasRecoveryCopy()), onOtherHost, eligible)) {
      Node node = selector.findLightlyLoadedNode(filter);
      if (node != null) {
        node.recordRecoveryCopy(RECOVERY_COPY_MILLIS);
        return node;
      }
    }
    return null;
  }

  boolean isOverloaded(Node node, Predicate<Node> eligible) {
    Node other =
        selector.findRandomNode(candidate -> !candidate.equals(node) && eligible.test(candidate));
    return other != null
        && selector.estimateCost(node)
            > MAX_COST_RATIO * selector.estimateCost(other) + MAX_COST_EXCESS;
  }

  /** Without a spare, prefers a node to which the last member reports a link. */
  private @Nullable Node findConnectedNode(
      List<Node> chain, Predicate<Node> eligible, List<Node> suspects, Preference preference) {
    for (Node spare : preference.spares()) {
      if (eligible.test(spare)) {
        return spare;
      }
    }
    if (preference.spares().isEmpty() || preference.bulk() || chain.isEmpty()) {
      return null;
    }
    return chain.get(chain.size() - 1).getLoad().getLinksList().stream()
        .filter(link -> link.getSampleCount() > 0)
        .flatMap(link -> Stream.ofNullable(registry.findNode(link.getPeerStorageId())))
        .filter(eligible)
        .min(
            Comparator.comparing((Node node) -> NodeSelector.sharesRack(suspects, node))
                .thenComparingDouble(selector::estimateCost))
        .orElse(null);
  }
}
