package io.chainfs.storage.journal;

import io.netty.buffer.ByteBuf;

/**
 * The records of the journal and of checkpoints, one method each. An instance ID is random and
 * names one creation of a replica, so the records of a deleted replica never apply to a later one.
 */
public interface RecordHandler {
  void createReplica(long instanceId, long replicaId, long blockId, long stamp);

  void setStamp(long instanceId, long stamp);

  /** {@code data} is valid only during the call. */
  void appendBytes(long instanceId, int offset, ByteBuf data, int index, int length);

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

  void deleteReplica(long instanceId);

  void setNodeState(String clusterId, long witnessedLogIndex, boolean journalLost);

  /** The marker of a data directory durably holds {@code sequence}. */
  void setVolumeSequence(long volumeId, long sequence);
}
