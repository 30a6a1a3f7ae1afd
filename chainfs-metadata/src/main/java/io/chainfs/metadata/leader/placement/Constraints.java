package io.chainfs.metadata.leader.placement;

import io.chainfs.metadata.leader.health.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The constraints on a chain.
 *
 * @param holders nodes with a usable replica, in chain order
 * @param excludedNodes nodes that must not be chosen
 * @param suspects nodes to choose only as a last resort, oldest suspicion first
 * @param spaceTest whether a node has space for a new replica
 */
public record Constraints(
    List<Node> holders,
    Collection<Node> excludedNodes,
    List<Node> suspects,
    Predicate<Node> spaceTest) {
  Constraints excludeNodes(List<Node> nodes) {
    Set<Node> union = new HashSet<>(excludedNodes);
    union.addAll(nodes);
    return new Constraints(holders, union, suspects, spaceTest);
  }

  boolean isCandidate(Node node) {
    return node.isServing() && !excludedNodes.contains(node);
  }

  boolean isUsable(Node node) {
    return isCandidate(node) && canHoldReplica(node);
  }

  boolean isUsableWithoutLeader(Node node) {
    return node.isRunningButUnreachable() && !excludedNodes.contains(node) && canHoldReplica(node);
  }

  private boolean canHoldReplica(Node node) {
    return spaceTest.test(node) || holders.contains(node);
  }

  boolean isUnsuspected(Node node) {
    return isUsable(node) && node.isResponsive() && !suspects.contains(node);
  }

  boolean isPreferred(Node node) {
    return node.isHealthy() && isUnsuspected(node);
  }

  /** Returns the holders that stay in the chain. */
  List<Node> listSurvivors() {
    List<Node> survivors = new ArrayList<>();
    holders.stream()
        .filter(holder -> isUnsuspected(holder) && !holder.hasHungDisk())
        .forEach(holder -> NodeSelector.addMember(survivors, holder));
    return survivors;
  }
}
