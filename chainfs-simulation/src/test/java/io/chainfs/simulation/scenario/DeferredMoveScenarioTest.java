package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A copy of the block takes most of a second, so no flush may wait for one that is avoidable. */
class DeferredMoveScenarioTest extends Scenario {
  private static final int FLUSH_BYTES = 16 << 10;
  private static final int PREFIX_BYTES = 1 << 20;
  private static final Duration MAX_STALL = Duration.ofMillis(150);

  private final ScenarioFile log;
  private final List<StorageHost> chain;

  DeferredMoveScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(8).set("repair.delay", "600s"));
    file.closeAndVerify();
    log = new ScenarioFile(cluster, "long", 4 * PREFIX_BYTES, 2 * PREFIX_BYTES);
    network.addInterceptor(
        frame -> {
          if (isLongCopy(frame)) {
            frame.delay(Duration.ofMillis(700));
          }
        });
    for (int length = 0; length < PREFIX_BYTES; length += FLUSH_BYTES) {
      log.writeAndFlush(FLUSH_BYTES);
    }
    chain = log.locateChain();
  }

  @Test
  void drainWaitsForTheFirstStandby() {
    chain.get(1).drain();

    assertNoStallFor(8);
    assertThat(log.locateChain()).doesNotContain(chain.get(1));
    log.closeAndVerify();
  }

  @Test
  void moveWaitsForTheSuccessorOfASlowStandby() {
    demoteSlowMember(chain.get(0));
    slowDown(chain.get(1));

    assertNoStallFor(15);
    assertThat(log.locateChain()).doesNotContain(chain.get(0), chain.get(1));
    log.closeAndVerify();
  }

  @Test
  void slowStandbyStaysReadyUntilItsSuccessorIs() {
    demoteSlowMember(chain.get(0));
    slowDown(chain.get(1));

    int unreadyCount = 0;
    for (int step = 0; step < 150; step++) {
      flushRepeatedly(List.of(log), Duration.ofMillis(100));
      unreadyCount += log.hasReadyStandby() ? 0 : 1;
    }

    assertThat(unreadyCount).as("samples during the one demotion").isLessThanOrEqualTo(1);
    assertThat(log.locateChain()).doesNotContain(chain.get(0), chain.get(1));
    log.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getStorageHosts().stream().flatMap(host -> host.listReplicas().stream()))
        .hasSize(Limits.REPLICA_COUNT);
  }

  @Test
  void failureDuringTheCopyOfASuccessorPromotesTheSlowStandby() {
    demoteSlowMember(chain.get(0));
    var copy = interceptOnce(DeferredMoveScenarioTest::isLongCopy, frame -> {});
    slowDown(chain.get(1));
    while (!copy.isDone()) {
      flushRepeatedly(List.of(log), Duration.ofMillis(50));
    }

    chain.get(2).crash();

    assertNoStallFor(1);
    assertThat(log.locateChain()).contains(chain.get(0));
    assertNoStallFor(4);
    assertThat(log.hasReadyStandby()).isTrue();
    log.closeAndVerify();
  }

  @Test
  void twoSlowMembersLeaveOneAfterTheOther() {
    assertNoStallFor(8);
    chain.subList(1, 3).forEach(DeferredMoveScenarioTest::slowDown);

    assertNoStallFor(15);
    assertThat(log.locateChain()).doesNotContain(chain.get(1), chain.get(2));
    log.closeAndVerify();
  }

  @Test
  void slowStandbyReplacesAFrozenMember() {
    demoteSlowMember(chain.get(0));
    chain.get(1).pause();

    assertNoStallFor(1);
    assertThat(log.locateChain()).contains(chain.get(0));

    assertNoStallFor(15);
    assertThat(log.locateChain()).doesNotContain(chain.get(0), chain.get(1));
    log.closeAndVerify();
  }

  @Test
  void rememberedSuspectKeepsItsBytesThroughADiscardedPromotion() {
    assertNoStallFor(8);
    chain.get(2).pause();
    log.writeAndFlush(100);
    chain.get(2).resume();
    assertNoStallFor(2);
    chain.get(1).pause();
    CompletableFuture<Long> flush = log.startFlush(100);
    SimulatedFrame response =
        holdNextFrame(frame -> frame.isSuccessfulResponse(NamespaceMethods.ALLOCATE_PIPELINE));
    chain.get(1).resume();
    simulation.await(flush);
    response.release();
    assertNoStallFor(1);

    chain.get(0).crash();

    assertNoStallFor(1);
    assertThat(log.locateChain()).contains(chain.get(2));
    log.closeAndVerify();
  }

  @Test
  void newLeaderPresumesThatTheStandbyIsReady() {
    assertNoStallFor(8);
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.FOLLOW_REPLICA)) {
            frame.drop();
          }
        });
    cluster.changeLeader();
    log.locateChain();
    chain.get(0).pause();

    assertNoStallFor(1);
    log.closeAndVerify();
  }

  private void demoteSlowMember(StorageHost member) {
    assertNoStallFor(8);
    slowDown(member);
    assertNoStallFor(5);
    assertThat(log.locateChain()).doesNotContain(member);
  }

  private static boolean isLongCopy(SimulatedFrame frame) {
    return frame.isSuccessfulResponse(StorageMethods.READ_REPLICA)
        && frame.getDestination().startsWith("storage")
        && frame.getBytes().length > PREFIX_BYTES / 4;
  }

  private static void slowDown(StorageHost host) {
    host.getJournalDisk().setAddedLatency(Duration.ofMillis(15));
  }

  private void assertNoStallFor(int seconds) {
    assertThat(flushRepeatedly(List.of(log), Duration.ofSeconds(seconds))).isLessThan(MAX_STALL);
  }
}
