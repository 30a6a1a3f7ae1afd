package io.chainfs.metadata.state.command;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_PENDING;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.SetStandbyCommand;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Standbys;
import org.jspecify.annotations.Nullable;

/** Assigns, promotes and demotes the standbys of open blocks. See journal/standby-replica.md. */
record StandbyCommands(Tables tables) {
  void setStandby(SetStandbyCommand command) {
    BlockRecord block = tables.blocks.findBlock(command.getBlockId());
    if (block == null
        || !acceptsStandby(block)
        || block.getStamp() != command.getStamp()
        || block.getStandby().getReplicaId() != command.getPreviousReplicaId()) {
      return;
    }
    long storageId = command.getStorageId();
    BlockRecord.Builder updated = Standbys.dropStandby(block).toBuilder();
    if (command.getKeepStandby()) {
      updated = block.toBuilder().clearDemoted();
    } else if (command.getSuccessor()) {
      updated = block.toBuilder().clearSuccessor();
      if (tables.counters.getFeatureLevel().allowsStandbySuccessors()
          && canHoldStandby(block, storageId)
          && !(block.hasStandby() && sharesHost(block.getStandby(), storageId))) {
        updated.setSuccessor(tables.blocks.createReplica(storageId, REPLICA_PENDING));
      }
    } else if (canHoldStandby(block, storageId)) {
      updated.setStandby(
          block.getSuccessor().getStorageId() == storageId
              ? block.getSuccessor()
              : tables.blocks.createReplica(storageId, REPLICA_PENDING));
    }
    tables.blocks.updateBlock(updated.build());
  }

  /**
   * Returns the new member of a pending pipeline on {@code storageId}, and takes it out of the
   * standby field of {@code block}. A successor on that host is released.
   *
   * @param promoted the promoted member of the pipeline that this one replaces
   */
  ReplicaRecord takeMember(
      BlockRecord.Builder block, long storageId, @Nullable ReplicaRecord promoted) {
    if (block.hasSuccessor() && sharesHost(block.getSuccessor(), storageId)) {
      block.clearSuccessor();
    }
    if (block.hasStandby() && block.getStandby().getStorageId() == storageId) {
      ReplicaRecord member = block.getStandby().toBuilder().setPromoted(true).build();
      block.clearStandby().clearDemoted();
      return member;
    }
    return promoted != null && promoted.getStorageId() == storageId
        ? promoted
        : tables.blocks.createReplica(storageId, REPLICA_PENDING);
  }

  /**
   * Returns {@code committed}, in which a member that a promotion has replaced is the standby. It
   * gets a new ID, so that no request under its old ID or stamp reaches it.
   */
  BlockRecord demoteMember(BlockRecord previous, BlockRecord committed) {
    ReplicaRecord promoted = Standbys.findPromoted(previous);
    if (promoted == null || !isMember(committed, promoted) || committed.hasStandby()) {
      return committed;
    }
    for (ReplicaRecord member : Blocks.getValidReplicas(previous)) {
      if (!member.getDeclaredLost() && canHoldStandby(committed, member.getStorageId())) {
        return committed.toBuilder()
            .setStandby(tables.blocks.createReplica(member.getStorageId(), REPLICA_PENDING))
            .setDemoted(
                ReplicaRecord.newBuilder()
                    .setReplicaId(member.getReplicaId())
                    .setStorageId(member.getStorageId())
                    .setState(REPLICA_PENDING))
            .build();
      }
    }
    return committed;
  }

  private boolean acceptsStandby(BlockRecord block) {
    OpenFile file = tables.leases.getFiles().get(block.getFileId());
    return tables.counters.getFeatureLevel().allowsStandbys()
        && !block.getSealed()
        && block.getStamp() != 0
        && file != null
        && file.getRecoveryStamp() == 0;
  }

  /** Pending and invalid members count too, because each may become a valid one. */
  private boolean canHoldStandby(BlockRecord block, long storageId) {
    NodeRecord node = tables.nodes.findNode(storageId);
    return node != null
        && !node.getDecommissioning()
        && block.getReplicasList().stream().noneMatch(member -> sharesHost(member, storageId));
  }

  private boolean sharesHost(ReplicaRecord replica, long storageId) {
    return requireNonNull(tables.nodes.findNode(replica.getStorageId()))
        .getHost()
        .equals(requireNonNull(tables.nodes.findNode(storageId)).getHost());
  }

  private static boolean isMember(BlockRecord block, ReplicaRecord replica) {
    return Blocks.findReplica(block.getReplicasList(), replica.getReplicaId()) != null;
  }
}
