package io.chainfs.client;

/** Selects the length that a status reports for an open file. A closed file's length is exact. */
public enum LengthMode {
  /**
   * At least every flushed byte. Needs read permission and a member of each open block's chain.
   * Without permission, or in a listing without a member, {@link FileStatus#lengthIsLowerBound} is
   * set.
   */
  FLUSHED,
  /** Only the sealed blocks. Needs no storage node. */
  SEALED
}
