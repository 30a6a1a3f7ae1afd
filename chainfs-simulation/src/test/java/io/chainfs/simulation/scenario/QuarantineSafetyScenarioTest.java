package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.PurgeQuarantineResponse;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A replica that exists only in the quarantine is given up only on an operator's word. */
class QuarantineSafetyScenarioTest extends Scenario {
  private static final Duration EXPIRY_DURATION = Duration.ofMinutes(3);

  QuarantineSafetyScenarioTest() {
    super(
        new ClusterOptions()
            .setSeparateDataDiskCount(1)
            .set("storage.rewrite.delay", "10ms")
            .set("quarantine.retention", "60s"));
  }

  @Test
  void acceptanceAfterARestoreProtectsTheLastReplicaOfAnOpenBlock() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    file.getClient().crash();
    chain.forEach(StorageHost::crash);
    chain.get(0).getJournalDisk().wipe();
    chain.get(0).start();
    cluster.restoreMetadata(cluster.backUpMetadata(), chain.subList(1, 3));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.awaitFailure(acceptDirectories(chain.get(0))))
        .hasMessageContaining("lostHostCount=2");

    chain.get(1).start();
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(acceptDirectories(chain.get(0)));
  }

  @Test
  void changedNodesCountAsLostHostsOfARestore() {
    List<StorageHost> chain = restoreWithOneLostHostAndTwoLostJournals();

    assertThat(simulation.awaitFailure(acceptDirectories(chain.get(0))))
        .hasMessageContaining("lostHostCount=2");
  }

  @Test
  void acceptedNodeCountsAsALostHostOfARestore() {
    List<StorageHost> chain = restoreWithOneLostHostAndTwoLostJournals();
    chain.get(1).crash();
    simulation.runFor(Duration.ofSeconds(15));
    acceptDataLoss(chain.get(0));
    cluster.changeLeader();
    chain.get(1).start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.awaitFailure(acceptDirectories(chain.get(1))))
        .hasMessageContaining("lostHostCount=2");

    acceptDataLoss(chain.get(1));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(getPendingReason()).contains("undecided");
  }

  private void acceptDataLoss(StorageHost host) {
    NodeInfo change = simulation.await(host.getOperator().findChange()).orElseThrow();
    simulation.await(host.getOperator().acceptChange(change, /* acceptDataLoss= */ true));
  }

  private List<StorageHost> restoreWithOneLostHostAndTwoLostJournals() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    file.getClient().crash();
    chain.forEach(StorageHost::crash);
    for (StorageHost host : chain.subList(0, 2)) {
      host.getJournalDisk().wipe();
      host.start();
    }
    cluster.restoreMetadata(cluster.backUpMetadata(), chain.subList(2, 3));
    simulation.runFor(Duration.ofSeconds(10));
    return chain;
  }

  @Test
  void disksThatAreReplacedInTurnKeepTheLastReplicaOfALaterFile() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    List<StorageHost> chain = writeClosedFile();
    cluster.restoreMetadata(backup);
    simulation.runFor(REPAIR_DURATION);

    for (StorageHost host : chain.subList(0, 2)) {
      replaceDataDisk(host);
      simulation.await(acceptDirectories(host));
    }
    replaceDataDisk(chain.get(2));

    assertThat(simulation.awaitFailure(acceptDirectories(chain.get(2))))
        .hasMessageContaining("quarantined replicaId");
  }

  @Test
  void replicaThatIsLongerThanItsBlockDoesNotExpire() {
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    Runnable resumeHeartbeats =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(MembershipMethods.HEARTBEAT)) {
                frame.drop();
              }
            });
    List<SimulatedDisk.Snapshot> oldImage = chain.get(2).takeSnapshot();
    file.writeAndFlush(1000);
    file.getClient().crash();
    chain.forEach(StorageHost::losePower);
    resumeHeartbeats.run();
    chain.get(2).rollBack(oldImage);
    chain.get(2).start();
    simulation.runFor(Duration.ofSeconds(10));
    for (StorageHost host : chain.subList(0, 2)) {
      simulation.await(cluster.getDefaultClient().declareLost(host.getAddress()));
    }
    simulation.await(file.startLeaseRecovery());

    chain.get(0).start();
    simulation.runFor(EXPIRY_DURATION);

    assertThat(chain.get(0).listReplicas()).map(Replica::getLength).contains(2000L);
  }

  @Test
  void replicaOfALostNodeThatReturnsAfterThePurgeDoesNotExpire() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    ScenarioFile laterFile = new ScenarioFile(cluster, "later");
    laterFile.writeAndFlush(1000);
    laterFile.closeAndVerify();
    StorageHost lostHost = laterFile.locateChain().get(0);
    lostHost.crash();
    cluster.restoreMetadata(backup, List.of(lostHost));
    simulation.runFor(REPAIR_DURATION);
    assertThat(purgeQuarantine()).isGreaterThanOrEqualTo(2);

    lostHost.start();
    simulation.runFor(EXPIRY_DURATION);

    assertThat(lostHost.listReplicas()).map(Replica::getLength).contains(1000L);
    assertThat(purgeQuarantine()).isPositive();
  }

  @Test
  void purgeKeepsTheOriginalsOfARestoredBlockWhoseCopiesAreDown() {
    file.writeAndFlush(1000);
    StorageHost lostHost = file.locateChain().get(0);
    file.getClient().crash();
    lostHost.crash();
    cluster.restoreMetadata(cluster.backUpMetadata(), List.of(lostHost));
    simulation.runFor(REPAIR_DURATION);
    lostHost.start();
    simulation.runFor(REPAIR_DURATION);
    cluster.locateLastBlock(file.getPath()).forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(purgeQuarantine()).isZero();
  }

  @Test
  void expiryReadsAllOfTheRetainedReplicas() {
    List<StorageHost> chain = writeClosedFile();
    StorageHost returningHost = chain.get(0);
    SimulatedDisk.Snapshot oldDisk = returningHost.getDataDisks().get(0).takeSnapshot();
    returningHost.crash();
    simulation.runFor(REPAIR_DURATION.multipliedBy(2));
    returningHost.getDataDisks().get(0).wipe();
    returningHost.start();
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(acceptDirectories(returningHost));
    simulation.runFor(REPAIR_DURATION);
    returningHost.crash();
    returningHost.getDataDisks().get(0).rollBack(oldDisk);
    returningHost.start();
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(acceptDirectories(returningHost));
    simulation.runFor(Duration.ofSeconds(55));
    assertThat(returningHost.listReplicas()).hasSize(1);

    for (StorageHost host : file.locateChain()) {
      SimulatedDisk disk = host.getDataDisks().get(0);
      disk.listFiles().stream()
          .filter(name -> name.endsWith(".sealed"))
          .forEach(name -> disk.flipBit(name, 100));
    }
    simulation.runFor(EXPIRY_DURATION);

    file.verifyContent();
  }

  private List<StorageHost> writeClosedFile() {
    file.writeAndFlush(20_000);
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(15));
    return file.locateChain();
  }

  private void replaceDataDisk(StorageHost host) {
    host.crash();
    host.getDataDisks().get(0).wipe();
    host.start();
    simulation.runFor(Duration.ofSeconds(10));
  }

  private CompletableFuture<?> acceptDirectories(StorageHost host) {
    NodeInfo change = simulation.await(host.getOperator().findChange()).orElseThrow();
    return host.getOperator().acceptChange(change, /* acceptDataLoss= */ false);
  }

  private long purgeQuarantine() {
    PurgeQuarantineRequest.Builder request =
        PurgeQuarantineRequest.newBuilder().setConfirmedReplicaCount(100);
    long purgedCount = 0;
    PurgeQuarantineResponse batch;
    do {
      batch =
          simulation.await(
              cluster
                  .getDefaultClient()
                  .getClient()
                  .call(AdminMethods.PURGE_QUARANTINE, request.build()));
      purgedCount += batch.getPurgedReplicaCount();
      request.setStartAfter(batch.getLastReplica());
    } while (batch.getHasMore());
    return purgedCount;
  }
}
