package io.chainfs.metadata.log.ratis;

/**
 * Times one entry after another, and compares the leader's sync of it with that of its followers.
 * Time is counted in polls, so a pause of the process adds none.
 */
final class SyncLagDetector {
  private static final int MIN_SLOW_POLL_COUNT = 10;
  private static final int MIN_SLOWDOWN_FACTOR = 4;
  private static final int MAX_LAG_POLL_COUNT = 50;

  private long previousLastIndex = Long.MAX_VALUE;

  /** The entry that is being timed, or 0. */
  private long timedIndex;

  private int leaderPollCount;
  private int followerPollCount;

  /** The total time of the consecutive slow entries before {@link #timedIndex}. */
  private long lagPollCount;

  /**
   * Returns whether at least two consecutive entries were slow, for {@link #MAX_LAG_POLL_COUNT}
   * polls in total.
   *
   * @param followerIndex the last entry that a majority without the leader has synced
   */
  boolean recordPoll(long lastIndex, long syncedIndex, long followerIndex) {
    // The followers would have had more time for an older entry.
    if (timedIndex == 0 && lastIndex > previousLastIndex) {
      timedIndex = lastIndex;
      leaderPollCount = 0;
      followerPollCount = 0;
    }
    previousLastIndex = lastIndex;
    if (timedIndex == 0) {
      return false;
    }
    if (syncedIndex >= timedIndex) {
      lagPollCount = isEntrySlow() ? lagPollCount + leaderPollCount : 0;
      timedIndex = 0;
      return false;
    }
    leaderPollCount++;
    followerPollCount += followerIndex < timedIndex ? 1 : 0;
    return isEntrySlow()
        && lagPollCount > 0
        && lagPollCount + leaderPollCount >= MAX_LAG_POLL_COUNT;
  }

  private boolean isEntrySlow() {
    return leaderPollCount
        >= Math.max(MIN_SLOW_POLL_COUNT, MIN_SLOWDOWN_FACTOR * followerPollCount);
  }
}
