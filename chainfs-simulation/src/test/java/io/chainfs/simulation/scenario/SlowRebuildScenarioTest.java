package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.BandwidthLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log loses a member. A slow copy takes at least 9 s. */
class SlowRebuildScenarioTest extends Scenario {
  private static final int FLUSH_BYTES = 32 << 10;
  private static final int PREFIX_BYTES = 20 << 20;

  private final ScenarioFile log;
  private final List<StorageHost> chain;
  private final StorageHost lostMember;

  SlowRebuildScenarioTest() {
    super(new ClusterOptions().setSeparateDataDiskCount(1));
    keepStandbysEmpty();
    log = new ScenarioFile(cluster, "large", 32 << 20, PREFIX_BYTES + 50);
    for (int length = 0; length < PREFIX_BYTES; length += FLUSH_BYTES) {
      log.writeAndFlush(FLUSH_BYTES);
    }
    chain = log.locateChain();
    lostMember = chain.get(1);
    lostMember.crash();
  }

  @Test
  void slowTargetIsReplaced() {
    List<String> targets = new ArrayList<>();
    delayCopyReads(
        target -> {
          targets.add(target);
          return target.equals(targets.get(0));
        });

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofSeconds(7));

    assertThat(log.locateChain()).map(StorageHost::getName).doesNotContain(targets.get(0));
    log.closeAndVerify();
  }

  @Test
  void rebuildFinishesIfEveryCopyIsSlow() {
    delayCopyReads(target -> true);

    simulation.runUntil(log.startFlush(50)::isDone, Duration.ofSeconds(30));

    log.closeAndVerify();
  }

  @Test
  void slowTargetOfALeaseRecoveryIsReplaced() {
    log.getClient().crash();
    List<String> targets = new ArrayList<>();
    delayCopyReads(
        target -> {
          targets.add(target);
          return target.equals(targets.get(0));
        });

    simulation.runUntil(log.startLeaseRecovery()::isDone, Duration.ofSeconds(7));

    assertThat(log.locateChain()).map(StorageHost::getName).doesNotContain(targets.get(0));
    assertThat(log.verifyReplicas()).isEqualTo(PREFIX_BYTES);
  }

  @Test
  void leaseRecoveryFinishesIfEveryCopyIsSlow() {
    log.getClient().crash();
    delayCopyReads(target -> true);

    simulation.runUntil(log.startLeaseRecovery()::isDone, Duration.ofSeconds(30));

    assertThat(log.verifyReplicas()).isEqualTo(PREFIX_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondSlowTargetIsReplaced(boolean leaseRecovery) {
    if (leaseRecovery) {
      log.getClient().crash();
    }
    Map<String, BandwidthLimit> limitsByTarget = new HashMap<>();
    network.addInterceptor(
        frame -> {
          if (!frame.isSuccessfulResponse(StorageMethods.READ_REPLICA)) {
            return;
          }
          if (limitsByTarget.size() < 2) {
            limitsByTarget.putIfAbsent(frame.getDestination(), new BandwidthLimit(300_000));
          }
          BandwidthLimit link = limitsByTarget.get(frame.getDestination());
          if (link != null) {
            frame.delay(
                Duration.ofNanos(
                    link.reserveBytes(simulation.nanoTime(), frame.getBytes().length)));
          }
        });

    var call = leaseRecovery ? log.startLeaseRecovery() : log.startFlush(50);
    simulation.runUntil(call::isDone, Duration.ofSeconds(20));

    assertThat(call).isCompleted();
    assertThat(limitsByTarget).hasSize(2);
    assertThat(log.locateChain())
        .map(StorageHost::getName)
        .doesNotContainAnyElementsOf(limitsByTarget.keySet());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnedMemberReplacesTheOnlyTarget(boolean leaseRecovery) {
    var call = startCopyToOnlySpare(leaseRecovery, /* bytesPerSecond= */ 250_000);
    // Longer than all three copy timeouts.
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(call).isNotDone();

    lostMember.start();
    simulation.runUntil(call::isDone, Duration.ofSeconds(5));

    assertThat(call).isCompleted();
    assertThat(log.locateChain()).contains(lostMember);
    log.verifyContent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyToTheOnlyTargetFinishes(boolean leaseRecovery) {
    var call = startCopyToOnlySpare(leaseRecovery, /* bytesPerSecond= */ 1_800_000);

    simulation.runUntil(call::isDone, Duration.ofSeconds(90));

    assertThat(call).isCompleted();
    log.verifyContent();
  }

  /** The link needs 26 s for the block. */
  @Test
  void leaseRecoveryFinishesOverASlowSharedLink() {
    var call = startCopyToOnlySpare(/* leaseRecovery= */ true, /* bytesPerSecond= */ 800_000);

    simulation.runFor(Duration.ofSeconds(90));

    assertThat(call).as("the lease recovery after 90 s").isDone();
    assertThat(call).isCompleted();
    log.verifyContent();
  }

  private CompletableFuture<?> startCopyToOnlySpare(boolean leaseRecovery, long bytesPerSecond) {
    cluster.getStorageHosts().stream()
        .filter(host -> !chain.contains(host))
        .skip(1)
        .forEach(StorageHost::crash);
    BandwidthLimit link = new BandwidthLimit(bytesPerSecond);
    network.addInterceptor(
        frame -> {
          if (frame.isSuccessfulResponse(StorageMethods.READ_REPLICA)
              && frame.getDestination().startsWith("storage")
              && !frame.getDestination().equals(lostMember.getName())) {
            frame.delay(
                Duration.ofNanos(
                    link.reserveBytes(simulation.nanoTime(), frame.getBytes().length)));
          }
        });
    if (leaseRecovery) {
      log.getClient().crash();
    }
    return leaseRecovery ? log.startLeaseRecovery() : log.startFlush(50);
  }

  private void delayCopyReads(Predicate<String> targetFilter) {
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.READ_REPLICA)
              && frame.getSource().startsWith("storage")
              && targetFilter.test(frame.getSource())) {
            frame.delay(Duration.ofSeconds(3));
          }
        });
  }
}
