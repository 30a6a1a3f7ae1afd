package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A majority elects a leader although each sync of a member exceeds the election timeout. */
class SlowVoterTest extends GroupTestBase {
  private static final Duration SYNC_DELAY = Duration.ofMillis(1500);

  @BeforeEach
  void setElectionTimeout() {
    group.setSetting("metadata.election.timeout", "500ms");
  }

  @ParameterizedTest(name = "memberCount={0}, slowCount={1}")
  @CsvSource({"3, 1", "3, 2", "5, 1"})
  void smallestMajorityElectsALeader(int memberCount, int slowCount) throws IOException {
    group.start(memberCount);
    TestMember leader = group.awaitLeader();
    List<TestMember> followers = group.getOthers(leader);
    followers.subList(0, slowCount).forEach(member -> member.setSyncDelay(SYNC_DELAY));

    for (TestMember follower : followers.subList(memberCount / 2 + 1, followers.size())) {
      follower.crash();
    }
    leader.crash();

    group.commitValues(1);
    group.assertLeaderHasAcknowledgedValues();
  }

  /** Each member's timer expires while the others sync their votes for themselves. */
  @Test
  void threeSlowMembersDoNotSplitEveryVote() throws IOException {
    List<TestMember> members = group.start(3);
    group.commitValues(1);
    group.awaitConvergence();
    for (TestMember member : members) {
      member.setBlockedPeers(group.getOthers(member));
    }
    awaitCondition().until(() -> members.stream().noneMatch(TestMember::isRaftLeader));

    members.forEach(member -> member.setSyncDelay(SYNC_DELAY));
    for (TestMember member : members) {
      member.setBlockedPeers(List.of());
    }

    awaitCondition().until(() -> members.stream().anyMatch(TestMember::isRaftLeader));
    members.forEach(member -> member.setSyncDelay(Duration.ZERO));
    group.commitValues(1);
    group.assertLeaderHasAcknowledgedValues();
  }

  /** The candidate has the highest ID, and so the longest backoff, but no other member can win. */
  @Test
  void stallDuringALostVoteDoesNotPostponeTheNextElectionByMinutes() throws Exception {
    List<TestMember> members =
        group.start(3).stream()
            .sorted(Comparator.comparing(member -> member.getStatus().getMemberId()))
            .toList();
    TestMember lagging = members.get(0);
    TestMember candidate = members.get(2);
    lagging.setBlockedPeers(group.getOthers(lagging));
    group.getOthers(lagging).get(0).setBlockedPeers(List.of(lagging));
    group.getOthers(lagging).get(1).setBlockedPeers(List.of(lagging));
    awaitCondition().until(() -> !lagging.isRaftLeader());
    group.commitValues(1);
    members.get(1).crash();
    awaitCondition().until(() -> !candidate.isRaftLeader());
    Thread.sleep(2000);
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    try {
      candidate.blockDisk(recovery);
      // The pre-vote succeeds, and the vote waits for the disk.
      candidate.setBlockedPeers(List.of());
      Thread.sleep(3000);
      candidate.setBlockedPeers(List.of(lagging));
      Thread.sleep(10_000);
    } finally {
      recovery.complete(null);
    }
    Thread.sleep(3000);

    candidate.setBlockedPeers(List.of());
    lagging.setBlockedPeers(List.of());

    awaitCondition().until(candidate::isRaftLeader);
    group.commitValues(1);
    group.assertLeaderHasAcknowledgedValues();
  }

  @Test
  void slowMemberWithTheLongestLogIsElected() throws IOException {
    List<TestMember> members = group.start(3);
    TestMember lagging = members.get(0);
    TestMember slow = members.get(1);
    lagging.crash();
    group.commitValues(1);
    group.crashAll();

    slow.start();
    slow.setSyncDelay(SYNC_DELAY);
    lagging.start();

    group.commitValues(1);
    group.assertLeaderHasAcknowledgedValues();
  }

  /** The vote outlasts several requests, and the voter cannot become a candidate itself. */
  @Test
  void candidateIsElectedAlthoughAVoteExceedsTheVoteTimeout() throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    TestMember candidate = group.getOthers(leader).get(0);
    TestMember slow = group.getOthers(leader).get(1);
    leader.crash();
    candidate.crash();
    slow.setBlockedPeers(group.getOthers(slow));
    slow.setSyncDelay(Duration.ofSeconds(35));
    try {
      candidate.start();

      awaitCondition()
          .alias("election by a voter that exceeds the vote timeout")
          .until(candidate::isRaftLeader);
    } finally {
      slow.setSyncDelay(Duration.ZERO);
    }
  }

  /** The hung member answers probes but calls no peer, and the restarted one has a short log. */
  @Test
  void candidateThatWaitsForAHungVoterIsElectedByARestartedMember() throws IOException {
    group.start(3);
    TestMember restarted = group.getOthers(group.awaitLeader()).get(0);
    restarted.crash();
    group.commitValues(1);
    group.awaitConvergence();
    TestMember candidate = group.awaitLeader();
    TestMember hung =
        group.getOthers(candidate).stream().filter(TestMember::isRunning).findAny().orElseThrow();
    long term = candidate.getStatus().getTerm();
    CompletableFuture<Void> recovery = new CompletableFuture<>();
    try {
      hung.setBlockedPeers(group.getOthers(hung));
      hung.blockDisk(recovery);
      candidate.crash();
      candidate.start();
      awaitCondition().until(() -> hung.getStatus().getTerm() > term);

      restarted.start();

      awaitCondition().until(candidate::isLeader);
      group.commitValues(1);
      group.assertLeaderHasAcknowledgedValues();
    } finally {
      recovery.complete(null);
    }
  }
}
