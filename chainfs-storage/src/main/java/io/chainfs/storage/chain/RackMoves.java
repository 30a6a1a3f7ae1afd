package io.chainfs.storage.chain;

import io.chainfs.protocol.Limits;
import io.chainfs.transport.EventLoop;
import java.time.Duration;

/**
 * Selects the chains that replace their tail because all members are in one rack. A move can end in
 * that rack again, as when only the leader reaches the others. Each move costs a block record, so
 * chains are selected in rounds with an exponential backoff.
 */
final class RackMoves {
  private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int TAIL_MASK = 1 << (Limits.REPLICA_COUNT - 1);

  private final EventLoop loop;

  /** The highest stamp of the latest round. A chain that results from a move has a higher one. */
  private long maxSelectedStamp;

  private long roundNanos;
  private long backoffNanos;

  RackMoves(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts a round if one is due and has a new chain to move. */
  void selectStreams(boolean otherRackAvailable, Iterable<ChainStream> streams) {
    long elapsedNanos = loop.nanoTime() - roundNanos;
    if (!otherRackAvailable) {
      maxSelectedStamp = 0;
      backoffNanos = 0;
    } else if (backoffNanos == 0 || elapsedNanos >= backoffNanos) {
      long previousStamp = maxSelectedStamp;
      for (ChainStream stream : streams) {
        if (stream.isHeadOfSingleRackChain()) {
          maxSelectedStamp = Math.max(maxSelectedStamp, stream.getStamp());
        }
      }
      if (maxSelectedStamp > previousStamp) {
        roundNanos = loop.nanoTime();
        backoffNanos =
            backoffNanos == 0 || elapsedNanos > 2 * MAX_BACKOFF_NANOS
                ? MIN_BACKOFF_NANOS
                : Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
      }
    }
  }

  /** Returns the mask of the tail if the stream is selected, and otherwise 0. */
  int findLeavingMembers(ChainStream stream) {
    return stream.getStamp() <= maxSelectedStamp && stream.isHeadOfSingleRackChain()
        ? TAIL_MASK
        : 0;
  }
}
