package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.volume.VolumeMarker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One disk of each of a block's three members is away for a while, and returns intact. */
class ReturningDiskScenarioTest extends Scenario {
  private static final int FLUSHED_LENGTH = 115_000;
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(15);

  private final List<StorageHost> hosts = cluster.getStorageHosts();

  ReturningDiskScenarioTest() {
    super(
        new ClusterOptions()
            .setStorageNodeCount(3)
            .setSeparateDataDiskCount(1)
            .set("storage.journal.max.size", "64KiB")
            .set("storage.cache.size", "64KiB"));
    for (int length = 0; length < FLUSHED_LENGTH; length += 1000) {
      file.writeAndFlush(1000);
    }
    simulation.runFor(Duration.ofSeconds(3));
    // A restart keeps the bytes of the last batch in memory, where no read error would hit them.
    hosts.forEach(host -> simulation.await(host.getStore().probeJournal()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writerContinuesAfterReadErrorsOnAllMembers(int diskIndex) {
    restartHosts();
    listDisks(diskIndex).forEach(disk -> disk.setReadsFailed(true));
    hosts.forEach(
        host -> host.listReplicas().forEach(replica -> replica.read(0, (int) replica.getLength())));
    simulation.runFor(OUTAGE_DURATION);
    assertThat(hosts).allMatch(host -> !host.listReplicas().get(1).isAvailable());

    listDisks(diskIndex).forEach(disk -> disk.setReadsFailed(false));
    file.writeAndFlush(1000);
    file.closeAndVerify();
  }

  @Test
  void readerWaitsForUnavailableReplicasIfTheOnlyListedOneIsCorrupt() {
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(3));
    restartHosts();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.READ_REPLICA)
              && frame.getDestination().equals(hosts.get(0).getName())) {
            frame.forgeError(new ChainFsException(ErrorCode.CHECKSUM_MISMATCH, "damaged chunk"));
            frame.drop();
          }
        });
    for (StorageHost host : hosts.subList(1, 3)) {
      host.getDisks().forEach(disk -> disk.setReadsFailed(true));
      host.listReplicas().forEach(replica -> replica.read(0, (int) replica.getLength()));
    }
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(file.locateChain()).containsExactly(hosts.get(0));

    simulation.schedule(
        Duration.ofSeconds(3),
        () -> hosts.forEach(host -> host.getDisks().forEach(disk -> disk.setReadsFailed(false))));

    assertThat(file.verifyContent()).isEqualTo(FLUSHED_LENGTH);
  }

  @Test
  void memberWithAnUnavailableReplicaFencesADeletionWhenBothOthersAreLost() {
    StorageHost survivor = hosts.get(0);
    restartHosts();
    hosts.stream().skip(1).forEach(StorageHost::crash);
    survivor.getJournalDisk().setReadsFailed(true);
    survivor.listReplicas().forEach(replica -> replica.read(0, (int) replica.getLength()));
    simulation.runFor(OUTAGE_DURATION);
    assertThat(file.locateChain()).hasSize(2).doesNotContain(survivor);
    var delete =
        cluster.getDefaultClient().getClient().delete(file.getPath(), /* recursive= */ false);
    simulation.runFor(Duration.ofSeconds(1));

    survivor.getJournalDisk().setReadsFailed(false);

    simulation.await(delete);
    assertThatThrownBy(() -> file.writeAndFlush(1)).hasMessageContaining("lease lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackMemberDecidesNoLengthWhileTheOthersAreBrieflyUnavailable(boolean recover) {
    List<SimulatedDisk.Snapshot> snapshots = hosts.get(0).takeSnapshot();
    file.writeAndFlush(100);
    file.getClient().crash();
    hosts.get(0).rollBack(snapshots);
    restartHosts();
    for (StorageHost host : hosts.subList(1, 3)) {
      host.getJournalDisk().setReadsFailed(true);
      host.listReplicas().forEach(replica -> replica.read(0, (int) replica.getLength()));
    }
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(file.locateChain()).containsExactly(hosts.get(0));

    simulation.schedule(
        Duration.ofSeconds(3), () -> listDisks(0).forEach(disk -> disk.setReadsFailed(false)));
    if (recover) {
      simulation.await(file.startLeaseRecovery());
    }

    assertThat(file.verifyContent()).isEqualTo(FLUSHED_LENGTH + 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackMemberDecidesNoLengthWhileTheOthersAwaitVerification(boolean recover) {
    List<StorageHost> otherHosts = rollBackLastFlushAndOtherDataDisks();
    otherHosts.forEach(StorageHost::start);
    if (recover) {
      simulation.await(file.startLeaseRecovery());
    }

    assertThat(file.verifyContent()).isEqualTo(FLUSHED_LENGTH + 100);
  }

  @Test
  void missingFilesInRolledBackDataDirectoriesEndTheWait() {
    for (StorageHost host : rollBackLastFlushAndOtherDataDisks()) {
      SimulatedDisk disk = host.getDataDisks().get(0);
      disk.listFiles().stream().filter(name -> name.endsWith(".open")).forEach(disk::removeFile);
      host.start();
    }

    simulation.await(file.startLeaseRecovery());
    assertThat(simulation.await(cluster.getDefaultClient().readFile(file.getPath())))
        .isEqualTo(file.getContent(FLUSHED_LENGTH));
  }

  @Test
  void replicasThatWereSealedBeforeTheirBlockReturn() {
    file.startClose();
    holdNextFrame(frame -> frame.isRequest(NamespaceMethods.COMMIT));
    simulation.runFor(Duration.ofSeconds(3));
    file.getClient().crash();
    restartHosts();
    listDisks(1).forEach(disk -> disk.setReadsFailed(true));
    hosts.forEach(
        host -> host.listReplicas().forEach(replica -> replica.read(0, (int) replica.getLength())));
    simulation.runFor(OUTAGE_DURATION);
    assertThat(file.locateChain()).isEmpty();

    listDisks(1).forEach(disk -> disk.setReadsFailed(false));

    simulation.await(file.startLeaseRecovery());
    simulation.runFor(REPAIR_DURATION);
    assertThat(file.verifyReplicas()).isEqualTo(FLUSHED_LENGTH);
  }

  @Test
  void leaseRecoveryFinishesAfterAllDataDisksWereUnmounted() {
    file.getClient().crash();
    listDisks(1).forEach(disk -> disk.setUnmounted(true));
    simulation.runFor(OUTAGE_DURATION);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(OUTAGE_DURATION);

    listDisks(1).forEach(disk -> disk.setUnmounted(false));
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(FLUSHED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void openFileSurvivesWrongAcceptancesOnAllMembers(int diskIndex) {
    file.getClient().crash();
    hosts.forEach(StorageHost::crash);
    List<SimulatedDisk> disks = listDisks(diskIndex);
    List<SimulatedDisk.Snapshot> intactDisks = acceptEmptyDisks(disks);
    restartHosts();
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(OUTAGE_DURATION);
    restartHosts();
    assertThat(recovery).isNotDone();

    mountDisks(disks, intactDisks);
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(FLUSHED_LENGTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedFileReturnsAfterRepairHasMovedItToTheBareMountPoints(boolean allDisks) {
    file.closeAndVerify();
    simulation.runFor(OUTAGE_DURATION);
    List<SimulatedDisk> disks = new ArrayList<>();
    List<SimulatedDisk.Snapshot> intactDisks = new ArrayList<>();
    for (StorageHost host : hosts) {
      host.crash();
      List<SimulatedDisk> unmounted = allDisks ? host.getDisks() : host.getDataDisks();
      disks.addAll(unmounted);
      intactDisks.addAll(acceptEmptyDisks(unmounted));
      host.start();
      simulation.runFor(REPAIR_DURATION);
      file.verifyReplicas();
    }

    mountDisks(disks, intactDisks);
    simulation.runFor(REPAIR_DURATION);
    assertThat(file.verifyReplicas()).isEqualTo(FLUSHED_LENGTH);
  }

  @Test
  void nodeWithoutAnyDiskWaitsAlsoAfterRestarts() {
    hosts.forEach(host -> host.getDisks().forEach(host::unmountDisk));
    for (int count = 0; count < 3; count++) {
      hosts.forEach(StorageHost::restart);
      simulation.runFor(REPAIR_DURATION);
      for (StorageHost host : hosts) {
        assertThat(host.isReady()).isFalse();
        assertThat(simulation.await(host.getOperator().findChange())).isPresent();
      }
    }

    hosts.forEach(StorageHost::mountDisks);
    restartHosts();
    file.writeAndFlush(1000);
    file.closeAndVerify();
  }

  @Test
  void fileInHiddenDirectoriesReturnsFromACopyAtAnotherAddress() {
    file.closeAndVerify();
    hosts.forEach(StorageHost::crash);
    List<SimulatedDisk> disks = hosts.stream().flatMap(host -> host.getDisks().stream()).toList();
    List<SimulatedDisk.Snapshot> intactDisks = acceptEmptyDisks(disks);
    restartHosts();
    ScenarioFile hiddenFile = new ScenarioFile(cluster, "hidden");
    hiddenFile.writeAndFlush(1000);
    hiddenFile.closeAndVerify();
    hosts.forEach(StorageHost::crash);
    StorageHost copy = cluster.startCopy(hosts.get(0));

    mountDisks(disks, intactDisks);
    simulation.runFor(REPAIR_DURATION);
    assertThat(copy.isReady()).isTrue();
    assertThat(hiddenFile.verifyReplicas()).isEqualTo(1000);
    assertThat(file.verifyReplicas()).isEqualTo(FLUSHED_LENGTH);
  }

  @Test
  void olderJournalDecidesNoLengthEvenIfOnlyTheMarkersKnowTheLaterOne() {
    hosts.forEach(StorageHost::crash);
    List<SimulatedDisk.Snapshot> oldJournals =
        listDisks(0).stream().map(SimulatedDisk::takeSnapshot).toList();
    hosts.forEach(StorageHost::start);
    file.writeAndFlush(1000);
    file.getClient().crash();
    hosts.forEach(StorageHost::crash);
    List<SimulatedDisk.Snapshot> newJournals =
        listDisks(0).stream().map(SimulatedDisk::takeSnapshot).toList();

    mountDisks(listDisks(0), oldJournals);
    CompletableFuture<?> recovery = file.startLeaseRecovery();
    simulation.runFor(OUTAGE_DURATION);
    restartHosts();
    simulation.runFor(OUTAGE_DURATION);
    assertThat(recovery).isNotDone();

    mountDisks(listDisks(0), newJournals);
    simulation.await(recovery);
    assertThat(file.verifyReplicas()).isEqualTo(FLUSHED_LENGTH + 1000);
  }

  /**
   * The first host loses a flush of 100 bytes. Returns the other hosts, which are stopped and have
   * all their bytes, but an older marker on their data disk.
   */
  private List<StorageHost> rollBackLastFlushAndOtherDataDisks() {
    List<SimulatedDisk.Snapshot> snapshots = hosts.get(0).takeSnapshot();
    file.writeAndFlush(100);
    file.getClient().crash();
    hosts.forEach(StorageHost::crash);
    hosts.get(0).rollBack(snapshots);
    List<byte[]> oldMarkers =
        listDisks(1).stream().map(disk -> disk.readFile(VolumeMarker.NAME)).toList();
    restartHosts();
    for (int index = 1; index < hosts.size(); index++) {
      hosts.get(index).crash();
      SimulatedDisk disk = listDisks(1).get(index);
      disk.replaceFile(VolumeMarker.NAME, oldMarkers.get(index));
      hosts.get(index).getOperator().watchHost(/* acceptDataLoss= */ false);
    }
    return hosts.subList(1, hosts.size());
  }

  private List<SimulatedDisk> listDisks(int diskIndex) {
    return hosts.stream().map(host -> host.getDisks().get(diskIndex)).toList();
  }

  private List<SimulatedDisk.Snapshot> acceptEmptyDisks(List<SimulatedDisk> disks) {
    List<SimulatedDisk.Snapshot> snapshots =
        disks.stream().map(SimulatedDisk::takeSnapshot).toList();
    disks.forEach(SimulatedDisk::wipe);
    hosts.forEach(host -> host.getOperator().watchHost(/* acceptDataLoss= */ true));
    return snapshots;
  }

  private void mountDisks(List<SimulatedDisk> disks, List<SimulatedDisk.Snapshot> snapshots) {
    hosts.forEach(StorageHost::crash);
    for (int index = 0; index < disks.size(); index++) {
      disks.get(index).rollBack(snapshots.get(index));
    }
    restartHosts();
  }

  private void restartHosts() {
    hosts.forEach(StorageHost::crash);
    hosts.forEach(StorageHost::start);
    simulation.runUntil(() -> hosts.stream().allMatch(StorageHost::isReady));
  }
}
