package io.chainfs.client.internal.write;

import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;

/**
 * How long one block's writer waits for a suspected member. A continuation costs one block record,
 * so it follows a short timeout, within a rate limit. Every other change waits much longer.
 */
final class SuspicionTimeout {
  private static final int LONG_TIMEOUT_FACTOR = 20;
  private static final long NANOS_PER_BACKOFF_MILLI = Duration.ofMillis(4).toNanos();
  private static final int BURST_COUNT = 4;
  private static final long REFILL_NANOS = Duration.ofSeconds(30).toNanos();

  private final WriteContext context;
  private final WriteDemand demand;
  private final FailureHistory failures;

  /** Whether the current wait has had a replacement that was not worth an early change. */
  private boolean declined;

  /** Until then the chain's members may run cold code or handshakes, which resemble a freeze. */
  private boolean committed;

  /** The time at which the whole burst is available again. */
  private long refillEndNanos;

  SuspicionTimeout(WriteContext context, WriteDemand demand, FailureHistory failures) {
    this.context = context;
    this.demand = demand;
    this.failures = failures;
    refillEndNanos = context.loop().nanoTime();
  }

  /** {@code ackedBytes} is what a rebuild of the block would copy. */
  long getNanos(long ackedBytes) {
    boolean early =
        !demand.bulk
            && committed
            && !declined
            && (ackedBytes == 0 || context.options().continuations())
            && refillEndNanos - context.loop().nanoTime() <= (BURST_COUNT - 1) * REFILL_NANOS;
    return context.options().ackTimeout().toNanos() * (early ? 1 : LONG_TIMEOUT_FACTOR)
        + failures.getBackoffMillis() * NANOS_PER_BACKOFF_MILLI;
  }

  /** A replacement may need a copy, as below feature level 3, or only reorder the members. */
  void recordReplacement(Pipeline current, Pipeline replacement, long ackedBytes) {
    declined =
        (ackedBytes > 0 && replacement.getContinuedBlockId() == 0)
            || current.getMembersList().stream()
                .allMatch(member -> ChainFault.containsNode(replacement.getMembersList(), member));
  }

  void recordCommit() {
    committed = true;
  }

  void recordProgress() {
    declined = false;
  }

  /** Takes a suspicion of the committed chain, whether or not that was changed. */
  void recordSuspicion() {
    long nowNanos = context.loop().nanoTime();
    refillEndNanos =
        nowNanos
            + Math.min(
                BURST_COUNT * REFILL_NANOS, Math.max(0, refillEndNanos - nowNanos) + REFILL_NANOS);
  }
}
