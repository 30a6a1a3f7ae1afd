package io.chainfs.storage.replica;

import io.chainfs.storage.journal.RecordHandler;

/** The checkpointed state of a replica that is not finalized. An I/O thread may encode it. */
final class ReplicaSnapshot {
  private final ReplicaFileName name;
  private final long stamp;
  private final int[] pendingChecksums;
  private final RetainedRange bytes;

  /** Retains the buffered bytes before block offset {@code end}. */
  ReplicaSnapshot(ReplicaFileName name, long stamp, ReplicaBuffer buffer, int end) {
    this.name = name;
    this.stamp = stamp;
    pendingChecksums = buffer.getPendingChecksums();
    bytes = buffer.retainRange(buffer.getFileLength(), end);
  }

  void writeRecords(RecordHandler records) {
    long instanceId = name.instanceId();
    records.createReplica(instanceId, name.replicaId(), name.blockId(), stamp);
    records.setFileLength(instanceId, bytes.getStart(), pendingChecksums);
    bytes.writeRecords(instanceId, records);
    if (name.isSealed()) {
      records.sealReplica(instanceId, name.length(), name.storedLength());
    }
  }

  void release() {
    bytes.release();
  }
}
