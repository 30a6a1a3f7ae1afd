package io.chainfs.storage.replica;

import io.chainfs.storage.journal.RecordHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state that the checkpoint and the journal describe. One thread uses it at a time. */
final class ReplayedState implements RecordHandler {
  /** A replica that is not finalized. */
  static final class ReplayedReplica {
    final ReplicaBuffer buffer;
    ReplicaFileName name;
    long stamp;

    /** The data directory that has its file, if one was found. */
    @Nullable VolumeScan volume;

    private ReplayedReplica(ReplicaFileName name, long stamp, ReplicaBuffer buffer) {
      this.name = name;
      this.stamp = stamp;
      this.buffer = buffer;
    }
  }

  final Map<Long, ReplayedReplica> replicasByInstanceId = new LinkedHashMap<>();
  final Map<Long, Long> volumeSequences = new LinkedHashMap<>();
  final Set<Long> damagedInstanceIds = new LinkedHashSet<>();
  final Set<Long> deletedInstanceIds = new LinkedHashSet<>();
  NodeState nodeState = new NodeState("", 0, false);

  private final ByteBufAllocator allocator;

  ReplayedState(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  @Override
  public void createReplica(long instanceId, long replicaId, long blockId, long stamp) {
    ReplicaFileName name = ReplicaFileName.createOpen(replicaId, blockId, instanceId);
    replicasByInstanceId.putIfAbsent(
        instanceId, new ReplayedReplica(name, stamp, new ReplicaBuffer(allocator)));
  }

  @Override
  public void setStamp(long instanceId, long stamp) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica != null) {
      replica.stamp = stamp;
    }
  }

  @Override
  public void appendBytes(long instanceId, int offset, ByteBuf data, int index, int length) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica == null) {
      return;
    }
    int overlapBytes = replica.buffer.getLength() - offset;
    if (overlapBytes < 0) {
      markDamaged(instanceId);
    } else if (overlapBytes < length) {
      replica.buffer.appendCopy(data, index + overlapBytes, length - overlapBytes);
    }
  }

  @Override
  public void setFileLength(long instanceId, int fileLength, int[] checksums) {
    ReplayedReplica replica = replicasByInstanceId.get(instanceId);
    if (replica != null) {
      int count = ReplicaFile.countPendingChecksums(fileLength);
      int[] known = replica.buffer.getPendingChecksums();
      replica.buffer.advanceFileLength(
          fileLength, ReplicaFile.concatenateChecksums(known, checksums, count));
    }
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
    ReplayedReplica replica = replicasByInstanceId.remove(instanceId);
    if (replica != null) {
      replica.buffer.release();
    }
  }

  @Override
  public void markDamaged(long instanceId) {
    damagedInstanceIds.add(instanceId);
  }

  @Override
  public void deleteReplica(long instanceId) {
    finalizeReplica(instanceId);
    damagedInstanceIds.remove(instanceId);
    deletedInstanceIds.add(instanceId);
  }

  @Override
  public void setNodeState(String clusterId, long witnessedLogIndex, boolean journalLost) {
    nodeState = new NodeState(clusterId, witnessedLogIndex, journalLost);
  }

  @Override
  public void setVolumeSequence(long volumeId, long sequence) {
    volumeSequences.put(volumeId, sequence);
  }

  /** Captures the state with every buffered byte, so that the journal may be overwritten. */
  StoreSnapshot takeSnapshot() {
    List<ReplicaSnapshot> replicas =
        replicasByInstanceId.values().stream()
            .map(
                replica ->
                    new ReplicaSnapshot(
                        replica.name, replica.stamp, replica.buffer, replica.buffer.getLength()))
            .toList();
    return new StoreSnapshot(
        nodeState,
        volumeSequences,
        replicas,
        List.copyOf(damagedInstanceIds),
        List.copyOf(deletedInstanceIds));
  }

  void releaseBuffers() {
    replicasByInstanceId.values().forEach(replica -> replica.buffer.release());
  }
}
