package io.chainfs.storage.replica;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.replica.ReplayedState.ReplayedReplica;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the replayed state with the data directories at start, and marks as damaged every
 * replica that is not provably complete.
 */
final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  private final ReplayedState state;
  private final List<VolumeScan> volumes;

  Reconciler(ReplayedState state, List<VolumeScan> volumes) {
    this.state = state;
    this.volumes = volumes;
  }

  /**
   * Returns the storage ID on which all directories agree, or 0 if none is formatted.
   *
   * @param journalStorageId 0 if there is no readable checkpoint
   */
  long resolveStorageId(long journalStorageId, String journalDirectory) throws ChainFsException {
    long storageId = journalStorageId;
    String source = "journal directory " + journalDirectory;
    for (VolumeScan volume : volumes) {
      long markerStorageId = volume.getMarker().storageId();
      String description = "data directory " + volume.getDisk().getName();
      if (storageId == 0) {
        storageId = markerStorageId;
        source = description;
      } else if (volume.hasMarker() && markerStorageId != storageId) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT,
            "%s has storageId=%d, but %s has storageId=%d; they belong to different storage nodes"
                .formatted(description, markerStorageId, source, storageId));
      }
    }
    for (VolumeScan volume : volumes) {
      if (storageId == 0 && !volume.getSealedFiles().isEmpty()) {
        throw new ChainFsException(
            ErrorCode.DISK_FAILED,
            ("data directory %s has replica files, but no directory has a readable storage ID;"
                    + " empty it to format the node")
                .formatted(volume.getDisk().getName()));
      }
    }
    return storageId;
  }

  /**
   * @param recordsLost whether durable journal records are missing from the state
   */
  void reconcileState(boolean recordsLost) {
    for (ReplayedReplica replica : state.replicasByInstanceId.values()) {
      if (replica.buffer.getLength() != replica.name.storedLength()) {
        // The seal was recorded before its last bytes, and so has never been acknowledged.
        replica.name = replica.name.toOpen();
      }
    }
    for (VolumeScan volume : volumes) {
      volume.getSealedFiles().forEach(name -> state.finalizeReplica(name.instanceId()));
      reconcileOpenFiles(volume, recordsLost);
      mergeMarker(volume.getMarker(), recordsLost);
    }
    for (ReplayedReplica replica : state.replicasByInstanceId.values()) {
      if (replica.volume == null && replica.buffer.getFileLength() > 0) {
        markDamaged(replica, "its file is missing");
      } else if (recordsLost && !replica.name.isSealed()) {
        markDamaged(replica, "journal records are lost");
      }
    }
    resetVolumeSequences();
  }

  private void reconcileOpenFiles(VolumeScan volume, boolean recordsLost) {
    VolumeMarker marker = volume.getMarker();
    long recordedSequence = state.volumeSequences.getOrDefault(marker.volumeId(), 0L);
    boolean rolledBack = marker.sequence() < recordedSequence;
    if (rolledBack) {
      LOG.warn(
          "Data directory {} has been rolled back: sequence={}, expected at least {}",
          volume.getDisk().getName(),
          marker.sequence(),
          recordedSequence);
    }
    for (VolumeScan.OpenFile file : volume.getOpenFiles()) {
      ReplicaFileName name = file.name();
      if (recordsLost && !state.deletedInstanceIds.contains(name.instanceId())) {
        state.createReplica(name.instanceId(), name.replicaId(), name.blockId(), 0);
      }
      ReplayedReplica replica = state.replicasByInstanceId.get(name.instanceId());
      if (replica == null) {
        continue;
      }
      replica.volume = volume;
      int fileLength = replica.buffer.getFileLength();
      if (file.size() < ReplicaFile.getPosition(fileLength)) {
        markDamaged(replica, "its file is shorter than fileLength=" + fileLength);
      } else if (rolledBack && fileLength > 0) {
        markDamaged(replica, "its data directory has been rolled back");
      }
    }
  }

  private void mergeMarker(VolumeMarker marker, boolean recordsLost) {
    NodeState node = state.nodeState;
    state.setNodeState(
        node.clusterId().isEmpty() ? marker.clusterId() : node.clusterId(),
        Math.max(node.witnessedLogIndex(), marker.witnessedLogIndex()),
        node.journalLost() || recordsLost);
  }

  private void resetVolumeSequences() {
    volumes.forEach(volume -> state.volumeSequences.remove(volume.getMarker().volumeId()));
    for (long volumeId : state.volumeSequences.keySet()) {
      LOG.warn("The data directory with volumeId={} has been emptied or removed", volumeId);
    }
    state.volumeSequences.clear();
    for (VolumeScan volume : volumes) {
      if (volume.hasMarker()) {
        state.setVolumeSequence(volume.getMarker().volumeId(), volume.getMarker().sequence());
      }
    }
  }

  private void markDamaged(ReplayedReplica replica, String reason) {
    ReplicaFileName name = replica.name;
    if (state.damagedInstanceIds.add(name.instanceId())) {
      LOG.warn(
          "replicaId={} of blockId={} is damaged: {}", name.replicaId(), name.blockId(), reason);
    }
  }
}
