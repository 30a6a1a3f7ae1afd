package io.chainfs.metadata.leader.node;

import io.chainfs.protocol.message.NodeLoad;
import java.util.List;

/** Receives changes of the nodes that exist when it is added, and of later ones. */
public interface NodeListener<N extends NodeView> {
  default void onNodeAdded(N node) {}

  default void onNodeRemoved(N node) {}

  /** A new process of the node has registered with this leader. */
  default void onNodeRegistered(N node) {}

  /** The node's record changed, or it became unreachable, dead or reachable. */
  default void onNodeUpdated(N node) {}

  /** A probe of the node has started or ended. */
  default void onProbeChanged(N node) {}

  /** Only on the serving loop. */
  default void onLoadReported(NodeLoad load) {}

  /** A disk has failed or has returned. */
  default void onDisksChanged(N node) {}

  /** Only on the serving loop: the node's standbys of these blocks are no longer ready. */
  default void onStandbysLagging(N node, List<Long> blockIds) {}

  /** The node has open replicas of these blocks, and no stream writes to them. */
  default void onIdleOpenBlocks(N node, List<Long> blockIds) {}
}
