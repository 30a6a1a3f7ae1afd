package io.chainfs.metadata.leader.repair;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.call.ReplicaQuery;
import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.Limits;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the blocks whose quarantined replicas may be deleted. */
public record PurgeFilter(ReplicaView view, NodeSet<?> nodes, NodeClient nodeClient) {
  /** Selects the blocks that do not exist, and the sealed ones that three hosts read whole now. */
  public CompletableFuture<Set<Long>> selectBlockIds(List<Long> blockIds) {
    List<BlockRecord> blocks =
        blockIds.stream()
            .map(this::findBlock)
            .filter(Objects::nonNull)
            .filter(block -> block.getSealed() && !block.hasRepairPriority())
            .toList();
    // The total determines how long a lost response delays the next expiry.
    long readBytes =
        Math.min(blocks.stream().mapToLong(BlockRecord::getLength).sum(), Limits.MAX_BLOCK_BYTES);
    ReplicaQuery query =
        new ReplicaQuery(
            nodes,
            (node, request) -> nodeClient.listReplicas(node, request, readBytes),
            Limits.MAX_BLOCK_BYTES);
    for (BlockRecord block : blocks) {
      BlockAssessment.assessBlock(nodes, block)
          .listReachable()
          .forEach(holder -> query.addReplica(block, holder.replica()));
    }
    return query
        .queryNodes()
        .thenApply(
            confirmedIds ->
                blockIds.stream()
                    .filter(blockId -> isPurgeable(blockId, confirmedIds))
                    .collect(Collectors.toSet()));
  }

  /** A block that was open in a restore lives on in its replacement. */
  private @Nullable BlockRecord findBlock(long blockId) {
    BlockRecord block = view.getBlock(blockId);
    return block != null ? block : view.getBlock(BlockIds.getReplacementId(blockId));
  }

  private boolean isPurgeable(long blockId, Set<Long> confirmedReplicaIds) {
    BlockRecord block = findBlock(blockId);
    return block == null
        || BlockAssessment.assessBlock(nodes, block).countConfirmed(confirmedReplicaIds)
            >= Limits.REPLICA_COUNT;
  }
}
