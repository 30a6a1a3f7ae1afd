package io.chainfs.storage.log;

import java.util.List;

/**
 * The state records of the log and of checkpoints, one method each. An instance ID is random and
 * names one creation of a replica, so the records of a deleted replica never apply to a later one.
 */
public interface RecordHandler {
  /** See {@link #confirmDeletion}. */
  long DELETION_STAMP = -1;

  /** The sequence number that removes a volume from the node. */
  long REMOVED_VOLUME = -1;

  /** See {@link #removeVolume}. */
  long ALL_REMOVED_VOLUMES = 0;

  /** See {@link #setJournalId}. */
  int JOURNAL_ID_SHARD_INDEX = -1;

  /** See {@link #excludeRelease4}. Real volume IDs are positive. */
  List<Long> GUARD_VOLUME_IDS = List.of(-400L, -401L);

  void createReplica(long instanceId, long replicaId, long blockId, long stamp);

  void setStamp(long instanceId, long stamp);

  /**
   * Gives an open replica another ID and the stamp 0. Its file keeps its name until it is
   * finalized. Releases up to 0.4.0 cannot read this record, so it needs feature level 5.
   */
  void demoteReplica(long instanceId, long replicaId);

  /** Occurs only in checkpoints. See {@link ExtentIndex}. */
  void addExtent(long instanceId, long lastAddress, int endOffset);

  /**
   * The replica file is durable up to {@code fileLength}.
   *
   * @param checksums those of the last chunks before {@code fileLength} that neither the file nor
   *     an earlier record holds
   */
  void setFileLength(long instanceId, int fileLength, int[] checksums);

  /** Takes effect once the replica has {@code storedLength} durable bytes. */
  void sealReplica(long instanceId, int length, int storedLength);

  /** The sealed file is complete and durable, so earlier records are obsolete. */
  void finalizeReplica(long instanceId);

  void markDamaged(long instanceId);

  /**
   * Records that a damaged replica has not been truncated. The encoding is a damage record for the
   * complement of {@code instanceId}, which earlier releases ignore and omit from checkpoints.
   */
  default void markLengthIntact(long instanceId) {
    markDamaged(~instanceId);
  }

  void deleteReplica(long instanceId);

  /**
   * Records that the metadata has deleted the replica. Releases up to 0.3.0 ignore the second
   * record, and wrote the first also for a stale file, so that alone deletes no sealed file.
   */
  default void confirmDeletion(long instanceId) {
    deleteReplica(instanceId);
    setStamp(instanceId, DELETION_STAMP);
  }

  void setNodeState(
      String clusterId, long witnessedLogIndex, long witnessedLogTerm, boolean journalLost);

  /** The marker of a data directory durably holds {@code sequence}. */
  void setVolumeSequence(long volumeId, long sequence);

  /** Without the second record, release 0.4.0 would let the volume return unnoticed. */
  default void removeVolume(long volumeId) {
    setVolumeSequence(volumeId, REMOVED_VOLUME);
    setVolumeSequence(ALL_REMOVED_VOLUMES, REMOVED_VOLUME);
  }

  /**
   * Makes release 0.4.0 refuse the journal, which it would erase at its first demotion. That
   * release reads only up to the demotion here, and so misses two volumes, which is more than the
   * journal's own directory could replace. Later releases read on, so the records have no effect.
   */
  default void excludeRelease4() {
    GUARD_VOLUME_IDS.forEach(volumeId -> setVolumeSequence(volumeId, 0));
    demoteReplica(0, 0);
    GUARD_VOLUME_IDS.forEach(volumeId -> setVolumeSequence(volumeId, REMOVED_VOLUME));
  }

  /** The log of another shard was durable up to {@code sequence}. */
  void setShardSequence(int shardIndex, long sequence);

  /** Records the journal's random ID, in a form that release 0.4.0 ignores. */
  default void setJournalId(long journalId) {
    setShardSequence(JOURNAL_ID_SHARD_INDEX, journalId);
  }
}
