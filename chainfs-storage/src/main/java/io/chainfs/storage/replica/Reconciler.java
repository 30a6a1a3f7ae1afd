package io.chainfs.storage.replica;

import io.chainfs.protocol.Shards;
import io.chainfs.storage.replica.ReplayedState.ReplayedReplica;
import io.chainfs.storage.replica.StoredReplica.Health;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeScan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares one shard's replayed state with the files at start, determines each replica's health,
 * and passes the result to the store.
 */
public final class Reconciler {
  public enum JournalState {
    CURRENT,
    /**
     * Complete, but another journal has used the data directories since. Only the metadata knows
     * which of its open replicas have received more bytes.
     */
    SUPERSEDED,
    /** Durable records are missing. */
    LOST
  }

  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

  private final ReplayedState state;
  private final List<VolumeScan> scans;
  private final Predicate<ReplicaFileName> inShard;
  private final Map<Long, Long> fileSizes = new HashMap<>();
  private final Set<Long> sealedReplicaIds = new HashSet<>();
  private final Set<Long> unavailableInstanceIds = new HashSet<>();

  public Reconciler(ReplayedState state, List<VolumeScan> scans, int shardIndex, int shardCount) {
    this.state = state;
    this.scans = scans;
    inShard = name -> Shards.getShardIndex(name.blockId(), shardCount) == shardIndex;
  }

  public void reconcileState(
      JournalState journalState, Set<Integer> segmentNumbers, List<VolumeScan> rolledBackScans) {
    for (VolumeScan scan : scans) {
      scan.getSealedFiles().stream()
          .filter(inShard)
          .forEach(
              name -> {
                state.finalizeReplica(name.instanceId());
                if (journalState != JournalState.CURRENT) {
                  sealedReplicaIds.add(name.replicaId());
                }
              });
    }
    for (VolumeScan scan : scans) {
      for (VolumeScan.OpenFile file : scan.getOpenFiles()) {
        if (inShard.test(file.name())) {
          assignOpenFile(scan, file, journalState);
        }
      }
    }
    for (ReplayedReplica replica : state.replicasByInstanceId.values()) {
      reconcileLoggedBytes(replica, journalState, segmentNumbers);
      reconcileFile(replica, rolledBackScans);
    }
  }

  /** {@code volumes} correspond to the scans. The store takes over the state's buffers. */
  public void restoreReplicas(ReplicaLifecycle replicas, List<Volume> volumes) {
    // The log's replicas come first, because they supersede files with the same replica ID.
    for (ReplayedReplica replica : state.replicasByInstanceId.values()) {
      Volume volume = replica.volume == null ? null : volumes.get(scans.indexOf(replica.volume));
      replicas.restoreReplica(replica, volume, getHealth(replica.name));
    }
    for (int index = 0; index < scans.size(); index++) {
      for (ReplicaFileName name : scans.get(index).getSealedFiles()) {
        if (inShard.test(name)) {
          replicas.restoreFile(
              name,
              volumes.get(index),
              getHealth(name),
              state.confirmedDeletionIds.contains(name.instanceId()));
        }
      }
      for (VolumeScan.OpenFile file : scans.get(index).getOpenFiles()) {
        if (inShard.test(file.name())
            && !state.replicasByInstanceId.containsKey(file.name().instanceId())) {
          replicas.removeStaleFile(file.name(), volumes.get(index));
        }
      }
    }
    state.replicasByInstanceId.clear();
  }

  private void assignOpenFile(
      VolumeScan scan, VolumeScan.OpenFile file, JournalState journalState) {
    long instanceId = file.name().instanceId();
    ReplayedReplica replica = state.replicasByInstanceId.get(instanceId);
    if (replica == null) {
      if (journalState == JournalState.CURRENT
          || state.deletedInstanceIds.contains(instanceId)
          || sealedReplicaIds.contains(file.name().replicaId())) {
        return;
      }
      // The file is kept, because the journal that describes it may return.
      state.createReplica(instanceId, file.name().replicaId(), file.name().blockId(), 0);
      replica = Objects.requireNonNull(state.replicasByInstanceId.get(instanceId));
      markDamaged(replica, "the journal has no record of it");
    }
    // A disk that was absent may have the beginning of a file that another disk has in full.
    if (file.size() > fileSizes.getOrDefault(instanceId, -1L)) {
      fileSizes.put(instanceId, file.size());
      replica.volume = scan;
    }
  }

  private void reconcileLoggedBytes(
      ReplayedReplica replica, JournalState journalState, Set<Integer> segmentNumbers) {
    replica.content.truncated |= state.mayBeTruncated(replica.name.instanceId());
    if (replica.lostEndOffset > replica.content.fileLength) {
      markDamaged(replica, "a log record is unreadable");
    }
    if (!segmentNumbers.containsAll(replica.content.extents.listSegmentNumbers())) {
      if (getHealth(replica.name) == Health.DAMAGED) {
        replica.content.discardDamagedSuffix(); // It was given up, and its segments were recycled.
      } else {
        markMissing(replica, "a log segment is missing");
      }
    }
    if (replica.content.buffer.getEnd() != replica.name.storedLength()) {
      // The seal was recorded before its last bytes, and so has never been acknowledged.
      replica.name = replica.name.toOpen();
    }
    if (journalState == JournalState.LOST && !replica.name.isSealed()) {
      markDamaged(replica, "log records are lost");
      // No verification may take the remainder for the whole.
      replica.content.discardDamagedSuffix();
    }
  }

  private void reconcileFile(ReplayedReplica replica, List<VolumeScan> rolledBackScans) {
    int fileLength = replica.content.fileLength;
    long size = fileSizes.getOrDefault(replica.name.instanceId(), 0L);
    replica.writeInterrupted = size > ReplicaFile.getPosition(fileLength);
    if (fileLength == 0) {
      return;
    }
    if (replica.volume == null) {
      markMissing(replica, "its file is missing");
    } else if (size < ReplicaFile.getPosition(fileLength)) {
      markDamaged(replica, "its file is shorter than fileLength=" + fileLength);
    } else if (rolledBackScans.contains(replica.volume)) {
      markUnavailable(replica, "its data directory has been rolled back");
    }
  }

  private Health getHealth(ReplicaFileName name) {
    if (state.damagedInstanceIds.contains(name.instanceId())) {
      return Health.DAMAGED;
    }
    return unavailableInstanceIds.contains(name.instanceId()) ? Health.UNAVAILABLE : Health.INTACT;
  }

  private void markMissing(ReplayedReplica replica, String reason) {
    replica.missing = true;
    markUnavailable(replica, reason);
  }

  private void markUnavailable(ReplayedReplica replica, String reason) {
    ReplicaFileName name = replica.name;
    unavailableInstanceIds.add(name.instanceId());
    LOG.warn(
        "replicaId={} of blockId={} is unavailable: {}", name.replicaId(), name.blockId(), reason);
  }

  private void markDamaged(ReplayedReplica replica, String reason) {
    ReplicaFileName name = replica.name;
    if (state.damagedInstanceIds.add(name.instanceId())) {
      LOG.warn(
          "replicaId={} of blockId={} is damaged: {}", name.replicaId(), name.blockId(), reason);
    }
  }
}
