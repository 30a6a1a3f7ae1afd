package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.ratis.RatisInternals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.impl.ConfigurationFault;
import org.junit.jupiter.api.Test;

/** A former leader gets membership changes in the batch that replaces its uncommitted entries. */
class TruncatedLogTest extends GroupTestBase {
  private static final int ROUND_COUNT = Integer.getInteger("chainfs.fault.rounds", 3);

  private final Random random = new Random(Long.getLong("chainfs.fault.seed", 1));

  @Test
  void formerLeaderHasTheVotersOfItsLog() throws IOException {
    List<TestMember> voters = new ArrayList<>(group.start(3));
    List<TestMember> spares = new ArrayList<>(List.of(group.createMember()));
    for (int round = 0; round < ROUND_COUNT; round++) {
      TestMember formerLeader = isolateLeaderWithUncommittedEntry(voters);
      group.commitValues(1 + random.nextInt(20));
      if (spares.isEmpty()) {
        TestMember removed = voters.stream().filter(voter -> voter != formerLeader).findAny().get();
        replaceMember(removed.getAddress(), "");
        removed.crash();
        removed.wipeDisk();
        voters.remove(removed);
        spares.add(removed);
      } else {
        TestMember added = spares.remove(0);
        added.start();
        added.setBlockedPeers(List.of(formerLeader));
        replaceMember("", added.getAddress());
        voters.add(added);
      }
      group.commitValues(1);
      group.heal();
      group.awaitConvergence();

      List<String> expected = voters.stream().map(TestMember::getAddress).toList();
      awaitCondition()
          .untilAsserted(
              () ->
                  assertThat(formerLeader.getStatus().getMemberAddressesList())
                      .hasSameElementsAs(expected));
    }
  }

  @Test
  void memberStopsIfItsConfigurationLacksAnAppliedEntry() throws IOException {
    group.start(3);
    TestMember added = group.createMember();
    added.start();
    long changeIndex = group.commitValues(1);
    replaceMember("", added.getAddress());
    group.awaitConvergence();

    TestMember follower =
        group.getOthers(group.awaitLeader()).stream()
            .filter(member -> member != added)
            .findAny()
            .get();

    // The first entry of a new term would restore the voters.
    awaitCondition()
        .until(
            () -> {
              if (!follower.isRaftLeader() && !follower.hasFailed()) {
                ConfigurationFault.removeConfigurations(
                    RatisInternals.getServerLock(follower.getNode()), changeIndex);
              }
              return follower.hasFailed();
            });

    assertThat(awaitFailure(follower)).hasMessageContaining("configurationIndex=");
  }

  private TestMember isolateLeaderWithUncommittedEntry(List<TestMember> voters) throws IOException {
    TestMember leader = group.awaitLeader();
    long lastIndex = leader.getLastIndex();
    voters.forEach(voter -> voter.setMaxReceivedIndex(lastIndex));
    CompletableFuture<Long> commit = leader.commit("uncommitted");
    awaitCondition().until(() -> commit.isDone() || leader.getLastIndex() > lastIndex);
    group.isolate(leader);
    awaitCondition().until(() -> !leader.isRaftLeader());
    voters.forEach(voter -> voter.setMaxReceivedIndex(Long.MAX_VALUE));
    return leader;
  }
}
