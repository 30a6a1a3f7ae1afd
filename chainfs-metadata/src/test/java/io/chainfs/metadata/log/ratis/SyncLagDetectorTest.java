package io.chainfs.metadata.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyncLagDetectorTest {
  private final SyncLagDetector detector = new SyncLagDetector();
  private long lastIndex = 1;

  @ParameterizedTest
  @CsvSource({"10, 5", "40, 2", "90, 2"})
  void consecutiveSlowSyncsAreReported(int leaderPollCount, int expectedEntryCount) {
    for (int entryCount = 1; entryCount < expectedEntryCount; entryCount++) {
      assertThat(syncEntry(leaderPollCount, 1)).isFalse();
    }
    assertThat(syncEntry(leaderPollCount, 1)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"9, 0", "40, 11", "40, 40", "40, 1000"})
  void shortSyncsAndSlowFollowersAreNotReported(int leaderPollCount, int followerPollCount) {
    for (int entryCount = 0; entryCount < 100; entryCount++) {
      assertThat(syncEntry(leaderPollCount, followerPollCount)).isFalse();
    }
  }

  @Test
  void isolatedSlowSyncsAreNotReported() {
    for (int entryCount = 0; entryCount < 100; entryCount++) {
      assertThat(syncEntry(entryCount % 2 == 0 ? 90 : 0, 0)).isFalse();
    }
  }

  private boolean syncEntry(int leaderPollCount, int followerPollCount) {
    boolean reported = detector.recordPoll(lastIndex, lastIndex, lastIndex);
    lastIndex++;
    for (int poll = 0; poll <= leaderPollCount; poll++) {
      reported |=
          detector.recordPoll(
              lastIndex,
              poll < leaderPollCount ? lastIndex - 1 : lastIndex,
              poll < followerPollCount ? lastIndex - 1 : lastIndex);
    }
    return reported;
  }
}
