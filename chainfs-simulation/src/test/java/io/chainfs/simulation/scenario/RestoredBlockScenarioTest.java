package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.state.PreviousReleaseRestore;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An open block of restored metadata stays available if its working members prove its length. */
class RestoredBlockScenarioTest extends Scenario {
  RestoredBlockScenarioTest() {
    super(new ClusterOptions());
    file.writeAndFlush(1000);
  }

  @Test
  void recoveryEndsAlthoughAFormerMemberAnswersNoLossCheck() {
    StorageHost formerMember = file.locateChain().get(2);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    formerMember.crash();
    file.writeAndFlush(1000);
    formerMember.start();
    simulation.runUntil(() -> formerMember.isReady() && formerMember.listReplicas().isEmpty());
    file.getClient().crash();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.GET_REPLICA_LENGTH)
              && frame.getDestination().equals(formerMember.getName())) {
            frame.drop();
          }
        });
    cluster.restoreMetadata(backup);

    var recovery = file.startLeaseRecovery();
    simulation.tryRunUntil(recovery::isDone, Duration.ofMinutes(2));

    assertThat(recovery).as("lease recovery after the restore").isCompleted();
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }

  @Test
  void logThatKeptItsLeaseInARestoreOfThePreviousReleaseIsReadable() {
    // The leader checks only a length that some member may lack.
    List<StorageHost> chain = file.locateChain();
    file.startFlush(100);
    var packet = holdNextFrame(matchDataPacketTo(chain.get(2)));
    file.getClient().pause();
    chain.subList(0, 2).forEach(StorageHost::pause);
    packet.release();
    simulation.runFor(Duration.ofMillis(20));
    InMemoryKeyValueStore restored = cluster.backUpMetadata();
    PreviousReleaseRestore.prepareStore(restored, 100_000);
    cluster.rollBackMetadata(restored);
    ClientHost reader = cluster.startClient("reader");

    assertThat(simulation.await(reader.readFile(file.getPath()))).isEqualTo(file.getContent(1100));
    assertThat(simulation.await(reader.locateBlocks(file.getPath())).get(0).getSealed()).isFalse();
  }

  @Test
  void recoveryThatAnEarlierReleaseLeftPendingEndsAfterTheFinalization() {
    InMemoryKeyValueStore restored = cluster.backUpMetadata(summary -> summary.setFormatVersion(4));
    StorageHost staleMember = file.locateChain().get(2);
    staleMember.crash();
    file.writeAndFlush(1000);
    List<StorageHost> members = file.locateChain();
    file.getClient().crash();
    members.forEach(StorageHost::crash);
    PreviousReleaseRestore.prepareStoreWithRecoveries(restored, 100_000);
    cluster.rollBackMetadata(restored);
    staleMember.start();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(getPendingReason()).contains("admin upgrade --finalize");
    assertThat(simulation.awaitFailure(cluster.getDefaultClient().readFile(file.getPath())))
        .hasMessageContaining("restore");
    members.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(10));

    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(GroupMethods.UPGRADE, UpgradeRequest.newBuilder().setFinalize(true).build()));

    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyReplicas()).isEqualTo(2000);
  }
}
