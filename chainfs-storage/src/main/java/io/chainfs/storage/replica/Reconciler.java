package io.chainfs.storage.replica;

import io.chainfs.protocol.Shards;
import io.chainfs.storage.replica.ReplayedState.ReplayedReplica;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeScan;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares one shard's replayed state with the files at start, marks as damaged every replica that
 * is not provably complete, and passes the result to the store.
 */
final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  private final ReplayedState state;
  private final List<VolumeScan> scans;
  private final Predicate<ReplicaFileName> inShard;

  Reconciler(ReplayedState state, List<VolumeScan> scans, int shardIndex, int shardCount) {
    this.state = state;
    this.scans = scans;
    inShard = name -> Shards.getShardIndex(name.blockId(), shardCount) == shardIndex;
  }

  /**
   * @param recordsLost whether durable log records are missing from the state
   */
  void reconcileState(
      boolean recordsLost, Set<Integer> segmentNumbers, List<VolumeScan> rolledBackScans) {
    for (VolumeScan scan : scans) {
      scan.getSealedFiles().stream()
          .filter(inShard)
          .forEach(name -> state.finalizeReplica(name.instanceId()));
      for (VolumeScan.OpenFile file : scan.getOpenFiles()) {
        if (inShard.test(file.name())) {
          reconcileOpenFile(scan, file, recordsLost, rolledBackScans.contains(scan));
        }
      }
    }
    for (ReplayedReplica replica : state.replicasByInstanceId.values()) {
      if (!segmentNumbers.containsAll(replica.content.extents.listSegmentNumbers())) {
        markDamaged(replica, "a log segment is missing");
        replica.content.truncateToFile();
      }
      if (replica.content.buffer.getEnd() != replica.name.storedLength()) {
        // The seal was recorded before its last bytes, and so has never been acknowledged.
        replica.name = replica.name.toOpen();
      }
      if (replica.volume == null && replica.content.fileLength > 0) {
        markDamaged(replica, "its file is missing");
      } else if (recordsLost && !replica.name.isSealed()) {
        markDamaged(replica, "log records are lost");
      }
    }
  }

  /** {@code volumes} correspond to the scans. The store takes over the state's buffers. */
  void restoreReplicas(ShardStore store, List<Volume> volumes) {
    // The log's replicas come first, because they supersede files with the same replica ID.
    for (ReplayedReplica replica : state.replicasByInstanceId.values()) {
      Volume volume = replica.volume == null ? null : volumes.get(scans.indexOf(replica.volume));
      store.restoreReplica(
          replica, volume, state.damagedInstanceIds.contains(replica.name.instanceId()));
    }
    for (int index = 0; index < scans.size(); index++) {
      for (ReplicaFileName name : scans.get(index).getSealedFiles()) {
        if (inShard.test(name)) {
          store.restoreFile(
              name,
              volumes.get(index),
              state.damagedInstanceIds.contains(name.instanceId()),
              state.deletedInstanceIds.contains(name.instanceId()));
        }
      }
      for (VolumeScan.OpenFile file : scans.get(index).getOpenFiles()) {
        if (inShard.test(file.name())
            && !state.replicasByInstanceId.containsKey(file.name().instanceId())) {
          store.restoreFile(
              file.name(), volumes.get(index), /* damaged= */ false, /* deleted= */ true);
        }
      }
    }
    state.replicasByInstanceId.clear();
  }

  private void reconcileOpenFile(
      VolumeScan scan, VolumeScan.OpenFile file, boolean recordsLost, boolean rolledBack) {
    ReplicaFileName name = file.name();
    if (recordsLost && !state.deletedInstanceIds.contains(name.instanceId())) {
      state.createReplica(name.instanceId(), name.replicaId(), name.blockId(), 0);
    }
    ReplayedReplica replica = state.replicasByInstanceId.get(name.instanceId());
    if (replica == null) {
      return;
    }
    replica.volume = scan;
    int fileLength = replica.content.fileLength;
    replica.writeInterrupted = file.size() > ReplicaFile.getPosition(fileLength);
    if (file.size() < ReplicaFile.getPosition(fileLength)) {
      markDamaged(replica, "its file is shorter than fileLength=" + fileLength);
    } else if (rolledBack && fileLength > 0) {
      markDamaged(replica, "its data directory has been rolled back");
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
