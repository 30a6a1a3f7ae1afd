package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackloggedLeaderTest extends GroupTestBase {
  @Test
  void winnerWithAnApplyBacklogGivesWayToACurrentMember() throws IOException {
    group.setSetting("metadata.election.timeout", "1s");
    List<TestMember> members = group.start(3);
    TestMember lagging = members.get(0);
    lagging.crash();
    long lastIndex = group.commitValues(1000);
    lagging.setApplyDelay(Duration.ofMillis(200));
    try {
      lagging.start();
      awaitCondition().until(() -> lagging.getLastIndex() >= lastIndex);
      TestMember leader = group.awaitLeader();
      TestMember current = members.get(leader == members.get(1) ? 2 : 1);
      // Until its connections are allowed, the current member can vote but cannot be elected.
      current.setBlockedPeers(members);
      leader.crash();
      awaitCondition().until(lagging::isRaftLeader);

      current.setBlockedPeers(List.of());

      awaitCondition().until(current::isLeader);
      group.commitValues(1);
      assertThat(lagging.getStatus().getAppliedLogIndex()).isLessThan(lastIndex);
    } finally {
      lagging.setApplyDelay(Duration.ZERO);
    }
    group.awaitConvergence();
  }
}
