package io.chainfs.protocol;

/**
 * The two ranges of block IDs. A counter issues the lower one. The upper one has the replacements
 * of the blocks that were open in a restore. A replacement's ID depends only on the original's, so
 * any later restore finds its replicas, wherever repair has moved them.
 */
public final class BlockIds {
  private static final long REPLACEMENT_BIT = 1L << 62;

  private BlockIds() {}

  /** A replacement is its own replacement. */
  public static long getReplacementId(long blockId) {
    return blockId | REPLACEMENT_BIT;
  }

  /** Returns the ID that the counter issued. */
  public static long getOriginalId(long blockId) {
    return blockId & ~REPLACEMENT_BIT;
  }

  public static boolean isReplacement(long blockId) {
    return (blockId & REPLACEMENT_BIT) != 0;
  }

  /**
   * Moves a scan's cursor past the IDs issued after {@code lastIssuedId}, so that the scan ends.
   */
  public static long skipNewIds(long cursor, long lastIssuedId) {
    return cursor > lastIssuedId ? Math.max(cursor, REPLACEMENT_BIT) : cursor;
  }
}
