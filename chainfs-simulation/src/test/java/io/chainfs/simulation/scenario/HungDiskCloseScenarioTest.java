package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle log has kept a member with a hung disk, because no other node was running. */
class HungDiskCloseScenarioTest extends Scenario {
  private static final int FLUSHED_BYTES = 20_000;
  private static final Duration DETECTION_DURATION = Duration.ofSeconds(40);

  private final ScenarioFile otherFile = new ScenarioFile(cluster, "other");
  private final List<StorageHost> chain;
  private final List<StorageHost> spares;
  private final StorageHost hungMember;

  HungDiskCloseScenarioTest() {
    super(
        new ClusterOptions()
            .setSeparateDataDiskCount(1)
            .set("slow.node.max.percent", "0")
            .set("storage.rewrite.delay", "10ms"));
    file.writeAndFlush(FLUSHED_BYTES);
    chain = file.locateChain();
    hungMember = chain.get(1);
    spares = cluster.getStorageHosts().stream().filter(host -> !chain.contains(host)).toList();
    spares.forEach(StorageHost::crash);
    otherFile.writeAndFlush(1000);
  }

  @Test
  void closeWaitsForAReplacementOfAMemberThatCannotSync() {

    hungMember.getDisks().forEach(disk -> disk.setWritesBlocked(true));
    hungMember.getDisks().forEach(disk -> disk.setReadsBlocked(true));
    otherFile.startFlush(100);
    simulation.runFor(DETECTION_DURATION);

    CompletableFuture<Long> close = file.startClose();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(close).as("the close with two working disks").isNotDone();

    spares.get(0).start();
    assertThat(simulation.await(close)).isEqualTo(FLUSHED_BYTES);
    assertFileOutlivesItsChain();
  }

  /** Such a node acknowledges flushes too, and its hung disk may not hold this block. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void closeOnThreeNodesSucceedsIfTheMemberStillSyncs(int delayMillis) {

    blockReads();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(NamespaceMethods.COMMIT)) {
            frame.delay(Duration.ofMillis(delayMillis));
          }
        });

    CompletableFuture<Long> close = file.startClose();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(close).isCompletedWithValue((long) FLUSHED_BYTES);
  }

  @Test
  void leaseRecoveryReplacesAMemberWhoseReadsHang() {
    blockReads();
    file.getClient().crash();
    spares.get(0).start();
    simulation.runFor(Duration.ofSeconds(5));

    simulation.await(file.startLeaseRecovery());

    assertFileOutlivesItsChain();
  }

  private void blockReads() {
    otherFile.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(20));
    hungMember.getDataDisks().get(0).setReadsBlocked(true);
    hungMember
        .listReplicas()
        .forEach(replica -> hungMember.getStore().scrubReplica(replica.getReplicaId()));
    simulation.runFor(DETECTION_DURATION);
  }

  private void assertFileOutlivesItsChain() {
    chain.forEach(StorageHost::crash);
    assertThat(file.locateChain()).contains(spares.get(0));
    assertThat(file.verifyContent()).isEqualTo(FLUSHED_BYTES);
  }
}
