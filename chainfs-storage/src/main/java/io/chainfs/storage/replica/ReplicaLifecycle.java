package io.chainfs.storage.replica;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.cache.PagePool;
import io.chainfs.storage.log.CheckpointHeader;
import io.chainfs.storage.log.RecordHandler;
import io.chainfs.storage.log.SegmentedLog;
import io.chainfs.storage.replica.StoredReplica.Health;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeSet;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates, restores and deletes the replicas of one shard, and describes them in checkpoints. */
public final class ReplicaLifecycle {
  private final EventLoop loop;
  private final ByteBufAllocator allocator;
  private final long storageId;
  private final int shardCount;
  private final StoredReplica.Owner owner;
  private final SegmentedLog log;
  private final VolumeSet volumes;
  private final ReplicaIndex index;
  private final UnfinalizedReplicas unfinalized;
  private final PagePool pages;
  private final UnavailableReplicas unavailableReplicas;
  private final CompletableFuture<Void> directoriesAccepted;

  public ReplicaLifecycle(
      EventLoop loop,
      ByteBufAllocator allocator,
      CheckpointHeader origin,
      StoredReplica.Owner owner,
      SegmentedLog log,
      VolumeSet volumes,
      ReplicaIndex index,
      UnfinalizedReplicas unfinalized,
      PagePool pages,
      UnavailableReplicas unavailableReplicas,
      CompletableFuture<Void> directoriesAccepted) {
    this.loop = loop;
    this.allocator = allocator;
    this.owner = owner;
    this.log = log;
    this.volumes = volumes;
    this.index = index;
    this.unfinalized = unfinalized;
    this.pages = pages;
    this.unavailableReplicas = unavailableReplicas;
    this.directoriesAccepted = directoriesAccepted;
    storageId = origin.storageId();
    shardCount = origin.shardCount();
  }

  public Replica createReplica(long replicaId, long blockId, long stamp) throws ChainFsException {
    if (unfinalized.isOpenReplicaLimitReached()) {
      throw new ChainFsException(
          ErrorCode.NO_SPACE,
          "a shard of storageId=%d has %d open replicas, the limit for its storage.cache.size"
              .formatted(storageId, unfinalized.countOpenReplicas()));
    }
    VolumePartition partition =
        index
            .choosePartition(0)
            .orElseThrow(
                () ->
                    new ChainFsException(
                        ErrorCode.NO_SPACE,
                        "all data directories of storageId=%d are full or blocked"
                            .formatted(storageId)));
    ReplicaFileName name =
        ReplicaFileName.createOpen(replicaId, blockId, loop.getRandom().nextLong());
    StoredReplica replica = new StoredReplica(owner, partition, name, Health.INTACT);
    if (index.get(replicaId) != null) {
      throw replica.createError(ErrorCode.INVALID_ARGUMENT, "already exists");
    }
    if (Shards.getShardIndex(blockId, shardCount) != log.getLayout().shardIndex()) {
      throw replica.createError(ErrorCode.INVALID_ARGUMENT, "belongs to another shard");
    }
    createWriter(replica, new ReplicaContent(allocator, stamp), false).recordCreation();
    replica.addToPartition();
    return replica;
  }

  private ReplicaWriter createWriter(
      StoredReplica replica, ReplicaContent content, boolean hasFile) {
    content.buffer.attachPool(pages);
    ReplicaWriter writer = new ReplicaWriter(loop, log, unfinalized, replica, content, hasFile);
    replica.setWriter(writer);
    unfinalized.add(writer);
    return writer;
  }

  /**
   * Adds a replica from the log, and logs again the bytes that have no durable address.
   *
   * @param volume null if it has no file
   */
  void restoreReplica(
      ReplayedState.ReplayedReplica replayed, @Nullable Volume volume, Health health) {
    ReplicaContent content = replayed.content;
    VolumePartition partition =
        volume != null
            ? index.getPartition(volume)
            : index
                .choosePartition(0)
                .orElseGet(
                    () ->
                        index.getPartition(
                            volumes.listVolumes().stream()
                                .min(Comparator.comparing(Volume::isFailed))
                                .orElseThrow()));
    log.retainExtents(content.extents);
    ReplicaWriter writer =
        createWriter(
            new StoredReplica(owner, partition, replayed.name, health),
            content,
            volume != null || content.fileLength > 0);
    if (addRestoredReplica(writer.getReplica(), false)) {
      if (replayed.missing) {
        unavailableReplicas.markMissingAtStart(writer.getReplica());
      }
      writer.sync();
      writer.updateState();
      writer.requestRewrite(replayed.writeInterrupted ? content.recordedLength : 0);
    }
  }

  /** Adds a finalized replica, or repeats its deletion. A second file of a replica stays unused. */
  void restoreFile(ReplicaFileName name, Volume volume, Health health, boolean deleted) {
    if (deleted || index.get(name.replicaId()) == null) {
      addRestoredReplica(
          new StoredReplica(owner, index.getPartition(volume), name, health), deleted);
    }
  }

  /** Writes no record, because the instance may be sealed in another directory. */
  void removeStaleFile(ReplicaFileName openName, Volume volume) {
    VolumePartition partition = index.getPartition(volume);
    StoredReplica staleReplica = new StoredReplica(owner, partition, openName, Health.INTACT);
    directoriesAccepted.thenRun(() -> partition.getDeletionQueue().add(staleReplica));
  }

  private boolean addRestoredReplica(StoredReplica replica, boolean deleted) {
    if (deleted || index.get(replica.getReplicaId()) != null) {
      discardReplica(replica);
      return false;
    }
    replica.addToPartition();
    if (replica.getHealth() != Health.INTACT) {
      unavailableReplicas.addAtStart(replica);
    }
    return true;
  }

  public void deleteReplica(long replicaId) {
    StoredReplica replica = index.get(replicaId);
    if (replica != null) {
      replica.removeFromPartition();
      unavailableReplicas.remove(replica);
      discardReplica(replica);
    }
  }

  private void discardReplica(StoredReplica replica) {
    log.getEncoder().confirmDeletion(replica.getName().instanceId());
    ReplicaWriter writer = replica.getWriter();
    VolumePartition partition = replica.getPartition();
    if ((writer == null || !writer.canMove())
        && volumes.listVolumes().contains(partition.getVolume())) {
      partition.getDeletionQueue().add(replica);
    }
    if (writer != null) {
      unfinalized.remove(writer);
    }
    replica.markDeleted();
  }

  /** Deletions and damage come first, so that no prefix of a corrupt checkpoint lacks them. */
  public List<Consumer<RecordHandler>> writeRecords(RecordHandler records) {
    for (Volume volume : volumes.listVolumes()) {
      index.getPartition(volume).getDeletionQueue().getReplicas().stream()
          .filter(StoredReplica::isDeleted)
          .forEach(replica -> records.confirmDeletion(replica.getName().instanceId()));
    }
    unavailableReplicas.writeRecords(records);
    return unfinalized.getWriters().stream()
        .map(writer -> writer.getContent().captureRecords(writer.getReplica().getName()))
        .toList();
  }
}
