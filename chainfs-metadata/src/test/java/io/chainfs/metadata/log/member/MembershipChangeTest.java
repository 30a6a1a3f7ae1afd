package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipChangeTest extends GroupTestBase {
  @Test
  void replacementOfADeadMemberCatchesUpAndVotes() throws IOException {
    List<TestMember> members = group.start(3);
    members.get(0).crash();
    TestMember replacement = group.createMember();
    replacement.start();
    group.commitValues(100);
    assertThat(replacement.getStatus().getVoting()).isFalse();

    replaceMember(members.get(0).getAddress(), replacement.getAddress());
    replaceMember(members.get(0).getAddress(), replacement.getAddress());
    group.awaitConvergence();

    group.crashAll();
    members.get(1).start();
    replacement.start();
    group.commitValues(1);
    group.awaitConvergence();
  }

  @Test
  void replacedLeaderStaysOutOfTheGroupAfterARestart() throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    TestMember replacement = group.createMember();
    replacement.start();

    replaceMember(leader.getAddress(), replacement.getAddress());
    String oldId = leader.getStatus().getMemberId();
    leader.crash();
    group.commitValues(1);
    group.awaitConvergence();
    leader.start();

    awaitCondition()
        .untilAsserted(() -> assertThat(leader.getStatus().getMemberId()).isNotIn("", oldId));
    group.commitValues(10);
    assertThat(leader.getStatus().getVoting()).isFalse();
    assertThat(group.awaitLeader().getStatus().getMemberAddressesList())
        .hasSize(3)
        .doesNotContain(leader.getAddress());
  }

  @Test
  void groupGrowsFromOneMemberToThreeAndShrinks() throws IOException {
    TestMember founder = group.start(1).get(0);
    for (int count = 0; count < 2; count++) {
      TestMember added = group.createMember();
      added.start();
      replaceMember("", added.getAddress());
      group.awaitConvergence();
    }

    replaceMember(founder.getAddress(), "");
    founder.crash();

    group.commitValues(1);
    group.awaitConvergence();
    assertThat(group.awaitLeader().getStatus().getMemberAddressesList()).hasSize(2);
  }

  @Test
  void invalidChangesAreRefused() throws IOException {
    TestMember member = group.start(1).get(0);
    String stoppedAddress = group.createMember().getAddress();

    assertFailsWith(ErrorCode.INVALID_ARGUMENT, member.replaceMember(member.getAddress(), ""));
    assertFailsWith(ErrorCode.INVALID_ARGUMENT, member.replaceMember("", stoppedAddress));
    assertFailsWith(ErrorCode.INVALID_ARGUMENT, member.replaceMember("", "no port"));
    assertFailsWith(
        ErrorCode.INVALID_ARGUMENT, member.replaceMember(stoppedAddress, stoppedAddress));
  }

  @Test
  void joinerIsNotReadyWhileTheOldVotersAreStillRequired() throws IOException {
    group.setSetting("metadata.snapshot.log.size", "16KiB");
    group.start(3);
    group.commitValues(500);
    List<TestMember> followers = group.getOthers(group.awaitLeader());
    followers.get(0).crash();
    // The joint configuration cannot commit without this member.
    followers
        .get(1)
        .setInterceptor(
            (methodId, delivery) -> {
              if (methodId != RaftMethods.APPEND_ENTRIES.id()) {
                delivery.run();
              }
            });
    TestMember joiner = group.createMember();
    joiner.start();
    awaitCondition()
        .until(
            () -> {
              group.awaitLeader().replaceMember(followers.get(0).getAddress(), joiner.getAddress());
              return joiner.getStatus().getMemberAddressesCount() == 4;
            });
    awaitCondition()
        .failFast(() -> joiner.getStatus().getVoting())
        .during(Duration.ofMillis(500))
        .until(() -> true);
  }

  @Test
  void changeThatWouldLeaveNoRunningMajorityIsRefused() throws IOException {
    group.start(3);
    List<TestMember> followers = group.getOthers(group.awaitLeader());
    followers.get(0).crash();
    awaitCondition()
        .untilAsserted(
            () ->
                assertFailsWith(
                    ErrorCode.INVALID_ARGUMENT,
                    group.awaitLeader().replaceMember(followers.get(1).getAddress(), "")));
    group.commitValues(1);
    replaceMember(followers.get(0).getAddress(), "");
  }

  @Test
  void removedRunningMemberTakesANewIdAndCanBeAddedAgain() throws IOException {
    TestMember member = group.start(3).get(0);
    String oldId = member.getStatus().getMemberId();
    replaceMember(member.getAddress(), "");
    awaitCondition()
        .failFast(member::hasFailed)
        .untilAsserted(() -> assertThat(member.getStatus().getMemberId()).isNotIn("", oldId));
    replaceMember("", member.getAddress());
    group.awaitConvergence();
  }

  /** The other two voters commit the joint configuration, and Ratis then stops replicating. */
  @Test
  void memberThatMissedItsRemovalTakesANewIdAndCanBeAddedAgain() throws IOException {
    group.start(3);
    TestMember member = group.getOthers(group.awaitLeader()).get(0);
    String oldId = member.getStatus().getMemberId();
    member.setInterceptor(
        (methodId, delivery) -> {
          if (methodId != RaftMethods.APPEND_ENTRIES.id()) {
            delivery.run();
          }
        });

    replaceMember(member.getAddress(), "");
    member.setInterceptor((methodId, delivery) -> delivery.run());

    awaitCondition()
        .failFast(member::hasFailed)
        .untilAsserted(() -> assertThat(member.getStatus().getMemberId()).isNotIn("", oldId));
    replaceMember("", member.getAddress());
    group.awaitConvergence();
  }
}
