package io.chainfs.metadata.log.member;

import io.chainfs.metadata.log.peer.RaftMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class UnreachableLeaderTest extends GroupTestBase {
  /** An overloaded host can cause one election by chance, but hardly one in every round. */
  private static final int ROUND_COUNT = 5;

  @Test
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

  @Test
  void followersThatCanConnectToNobodyGetNoLeadership() throws IOException {
    List<TestMember> members = group.start(3);
    AtomicBoolean transferRequested = new AtomicBoolean();
    for (TestMember follower : group.getOthers(group.awaitLeader())) {
      follower.setBlockedPeers(members);
      follower.setInterceptor(
          (methodId, delivery) -> {
            transferRequested.compareAndSet(false, methodId == RaftMethods.START_ELECTION.id());
            delivery.run();
          });
    }

    TestGroup.awaitCondition()
        .failFast(transferRequested::get)
        .during(Duration.ofSeconds(3))
        .until(() -> true);
  }
}
