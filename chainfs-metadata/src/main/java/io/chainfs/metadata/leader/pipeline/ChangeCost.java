package io.chainfs.metadata.leader.pipeline;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.protocol.Limits;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how long the copies of a chain change take. A suspect must be silent for as long, so a
 * wrong suspicion at most doubles a stall, and so does the wait before a right one.
 *
 * @param holders the nodes of the valid replicas
 * @param standbyLength the bytes that {@code standby} need not copy
 */
record ChangeCost(
    long ackedLength, List<Node> holders, @Nullable Node standby, long standbyLength) {
  /** Above the pauses of a healthy node, and below the writer's final timeout. */
  static final long MAX_NANOS = Duration.ofMillis(500).toNanos();

  /** 250 MB/s, at which a block of 128 MiB reaches {@link #MAX_NANOS}. */
  private static final long NANOS_PER_BYTE = 4;

  /** All chains of a suspect change together, and more than this many share the bandwidth. */
  private static final int PARALLEL_COPY_COUNT = 16;

  /** Returns 0 if no member of {@code chain} copies more than a batch. */
  long estimateForChain(List<Node> chain, List<Long> silentIds) {
    return estimateNanos(
        chain.stream()
            .filter(node -> !holders.contains(node))
            .mapToLong(node -> node.equals(standby) ? ackedLength - standbyLength : ackedLength)
            .sum(),
        silentIds);
  }

  /** Assumes that the standby is chosen, unless it is silent. */
  long estimateForSuspects(List<Long> suspectIds, List<Long> silentIds) {
    long survivorCount =
        holders.stream().filter(node -> !suspectIds.contains(node.getStorageId())).count();
    boolean promoting = standby != null && !silentIds.contains(standby.getStorageId());
    long copyBytes =
        (Limits.REPLICA_COUNT - survivorCount) * ackedLength - (promoting ? standbyLength : 0);
    return estimateNanos(Math.max(0, copyBytes), silentIds);
  }

  private long estimateNanos(long copyBytes, List<Long> silentIds) {
    if (ackedLength <= Limits.MAX_CHEAP_COPY_BYTES) {
      return 0;
    }
    long streamCount =
        holders.stream()
            .filter(node -> silentIds.contains(node.getStorageId()))
            .mapToLong(node -> node.getLoad().getStreamCount())
            .max()
            .orElse(0);
    double sharingFactor = Math.max(1, (double) streamCount / PARALLEL_COPY_COUNT);
    return (long)
        Math.min((double) MAX_NANOS, sharingFactor * (double) (copyBytes * NANOS_PER_BYTE));
  }
}
