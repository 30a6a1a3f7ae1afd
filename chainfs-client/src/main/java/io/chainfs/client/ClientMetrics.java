package io.chainfs.client;

/**
 * A client's counts since it was created. Subtracting an earlier snapshot gives those of an
 * interval.
 *
 * @param flushLatency the latencies of the completed flushes that had bytes to wait for
 * @param recoveryCount changed chains, including planned changes
 * @param wastedReplacementCount pipelines that were allocated but not used, mostly after a wrong
 *     suspicion
 */
public record ClientMetrics(
    LatencyHistogram flushLatency, long recoveryCount, long wastedReplacementCount) {
  public ClientMetrics minus(ClientMetrics earlier) {
    return new ClientMetrics(
        flushLatency.minus(earlier.flushLatency),
        recoveryCount - earlier.recoveryCount,
        wastedReplacementCount - earlier.wastedReplacementCount);
  }
}
