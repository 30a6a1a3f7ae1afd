package io.chainfs.storage.replica;

import io.chainfs.protocol.Shards;
import io.chainfs.storage.log.ReplayHandler;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.VolumeScan;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state that one shard's checkpoint and log describe. One thread uses it at a time. */
public final class ReplayedState implements ReplayHandler {
  /** A replica that is not finalized. Its buffer has the bytes that must be logged again. */
  static final class ReplayedReplica {
    final ReplicaContent content;
    ReplicaFileName name;

    /** The data directory that has its file, if one was found. */
    @Nullable VolumeScan volume;

    /**
     * The file has bytes beyond its recorded length, which count twice until they are rewritten.
     */
    boolean writeInterrupted;

    /** Its file or one of its log segments was not found. */
    boolean missing;

    /** The end of its last unreadable record, which is harmless if the file has those bytes. */
    int lostEndOffset;

    private ReplayedReplica(ReplicaFileName name, ReplicaContent content) {
      this.name = name;
      this.content = content;
    }
  }

  final Map<Long, ReplayedReplica> replicasByInstanceId = new LinkedHashMap<>();
  private final Map<Long, Long> volumeSequences = new LinkedHashMap<>();
  private final Map<Integer, Long> shardSequences = new HashMap<>();
  final Set<Long> damagedInstanceIds = new HashSet<>();
  final Set<Long> deletedInstanceIds = new HashSet<>();
  final Set<Long> confirmedDeletionIds = new HashSet<>();
  private NodeState nodeState = new NodeState("", 0, 0, false);

  private final ByteBufAllocator allocator;

  public ReplayedState(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  public NodeState getNodeState() {
    return nodeState;
  }

  /** Returns the recorded sequence number of each marker, by volume ID. */
  public Map<Long, Long> getVolumeSequences() {
    return volumeSequences;
  }

  /** Returns 0 if the journal is new or lost, or was last opened by release 0.4.0 or earlier. */
  public long getJournalId() {
    return getShardSequence(JOURNAL_ID_SHARD_INDEX);
  }

  /** Returns 0 for a shard without a record. */
  public long getShardSequence(int shardIndex) {
    return shardSequences.getOrDefault(shardIndex, 0L);
  }

  @Override
  public void createReplica(long instanceId, long replicaId, long blockId, long stamp) {
    ReplicaFileName name = ReplicaFileName.createOpen(replicaId, blockId, instanceId);
    replicasByInstanceId.putIfAbsent(
        instanceId, new ReplayedReplica(name, new ReplicaContent(allocator, stamp)));
  }

  @Override
  public void setStamp(long instanceId, long stamp) {
    if (stamp == DELETION_STAMP && deletedInstanceIds.contains(instanceId)) {
      confirmedDeletionIds.add(instanceId);
    }
    updateContent(instanceId, content -> content.stamp = stamp);
  }

  @Override
  public void demoteReplica(long instanceId, long replicaId) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica != null) {
      replica.name = replica.name.withReplicaId(replicaId);
      replica.content.stamp = 0;
    }
  }

  @Override
  public void appendBytes(
      long instanceId, int blockOffset, ByteBuf data, long address, boolean startsExtent) {
    updateContent(
        instanceId,
        content -> {
          // Only a version 1 journal repeats bytes that its checkpoint has.
          int overlapBytes = content.buffer.getEnd() - blockOffset;
          if (overlapBytes < 0 && address != NO_ADDRESS) {
            // A record is lost. Reads of its extent fail, and the other chunks stay readable.
            markDamaged(instanceId);
            addRecord(content, address, blockOffset, true);
            addRecord(content, address, blockOffset + data.readableBytes(), true);
          } else if (overlapBytes < 0) {
            markDamaged(instanceId);
            content.discardDamagedSuffix();
          } else if (address != NO_ADDRESS) {
            addRecord(content, address, blockOffset + data.readableBytes(), startsExtent);
          } else if (overlapBytes < data.readableBytes()) {
            content.buffer.appendCopy(data, overlapBytes, data.readableBytes() - overlapBytes);
          }
        });
  }

  @Override
  public boolean markRecordDamaged(long instanceId, int blockOffset, int length) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica == null) {
      return false;
    }
    // An append starts at the end of the replica. A merged record and a relocation end there.
    int end = replica.content.buffer.getEnd();
    if (blockOffset != end && blockOffset + length != end) {
      return false;
    }
    if (!mayBeTruncated(instanceId)) {
      markLengthIntact(instanceId);
    }
    markDamaged(instanceId);
    return true;
  }

  @Override
  public void appendLostBytes(long instanceId, int endOffset, long address) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica != null) {
      replica.lostEndOffset = Math.max(replica.lostEndOffset, endOffset);
      // A new extent keeps the earlier records readable. A merged record adds no bytes.
      if (endOffset > replica.content.buffer.getEnd()) {
        addRecord(replica.content, address, endOffset, true);
      }
    }
  }

  @Override
  public void addExtent(long instanceId, long lastAddress, int endOffset) {
    updateContent(instanceId, content -> addRecord(content, lastAddress, endOffset, true));
  }

  private static void addRecord(
      ReplicaContent content, long address, int endOffset, boolean startsExtent) {
    content.extents.addRecord(address, endOffset, startsExtent);
    content.recordedLength = endOffset;
    content.buffer.reset(endOffset);
  }

  @Override
  public void discardLoggedBytes(long instanceId) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica != null) {
      replica.content.truncateToFile();
      replica.lostEndOffset = 0;
    }
  }

  @Override
  public Set<Integer> listReferencedSegments() {
    Set<Integer> numbers = new HashSet<>();
    replicasByInstanceId
        .values()
        .forEach(replica -> numbers.addAll(replica.content.extents.listSegmentNumbers()));
    return numbers;
  }

  @Override
  public void setFileLength(long instanceId, int fileLength, int[] checksums) {
    updateContent(
        instanceId,
        content -> {
          content.pendingChecksums =
              ReplicaFile.concatenateChecksums(
                  content.pendingChecksums,
                  checksums,
                  ReplicaFile.countPendingChecksums(fileLength));
          content.fileLength = fileLength;
          content.recordedLength = Math.max(content.recordedLength, fileLength);
          content.extents.removeFirstExtents(content.extents.countExtentsBefore(fileLength));
          content.buffer.discardBefore(fileLength);
        });
  }

  @Override
  public void sealReplica(long instanceId, int length, int storedLength) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica != null) {
      replica.name = replica.name.toSealed(length, storedLength);
    }
  }

  @Override
  public void finalizeReplica(long instanceId) {
    discardLoggedBytes(instanceId);
    replicasByInstanceId.remove(instanceId);
  }

  @Override
  public void markDamaged(long instanceId) {
    damagedInstanceIds.add(instanceId);
  }

  /** Returns whether damage is recorded without {@link #markLengthIntact}. */
  boolean mayBeTruncated(long instanceId) {
    return damagedInstanceIds.contains(instanceId) && !damagedInstanceIds.contains(~instanceId);
  }

  @Override
  public void deleteReplica(long instanceId) {
    finalizeReplica(instanceId);
    damagedInstanceIds.remove(instanceId);
    deletedInstanceIds.add(instanceId);
  }

  @Override
  public void setNodeState(
      String clusterId, long witnessedLogIndex, long witnessedLogTerm, boolean journalLost) {
    nodeState = new NodeState(clusterId, witnessedLogIndex, witnessedLogTerm, journalLost);
  }

  @Override
  public void setVolumeSequence(long volumeId, long sequence) {
    if (sequence == REMOVED_VOLUME) {
      volumeSequences.remove(volumeId);
    } else {
      volumeSequences.put(volumeId, sequence);
    }
  }

  @Override
  public void setShardSequence(int shardIndex, long sequence) {
    shardSequences.put(shardIndex, sequence);
  }

  /** Takes this shard's part of the single journal of format version 1. */
  public void takeReplicas(ReplayedState source, int shardIndex, int shardCount) {
    source.replicasByInstanceId.forEach(
        (instanceId, replica) -> {
          if (Shards.getShardIndex(replica.name.blockId(), shardCount) == shardIndex) {
            replicasByInstanceId.put(instanceId, replica);
          }
        });
    source.replicasByInstanceId.keySet().removeAll(replicasByInstanceId.keySet());
    damagedInstanceIds.addAll(source.damagedInstanceIds);
    deletedInstanceIds.addAll(source.deletedInstanceIds);
  }

  public void releaseBuffers() {
    replicasByInstanceId.values().forEach(replica -> replica.content.truncateToFile());
  }

  private void updateContent(long instanceId, Consumer<ReplicaContent> update) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica != null) {
      update.accept(replica.content);
    }
  }
}
