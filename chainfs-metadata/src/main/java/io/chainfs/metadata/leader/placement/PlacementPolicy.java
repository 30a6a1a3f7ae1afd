package io.chainfs.metadata.leader.placement;

import io.chainfs.metadata.leader.health.Node;
import java.util.List;
import java.util.function.Predicate;

/** Proposes chains for new blocks. */
interface PlacementPolicy {
  /** Returns eligible nodes on distinct hosts in chain order: three, or as many as exist. */
  List<Node> proposeChain(Predicate<Node> eligible);
}
