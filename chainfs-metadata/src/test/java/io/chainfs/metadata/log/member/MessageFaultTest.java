package io.chainfs.metadata.log.member;

import static io.chainfs.metadata.log.member.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.peer.RaftMethods;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Delays, duplicates and reorders the requests of a real group. */
class MessageFaultTest extends GroupTestBase {
  private static final int ROUND_COUNT = Integer.getInteger("chainfs.fault.rounds", 4);
  private static final long SEED = Long.getLong("chainfs.fault.seed", 1);

  private final Queue<Runnable> retainedRequests = new ConcurrentLinkedQueue<>();
  private final AtomicInteger snapshotChunkCount = new AtomicInteger();

  @Test
  void lateSnapshotRequestDoesNotRevertAMembershipChange() throws IOException {
    group.start(3);
    TestMember leader = group.awaitLeader();
    TestMember follower = group.getOthers(leader).get(0);
    follower.setInterceptor(
        (methodId, delivery) -> {
          if (methodId == RaftMethods.INSTALL_SNAPSHOT.id()) {
            retainedRequests.add(delivery);
          }
          delivery.run();
        });
    restartOnEmptyDisk(follower);
    group.awaitConvergence();
    TestMember replacement = group.createMember();
    moveMember(leader, replacement);
    group.commitValues(1);
    group.awaitConvergence();

    retainedRequests.remove().run();
    group.commitValues(1);
    group.awaitConvergence();
    assertThat(follower.getStatus().getMemberAddressesList())
        .contains(replacement.getAddress())
        .doesNotContain(leader.getAddress());
  }

  @Test
  void membersAgreeOnEntriesAndVotersDuringSnapshotsAndMembershipChanges() throws IOException {
    Random random = new Random(SEED);
    group.setSetting("metadata.snapshot.log.size", "16KiB");
    List<TestMember> voters = new ArrayList<>(group.start(3));
    voters.forEach(member -> injectMessageFaults(member, random.nextLong()));
    Map<Long, String> acknowledged = new ConcurrentSkipListMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      TestMember leader = group.awaitLeader();
      for (int index = 0; index < 100; index++) {
        String value = "in-flight-" + round + "-" + index;
        leader
            .commit(value)
            .thenAccept(logIndex -> acknowledged.merge(logIndex, value, String::concat));
      }
      TestMember target = random.nextBoolean() ? leader : voters.get(random.nextInt(3));
      switch (round < 4 ? round : random.nextInt(4)) {
        case 0 -> group.isolate(target);
        case 1 -> restartOnEmptyDisk(target);
        case 2 -> {
          TestMember replacement = group.createMember();
          injectMessageFaults(replacement, random.nextLong());
          moveMember(target, replacement);
          voters.set(voters.indexOf(target), replacement);
        }
        default -> {
          target.crash();
          group.commitValues(700);
          target.start();
        }
      }
      replayRequests(random);
      group.commitValues(200);
      group.heal();
      group.awaitConvergence();
      replayRequests(random);
      group.setWitnessedIndex(group.commitValues(1));
      group.awaitConvergence();
      List<String> addresses = voters.stream().map(TestMember::getAddress).toList();
      awaitCondition()
          .untilAsserted(
              () ->
                  assertThat(voters)
                      .allSatisfy(
                          voter ->
                              assertThat(voter.getStatus().getMemberAddressesList())
                                  .hasSameElementsAs(addresses)));
    }
    assertThat(snapshotChunkCount).hasPositiveValue();
    assertThat(group.awaitLeader().readValues()).containsSubsequence(acknowledged.values());
  }

  private void injectMessageFaults(TestMember member, long seed) {
    Random random = new Random(seed);
    member.setInterceptor(
        (methodId, delivery) -> {
          if (methodId == RaftMethods.INSTALL_SNAPSHOT.id()) {
            snapshotChunkCount.incrementAndGet();
          }
          boolean frequent =
              methodId == RaftMethods.APPEND_ENTRIES.id() || methodId >= RaftMethods.GET_TERM.id();
          if (!frequent || random.nextInt(10) == 0) {
            retainedRequests.add(delivery);
          }
          // 0 delays the request, and 1 duplicates it.
          int fault = random.nextInt(12);
          if (fault <= 1) {
            CompletableFuture.delayedExecutor(
                    random.nextInt(1 << random.nextInt(10)), TimeUnit.MILLISECONDS, Runnable::run)
                .execute(delivery);
          }
          if (fault >= 1) {
            delivery.run();
          }
        });
  }

  /** Delivers requests of earlier terms and configurations again. */
  private void replayRequests(Random random) {
    List<Runnable> requests = new ArrayList<>(retainedRequests);
    Collections.shuffle(requests, new Random(random.nextLong()));
    for (Runnable request : requests.subList(0, Math.min(300, requests.size()))) {
      request.run();
      // A burst would overflow the request queue instead of reaching Ratis.
      LockSupport.parkNanos(500_000);
    }
  }

  private void moveMember(TestMember removed, TestMember added) throws IOException {
    // Like an operator, gives every member the addresses of all current ones.
    group.setSetting(
        "metadata.addresses",
        group.getOthers(removed).stream()
            .filter(member -> member == added || member.isRunning())
            .map(TestMember::getAddress)
            .collect(Collectors.joining(",")));
    added.start();
    replaceMember(removed.getAddress(), added.getAddress());
    removed.crash();
  }

  private static void restartOnEmptyDisk(TestMember member) throws IOException {
    member.crash();
    member.wipeDisk();
    member.start();
  }
}
