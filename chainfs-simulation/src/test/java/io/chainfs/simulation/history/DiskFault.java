package io.chainfs.simulation.history;

/** The disk faults that justify an error or the exit of a storage node. */
public enum DiskFault {
  NO_SPACE,
  FAILED_DISK,
  /** Prevents a start, but stops no running node. */
  UNMOUNTED,
  /** Fails one later sync. */
  FAILED_SYNC,
  /** Missing, outdated or corrupt files, which the node finds at its next start. */
  DAMAGED_STORE,
  /** Another process runs on a copy of the disks. */
  COPIED_STORE
}
