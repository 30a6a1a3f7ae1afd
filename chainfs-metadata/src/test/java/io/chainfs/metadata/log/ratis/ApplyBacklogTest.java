package io.chainfs.metadata.log.ratis;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.LogPosition;
import org.junit.jupiter.api.Test;

class ApplyBacklogTest {
  private static final long TERM = 3;

  private final ApplyBacklog backlog = new ApplyBacklog();

  @Test
  void restartedMemberHasABacklogUntilItAppliesACommitWithinSeconds() {
    assertThat(isPresent(5, 0)).isTrue();
    recordCommit(4000, 5, 0);
    assertThat(isPresent(3999, 1)).isTrue();
    assertThat(isPresent(4000, 100)).as("later commits have accumulated").isTrue();

    recordCommit(4100, 4000, 100);

    assertThat(isPresent(4100, 102)).isFalse();
  }

  @Test
  void commitIndexOfANewLeaderCountsOnlyWithTheFirstEntryOfItsTerm() {
    LogPosition applied = new LogPosition(TERM - 1, 5);
    backlog.recordCommit(new LogPosition(TERM, 5), applied, 0);

    assertThat(backlog.isPresent(applied, 0)).isTrue();
    assertThat(isPresent(4000, 1)).isFalse();
  }

  @Test
  void followerThatAlwaysLagsBrieflyHasNoBacklog() {
    recordCommit(0, 0, 0);
    for (int second = 1; second < 20; second++) {
      recordCommit(1000L * second, 1000L * (second - 1), second);
      assertThat(isPresent(1000L * (second - 1), second)).isFalse();
    }

    assertThat(isPresent(18_999, 25)).isTrue();
  }

  private void recordCommit(long commitIndex, long appliedIndex, long seconds) {
    backlog.recordCommit(
        new LogPosition(TERM, commitIndex),
        new LogPosition(TERM, appliedIndex),
        SECONDS.toNanos(seconds));
  }

  private boolean isPresent(long appliedIndex, long seconds) {
    return backlog.isPresent(new LogPosition(TERM, appliedIndex), SECONDS.toNanos(seconds));
  }
}
