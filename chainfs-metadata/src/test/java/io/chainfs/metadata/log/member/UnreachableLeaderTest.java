package io.chainfs.metadata.log.member;

import io.chainfs.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreachableLeaderTest extends GroupTestBase {
  /** An overloaded host can cause one election by chance, but hardly one in every round. */
  private static final int ROUND_COUNT = 5;

  @Test
  @ExpectedFailure("another leader")
  void leaderThatAcceptsNoConnectionIsReplaced() throws IOException {
    group.start(3);
    for (int round = 0; round < ROUND_COUNT; round++) {
      TestMember leader = group.awaitLeader();
      for (TestMember follower : group.getOthers(leader)) {
        follower.setBlockedPeers(List.of(leader));
      }

      TestGroup.awaitCondition()
          .alias("another leader")
          .atMost(Duration.ofSeconds(5))
          .until(() -> group.getOthers(leader).stream().anyMatch(TestMember::isLeader));
      group.heal();
      group.awaitConvergence();
    }
  }
}
