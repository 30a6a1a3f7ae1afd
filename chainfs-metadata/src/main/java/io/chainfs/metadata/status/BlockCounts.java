package io.chainfs.metadata.status;

import io.chainfs.protocol.message.ClusterSummary;

/** Formats the leader's block counts, so that an unknown or estimated one does not look exact. */
public final class BlockCounts {
  private static final String UNKNOWN = "counting";

  private BlockCounts() {}

  public static String formatMissingCount(ClusterSummary summary) {
    return summary.getBlockCountsIncomplete()
        ? UNKNOWN
        : Figures.formatCount(summary.getMissingBlockCount());
  }

  public static String formatUnderReplicatedCount(ClusterSummary summary) {
    if (summary.getBlockCountsIncomplete()) {
      return UNKNOWN;
    }
    return (summary.getUnderReplicatedCountEstimated() ? "about " : "")
        + Figures.formatCount(summary.getUnderReplicatedBlockCount());
  }
}
