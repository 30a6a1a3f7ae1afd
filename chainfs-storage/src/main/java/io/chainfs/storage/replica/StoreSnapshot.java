package io.chainfs.storage.replica;

import io.chainfs.storage.journal.RecordHandler;
import java.util.List;
import java.util.Map;

/**
 * The content of a checkpoint.
 *
 * @param volumeSequences the marker sequence of each data directory, by volume ID
 * @param deletedInstanceIds deleted replicas whose files may still exist
 */
record StoreSnapshot(
    NodeState nodeState,
    Map<Long, Long> volumeSequences,
    List<ReplicaSnapshot> replicas,
    List<Long> damagedInstanceIds,
    List<Long> deletedInstanceIds) {

  void writeRecords(RecordHandler records) {
    nodeState.writeRecord(records);
    volumeSequences.forEach(records::setVolumeSequence);
    replicas.forEach(replica -> replica.writeRecords(records));
    damagedInstanceIds.forEach(records::markDamaged);
    deletedInstanceIds.forEach(records::deleteReplica);
  }

  void release() {
    replicas.forEach(ReplicaSnapshot::release);
  }
}
