package io.chainfs.metadata.leader.pipeline;

import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Defers the planned move of a bulk stream whose block will soon be full. A bulk stream has no
 * standby, so it would wait for a copy that gains it little, and its next block avoids the node.
 */
final class BulkMoves {
  /** The time from the first request within which the block must be full. */
  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(5);

  private record FirstRequest(long timeMillis, long ackedLength) {}

  private final LeaderRuntime runtime;
  private final Map<Long, FirstRequest> requestsByStamp = new HashMap<>();

  BulkMoves(LeaderRuntime runtime) {
    this.runtime = runtime;
  }

  /** The first request is always deferred, because only the writer's next one shows its rate. */
  boolean deferMove(BlockRecord block, long ackedLength) {
    long stamp = block.getStamp();
    long nowMillis = runtime.getTimeMillis();
    FirstRequest first =
        requestsByStamp.putIfAbsent(stamp, new FirstRequest(nowMillis, ackedLength));
    if (first == null) {
      runtime.schedule(MAX_DEFERRAL.multipliedBy(2), () -> requestsByStamp.remove(stamp));
      return true;
    }
    return (ackedLength - first.ackedLength()) * MAX_DEFERRAL.toMillis()
        > (block.getCapacity() - first.ackedLength()) * (nowMillis - first.timeMillis());
  }
}
