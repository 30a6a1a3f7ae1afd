package io.chainfs.metadata.leader.repair;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.call.ReplicaQuery;
import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.protocol.Limits;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds the blocks whose quarantined replicas may be deleted. */
public record PurgeFilter(ReplicaView view, NodeSet<?> nodes, NodeClient nodeClient) {
  /** Reveals a missing, truncated or foreign file. Whole replicas would outlast a purge's call. */
  private static final int VERIFIED_SUFFIX_BYTES = 4096;

  /** Selects the blocks that do not exist, and the sealed ones that three hosts confirm now. */
  public CompletableFuture<Set<Long>> selectBlockIds(List<Long> blockIds) {
    ReplicaQuery query = new ReplicaQuery(nodes, nodeClient, VERIFIED_SUFFIX_BYTES);
    blockIds.stream()
        .map(view::getBlock)
        .filter(Objects::nonNull)
        .filter(block -> block.getSealed() && !block.hasRepairPriority())
        .forEach(
            block ->
                BlockAssessment.assessBlock(nodes, block)
                    .listReachable()
                    .forEach(holder -> query.addReplica(block, holder.replica())));
    return query
        .queryNodes()
        .thenApply(
            confirmedIds ->
                blockIds.stream()
                    .filter(blockId -> isPurgeable(blockId, confirmedIds))
                    .collect(Collectors.toSet()));
  }

  private boolean isPurgeable(long blockId, Set<Long> confirmedReplicaIds) {
    BlockRecord block = view.getBlock(blockId);
    return block == null
        || BlockAssessment.assessBlock(nodes, block).countConfirmed(confirmedReplicaIds)
            >= Limits.REPLICA_COUNT;
  }
}
