package io.chainfs.metadata.leader.placement;

import io.chainfs.metadata.leader.health.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Draws each member independently, so that a node shares blocks with all other nodes. */
final class RandomPolicy implements PlacementPolicy {
  private final NodeSelector selector;

  RandomPolicy(NodeSelector selector) {
    this.selector = selector;
  }

  @Override
  public List<Node> proposeChain(Predicate<Node> eligible) {
    List<Node> chain = new ArrayList<>();
    selector.extendChain(chain, eligible, selector::findRandomNode);
    return chain;
  }
}
