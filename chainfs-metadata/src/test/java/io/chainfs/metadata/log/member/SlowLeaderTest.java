package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowLeaderTest extends GroupTestBase {
  @BeforeEach
  void setElectionTimeout() {
    group.setSetting("metadata.election.timeout", "1s");
  }

  @Test
  void leaderWithASlowDiskIsReplaced() throws IOException {
    group.start(3);
    TestMember slow = group.awaitLeader();
    slow.setSyncDelay(Duration.ofSeconds(3));

    awaitCondition()
        .untilAsserted(
            () -> {
              slow.forceDirectorySync();
              group.commitValues(1);
              assertThat(group.awaitLeader()).isNotSameAs(slow);
            });

    slow.setSyncDelay(Duration.ZERO);
    group.awaitConvergence();
  }

  @Test
  void leaderWithAHungManagementLoopIsReplaced() throws IOException {
    group.start(3);
    TestMember hung = group.awaitLeader();
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    try {
      hung.blockManagementLoop(recovery);

      awaitCondition()
          .atMost(Duration.ofMinutes(2))
          .until(() -> group.getOthers(hung).stream().anyMatch(TestMember::isLeader));

      group.commitValues(1);
      group.awaitConvergence();
    } finally {
      recovery.complete(null);
    }
  }
}
