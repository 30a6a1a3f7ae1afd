package io.chainfs.client.internal.write;

/** Decides how early the next block of a file is set up. */
final class BlockPlanner {
  private static final long MIN_LOOKAHEAD_BYTES = 512 << 10;
  private static final long MAX_LOOKAHEAD_BYTES = 4 << 20;

  private final WriteDemand demand;

  /** The file's lengths at the last two ticks. */
  private long tickLength;

  private long previousTickLength;

  BlockPlanner(WriteDemand demand) {
    this.demand = demand;
    tickLength = demand.sendLength;
    previousTickLength = tickLength;
  }

  /** Called about once a second. */
  void onTick() {
    previousTickLength = tickLength;
    tickLength = demand.sendLength;
  }

  /** Returns whether a block should follow {@code last}. */
  boolean isNextBlockDue(BlockRange last) {
    if (demand.closing) {
      return demand.sendLength > last.getEndOffset();
    }
    // What a flushed stream writes in one to two seconds outlasts an election. The window of any
    // other stream already runs ahead of the disks.
    long recentBytes = demand.flushed ? demand.sendLength - previousTickLength : 0;
    long lookaheadBytes = Math.max(MIN_LOOKAHEAD_BYTES, Math.min(MAX_LOOKAHEAD_BYTES, recentBytes));
    return demand.sendLength + Math.min(lookaheadBytes, last.getCapacity() / (demand.bulk ? 2 : 8))
        > last.getEndOffset();
  }
}
