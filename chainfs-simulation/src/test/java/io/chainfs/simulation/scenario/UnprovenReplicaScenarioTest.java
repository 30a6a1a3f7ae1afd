package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's answer from memory, or a single replica, proves less than it seems to. */
class UnprovenReplicaScenarioTest extends Scenario {
  @Test
  void staleReplicaOfADeletedFileDecidesNoRestoredLength() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = file.locateChain();
    chain.get(0).crash();
    file.writeAndFlush(1000);
    closeAndDeleteFile();
    chain.subList(1, 3).forEach(StorageHost::crash);

    cluster.restoreMetadata(backup, chain.subList(1, 3));
    chain.get(0).start();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getPendingReason()).contains("length=1000", "recover-lease --longest");
  }

  /** With three former members, each has left another pipeline. With two, a host is lost. */
  @ParameterizedTest
  @CsvSource({"2,false", "2,true", "3,false"})
  void formerMembersThatMissedADeletionDecideNoRestoredLength(int formerCount, boolean sameStamp) {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> formerMembers = file.locateChain().subList(0, formerCount);
    for (StorageHost member : formerMembers) {
      member.crash();
      if (!sameStamp) {
        file.writeAndFlush(1000);
      }
    }
    file.writeAndFlush(1000);
    List<StorageHost> lostHosts = file.locateChain().subList(0, 3 - formerCount);
    closeAndDeleteFile();
    lostHosts.forEach(StorageHost::crash);

    cluster.restoreMetadata(backup, lostHosts);
    formerMembers.forEach(StorageHost::start);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(recovery).as("the recovery at a former member's length").isNotDone();
    assertThat(getPendingReason()).contains("recover-lease --longest");
  }

  @Test
  void restoreAwaitsANodeWhoseAddressAnotherHasTaken() {
    file.writeAndFlush(1000);
    StorageHost member = file.locateChain().get(0);
    long storageId = member.getStore().getStorageId();
    StorageHost other = file.locateChain().get(1);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    cluster.getMetadataHosts().forEach(MetadataHost::crash);
    List.of(member, other).forEach(StorageHost::crash);
    cluster.restoreMetadata(backup);
    List<SimulatedDisk.Snapshot> memberDisks = member.takeSnapshot();
    member.rollBack(other.takeSnapshot());
    other.rollBack(memberDisks);
    // Each simulated host has its own paths.
    List.of(member, other)
        .forEach(host -> host.getOperator().watchHost(/* acceptDataLoss= */ false));

    member.start();
    simulation.runUntil(member::isReady);

    assertThat(simulation.awaitFailure(cluster.getDefaultClient().locateBlocks(file.getPath())))
        .hasMessageContainingAll(
            "the restore waits", "storageId=%d (replaced at".formatted(storageId));
    other.start();
    simulation.await(file.startLeaseRecovery());
    assertThat(file.verifyContent()).isEqualTo(1000);
  }

  @Test
  void memberWhoseDiskHangsWithoutIoConfirmsNoClose() {
    StorageHost hungMember = hangMemberOfIdleLog();

    CompletableFuture<Long> close = file.startClose();
    simulation.await(close);

    assertThat(file.locateChain()).doesNotContain(hungMember);
  }

  @Test
  void idleLogLeavesAMemberWhoseDiskHangs() {
    StorageHost hungMember = hangMemberOfIdleLog();

    simulation.runFor(Duration.ofSeconds(60));

    assertThat(file.locateChain()).doesNotContain(hungMember);
  }

  private void closeAndDeleteFile() {
    file.closeAndVerify();
    DeleteRequest.Builder request = DeleteRequest.newBuilder().setPath(file.getPath());
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .mutate(NamespaceMethods.DELETE, call -> request.setCall(call).build()));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private StorageHost hangMemberOfIdleLog() {
    file.writeAndFlush(1000);
    simulation.runFor(Duration.ofSeconds(33));
    StorageHost member = file.locateChain().get(1);
    member.getDisks().forEach(disk -> disk.setWritesBlocked(true));
    simulation.runFor(Duration.ofSeconds(2));
    return member;
  }
}
