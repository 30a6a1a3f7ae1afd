package io.chainfs.metadata.leader.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Determines whether every block stays readable when one more node is stopped. */
final class MaintenanceCheck {
  private static final int REPLICAS_PER_STEP = 512;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final Node node;

  MaintenanceCheck(LeaderRuntime runtime, NodeRegistry registry, Node node) {
    this.runtime = runtime;
    this.registry = registry;
    this.node = node;
  }

  /** Fails with {@code BLOCK_UNAVAILABLE} if the node has the last available replica of a block. */
  CompletableFuture<Void> run() {
    boolean redundant =
        runtime.getView().getRepairCount(0) + runtime.getView().getRepairCount(1) == 0
            && registry.getNodes().stream().allMatch(MaintenanceCheck::isAvailable);
    return redundant || !isAvailable(node) ? completedFuture(null) : scanReplicas(0);
  }

  private CompletableFuture<Void> scanReplicas(long startAfterReplicaId) {
    return runtime
        .loadBlocksOfNode(node.getStorageId(), startAfterReplicaId, REPLICAS_PER_STEP)
        .thenCompose(loaded -> checkPage(startAfterReplicaId));
  }

  private CompletableFuture<Void> checkPage(long startAfterReplicaId) {
    StateView view = runtime.getView();
    List<ReplicaView.IndexedReplica> page =
        view.listReplicas(node.getStorageId(), startAfterReplicaId, REPLICAS_PER_STEP);
    for (ReplicaView.IndexedReplica replica : page) {
      BlockRecord block = requireNonNull(view.getBlock(replica.blockId()));
      List<Node> holders = Blocks.getValidReplicas(block).stream().map(registry::getNode).toList();
      if (holders.stream().filter(MaintenanceCheck::isAvailable).toList().equals(List.of(node))) {
        return CompletableFuture.failedFuture(
            new ChainFsException(
                ErrorCode.BLOCK_UNAVAILABLE,
                "cannot start the maintenance of %s: it has the last available replica of blockId=%d of %s, whose holders are %s; return one to service, or wait for the repair"
                    .formatted(
                        node, block.getBlockId(), view.getPath(block.getFileId()), holders)));
      }
    }
    return page.size() < REPLICAS_PER_STEP
        ? completedFuture(null)
        : scanReplicas(page.get(page.size() - 1).replicaId());
  }

  private static boolean isAvailable(Node node) {
    return node.isReachable() && !node.isInMaintenance() && !node.getRecord().getUnverified();
  }
}
