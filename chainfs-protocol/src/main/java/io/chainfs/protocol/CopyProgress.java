package io.chainfs.protocol;

import java.time.Duration;

/**
 * The progress of one copy, and the rule by which a rebuild, a lease recovery or a repair abandons
 * it: the copy has exceeded the time that a healthy one takes, and starting again would be faster
 * than finishing. See journal/copy-progress.md.
 */
public final class CopyProgress {
  /** The time that a healthy copy may take. */
  public enum Urgency {
    /** A writer or a reader waits: 5 s and 40 MB/s. */
    RECOVERY(Duration.ofSeconds(5), 25, 3),
    /** 20 s and 250 kB/s. */
    REPAIR(Duration.ofSeconds(20), 4000, 10);

    private final long minNanos;
    private final long nanosPerByte;

    /** The limit for one block, so that a copy finishes if all are slow. */
    private final int maxAbandonedCopyCount;

    Urgency(Duration minDuration, long nanosPerByte, int maxAbandonedCopyCount) {
      this.maxAbandonedCopyCount = maxAbandonedCopyCount;
      minNanos = minDuration.toNanos();
      this.nanosPerByte = nanosPerByte;
    }
  }

  private final Urgency urgency;
  private final long length;
  private final int abandonedCopyCount;
  private final long healthyNanos;

  // The copy's age excludes the time for which it was throttled.
  private long startNanos;
  private long reportNanos;

  /**
   * The first report, from which the rate is measured, because the target may have had a prefix.
   */
  private long firstLength = -1;

  private long firstAgeNanos;
  private long copiedLength;
  private long progressAgeNanos;

  /**
   * @param abandonedCopyCount the earlier copies of this block that were too slow. Each doubles the
   *     time limit, because the cause may be common to all targets.
   */
  public CopyProgress(Urgency urgency, long length, int abandonedCopyCount, long nowNanos) {
    this.urgency = urgency;
    this.length = length;
    this.abandonedCopyCount = abandonedCopyCount;
    healthyNanos = urgency.minNanos + length * urgency.nanosPerByte;
    startNanos = nowNanos;
    reportNanos = nowNanos;
  }

  /** With {@code throttled}, the time since the previous report does not count. */
  public void recordReport(long newLength, boolean throttled, long nowNanos) {
    startNanos += throttled ? nowNanos - reportNanos : 0;
    reportNanos = nowNanos;
    if (firstLength < 0) {
      firstLength = newLength;
      firstAgeNanos = nowNanos - startNanos;
      copiedLength = newLength;
    } else if (newLength > copiedLength) {
      copiedLength = newLength;
      progressAgeNanos = nowNanos - startNanos;
    }
  }

  public boolean shouldAbandon(long nowNanos) {
    return abandonedCopyCount < urgency.maxAbandonedCopyCount
        && nowNanos - startNanos >= healthyNanos << abandonedCopyCount
        && estimateRemainingNanos(nowNanos) >= healthyNanos / 2.0;
  }

  /** Returns whether the copy has run for {@code minAge}, at a rate that will exceed its time. */
  public boolean isBehindSchedule(Duration minAge, long nowNanos) {
    long ageNanos = nowNanos - startNanos;
    return ageNanos >= minAge.toNanos()
        && ageNanos + estimateRemainingNanos(nowNanos) > healthyNanos;
  }

  /** A stall is expected to last as long again, also one in the final sync. */
  private double estimateRemainingNanos(long nowNanos) {
    long ageNanos = nowNanos - startNanos;
    if (progressAgeNanos == 0 && copiedLength < length) {
      return Double.POSITIVE_INFINITY;
    }
    double nanosPerByte =
        (double) (ageNanos - firstAgeNanos) / Math.max(1, copiedLength - firstLength);
    return Math.max(nanosPerByte * (length - copiedLength), (double) (ageNanos - progressAgeNanos));
  }
}
