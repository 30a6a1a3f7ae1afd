package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group treats its log as a copy unless a majority of originals proves it complete. */
class CopiedDirectoryTest extends GroupTestBase {
  @Test
  void restartedOriginalsAreNoCopies() throws IOException {
    List<TestMember> members = group.start(3);
    group.crashAll();

    startAndCommit(members);

    assertThat(members).noneMatch(TestMember::isFromCopy);
  }

  @Test
  void followerOnACopyBecomesAnOriginalByCatchingUp() throws IOException {
    group.start(3);
    TestMember follower = group.getOthers(group.awaitLeader()).get(0);
    follower.stop();
    follower.copyDisk();

    startAndCommit(List.of(follower));

    awaitCondition().until(() -> !follower.isFromCopy());
    follower.stop();
    follower.start();
    assertThat(follower.isFromCopy()).isFalse();
  }

  @Test
  void followerOnACopyHasNotCaughtUpWhileItLacksACommittedBatch() throws IOException {
    group.setSetting("metadata.election.timeout", "1s");
    group.start(3);
    TestMember follower = group.getOthers(group.awaitLeader()).get(0);
    follower.stop();
    follower.copyDisk();
    // Each of these entries needs its own batch.
    long lastIndex =
        awaitCondition()
            .ignoreException(ChainFsException.class)
            .until(() -> group.commitBatch(2, ReplicatedLog.MAX_ENTRY_BYTES), index -> true);
    follower.setInterceptor(
        (methodId, delivery) -> {
          RaftNode node = follower.getNode();
          if (methodId != RaftMethods.APPEND_ENTRIES.id()
              || (node != null && node.getLastIndex() < lastIndex - 1)) {
            delivery.run();
          }
        });

    follower.start();
    awaitCondition().until(() -> follower.getStatus().getAppliedLogIndex() == lastIndex - 1);

    assertThat(follower.isFromCopy()).isTrue();
    assertThat(follower.getNode().hasApplyBacklog()).isTrue();
    follower.setInterceptor((methodId, delivery) -> delivery.run());
    awaitCondition().until(() -> !follower.isFromCopy());
  }

  @Test
  void laggingOriginalThatACopyElectsIsACopy() throws IOException {
    List<TestMember> members = group.start(3);
    TestMember original = members.get(0);
    TestMember copied = members.get(1);
    copied.crash();
    copied.copyDisk();
    // The original has the longer log, so it wins.
    group.commitValues(1);
    group.awaitConvergence();
    group.crashAll();

    startAndCommit(List.of(original, copied));

    assertThat(group.awaitLeader()).isSameAs(original);
    assertThat(original.isFromCopy()).isTrue();
    group.crashAll();
    original.start();
    assertThat(original.isFromCopy()).isTrue();
  }

  @Test
  void emptyMemberThatJoinsCopiesIsACopyUntilTheLeaderIsConfirmed() throws IOException {
    List<TestMember> members = group.start(3);
    group.crashAll();
    members.get(0).wipeDisk();
    members.get(1).copyDisk();
    members.get(2).copyDisk();

    startAndCommit(members);

    assertThat(members).allMatch(TestMember::isFromCopy);
    awaitCondition()
        .until(
            () -> {
              group.awaitLeader().confirmCopy();
              return members.stream().noneMatch(TestMember::isFromCopy);
            });
  }
}
