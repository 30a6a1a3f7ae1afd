package io.chainfs.metadata.state;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_COPY_TARGET;
import static io.chainfs.metadata.message.ReplicaState.REPLICA_INVALID;
import static io.chainfs.metadata.message.ReplicaState.REPLICA_VALID;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.InvalidateReplicasCommand;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.UpdateBlocksCommand;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Commands that invalidate, add and remove replicas, and keep blocks' repair priorities. */
final class ReplicaCommands {
  private final Tables tables;

  ReplicaCommands(Tables tables) {
    this.tables = tables;
  }

  void invalidateReplicas(InvalidateReplicasCommand command) throws ChainFsException {
    Arguments.checkLimit("replica count", command.getReplicaIdsCount(), StateView.MAX_BATCH_SIZE);
    command
        .getReplicaIdsList()
        .forEach(replicaId -> invalidateReplica(command.getStorageId(), replicaId));
  }

  /** An invalid replica stays referenced until its block has three valid ones. */
  void invalidateReplica(long storageId, long replicaId) {
    BlockRecord block = tables.blocks.findBlockOfReplica(storageId, replicaId);
    if (block == null) {
      return;
    }
    BlockRecord.Builder updated = block.toBuilder().clearReplicas();
    for (ReplicaRecord replica : block.getReplicasList()) {
      if (replica.getReplicaId() != replicaId) {
        updated.addReplicas(replica);
      } else if (replica.getState() != REPLICA_COPY_TARGET) {
        updated.addReplicas(replica.toBuilder().setState(REPLICA_INVALID));
      }
    }
    BlockRecord invalidated = block.getSealed() ? escalateRepair(updated) : updated.build();
    tables.blocks.updateBlock(invalidated);
    tables.notifications.add(listener -> listener.onReplicaInvalidated(invalidated));
  }

  /**
   * Queues an under-replicated sealed block. It never lowers the urgency, because the current
   * priority may reflect unreachable nodes, which only the leader knows.
   */
  BlockRecord escalateRepair(BlockRecord.Builder block) {
    int replicaCount = listCountedReplicas(block, Set.of()).size();
    if (replicaCount
        < (block.hasRepairPriority() ? block.getRepairPriority() : Limits.REPLICA_COUNT)) {
      block.setRepairPriority(replicaCount);
    }
    return block.build();
  }

  void updateBlocks(UpdateBlocksCommand command) throws ChainFsException {
    Arguments.checkLimit("block update count", command.getUpdatesCount(), StateView.MAX_BATCH_SIZE);
    Set<Long> unavailableStorageIds = new HashSet<>(command.getUnavailableStorageIdsList());
    for (BlockUpdate update : command.getUpdatesList()) {
      BlockRecord block = tables.blocks.findBlock(update.getBlockId());
      if (block != null && block.getSealed()) {
        tables.blocks.updateBlock(
            evaluateBlock(finishCopies(block, update), update, unavailableStorageIds));
      }
    }
  }

  private BlockRecord.Builder finishCopies(BlockRecord block, BlockUpdate update) {
    BlockRecord.Builder updated = block.toBuilder().clearReplicas();
    for (ReplicaRecord replica : block.getReplicasList()) {
      if (replica.getState() == REPLICA_COPY_TARGET
          && update.getCompletedReplicaIdsList().contains(replica.getReplicaId())) {
        updated.addReplicas(replica.toBuilder().setState(REPLICA_VALID));
      } else if (replica.getState() == REPLICA_VALID
          || !update.getAbandonedReplicaIdsList().contains(replica.getReplicaId())) {
        updated.addReplicas(replica);
      }
    }
    return updated;
  }

  private BlockRecord evaluateBlock(
      BlockRecord.Builder block, BlockUpdate update, Set<Long> unavailableStorageIds) {
    List<ReplicaRecord> counted = listCountedReplicas(block, unavailableStorageIds);
    if (counted.size() < Limits.REPLICA_COUNT) {
      tables.blocks.addCopyTargets(
          block,
          update.getTargetStorageIdsList().stream()
              .filter(storageId -> tables.nodes.findNode(storageId) != null)
              .toList());
      return block.setRepairPriority(counted.size()).build();
    }
    return block.clearRepairPriority().clearReplicas().addAllReplicas(counted).build();
  }

  /** Returns up to three counted replicas on distinct hosts. */
  private List<ReplicaRecord> listCountedReplicas(
      BlockRecord.Builder block, Set<Long> unavailableStorageIds) {
    List<ReplicaRecord> counted = new ArrayList<>(Limits.REPLICA_COUNT);
    Set<String> hosts = new HashSet<>();
    for (ReplicaRecord replica : block.getReplicasList()) {
      if (counted.size() < Limits.REPLICA_COUNT
          && tables.nodes.isCounted(replica)
          && !unavailableStorageIds.contains(replica.getStorageId())
          && hosts.add(requireNonNull(tables.nodes.findNode(replica.getStorageId())).getHost())) {
        counted.add(replica);
      }
    }
    return counted;
  }
}
