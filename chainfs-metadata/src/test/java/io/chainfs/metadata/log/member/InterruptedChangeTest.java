package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.log.ratis.RaftNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A majority of the old and of the new voters elects a leader at every step of a change. */
class InterruptedChangeTest extends GroupTestBase {
  /**
   * Members are letters, and A leads. A change has two log entries: the joint configuration and the
   * new one. {@code entryCounts} gives the number that each member has when all of them crash.
   */
  @ParameterizedTest(name = "{0} to {1} with entryCounts={2}, restarting {3}")
  @CsvSource({
    "A, AB, 10, AB",
    "A, AB, 21, AB",
    "AB, ABC, 100, AB",
    "AB, ABC, 101, ABC",
    "AB, ABC, 220, BC",
    "AB, ABC, 212, BC",
    "AB, A, 10, AB",
    "ABC, AB, 100, AB",
    "ABC, AB, 210, AB",
    "ABC, ABD, 1000, AB",
    "ABC, ABD, 1000, ACD",
    "ABC, ABD, 1001, BCD",
    "ABC, ABD, 1010, BCD",
    "ABC, ABD, 2011, BCD",
    "ABC, ABD, 2011, AD",
    "ABC, ABD, 2012, BD",
    "ABC, ABD, 2100, BCD",
    "ABC, ABD, 2100, AD",
    "ABC, ABD, 2102, BD",
    "ABC, ABD, 2200, BD",
    "ABC, ABD, 2201, BD"
  })
  void majorityElectsALeaderAfterACrash(
      String oldVoters, String newVoters, String entryCounts, String restarted) throws IOException {
    List<TestMember> members = crashDuringChange(oldVoters, newVoters, entryCounts);

    for (int name : restarted.chars().toArray()) {
      members.get(name - 'A').start();
    }

    group.commitValues(1);
    group.assertLeaderHasAcknowledgedValues();
  }

  /** Only C has the joint configuration, so it must win, with the vote of B. */
  @Test
  void leavingMemberIsElectedByASlowVoter() throws IOException {
    List<TestMember> members = crashDuringChange("ABC", "ABD", "1010");

    members.get(1).start();
    members.get(1).setSyncDelay(Duration.ofMillis(1500));
    members.get(2).start();
    members.get(3).start();

    group.commitValues(1);
    group.assertLeaderHasAcknowledgedValues();
  }

  @Test
  void memberThatMissedAMoveVotesForTheNewMember() throws IOException {
    List<TestMember> members = group.start(3);
    members.get(0).stop();
    replaceMember(members.get(2).getAddress(), startJoiner().getAddress());
    members.get(2).crash();
    group.commitValues(1);
    members.get(1).crash();

    startAndCommit(members.subList(0, 1));
  }

  @Test
  void memberThatMissedTwoRemovalsNeedsOnlyAMajorityOfTheRest() throws IOException {
    List<TestMember> members = group.start(5);
    members.get(0).stop();
    for (TestMember removed : members.subList(3, 5)) {
      replaceMember(removed.getAddress(), "");
      removed.crash();
    }
    group.commitValues(1);
    members.get(1).crash();

    startAndCommit(members.subList(0, 1));
  }

  /** A leader that is elected in the joint configuration also sends the new one to C. */
  @Test
  void memberThatIsRemovedBeforeItsFirstPollTakesANewId() throws IOException {
    List<TestMember> members = crashDuringChange("ABC", "AB", "100");
    TestMember removed = members.get(2);
    removed.start();
    RaftNode node = awaitCondition().until(removed::getNode, Objects::nonNull);
    String oldId = node.getIdentity().memberId();

    // The monitor blocks the polls of MemberLifecycle, but not the witness check or appends.
    synchronized (node) {
      members.get(0).start();
      awaitCondition().until(node::isVoting);
      members.get(1).start();
      awaitCondition()
          .until(
              () -> {
                TestMember leader = group.awaitLeader();
                leader.replaceMember(removed.getAddress(), "");
                return leader.getStatus().getMemberAddressesCount() == 2;
              });
      awaitCondition().until(() -> !node.isConfiguredAsVoter() || !node.hasKnownLeader());
    }

    awaitCondition()
        .failFast(removed::hasFailed)
        .untilAsserted(() -> assertThat(removed.getStatus().getMemberId()).isNotIn("", oldId));
  }

  /** A moves C to D. B elects A, but receives no entry, and so can still elect itself with C. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderElectedDuringAMoveCommitsNothingWithoutTheOldMajority(boolean restartLeader)
      throws IOException {
    List<TestMember> members = crashDuringChange("ABC", "ABD", "1000");
    TestMember leader = members.get(0);
    TestMember voter = members.get(1);
    voter.setInterceptor(
        (methodId, delivery) -> {
          if (methodId != RaftMethods.APPEND_ENTRIES.id()) {
            delivery.run();
          }
        });
    leader.start();
    long jointIndex = leader.getLastIndex();
    voter.start();
    members.get(3).start();
    awaitCondition().until(() -> members.get(3).getLastIndex() > jointIndex);
    voter.crash();
    if (restartLeader) {
      leader.crash();
      leader.start();
    }

    awaitCondition()
        .failFast(() -> members.stream().anyMatch(TestMember::isLeader))
        .during(Duration.ofSeconds(5))
        .until(() -> true);

    members.get(2).start();
    group.commitValues(1);
    group.assertLeaderHasAcknowledgedValues();
  }

  private TestMember startJoiner() throws IOException {
    TestMember joiner = group.createMember();
    joiner.start();
    awaitCondition().until(() -> !joiner.getStatus().getMemberId().isEmpty());
    return joiner;
  }

  private List<TestMember> crashDuringChange(String oldVoters, String newVoters, String entryCounts)
      throws IOException {
    group.setSetting("metadata.election.timeout", "500ms");
    group.start(oldVoters.length());
    TestMember leader = group.awaitLeader();
    long term = leader.getStatus().getTerm();
    List<TestMember> members = new ArrayList<>(List.of(leader));
    members.addAll(group.getOthers(leader));
    String oldAddress =
        newVoters.startsWith(oldVoters) ? "" : members.get(members.size() - 1).getAddress();
    boolean adding = entryCounts.length() > members.size();
    if (adding) {
      members.add(startJoiner());
    }
    String newAddress = adding ? members.get(members.size() - 1).getAddress() : "";

    long lastIndex = leader.getLastIndex();
    Map<TestMember, Long> logEnds = new HashMap<>();
    for (int index = 0; index < members.size(); index++) {
      logEnds.put(members.get(index), lastIndex + entryCounts.charAt(index) - '0');
    }
    logEnds.forEach(TestMember::setMaxReceivedIndex);
    // A removed member discards its ID and its log as soon as the change has committed.
    List<String> memberIds =
        members.stream().map(member -> member.getStatus().getMemberId()).toList();
    Predicate<TestMember> hasReachedStep =
        member ->
            member.getLastIndex() >= logEnds.get(member)
                || !memberIds.contains(member.getStatus().getMemberId());
    BooleanSupplier isDeposed = () -> !leader.isLeader() || leader.getStatus().getTerm() != term;
    awaitCondition()
        .until(
            () -> {
              leader.replaceMember(oldAddress, newAddress);
              return isDeposed.getAsBoolean() || members.stream().allMatch(hasReachedStep);
            });
    if (isDeposed.getAsBoolean()) {
      // An election under load has left other logs than those of entryCounts.
      group.close();
      group = new TestGroup(Files.createTempDirectory(directory, "group"));
      return crashDuringChange(oldVoters, newVoters, entryCounts);
    }

    group.crashAll();
    return members;
  }
}
