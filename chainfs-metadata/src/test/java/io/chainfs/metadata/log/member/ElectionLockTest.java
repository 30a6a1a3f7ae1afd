package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;

import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.log.ratis.RatisInternals;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ElectionLockTest extends GroupTestBase {
  /** The thread that casts a vote holds that lock while it writes the vote file. */
  @Test
  void candidateRaisesItsTermOnlyUnderTheServerLock() throws IOException {
    group.setSetting("metadata.election.timeout", "1s");
    List<TestMember> members = group.start(2);
    TestMember candidate = members.get(0);
    TestMember voter = members.get(1);
    group.crashAll();
    candidate.setInterceptor(
        (methodId, delivery) -> {
          if (methodId != RaftMethods.REQUEST_VOTE.id()) {
            delivery.run();
          }
        });
    CompletableFuture<Void> preVoteReceived = new CompletableFuture<>();
    CompletableFuture<Void> lockHeld = new CompletableFuture<>();
    voter.setInterceptor(
        (methodId, delivery) -> {
          if (methodId == RaftMethods.REQUEST_VOTE.id()) {
            preVoteReceived.complete(null);
            lockHeld.join();
          }
          delivery.run();
        });
    candidate.start();
    voter.start();
    preVoteReceived.join();

    synchronized (RatisInternals.getServerLock(candidate.getNode())) {
      long term = candidate.getStatus().getTerm();
      lockHeld.complete(null);
      awaitCondition()
          .failFast("the term rose without the lock", () -> candidate.getStatus().getTerm() > term)
          .during(Duration.ofSeconds(1))
          .until(() -> true);
    }

    group.commitValues(1);
    group.awaitConvergence();
  }
}
