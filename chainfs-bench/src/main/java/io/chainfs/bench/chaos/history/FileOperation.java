package io.chainfs.bench.chaos.history;

/** The calls on data files. */
public enum FileOperation {
  CREATE,
  APPEND,
  RECOVER_LEASE,
  GET_STATUS,
  READ,
  FOLLOW,
  /** Locates the blocks, and asks present and former members of open blocks for their lengths. */
  AUDIT_REPLICAS,
  DELETE
}
