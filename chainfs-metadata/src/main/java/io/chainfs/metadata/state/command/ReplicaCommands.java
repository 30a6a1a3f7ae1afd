package io.chainfs.metadata.state.command;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_COPY_TARGET;
import static io.chainfs.metadata.message.ReplicaState.REPLICA_INVALID;
import static io.chainfs.metadata.message.ReplicaState.REPLICA_VALID;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.DropPendingPipelineCommand;
import io.chainfs.metadata.message.InvalidateReplicasCommand;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.RecordInventoryCommand;
import io.chainfs.metadata.message.ReleaseQuarantineCommand;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.SequenceRange;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.message.UpdateBlocksCommand;
import io.chainfs.metadata.message.UpdateReplicationCommand;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Commands that invalidate, add and remove replicas, and keep blocks' repair priorities. */
public final class ReplicaCommands {
  private final Tables tables;

  public ReplicaCommands(Tables tables) {
    this.tables = tables;
  }

  public void invalidateReplicas(InvalidateReplicasCommand command) throws ChainFsException {
    Arguments.checkLimit("replica count", command.getReplicaIdsCount(), Arguments.MAX_BATCH_SIZE);
    command
        .getReplicaIdsList()
        .forEach(replicaId -> invalidateReplica(command.getStorageId(), replicaId));
  }

  /** An invalid replica stays referenced until its block has three valid ones. */
  public void invalidateReplica(long storageId, long replicaId) {
    invalidateReplica(storageId, replicaId, ReplicaRecord::getAbsent);
  }

  /**
   * Makes an invalid replica valid again, unless its node has received another one meanwhile. An
   * unfinished one of an open block yields, because its sources may be gone.
   */
  public void revalidateReplica(BlockRecord block, ReplicaRecord replica) {
    ReplicaRecord other = Blocks.findUsableReplica(block.getReplicasList(), replica.getStorageId());
    if (other != null
        && other.getState() != REPLICA_VALID
        && !block.getSealed()
        && tables.counters.getFeatureLevel().reportsUnavailableReplicas()) {
      invalidateReplica(other.getStorageId(), other.getReplicaId());
      revalidateReplica(requireNonNull(tables.blocks.findBlock(block.getBlockId())), replica);
    } else if (other == null && supportsRevalidation()) {
      tables.blocks.updateBlock(
          Blocks.replaceReplica(
                  block,
                  replica.toBuilder()
                      .setState(REPLICA_VALID)
                      .clearAbsent()
                      .clearIntactSequences()
                      .clearRestartSequence())
              .build());
    }
  }

  public void dropPendingPipeline(DropPendingPipelineCommand command) {
    BlockRecord block = tables.blocks.findBlock(command.getBlockId());
    if (block != null
        && !block.getSealed()
        && block.getPendingStamp() == command.getPendingStamp()) {
      tables.blocks.updateBlock(Blocks.dropUncommittedReplicas(block));
    }
  }

  public void recordInventory(RecordInventoryCommand command) throws ChainFsException {
    long storageId = command.getStorageId();
    if (tables.nodes.requireNode(storageId).getBootId() != command.getBootId()) {
      return;
    }
    for (long replicaId : command.getAbsentReplicaIdsList()) {
      invalidateReplica(storageId, replicaId, replica -> true);
      tables.quarantine.removeReplica(storageId, replicaId);
    }
    for (long replicaId : command.getDamagedReplicaIdsList()) {
      invalidateReplica(storageId, replicaId, replica -> false);
    }
    for (long replicaId : command.getIntactReplicaIdsList()) {
      BlockRecord block = tables.blocks.findBlockOfReplica(storageId, replicaId);
      if (block != null
          && !Standbys.isOutsidePipeline(block, replicaId)
          && (block.getSealed()
              || tables.counters.getFeatureLevel().reportsUnavailableReplicas())) {
        revalidateReplica(block, Blocks.getReplica(block, replicaId));
      }
    }
    for (ReplicaReport report : command.getUnknownReplicasList()) {
      if (tables.replicas.findBlockId(storageId, report.getReplicaId()) == 0) {
        tables.quarantine.addReplica(storageId, report);
      }
    }
  }

  public void releaseQuarantine(ReleaseQuarantineCommand command) {
    long storageId = command.getStorageId();
    for (long replicaId : command.getPurgedReplicaIdsList()) {
      QuarantineRecord record = tables.quarantine.removeReplica(storageId, replicaId);
      if (record != null) {
        tables.counters.recordQuarantinePurge(record.getStartMillis());
        tables.replicas.queueDeletion(storageId, replicaId);
      }
    }
    for (long replicaId : command.getAdoptedReplicaIdsList()) {
      QuarantineRecord record = tables.quarantine.findRecord(storageId, replicaId);
      if (record != null) {
        adoptReplica(storageId, record.getReplica());
      }
    }
  }

  /**
   * An entry of format version 1 must have the effect that it had on the members that applied it.
   */
  private boolean supportsRevalidation() {
    return tables.counters.getFeatureLevel().revalidatesReplicas();
  }

  private void adoptReplica(long storageId, ReplicaReport replica) {
    BlockRecord block = tables.blocks.findBlock(replica.getBlockId());
    StateSummary summary = tables.counters.getSummary();
    boolean decided = FeatureLevel.of(summary).appliesReplicationDecisions();
    if (block != null
        && (decided
            ? Quarantine.isCompleteCopy(block, storageId, replica)
            : Quarantine.isAdoptable(
                block, storageId, replica, summary, tables.nodes::isReplaced))) {
      tables.quarantine.removeReplica(storageId, replica.getReplicaId());
      BlockRecord.Builder updated =
          block.toBuilder()
              .addReplicas(
                  ReplicaRecord.newBuilder()
                      .setReplicaId(replica.getReplicaId())
                      .setStorageId(storageId)
                      .setState(REPLICA_VALID));
      tables.blocks.updateBlock(decided ? queueExamination(updated) : updated.build());
    }
  }

  private void invalidateReplica(
      long storageId, long replicaId, Predicate<ReplicaRecord> isAbsent) {
    BlockRecord block = tables.blocks.findBlockOfReplica(storageId, replicaId);
    // A demoted member is absent once the standby has its bytes.
    if (block == null || replicaId == block.getDemoted().getReplicaId()) {
      return;
    }
    if (replicaId == block.getStandby().getReplicaId()) {
      tables.blocks.updateBlock(Standbys.dropStandby(block));
      return;
    }
    if (replicaId == block.getSuccessor().getReplicaId()) {
      tables.blocks.updateBlock(block.toBuilder().clearSuccessor().build());
      return;
    }
    ReplicaRecord replica = Blocks.getReplica(block, replicaId);
    ReplicaRecord.Builder invalid =
        replica.toBuilder().setState(REPLICA_INVALID).setAbsent(isAbsent.test(replica));
    if (!block.getSealed() && replica.getState() == REPLICA_VALID && supportsRevalidation()) {
      invalid.setIntactSequences(
          SequenceRange.newBuilder()
              .setStart(
                  Blocks.getLastAckSequence(
                      replica, requireNonNull(tables.nodes.findNode(storageId))))
              .setEnd(Long.MAX_VALUE));
    }
    BlockRecord.Builder updated =
        replica.getState() == REPLICA_COPY_TARGET
            ? block.toBuilder().removeReplicas(block.getReplicasList().indexOf(replica))
            : Blocks.replaceReplica(block, invalid);
    BlockRecord invalidated = block.getSealed() ? escalateRepair(updated) : updated.build();
    tables.blocks.updateBlock(invalidated);
    tables.notifications.add(listener -> listener.onReplicaInvalidated(invalidated));
  }

  /**
   * Queues an under-replicated sealed block. It never lowers the urgency, because the current
   * priority may reflect unreachable nodes, which only the leader knows.
   */
  public BlockRecord escalateRepair(BlockRecord.Builder block) {
    int replicaCount = listCountedReplicas(block, replica -> true).size();
    if (replicaCount
        < (block.hasRepairPriority() ? block.getRepairPriority() : Limits.REPLICA_COUNT)) {
      block.setRepairPriority(replicaCount);
    }
    return block.build();
  }

  public void updateReplication(UpdateReplicationCommand command) throws ChainFsException {
    Arguments.checkLimit("block update count", command.getUpdatesCount(), Arguments.MAX_BATCH_SIZE);
    for (BlockUpdate update : command.getUpdatesList()) {
      BlockRecord block = tables.blocks.findBlock(update.getBlockId());
      if (block != null && block.getSealed()) {
        tables.blocks.updateBlock(applyDecision(finishCopies(block, update), update));
      }
    }
  }

  /** The record may have changed since the decision, so the retained replicas are counted again. */
  private BlockRecord applyDecision(BlockRecord.Builder block, BlockUpdate update) {
    List<ReplicaRecord> retained =
        listCountedReplicas(
            block, replica -> update.getRetainedReplicaIdsList().contains(replica.getReplicaId()));
    if (retained.size() < Limits.REPLICA_COUNT) {
      return queueRepair(block, update, retained.size());
    }
    List<ReplicaRecord> remaining =
        block.getReplicasList().stream()
            .filter(
                replica ->
                    retained.contains(replica)
                        || !update.getRemovedReplicaIdsList().contains(replica.getReplicaId()))
            .toList();
    block.clearRepairPriority().clearReplicas().addAllReplicas(remaining);
    return remaining.equals(retained) ? block.build() : queueExamination(block);
  }

  /** The command of the levels below 5. It removes every replica but the first three that count. */
  public void updateBlocks(UpdateBlocksCommand command) throws ChainFsException {
    Arguments.checkLimit("block update count", command.getUpdatesCount(), Arguments.MAX_BATCH_SIZE);
    Set<Long> unavailableStorageIds = new HashSet<>(command.getUnavailableStorageIdsList());
    for (BlockUpdate update : command.getUpdatesList()) {
      BlockRecord block = tables.blocks.findBlock(update.getBlockId());
      if (block != null && block.getSealed()) {
        BlockRecord.Builder updated = finishCopies(block, update);
        tables.blocks.updateBlock(
            hasUnknownReplica(block, update)
                ? queueExamination(updated)
                : evaluateBlock(updated, update, unavailableStorageIds));
      }
    }
  }

  /** A replica that the proposer has not seen is unconfirmed, and must displace no other. */
  private boolean hasUnknownReplica(BlockRecord block, BlockUpdate update) {
    return tables.counters.getFeatureLevel().checksKnownReplicas()
        && update.getKnownReplicaIdsCount() > 0
        && Blocks.getValidReplicas(block).stream()
            .anyMatch(replica -> !update.getKnownReplicaIdsList().contains(replica.getReplicaId()));
  }

  /** Keeps the block in the repair index, where the leader examines it again. */
  private static BlockRecord queueExamination(BlockRecord.Builder block) {
    return (block.hasRepairPriority() ? block : block.setRepairPriority(Limits.REPLICA_COUNT - 1))
        .build();
  }

  /** Returns the block as {@code update} leaves it before the evaluation. */
  public static BlockRecord.Builder finishCopies(BlockRecord block, BlockUpdate update) {
    BlockRecord.Builder updated = block.toBuilder().clearReplicas();
    for (ReplicaRecord replica : block.getReplicasList()) {
      if (replica.getState() == REPLICA_COPY_TARGET
          && update.getCompletedReplicaIdsList().contains(replica.getReplicaId())) {
        updated.addReplicas(replica.toBuilder().setState(REPLICA_VALID));
      } else if (update.getConfirmedReplicaIdsList().contains(replica.getReplicaId())) {
        updated.addReplicas(replica.toBuilder().clearSuspected());
      } else if (replica.getState() == REPLICA_VALID
          || !update.getAbandonedReplicaIdsList().contains(replica.getReplicaId())) {
        updated.addReplicas(replica);
      }
    }
    return updated;
  }

  private BlockRecord evaluateBlock(
      BlockRecord.Builder block, BlockUpdate update, Set<Long> unavailableStorageIds) {
    List<ReplicaRecord> counted =
        listCountedReplicas(
            block, replica -> !unavailableStorageIds.contains(replica.getStorageId()));
    if (counted.size() < Limits.REPLICA_COUNT) {
      return queueRepair(block, update, counted.size());
    }
    return block.clearRepairPriority().clearReplicas().addAllReplicas(counted).build();
  }

  private BlockRecord queueRepair(BlockRecord.Builder block, BlockUpdate update, int priority) {
    tables.blocks.addCopyTargets(
        block,
        update.getTargetStorageIdsList().stream()
            .filter(storageId -> tables.nodes.findNode(storageId) != null)
            .toList());
    return block.setRepairPriority(priority).build();
  }

  /** Returns up to three counted replicas on distinct hosts. */
  private List<ReplicaRecord> listCountedReplicas(
      BlockRecord.Builder block, Predicate<ReplicaRecord> filter) {
    List<ReplicaRecord> counted = new ArrayList<>(Limits.REPLICA_COUNT);
    Set<String> hosts = new HashSet<>();
    for (ReplicaRecord replica : block.getReplicasList()) {
      if (counted.size() < Limits.REPLICA_COUNT
          && tables.nodes.isCounted(replica)
          && filter.test(replica)
          && hosts.add(requireNonNull(tables.nodes.findNode(replica.getStorageId())).getHost())) {
        counted.add(replica);
      }
    }
    return counted;
  }
}
