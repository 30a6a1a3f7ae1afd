package io.chainfs.storage.replica;

import io.chainfs.storage.log.RecordHandler;

/** The durable state that concerns the whole node. */
public record NodeState(
    String clusterId, long witnessedLogIndex, long witnessedLogTerm, boolean journalLost) {
  public static final int MAX_CLUSTER_ID_BYTES = 1024;

  /** Keeps the highest index, with its term. */
  public NodeState withWitnessedEntry(long logIndex, long logTerm) {
    boolean later =
        logIndex > witnessedLogIndex
            || (logIndex == witnessedLogIndex && logTerm > witnessedLogTerm);
    return later ? new NodeState(clusterId, logIndex, logTerm, journalLost) : this;
  }

  public NodeState withRegistration(String newClusterId, boolean newJournalLost) {
    return new NodeState(newClusterId, witnessedLogIndex, witnessedLogTerm, newJournalLost);
  }

  public void writeRecord(RecordHandler records) {
    records.setNodeState(clusterId, witnessedLogIndex, witnessedLogTerm, journalLost);
  }
}
