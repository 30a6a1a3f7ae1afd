package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holders of a block are retired, maintained, or have disks that fail without an error. */
class HolderStateScenarioTest extends Scenario {
  private final List<StorageHost> holders;
  private final List<StorageHost> otherHosts;
  private final StorageHost holder;

  HolderStateScenarioTest() {
    super(
        new ClusterOptions()
            .setSeparateDataDiskCount(1)
            .set("repair.delay", "20s")
            .set("storage.rewrite.delay", "10ms"));
    file.writeAndFlush(1000);
    holders = file.locateChain();
    holder = holders.get(0);
    otherHosts =
        cluster.getStorageHosts().stream().filter(host -> !holders.contains(host)).toList();
  }

  @Test
  void shortRestartAfterMaintenanceCausesNoRepair() {
    closeFile();
    simulation.await(setMaintenance(holder, Duration.ofHours(1)));
    holder.crash();
    simulation.runFor(REPAIR_DURATION);
    holder.start();
    simulation.runFor(Duration.ofSeconds(3));
    simulation.await(setMaintenance(holder, Duration.ZERO));

    holder.crash();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(otherHosts).flatMap(StorageHost::listReplicas).isEmpty();
  }

  @Test
  void decommissionedNodeGetsNoBlocksAfterAnOutage() {
    closeFile();
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.DECOMMISSION_NODE,
                DecommissionNodeRequest.newBuilder().setNode(holder.getAddress()).build()));
    simulation.runFor(REPAIR_DURATION);
    holder.crash();
    simulation.runFor(REPAIR_DURATION);
    cluster.changeLeader();
    holder.start();
    simulation.runFor(Duration.ofSeconds(10));

    for (int index = 0; index < 12; index++) {
      ScenarioFile laterFile = new ScenarioFile(cluster, "later" + index);
      laterFile.writeAndFlush(100);
      assertThat(laterFile.locateChain()).as("the chain of a new file").doesNotContain(holder);
    }
  }

  @Test
  void blockThatWasRebuiltIntoMaintenanceIsCopiedOut() {
    rebuildIntoMaintenance();
    holders.forEach(StorageHost::start);
    simulation.runFor(REPAIR_DURATION);

    assertThat(file.locateChain()).containsAnyElementsOf(holders);
    otherHosts.forEach(StorageHost::crash);
    file.verifyContent();
  }

  @Test
  void maintenanceOfTheLastAvailableHolderIsNotRenewed() {
    rebuildIntoMaintenance();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.COPY_REPLICA)) {
            frame.drop();
          }
        });
    holders.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(simulation.awaitFailure(setMaintenance(otherHosts.get(0), Duration.ofHours(1))))
        .hasMessageContaining("last available replica");
  }

  @Test
  void holderWhoseReadsHangIsReplaced() {
    closeFile();
    holder.getDataDisks().get(0).setReadsBlocked(true);
    holder.getStore().scrubReplica(holder.listReplicas().get(0).getReplicaId());
    simulation.runFor(REPAIR_DURATION.multipliedBy(3));

    assertThat(file.locateChain())
        .as("the holders after the repair")
        .hasSize(3)
        .doesNotContain(holder);
  }

  @Test
  void holderWhoseSyncHangsIsReplaced() {
    closeFile();
    holder.getDisks().forEach(disk -> disk.setWritesBlocked(true));
    for (int index = 0; index < 6; index++) {
      new ScenarioFile(cluster, "later" + index).writeAndFlush(100);
    }
    simulation.runFor(REPAIR_DURATION.multipliedBy(2));

    assertThat(file.locateChain()).hasSize(3).doesNotContain(holder);
  }

  @Test
  void emptyReplicaFilesDisplaceNoIntactCopy() {
    assertDamageDisplacesNoIntactCopy((disk, name) -> disk.truncateFile(name, 0));
  }

  @Test
  void flippedBitsDisplaceNoIntactCopy() {
    file.writeAndFlush(20_000);
    assertDamageDisplacesNoIntactCopy((disk, name) -> disk.flipBit(name, 6000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeKeepsAReplicaOnlyIfTheHoldersFilesAreEmpty(boolean emptied) {
    closeFile();
    holder.crash();
    List<SimulatedDisk.Snapshot> disksWithReplica = holder.takeSnapshot();
    simulation.runFor(REPAIR_DURATION);
    holder.start();
    simulation.runUntil(() -> holder.isReady() && holder.listReplicas().isEmpty());
    simulation.runFor(Duration.ofSeconds(5));
    holder.rollBack(disksWithReplica);
    holder.start();
    simulation.runFor(Duration.ofSeconds(5));
    if (emptied) {
      file.locateChain()
          .forEach(host -> damageSealedFiles(host, (disk, name) -> disk.truncateFile(name, 0)));
    }

    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.PURGE_QUARANTINE,
                PurgeQuarantineRequest.newBuilder().setConfirmedReplicaCount(1).build()));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(holder.listReplicas()).hasSize(emptied ? 1 : 0);
    file.verifyContent();
  }

  private static void damageSealedFiles(
      StorageHost host, BiConsumer<SimulatedDisk, String> damage) {
    SimulatedDisk disk = host.getDataDisks().get(0);
    disk.listFiles().stream()
        .filter(name -> name.endsWith(".sealed"))
        .forEach(name -> damage.accept(disk, name));
  }

  private void assertDamageDisplacesNoIntactCopy(BiConsumer<SimulatedDisk, String> damage) {
    closeFile();
    List<StorageHost> damagedHosts = holders.subList(0, 2);
    damagedHosts.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(otherHosts).flatMap(StorageHost::listReplicas).hasSize(1);
    for (StorageHost host : damagedHosts) {
      damageSealedFiles(host, damage);
      host.start();
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(file.locateChain())
        .as("the holders after the return")
        .containsAnyElementsOf(otherHosts);
  }

  private void closeFile() {
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(20));
  }

  private void rebuildIntoMaintenance() {
    otherHosts.forEach(host -> simulation.await(setMaintenance(host, Duration.ofHours(1))));
    for (StorageHost host : holders) {
      host.crash();
      file.writeAndFlush(1000);
    }
    file.closeAndVerify();
  }

  private CompletableFuture<?> setMaintenance(StorageHost host, Duration duration) {
    SetMaintenanceRequest request =
        SetMaintenanceRequest.newBuilder()
            .setNode(host.getAddress())
            .setDurationMillis(duration.toMillis())
            .build();
    return cluster.getDefaultClient().getClient().call(AdminMethods.SET_MAINTENANCE, request);
  }
}
