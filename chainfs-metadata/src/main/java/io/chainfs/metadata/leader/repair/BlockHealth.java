package io.chainfs.metadata.leader.repair;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * The replication of a sealed block, given the liveness of its nodes. Each list has at most one
 * node per host.
 *
 * @param countedNodes the holders that count toward three replicas now
 * @param expectedNodes the holders that count or are expected to: also those that are briefly
 *     unreachable or await verification
 * @param readableCount the valid replicas on reachable nodes without an old disk
 */
record BlockHealth(List<Node> countedNodes, List<Node> expectedNodes, int readableCount) {
  static BlockHealth assessBlock(NodeRegistry registry, BlockRecord block) {
    List<Node> countedNodes = new ArrayList<>();
    List<Node> expectedNodes = new ArrayList<>();
    int readableCount = 0;
    for (ReplicaRecord replica : block.getReplicasList()) {
      Node node = registry.getNode(replica);
      if (replica.getState() != ReplicaState.REPLICA_VALID
          || replica.getSuspected()
          || node.isDead()) {
        continue;
      }
      boolean readable = node.isReachable() && !node.getRecord().getUnverified();
      readableCount += readable ? 1 : 0;
      if (!node.getRecord().getDecommissioning()) {
        addUnlessHostShared(expectedNodes, node);
        if (readable && node.isVerified(replica)) {
          addUnlessHostShared(countedNodes, node);
        }
      }
    }
    return new BlockHealth(countedNodes, expectedNodes, readableCount);
  }

  boolean isUrgent() {
    return readableCount <= 1;
  }

  boolean needsCopy() {
    return isUrgent() || expectedNodes.size() < Limits.REPLICA_COUNT;
  }

  /** Returns whether the block is in the repair index under its current replica count. */
  boolean matchesIndex(BlockRecord block) {
    return block.hasRepairPriority() && block.getRepairPriority() == countedNodes.size();
  }

  private static void addUnlessHostShared(List<Node> nodes, Node node) {
    if (!NodeSelector.sharesHost(nodes, node)) {
      nodes.add(node);
    }
  }
}
