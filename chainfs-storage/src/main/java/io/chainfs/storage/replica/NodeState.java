package io.chainfs.storage.replica;

import io.chainfs.storage.log.RecordHandler;

/** The durable state that concerns the whole node. */
record NodeState(
    String clusterId, long witnessedLogIndex, long witnessedLogTerm, boolean journalLost) {
  static final int MAX_CLUSTER_ID_BYTES = 1024;

  /** Keeps the highest index, with its term. */
  NodeState withWitnessedEntry(long logIndex, long logTerm) {
    boolean later =
        logIndex > witnessedLogIndex
            || (logIndex == witnessedLogIndex && logTerm > witnessedLogTerm);
    return later ? new NodeState(clusterId, logIndex, logTerm, journalLost) : this;
  }

  NodeState withRegistration(String newClusterId, boolean newJournalLost) {
    return new NodeState(newClusterId, witnessedLogIndex, witnessedLogTerm, newJournalLost);
  }

  void writeRecord(RecordHandler records) {
    records.setNodeState(clusterId, witnessedLogIndex, witnessedLogTerm, journalLost);
  }
}
