package io.chainfs.client;

/** Selects the length that a status reports for an open file. A closed file's length is exact. */
public enum LengthMode {
  /**
   * At least every flushed byte. Needs a member of each open block's chain. In a listing without
   * one, {@link FileStatus#lengthIsLowerBound} is set; see {@link ChainFsClient#resolveLength}.
   */
  FLUSHED,
  /** Only the sealed blocks. Needs no storage node. */
  SEALED
}
