package io.chainfs.bench.explain;

import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.ListStallsResponse;
import io.chainfs.protocol.message.Stall;
import java.util.HashMap;
import java.util.Map;

/** The stalls that one storage node has reported. Not thread-safe. */
final class NodeStalls {
  /** {@code scope} is a block ID for a wait for credit, and otherwise a shard index. */
  private record Key(Stall.Cause cause, long scope) {}

  private final Map<Key, IntervalSet> stalls = new HashMap<>();
  private int shardCount;
  private long minRoundTripNanos = Long.MAX_VALUE;

  /** The local clock minus the node's, from the fastest call. */
  private long clockOffsetNanos;

  void addResponse(ListStallsResponse response, long callStartNanos, long callEndNanos) {
    if (callEndNanos - callStartNanos < minRoundTripNanos) {
      minRoundTripNanos = callEndNanos - callStartNanos;
      clockOffsetNanos = callStartNanos + minRoundTripNanos / 2 - response.getNowNanos();
    }
    shardCount = response.getShardsCount();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      for (Stall stall : response.getShards(shardIndex).getStallsList()) {
        stalls
            .computeIfAbsent(
                createKey(stall.getCause(), stall.getBlockId(), shardIndex),
                absent -> new IntervalSet())
            .addInterval(stall.getStartNanos(), stall.getEndNanos());
      }
    }
  }

  /** Removes from {@code wait} the stalls that affected the block, and returns their length. */
  long removeStalls(IntervalSet wait, Stall.Cause cause, long blockId) {
    IntervalSet intervals =
        stalls.get(createKey(cause, blockId, Shards.getShardIndex(blockId, shardCount)));
    return intervals == null ? 0 : wait.removeOverlap(intervals, clockOffsetNanos);
  }

  private static Key createKey(Stall.Cause cause, long blockId, int shardIndex) {
    return new Key(cause, cause == Stall.Cause.CREDIT ? blockId : shardIndex);
  }
}
