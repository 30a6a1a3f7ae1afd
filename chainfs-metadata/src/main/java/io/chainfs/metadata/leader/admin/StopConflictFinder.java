package io.chainfs.metadata.leader.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.call.ReplicaQuery;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Determines whether every block stays readable when one more node is stopped. */
final class StopConflictFinder {
  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final NodeClient nodeClient;
  private final Node node;

  StopConflictFinder(
      LeaderRuntime runtime, NodeRegistry registry, NodeClient nodeClient, Node node) {
    this.runtime = runtime;
    this.registry = registry;
    this.nodeClient = nodeClient;
    this.node = node;
  }

  /** Fails with {@code BLOCK_UNAVAILABLE} if the node has the last available replica of a block. */
  CompletableFuture<Void> checkStop() {
    if (!node.isReachable()) {
      return completedFuture(null);
    }
    return findConflict()
        .thenCompose(
            conflict ->
                conflict.isEmpty()
                    ? completedFuture(null)
                    : CompletableFuture.failedFuture(
                        new ChainFsException(
                            ErrorCode.BLOCK_UNAVAILABLE,
                            "cannot start the maintenance of %s: it has the last available replica of %s; return one to service, or wait for the repair"
                                .formatted(node, conflict.get()))));
  }

  /** Describes a readable block of the node that has no other available holder. */
  CompletableFuture<Optional<String>> findConflict() {
    boolean sealedBlocksRedundant =
        runtime.getView().getRepairCount(0) + runtime.getView().getRepairCount(1) == 0
            && registry.getNodes().stream()
                .allMatch(other -> isAvailable(other) && other.isInventoryTrusted());
    return sealedBlocksRedundant
        ? checkOpenBlocks()
        : runtime.searchReplicas(
            node.getStorageId(),
            0,
            page -> checkBlocks(page.stream().map(IndexedReplica::blockId).toList()));
  }

  /** The repair index has no open blocks. */
  private CompletableFuture<Optional<String>> checkOpenBlocks() {
    List<Long> blockIds =
        runtime.getView().getOpenFiles().values().stream()
            .flatMap(file -> file.getBlockIdsList().stream())
            .toList();
    return runtime.loadBlocks(blockIds).thenCompose(loaded -> checkBlocks(blockIds));
  }

  /** Asks the other holders of each block that has none whose inventory is compared. */
  private CompletableFuture<Optional<String>> checkBlocks(List<Long> blockIds) {
    ReplicaQuery query = new ReplicaQuery(registry, nodeClient);
    List<Long> unconfirmedBlockIds = new ArrayList<>();
    for (long blockId : blockIds) {
      BlockRecord block = runtime.getView().getBlock(blockId);
      if (block != null && !canStop(block, Set.of())) {
        unconfirmedBlockIds.add(blockId);
        BlockAssessment.assessBlock(registry, block)
            .listOtherReachableReplicas(node.getStorageId())
            .forEach(replica -> query.addReplica(block, replica));
      }
    }
    return query
        .queryNodes()
        .thenApply(confirmedIds -> describeConflict(unconfirmedBlockIds, confirmedIds));
  }

  private Optional<String> describeConflict(List<Long> blockIds, Set<Long> confirmedIds) {
    StateView view = runtime.getView();
    for (long blockId : blockIds) {
      BlockRecord block = view.getBlock(blockId);
      if (block != null && !canStop(block, confirmedIds)) {
        return Optional.of(
            "blockId=%d of %s, whose holders are %s"
                .formatted(
                    blockId,
                    Objects.requireNonNullElse(view.findBlockPath(block), "a file without a path"),
                    Blocks.getValidReplicas(block).stream().map(registry::getNode).toList()));
      }
    }
    return Optional.empty();
  }

  private boolean canStop(BlockRecord block, Set<Long> confirmedIds) {
    return BlockAssessment.assessBlock(registry, block).canStop(node.getStorageId(), confirmedIds);
  }

  private static boolean isAvailable(Node node) {
    return node.isReachable() && !node.isInMaintenance() && !node.hasHungDisk();
  }
}
