package io.chainfs.client.internal.write;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.PathRequest;

/**
 * Decides where a file's blocks end, and how early the next one is set up.
 *
 * <p>A recovery copies a block's prefix, so a log ends its blocks early. Metadata learns the lower
 * capacity when it allocates the next block. From the decision on, the writer cannot use the rest
 * of the block, so it decides only after a linearizable read has shown a quorum. Without one, a log
 * continues up to the file's block size.
 */
final class BlockPlanner {
  private static final long FLUSHED_BULK_LOOKAHEAD_BYTES = 4 << 20;
  private static final long LOG_LOOKAHEAD_BYTES = 512 << 10;

  /** The least room left in a block that is already longer than a log's block should be. */
  private static final long MIN_REMAINING_BYTES = 64 << 10;

  private final WriteContext context;
  private final BlockSequence file;
  private final WriteDemand demand;

  private final long logBlockSize;

  /** The file's lengths at the last two ticks, or when it was last a bulk stream. */
  private long tickLength;

  private long previousTickLength;

  /** Only a bulk stream that continues after a flush is likely to flush across a block boundary. */
  private long firstFlushLength = Long.MAX_VALUE;

  private boolean quorumCheckAllowed = true;

  BlockPlanner(WriteContext context, BlockSequence file, WriteDemand demand, long blockSize) {
    this.context = context;
    this.file = file;
    this.demand = demand;

    logBlockSize = Math.min(blockSize, context.options().logBlockBytes());
    tickLength = demand.sendLength;
    previousTickLength = tickLength;
  }

  /** Called about once a second. */
  void onTick() {
    previousTickLength = tickLength;
    tickLength = demand.sendLength;
    quorumCheckAllowed = true;
  }

  /**
   * Returns whether a block should follow {@code last}, and starts to shorten that if necessary.
   */
  boolean isNextBlockDue(BlockRange last) {
    if (demand.closing) {
      return demand.sendLength > last.getEndOffset();
    }
    if (demand.flushed) {
      firstFlushLength = Math.min(firstFlushLength, demand.sendLength);
    }
    if (demand.bulk) {
      tickLength = demand.sendLength;
      previousTickLength = tickLength;
      // The window already runs ahead of the disks, and a block with a successor cannot be
      // shortened.
      long lookaheadBytes =
          Math.max(
              LOG_LOOKAHEAD_BYTES,
              Math.min(FLUSHED_BULK_LOOKAHEAD_BYTES, demand.sendLength - firstFlushLength));
      return demand.sendLength + Math.min(lookaheadBytes, last.getCapacity() / 2)
          > last.getEndOffset();
    }
    // A block that a quota has reduced does not make an idle log reserve its successors.
    long expectedLength =
        demand.sendLength
            + getLookaheadBytes(Math.min(LOG_LOOKAHEAD_BYTES, last.getCapacity() / 2));
    if (expectedLength > last.getEndOffset()) {
      return true;
    }
    if (expectedLength > last.getFileOffset() + logBlockSize
        && demand.flushed
        && quorumCheckAllowed) {
      shortenBlock(last);
    }
    return false;
  }

  /** Covers what a log writes in one to two seconds, which outlasts an election. */
  private long getLookaheadBytes(long minBytes) {
    return Math.max(
        Math.min(minBytes, logBlockSize / 8),
        Math.min(demand.sendLength - previousTickLength, logBlockSize / 4));
  }

  private void shortenBlock(BlockRange range) {
    quorumCheckAllowed = false;
    context
        .metadata()
        .call(
            NamespaceMethods.GET_STATUS,
            PathRequest.newBuilder().setPath("/").build(),
            LoopWriters.TICK_INTERVAL)
        .thenRun(
            () -> {
              if (file.isLastBlock(range)) {
                range.limitCapacity(
                    Math.max(
                        logBlockSize,
                        range.toBlockLength(demand.sendLength)
                            + getLookaheadBytes(MIN_REMAINING_BYTES)));
                file.advance();
              }
            });
  }
}
