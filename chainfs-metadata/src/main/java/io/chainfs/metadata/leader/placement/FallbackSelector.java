package io.chainfs.metadata.leader.placement;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.ReplacementSelector.Preference;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import java.util.List;

/** Forms a chain when too few nodes are healthy, or explains why there is none. */
final class FallbackSelector {
  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final NodeSelector<Node> selector;
  private final ReplacementSelector replacements;

  FallbackSelector(
      LeaderRuntime runtime,
      NodeRegistry registry,
      NodeSelector<Node> selector,
      ReplacementSelector replacements) {
    this.runtime = runtime;
    this.registry = registry;
    this.selector = selector;
    this.replacements = replacements;
  }

  /**
   * Ignores links, and adds slow or leaving nodes, then suspects, then nodes that are late with a
   * probe's answer. A writer also gets running nodes that this leader cannot call, because its
   * stream needs no such call. A recovery gets them if its calls are relayed.
   */
  List<Node> chooseChain(Constraints requested, boolean forWriter) throws ChainFsException {
    List<Node> chain = findChain(requested, forWriter);
    if (chain.isEmpty()) {
      throw createShortageError(excludeStoppableNodes(requested));
    }
    return chain;
  }

  /** Like {@link #chooseChain}, but returns no node instead of failing. */
  List<Node> findChain(Constraints requested, boolean forWriter) {
    Constraints constraints = excludeStoppableNodes(requested);
    List<Node> chain = constraints.listSurvivors();
    replacements.extendChain(
        chain, constraints::isPreferred, constraints.suspects(), Preference.NONE);
    selector.extendChain(chain, constraints::isUnsuspected, selector::findLightlyLoadedNode);
    for (Node suspect : constraints.suspects()) {
      if (constraints.isUsable(suspect) && suspect.isResponsive()) {
        NodeSelector.addMember(chain, suspect);
      }
    }
    selector.extendChain(chain, constraints::isUsable, selector::findRandomNode);
    registry.getNodes().stream()
        .filter(constraints::isUsableWithoutLeader)
        .filter(node -> forWriter || registry.needsRelay(node))
        .forEach(node -> NodeSelector.addMember(chain, node));
    if (chain.size() < Limits.REPLICA_COUNT) {
      return List.of();
    }
    // Another order may avoid a broken link that nobody has reported.
    runtime.shuffle(chain);
    runtime.countEvent(LeaderEvent.PLACEMENT_FALLBACK);
    return chain;
  }

  /** An operator may stop vacated nodes for good, and all nodes in maintenance at once. */
  private Constraints excludeStoppableNodes(Constraints constraints) {
    boolean onlyMaintenance =
        constraints.holders().isEmpty()
            && registry.getNodes().stream()
                .filter(node -> constraints.isUsable(node) && !registry.isVacated(node))
                .allMatch(Node::isInMaintenance);
    return constraints.excludeNodes(
        registry.getNodes().stream()
            .filter(node -> registry.isVacated(node) || (onlyMaintenance && node.isInMaintenance()))
            .toList());
  }

  private ChainFsException createShortageError(Constraints constraints) {
    List<Node> nodes = registry.getNodes();
    List<Node> candidates = nodes.stream().filter(constraints::isCandidate).toList();
    if (registry.canFormChain(constraints::isCandidate)) {
      return new ChainFsException(
          ErrorCode.NO_SPACE,
          "no space for a block: it needs space on %d hosts, but %d of the %d available storage nodes are full"
              .formatted(
                  Limits.REPLICA_COUNT,
                  candidates.stream().filter(node -> !constraints.isUsable(node)).count(),
                  candidates.size()));
    }
    List<String> missingAddresses =
        nodes.stream()
            .filter(node -> !constraints.isCandidate(node))
            .limit(Limits.REPLICA_COUNT)
            .map(Node::getAddress)
            .toList();
    return new ChainFsException(
        ErrorCode.INSUFFICIENT_NODES,
        "a block needs storage nodes on %d hosts, but %d of %d registered nodes are available, on %d hosts%s"
            .formatted(
                Limits.REPLICA_COUNT,
                candidates.size(),
                nodes.size(),
                candidates.stream().map(Node::getHost).distinct().count(),
                missingAddresses.isEmpty()
                    ? ""
                    : "; unavailable nodes include " + String.join(", ", missingAddresses)));
  }
}
