package io.chainfs.bench.chaos.fault;

/** The faults that the test injects. */
public enum FaultKind {
  KILL,
  TERMINATE,
  PAUSE,
  PARTITION,
  WIPE,
  ROLLBACK,
  CORRUPT,
  /** Kills or pauses all storage nodes but two. */
  OUTAGE,
  /** Kills and restarts all nodes. */
  RESTART_CLUSTER;

  boolean destroysData() {
    return this == WIPE || this == ROLLBACK || this == CORRUPT;
  }

  boolean targetsOneNode() {
    return this != OUTAGE && this != RESTART_CLUSTER;
  }
}
