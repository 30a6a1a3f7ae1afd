package io.chainfs.metadata.state.block;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_COPY_TARGET;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ConcatRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.lease.LeaseTable;
import io.chainfs.metadata.state.replica.RepairIndex;
import io.chainfs.metadata.state.replica.ReplicaIndex;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.Notifications;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The block records. Every change passes through here and updates all derived indexes. */
public final class BlockTable {

  private static final int NO_PRIORITY = -1;

  private final RecordStore records;
  private final Counters counters;
  private final ReplicaIndex replicas;
  private final Quarantine quarantine;
  private final RepairIndex repairs;
  private final LeaseTable leases;
  private final Notifications notifications;

  /** The IDs of the replicas of open blocks, by storage ID. */
  private final Map<Long, Set<Long>> openReplicaIds = new HashMap<>();

  public BlockTable(
      RecordStore records,
      Counters counters,
      ReplicaIndex replicas,
      Quarantine quarantine,
      RepairIndex repairs,
      LeaseTable leases,
      Notifications notifications) {
    this.records = records;
    this.counters = counters;
    this.replicas = replicas;
    this.quarantine = quarantine;
    this.repairs = repairs;
    this.leases = leases;
    this.notifications = notifications;
    for (OpenFile file : leases.getFiles().values()) {
      getOpenBlocks(file)
          .forEach(block -> updateOpenBlockIndexes(BlockRecord.getDefaultInstance(), block));
    }
  }

  public @Nullable BlockRecord findBlock(long blockId) {
    return records.get(Table.BLOCKS, Table.BLOCKS.createKey(blockId));
  }

  public @Nullable BlockRecord findBlockOfReplica(long storageId, long replicaId) {
    long blockId = replicas.findBlockId(storageId, replicaId);
    return blockId == 0 ? null : getBlock(blockId);
  }

  public BlockRecord getBlock(long blockId) {
    return records.getExisting(Table.BLOCKS, Table.BLOCKS.createKey(blockId));
  }

  public List<BlockRecord> listBlocks(long startBlockId, int limit) {
    return records
        .scan(
            Table.BLOCKS,
            Table.BLOCKS.createKey(startBlockId),
            Table.BLOCKS.createKey(Long.MAX_VALUE),
            limit)
        .stream()
        .map(RecordStore.Row::value)
        .toList();
  }

  public List<BlockRecord> getOpenBlocks(OpenFile file) {
    return file.getBlockIdsList().stream().map(this::getBlock).toList();
  }

  public List<Long> listOpenReplicaIds(long storageId) {
    return getOpenReplicaIds(storageId).stream().sorted().toList();
  }

  public ReplicaRecord createReplica(long storageId, ReplicaState state) {
    return ReplicaRecord.newBuilder()
        .setReplicaId(counters.issueReplicaId())
        .setStorageId(storageId)
        .setState(state)
        .build();
  }

  /** Adds a copy target on each node that has no usable replica. */
  public void addCopyTargets(BlockRecord.Builder block, List<Long> storageIds) {
    for (long storageId : storageIds) {
      if (Blocks.findUsableReplica(block.getReplicasList(), storageId) == null) {
        block.addReplicas(createReplica(storageId, REPLICA_COPY_TARGET));
      }
    }
  }

  public void addBlock(BlockRecord block) {
    counters.addBlockCount(1);
    storeBlock(BlockRecord.getDefaultInstance(), block);
  }

  /** Replicas that the new record lacks are queued for deletion. */
  public void updateBlock(BlockRecord block) {
    BlockRecord previous = getBlock(block.getBlockId());
    if (!previous.equals(block)) {
      storeBlock(previous, block);
    }
  }

  public void removeBlock(long blockId) {
    BlockRecord block = getBlock(blockId);
    updateIndexes(block, BlockRecord.getDefaultInstance());
    block.getConcatenatedFileIdsList().forEach(this::removeConcat);
    records.delete(Table.BLOCKS.createKey(blockId));
    counters.addBlockCount(-1);
  }

  /** Records that the bytes of {@code source} move to the end of {@code target}. */
  public void recordConcat(Inode source, Inode target) {
    if (!counters.getFeatureLevel().recordsConcats() || source.getSealedBlockCount() == 0) {
      return;
    }
    BlockRecord block = getBlock(source.getFirstBlockId());
    List<Long> fileIds = new ArrayList<>(block.getConcatenatedFileIdsList());
    if (fileIds.size() == Limits.MAX_CONCAT_DEPTH) {
      removeConcat(fileIds.remove(0));
    }
    fileIds.add(source.getFileId());
    updateBlock(
        block.toBuilder().clearConcatenatedFileIds().addAllConcatenatedFileIds(fileIds).build());
    records.put(
        Table.CONCATS,
        Table.CONCATS.createKey(source.getFileId()),
        ConcatRecord.newBuilder()
            .setTargetFileId(target.getFileId())
            .setOffset(target.getSealedLength())
            .setLength(source.getSealedLength())
            .build());
  }

  public @Nullable ConcatRecord findConcat(long sourceFileId) {
    return records.get(Table.CONCATS, Table.CONCATS.createKey(sourceFileId));
  }

  private void removeConcat(long sourceFileId) {
    records.delete(Table.CONCATS.createKey(sourceFileId));
  }

  private void storeBlock(BlockRecord previous, BlockRecord block) {
    records.put(Table.BLOCKS, Table.BLOCKS.createKey(block.getBlockId()), block);
    updateIndexes(previous, block);
  }

  private void updateIndexes(BlockRecord previous, BlockRecord block) {
    List<ReplicaRecord> previousReplicas = Blocks.listReferencedReplicas(previous);
    List<ReplicaRecord> currentReplicas = Blocks.listReferencedReplicas(block);
    for (ReplicaRecord replica : previousReplicas) {
      if (Blocks.findReplica(currentReplicas, replica.getReplicaId()) == null) {
        releaseReplica(previous, replica, /* blockRemoved= */ block.getBlockId() == 0);
      }
    }
    for (ReplicaRecord replica : currentReplicas) {
      ReplicaRecord previousReplica = Blocks.findReplica(previousReplicas, replica.getReplicaId());
      long sealedLength = getIndexedLength(block, replica);
      if (previousReplica == null) {
        replicas.addReplica(replica, block.getBlockId(), sealedLength);
      } else if (sealedLength != getIndexedLength(previous, previousReplica)) {
        replicas.updateReplica(replica, block.getBlockId(), sealedLength);
      }
    }
    updateOpenBlockIndexes(previous, block);
    if (getPriority(previous) != getPriority(block)) {
      if (previous.hasRepairPriority()) {
        repairs.removeBlock(previous.getRepairPriority(), previous.getBlockId());
      }
      if (block.hasRepairPriority()) {
        repairs.addBlock(block.getRepairPriority(), block.getBlockId());
        notifications.add(
            listener -> listener.onRepairQueued(block.getBlockId(), block.getRepairPriority()));
      }
    }
  }

  private long getIndexedLength(BlockRecord block, ReplicaRecord replica) {
    return block.getSealed()
            && replica.getState() == ReplicaState.REPLICA_VALID
            && counters.getFeatureLevel().indexesSealedLengths()
        ? block.getLength()
        : 0;
  }

  /**
   * The history that a restore discarded may have filled a block that is open here, even if its
   * pipeline is only pending, or kept a block that is removed here. Such replicas are quarantined,
   * so the restore can be undone.
   */
  private void releaseReplica(BlockRecord block, ReplicaRecord replica, boolean blockRemoved) {
    replicas.removeReplica(replica);
    if (replica.getDeclaredLost() && !block.getSealed()) {
      // It may be longer than the block. An inventory comparison quarantines it when it returns.
      return;
    }
    long floor = counters.getRestoreFloor();
    boolean replicaRestored = replica.getReplicaId() <= floor;
    // Copies may have replaced every replica that the discarded history knows.
    boolean contentRestored =
        counters.getFeatureLevel().quarantinesRestoredCopies()
            ? counters.isRestoredBlockId(block.getBlockId())
            : replicaRestored;
    if (replica.getAbsent()
        && block.getSealed()
        && contentRestored
        && counters.isRestoreReversible()
        && counters.getFeatureLevel().quarantinesOnlyPresentReplicas()) {
      // If its disk returns, an inventory comparison quarantines it.
      return;
    }
    // The discarded history may have sealed the block at this replica's length.
    boolean possiblyIntact =
        counters.getFeatureLevel().quarantinesRestoredCopies()
            && replicaRestored
            && replica.getState() == ReplicaState.REPLICA_INVALID
            && !replica.getAbsent();
    if ((replicaRestored && !block.getSealed())
        || ((possiblyIntact || (contentRestored && blockRemoved))
            && counters.isRestoreReversible())) {
      quarantine.addReplica(
          replica.getStorageId(),
          ReplicaReport.newBuilder()
              .setReplicaId(replica.getReplicaId())
              .setBlockId(block.getBlockId())
              .setLength(block.getLength())
              .build());
    } else {
      replicas.queueDeletion(replica.getStorageId(), replica.getReplicaId());
    }
  }

  private void updateOpenBlockIndexes(BlockRecord previous, BlockRecord block) {
    leases.updateReservation(previous, block);
    if (!previous.getSealed()) {
      for (ReplicaRecord replica : Blocks.listReferencedReplicas(previous)) {
        getOpenReplicaIds(replica.getStorageId()).remove(replica.getReplicaId());
      }
    }
    if (!block.getSealed()) {
      for (ReplicaRecord replica : Blocks.listReferencedReplicas(block)) {
        getOpenReplicaIds(replica.getStorageId()).add(replica.getReplicaId());
      }
    }
  }

  private Set<Long> getOpenReplicaIds(long storageId) {
    return openReplicaIds.computeIfAbsent(storageId, unused -> new HashSet<>());
  }

  private static int getPriority(BlockRecord block) {
    return block.hasRepairPriority() ? block.getRepairPriority() : NO_PRIORITY;
  }
}
