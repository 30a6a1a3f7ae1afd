package io.chainfs.metadata.leader.node;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.ReplicaRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The storage nodes, in step with the view of the calling loop. */
public interface NodeSet<N extends NodeView> {
  /** Calls {@link NodeListener#onNodeAdded} for the existing nodes. */
  void addListener(NodeListener<? super N> listener);

  @Nullable N findNode(long storageId);

  /** Returns a live view with random access. */
  List<N> getNodes();

  boolean hasSeveralRacks();

  /**
   * Returns whether chains on three racks can use three quarters of the nodes evenly. Otherwise the
   * small racks would be overloaded.
   */
  boolean canSpanThreeRacks();

  /** The replica must come from a current block record, which keeps its node from removal. */
  default N getNode(ReplicaRecord replica) {
    return requireNonNull(findNode(replica.getStorageId()));
  }

  /** Returns whether this leader has heard from or probed every node. */
  default boolean isLivenessKnown() {
    return getNodes().stream().allMatch(NodeView::isLivenessKnown);
  }
}
