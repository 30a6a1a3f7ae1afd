package io.chainfs.client;

/**
 * A client's counts since it was created. Subtracting an earlier snapshot gives those of an
 * interval.
 *
 * @param flushLatency the latencies of the completed flushes that had bytes to wait for
 * @param recoveryCount rebuilt chains, including planned replacements
 * @param wastedReplacementCount replacements that were prepared but not used
 * @param wastedCopyBytes the bytes that those replacements were asked to copy
 */
public record ClientMetrics(
    LatencyHistogram flushLatency,
    long recoveryCount,
    long wastedReplacementCount,
    long wastedCopyBytes) {
  public ClientMetrics minus(ClientMetrics earlier) {
    return new ClientMetrics(
        flushLatency.minus(earlier.flushLatency),
        recoveryCount - earlier.recoveryCount,
        wastedReplacementCount - earlier.wastedReplacementCount,
        wastedCopyBytes - earlier.wastedCopyBytes);
  }
}
