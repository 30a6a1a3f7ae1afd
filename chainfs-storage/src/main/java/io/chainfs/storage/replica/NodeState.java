package io.chainfs.storage.replica;

import io.chainfs.storage.journal.RecordHandler;

/** The durable state that concerns the whole node. */
record NodeState(String clusterId, long witnessedLogIndex, boolean journalLost) {
  static final int MAX_CLUSTER_ID_BYTES = 1024;

  void writeRecord(RecordHandler records) {
    records.setNodeState(clusterId, witnessedLogIndex, journalLost);
  }
}
