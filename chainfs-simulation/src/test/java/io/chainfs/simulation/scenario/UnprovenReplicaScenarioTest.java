package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node's answer from memory, or a single replica, proves less than it seems to. */
class UnprovenReplicaScenarioTest extends Scenario {
  @Test
  void staleReplicaOfADeletedFileDecidesNoRestoredLength() {
    file.writeAndFlush(1000);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = file.locateChain();
    chain.get(0).crash();
    file.writeAndFlush(1000);
    file.closeAndVerify();
    DeleteRequest.Builder request = DeleteRequest.newBuilder().setPath(file.getPath());
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .mutate(NamespaceMethods.DELETE, call -> request.setCall(call).build()));
    simulation.runFor(Duration.ofSeconds(10));
    chain.subList(1, 3).forEach(StorageHost::crash);

    cluster.restoreMetadata(backup, chain.subList(1, 3));
    chain.get(0).start();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getPendingReason()).contains("length=1000", "recover-lease --longest");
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

  private StorageHost hangMemberOfIdleLog() {
    file.writeAndFlush(1000);
    simulation.runFor(Duration.ofSeconds(33));
    StorageHost member = file.locateChain().get(1);
    member.getDisks().forEach(disk -> disk.setWritesBlocked(true));
    simulation.runFor(Duration.ofSeconds(2));
    return member;
  }
}
