package io.chainfs.metadata.state.block;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_INVALID;
import static io.chainfs.metadata.message.ReplicaState.REPLICA_VALID;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.STALE_REPLICA;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaRecordOrBuilder;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Pure functions on block records. */
public final class Blocks {
  private Blocks() {}

  /** Returns whether the reported replica is undamaged and covers the block's commit. */
  public static boolean isIntact(BlockRecord block, ReplicaReport report) {
    return !report.getDamaged()
        && report.getBlockId() == block.getBlockId()
        && report.getLength() >= block.getLength()
        && (report.getSealed()
            ? !block.getSealed() || report.getLength() == block.getLength()
            : report.getStamp() >= block.getStamp());
  }

  /** Returns whether an outage has ended the committed pipeline, rather than one node's fault. */
  public static boolean hasRestartedMembers(BlockRecord block) {
    return block.getReplicasList().stream().filter(ReplicaRecord::hasRestartSequence).count() > 1;
  }

  /** Returns whether the committed pipeline of an open block precedes the latest restore. */
  public static boolean isRestored(BlockRecord block, StateSummary summary) {
    return block.getStamp() <= summary.getRestoreFloor();
  }

  /**
   * Returns whether no writer has committed any of a file's open blocks since the latest restore.
   */
  public static boolean areRestored(List<BlockRecord> blocks, StateSummary summary) {
    return !blocks.isEmpty()
        && blocks.stream()
            .allMatch(
                block ->
                    block.getSourceBlockIdsCount() > 0
                        || (block.getStamp() != 0 && isRestored(block, summary)));
  }

  public static @Nullable ReplicaRecord findReplica(List<ReplicaRecord> replicas, long replicaId) {
    for (ReplicaRecord replica : replicas) {
      if (replica.getReplicaId() == replicaId) {
        return replica;
      }
    }
    return null;
  }

  /** Returns a replica that the block references. */
  public static ReplicaRecord getReplica(BlockRecord block, long replicaId) {
    return requireNonNull(findReplica(listReferencedReplicas(block), replicaId));
  }

  /** Returns the replicas of the replica index. Those outside the pipeline are pending. */
  public static List<ReplicaRecord> listReferencedReplicas(BlockRecord block) {
    if (!block.hasStandby() && !block.hasSuccessor()) {
      return block.getReplicasList();
    }
    List<ReplicaRecord> replicas = new ArrayList<>(block.getReplicasList());
    if (block.hasStandby()) {
      replicas.add(block.getStandby());
    }
    if (block.hasSuccessor()) {
      replicas.add(block.getSuccessor());
    }
    if (block.hasDemoted()) {
      replicas.add(block.getDemoted());
    }
    return replicas;
  }

  /** Returns the block with a new record for one of its replicas. */
  public static BlockRecord.Builder replaceReplica(
      BlockRecord block, ReplicaRecord.Builder replica) {
    return block.toBuilder()
        .setReplicas(
            block.getReplicasList().indexOf(getReplica(block, replica.getReplicaId())), replica);
  }

  /** Returns the node's replica that is not invalid. A node has at most one. */
  public static @Nullable ReplicaRecord findUsableReplica(
      List<ReplicaRecord> replicas, long storageId) {
    for (ReplicaRecord replica : replicas) {
      if (replica.getStorageId() == storageId && replica.getState() != REPLICA_INVALID) {
        return replica;
      }
    }
    return null;
  }

  public static List<ReplicaRecord> getValidReplicas(BlockRecord block) {
    return block.getReplicasList().stream()
        .filter(replica -> replica.getState() == REPLICA_VALID)
        .toList();
  }

  /**
   * Returns the replicas from which a new pipeline copies an open block. {@code useDamagedSources}
   * adds the invalid members.
   */
  public static List<ReplicaRecord> listRebuildSources(
      BlockRecord block, boolean useDamagedSources) {
    return block.getReplicasList().stream()
        .filter(
            replica ->
                replica.getState() == REPLICA_VALID
                    || (useDamagedSources && isUnavailableMember(replica) && !replica.getAbsent()))
        .toList();
  }

  /** Returns a query that a member answers with its length or with its proof of a loss. */
  public static GetReplicaLengthRequest createLossCheck(BlockRecord block, ReplicaRecord replica) {
    return GetReplicaLengthRequest.newBuilder()
        .setBlockId(block.getBlockId())
        .setReplicaId(replica.getReplicaId())
        .setStamp(block.getStamp())
        .setKnownLength(block.getLength())
        .setLossCheckStorageId(replica.getStorageId())
        .build();
  }

  /** Counts the invalid members of an open block's pipeline whose disks are not known to be old. */
  public static int countUnavailableMembers(BlockRecord block) {
    int memberCount = 0;
    for (ReplicaRecord replica : block.getReplicasList()) {
      memberCount += isUnavailableMember(replica) ? 1 : 0;
    }
    return block.getSealed() ? 0 : memberCount;
  }

  /**
   * Returns whether a replica of an open block is a committed member, and not on a known old disk.
   */
  public static boolean mayHoldFlushedBytes(ReplicaRecord replica) {
    return replica.getState() == REPLICA_VALID || isUnavailableMember(replica);
  }

  /** Returns the journal sequence number on record when a member could last ack a flush. */
  public static long getLastAckSequence(ReplicaRecordOrBuilder replica, NodeRecord node) {
    return replica.hasRestartSequence() ? replica.getRestartSequence() : node.getDurableSequence();
  }

  /** Returns whether the replica was declared lost and has not returned since. */
  public static boolean isDeclaredLost(ReplicaRecord replica) {
    return replica.getDeclaredLost() && !replica.getDeclarationWithdrawn();
  }

  private static boolean isUnavailableMember(ReplicaRecord replica) {
    return replica.getIntactSequences().getEnd() == Long.MAX_VALUE;
  }

  /** Returns an open block without its pending pipeline and copy targets. */
  public static BlockRecord dropUncommittedReplicas(BlockRecord block) {
    int committedCount =
        block.getStamp() == 0 || block.getSourceBlockIdsCount() > 0 ? 0 : Limits.REPLICA_COUNT;
    return replaceReplicas(block, block.getReplicasList().subList(0, committedCount)).build();
  }

  /** Returns an open block whose committed pipeline consists of the named replicas. */
  public static BlockRecord commitReplicas(BlockRecord block, List<Long> replicaIds, long stamp)
      throws ChainFsException {
    List<ReplicaRecord> members = new ArrayList<>(Limits.REPLICA_COUNT);
    for (long replicaId : replicaIds) {
      ReplicaRecord replica = findReplica(block.getReplicasList(), replicaId);
      if (replica == null || replica.getState() == REPLICA_INVALID) {
        throw new ChainFsException(
            STALE_REPLICA,
            String.format(
                Locale.ROOT,
                "replicaId=%d of blockId=%d was invalidated",
                replicaId,
                block.getBlockId()));
      }
      if (findUsableReplica(members, replica.getStorageId()) == null) {
        members.add(
            replica.toBuilder()
                .setState(REPLICA_VALID)
                .clearDeclaredLost()
                .clearDeclarationWithdrawn()
                .clearPromoted()
                .clearRestartSequence()
                .build());
      }
    }
    if (members.size() != Limits.REPLICA_COUNT) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "blockId=%d needs replicas on %d nodes, but replicaIds=%s",
              block.getBlockId(),
              Limits.REPLICA_COUNT,
              replicaIds));
    }
    return replaceReplicas(block, members).setStamp(stamp).build();
  }

  /** Returns an open block with a new committed length, which never decreases. */
  public static BlockRecord commitLength(BlockRecord block, long length) throws ChainFsException {
    Arguments.checkRange("blockLength", length, block.getLength(), block.getCapacity());
    return block.toBuilder().setLength(length).build();
  }

  private static BlockRecord.Builder replaceReplicas(
      BlockRecord block, List<ReplicaRecord> replicas) {
    return block.toBuilder()
        .clearPendingStamp()
        .clearPendingReplicaIds()
        .clearReplicas()
        .addAllReplicas(replicas);
  }
}
