package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.log.ratis.RatisProperties;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class LeadershipTest extends GroupTestBase {
  @Test
  void deposedLeaderNeitherConfirmsReadsNorCommits() throws IOException {
    group.start(3);
    TestMember deposed = group.awaitLeader();
    Tasks.await(deposed.confirmLeadership());
    group.isolate(deposed);

    // Ratis checks for a lost majority only when idle, so these appends keep the member leading.
    AtomicInteger appendCount = new AtomicInteger();
    awaitCondition()
        .until(
            () -> {
              deposed.commit("divergent-" + appendCount.getAndIncrement());
              return group.getOthers(deposed).stream().anyMatch(TestMember::isLeader);
            });
    group.commitValues(1);
    assertFailsWith(ErrorCode.NOT_LEADER, deposed.confirmLeadership());
    deposed.setBlockedPeers(List.of());
    assertFailsWith(ErrorCode.NOT_LEADER, deposed.confirmLeadership());

    group.heal();
    group.awaitConvergence();
    assertThat(deposed.readValues()).noneMatch(value -> value.startsWith("divergent"));
  }

  @Test
  void confirmationNeedsAMajorityButNoLogEntry() throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    long appliedIndex = leader.getStatus().getAppliedLogIndex();
    assertFailsWith(ErrorCode.NOT_LEADER, group.getOthers(leader).get(0).confirmLeadership());

    group.getOthers(leader).get(0).crash();
    Stream.generate(leader::confirmLeadership)
        .limit(1000)
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(leader.getStatus().getAppliedLogIndex()).isEqualTo(appliedIndex);

    group.getOthers(leader).get(1).crash();
    assertFailsWith(ErrorCode.NOT_LEADER, leader.confirmLeadership());
  }

  @Test
  void leaderThatLostItsMajorityIsElectedAgain() throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    for (TestMember follower : group.getOthers(leader)) {
      follower.crash();
    }
    assertFailsWith(ErrorCode.NOT_LEADER, leader.commit("in flight"));

    group.getOthers(leader).get(0).start();
    assertThat(group.awaitLeader()).isSameAs(leader);
    assertThat(leader.readValues()).contains("in flight");
  }

  @Test
  void leaderIsReplacedEarlyOnlyIfItRefusesAMajority() throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    Duration electionTimeout = Duration.ofSeconds(16);
    group.setSetting("metadata.election.timeout", electionTimeout.toSeconds() + "s");
    List<TestMember> followers = group.getOthers(leader);
    for (TestMember follower : followers) {
      follower.crash();
      follower.start();
      group.commitValues(1);
      group.awaitConvergence();
    }

    // Both followers miss heartbeats, but the leader still answers the queries of one.
    AtomicBoolean droppingHeartbeats = new AtomicBoolean(true);
    for (TestMember follower : followers) {
      follower.setInterceptor(
          (methodId, delivery) -> {
            if (methodId != RaftMethods.APPEND_ENTRIES.id() || !droppingHeartbeats.get()) {
              delivery.run();
            }
          });
    }
    followers.get(0).setBlockedPeers(List.of(leader));
    awaitCondition()
        .failFast(() -> followers.stream().anyMatch(TestMember::isLeader))
        .during(electionTimeout.dividedBy(3))
        .until(() -> true);

    leader.crash();
    droppingHeartbeats.set(false);
    // The election timeout has still not expired at the end of this wait.
    awaitCondition()
        .atMost(electionTimeout.multipliedBy(3).dividedBy(5))
        .until(() -> followers.stream().anyMatch(TestMember::isLeader));
    group.commitValues(1);
    group.awaitConvergence();
  }

  @Test
  void ratisNeitherSkipsElectionsNorClosesAfterALongPause() {
    RaftProperties properties =
        RatisProperties.create(directory, GroupSettings.ELECTION_TIMEOUT.defaultValue());

    assertThat(RaftServerConfigKeys.LeaderElection.leaderStepDownWaitTime(properties))
        .isLessThanOrEqualTo(RaftServerConfigKeys.Rpc.timeoutMax(properties));
    assertThat(RaftServerConfigKeys.closeThreshold(properties))
        .isGreaterThan(TimeDuration.valueOf(365, TimeUnit.DAYS));
  }

  @Test
  void stoppingLeaderTransfersItsLeadership() throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    long term = leader.getStatus().getTerm();

    leader.stop();

    assertThat(group.getOthers(leader)).anyMatch(member -> member.getStatus().getTerm() > term);
    group.commitValues(1);
    group.awaitConvergence();
  }

  @Test
  void refusedAppendEndsTheLeadershipWithoutAGap() throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    group.isolate(leader);
    List<String> values =
        IntStream.range(0, 2 * RatisProperties.MAX_PENDING_ENTRIES)
            .mapToObj(index -> "burst-" + index)
            .toList();
    List<CompletableFuture<Long>> commits = values.stream().map(leader::commit).toList();
    assertFailsWith(ErrorCode.NOT_LEADER, commits.get(commits.size() - 1));
    group.heal();

    group.commitValues(1);
    group.awaitConvergence();
    List<String> committed =
        leader.readValues().stream().filter(value -> value.startsWith("burst")).toList();
    assertThat(committed).isEqualTo(values.subList(0, committed.size()));
  }

  @Test
  void entriesOfTheMaximumSizeAreReplicatedAndRecovered() throws IOException {
    group.setSetting("metadata.election.timeout", "1s");
    List<TestMember> members = group.start(3);
    group.commitBatch(2, ReplicatedLog.MAX_ENTRY_BYTES);
    TestMember follower = members.get(members.get(0).isLeader() ? 1 : 0);
    group.awaitConvergence();
    follower.crash();
    follower.start();
    group.awaitConvergence();
  }

  @Test
  void leaderBehindAWitnessStops() throws IOException {
    group.start(3);
    long lastIndex = group.commitValues(1);
    TestMember leader = group.awaitLeader();
    leader.reportWitnessedIndex(lastIndex);
    group.getOthers(leader).get(0).reportWitnessedIndex(lastIndex + 100);
    Tasks.await(leader.confirmLeadership());
    assertThat(leader.hasFailed()).isFalse();

    leader.reportWitnessedIndex(lastIndex + 100);

    assertThat(awaitFailure(leader))
        .hasMessageContaining("storage-0 has witnessed log index " + (lastIndex + 100));
  }
}
