package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.volume.VolumeMarker;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VolumeFaultTest {
  private final StoreFixture fixture = new StoreFixture(1, 2).startStore();
  private final Simulation simulation = fixture.simulation;
  private final SimulatedDisk faultyDisk = fixture.getDataDisk();
  private long nextReplicaId = 1;

  @Test
  void blockedDiskAffectsOnlyReplicasWithFilesOnIt() throws Exception {
    Replica affected = createReplicaOn(faultyDisk);
    Replica bulk = createReplicaOn(fixture.dataDisks.get(1));
    List<Replica> logs = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      logs.add(fixture.createReplica(nextReplicaId++, 100, false));
    }
    faultyDisk.setWritesBlocked(true);
    StoreFixture.appendContent(affected, 200_000, true);
    assertThat(affected.isSaturated(true)).isTrue();
    assertThat(bulk.isSaturated(true)).isFalse();

    fixture.runBackgroundWork();
    assertThat(affected.isSaturated(true)).isFalse();
    assertThat(fixture.saturationEndCount).isOne();
    assertThat(
            assertThrows(
                    ChainFsException.class, () -> StoreFixture.appendContent(affected, 1, true))
                .getCode())
        .isEqualTo(ErrorCode.DISK_FAILED);
    for (int round = 0; round < 100; round++) {
      fixture.appendDurably(bulk, 20_000, true);
      for (Replica log : logs) {
        assertThat(log.isSaturated(false)).isFalse();
        fixture.appendDurably(log, 3000, false);
      }
    }
    assertThat(fixture.collectLoad().getSyncLatencyMicros()).isLessThan(10_000);
  }

  @Test
  void slowDiskRefusesNothingIfTheIdleOneIsSlowToo() throws Exception {
    Replica first = createReplicaOn(faultyDisk);
    Replica second = createReplicaOn(fixture.dataDisks.get(1));
    fixture.dataDisks.forEach(disk -> disk.setAddedLatency(Duration.ofMillis(2500)));
    StoreFixture.appendContent(first, 9000, true);
    fixture.runBackgroundWork();

    for (int round = 0; round < 20; round++) {
      fixture.appendDurably(second, 9000, true);
    }
    assertThat(fixture.unavailableReplicaIds).isEmpty();

    faultyDisk.setWritesBlocked(true);
    StoreFixture.appendContent(first, 9000, true);
    simulation.runFor(Duration.ofSeconds(35));
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();
  }

  @Test
  void hungWritesOfAFailedVolumeDoNotBlockAnotherDevice() throws Exception {
    assertSyncCompletesAfterOtherVolumeHangs();
  }

  @Test
  void hungWritesOfAFailedVolumeDoNotBlockItsDevice() throws Exception {
    placeVolumesOnOneDevice();
    assertSyncCompletesAfterOtherVolumeHangs();
  }

  @Test
  void queuedWriteStartsWhenTheHungVolumeOfItsDeviceFails() throws Exception {
    placeVolumesOnOneDevice();
    List<Replica> affected = List.of(createReplicaOn(faultyDisk), createReplicaOn(faultyDisk));
    Replica healthy = createReplicaOn(fixture.dataDisks.get(1));
    faultyDisk.setWritesBlocked(true);
    for (Replica replica : affected) {
      StoreFixture.appendContent(replica, 9000, true);
    }
    simulation.runFor(Duration.ofSeconds(1));
    StoreFixture.appendContent(healthy, 9000, true);
    CompletableFuture<Void> sync = healthy.sync();

    simulation.runFor(Duration.ofSeconds(34));
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();
    simulation.runFor(Duration.ofMillis(100));

    assertThat(sync).isCompleted();
  }

  private void placeVolumesOnOneDevice() throws Exception {
    fixture.dataDisks.forEach(disk -> disk.setDeviceId("shared"));
    fixture.restartAfterPowerLoss();
    fixture.registerStore();
  }

  /** Ends the hang before the last assertion, so a stall with another cause fails differently. */
  private void assertSyncCompletesAfterOtherVolumeHangs() throws ChainFsException {
    // Bulk writes may occupy two threads with the default storage.disk.threads=4.
    List<Replica> affected = List.of(createReplicaOn(faultyDisk), createReplicaOn(faultyDisk));
    Replica healthy = createReplicaOn(fixture.dataDisks.get(1));
    faultyDisk.setWritesBlocked(true);
    for (Replica replica : affected) {
      StoreFixture.appendContent(replica, 9000, true);
    }
    simulation.runFor(Duration.ofSeconds(35));
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();

    StoreFixture.appendContent(healthy, 9000, true);
    CompletableFuture<Void> sync = healthy.sync();
    boolean completed = simulation.tryRunUntil(sync::isDone, Duration.ofMinutes(5));

    faultyDisk.setWritesBlocked(false);
    simulation.await(sync);
    fixture.assertIntact(healthy.getReplicaId(), 18_000);
    assertThat(completed).as("sync on the healthy volume completed during the hang").isTrue();
  }

  @Test
  void hungMarkerWriteDoesNotBlockTheRegistration() {
    faultyDisk.setWritesBlocked(true);
    var registration = fixture.store.completeRegistration(StoreFixture.CLUSTER_ID, 0);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(registration).isCompleted();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();

    faultyDisk.setWritesBlocked(false);
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getFailedDiskCount()).isZero();
  }

  @Test
  void failedDiskIsReplacedWithoutRestartOnlyAfterItsAcceptance() throws Exception {
    Replica lost = createReplicaOn(faultyDisk);
    for (long replicaId = 100; replicaId < 110; replicaId++) {
      fixture.createReplica(replicaId, 100, false);
    }
    faultyDisk.setFailed(true);
    StoreFixture.appendContent(lost, 9000, true);
    fixture.runBackgroundWork();
    assertThat(fixture.unavailableReplicaIds).containsExactly(lost.getReplicaId());

    faultyDisk.listFiles().forEach(faultyDisk::removeFile);
    faultyDisk.setFailed(false);
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();
    assertThat(faultyDisk.listFiles()).isEmpty();

    acceptReplacement();
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getFailedDiskCount()).isZero();
    assertThat(faultyDisk.listFiles()).containsExactly(VolumeMarker.NAME);
    Replica added = createReplicaOn(faultyDisk);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(added.getReplicaId(), 9000);
    assertThat(fixture.store.listUnavailableReplicas())
        .map(Replica::getReplicaId)
        .containsExactly(lost.getReplicaId());
  }

  @Test
  void replacementEntersServiceOnlyWithAMarker() throws Exception {
    Replica lost = createReplicaOn(faultyDisk);
    faultyDisk.setFailed(true);
    StoreFixture.appendContent(lost, 9000, true);
    fixture.runBackgroundWork();
    faultyDisk.listFiles().forEach(faultyDisk::removeFile);
    faultyDisk.setFailed(false);
    faultyDisk.setFull(true);
    fixture.runBackgroundWork();
    acceptReplacement();
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();
    assertThat(faultyDisk.listFiles()).isEmpty();

    faultyDisk.setFull(false);
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getFailedDiskCount()).isZero();
    assertThat(faultyDisk.listFiles()).containsExactly(VolumeMarker.NAME);
    Replica added = createReplicaOn(faultyDisk);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(added.getReplicaId(), 9000);
  }

  private void acceptReplacement() {
    NodeDirectories directories = fixture.store.getDirectories();
    directories.replaceVolumes(directories.findReplacementSet().orElseThrow());
  }

  @Test
  void acceptanceDoesNotCoverTheMountPointOfTheNewDisk() {
    faultyDisk.setUnmounted(true);
    fixture.collectLoad();
    fixture.runBackgroundWork();
    faultyDisk.listFiles().forEach(faultyDisk::removeFile);
    faultyDisk.setUnmounted(false);
    fixture.runBackgroundWork();

    acceptReplacement();
    faultyDisk.mountCopy("/mount-point");
    fixture.simulation.runFor(Duration.ofMinutes(1));

    assertThat(faultyDisk.listFiles()).isEmpty();
    assertThat(fixture.store.getDirectories().findReplacementSet()).isPresent();
  }

  @Test
  void copyOfTheVolumeInItsMountPointStaysOutOfService() {
    faultyDisk.setUnmounted(true);
    fixture.collectLoad();
    fixture.runBackgroundWork();

    faultyDisk.mountCopy("/mount-point");
    faultyDisk.setUnmounted(false);
    fixture.simulation.runFor(Duration.ofMinutes(1));

    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();
    assertThat(fixture.store.getDirectories().findReplacementSet()).isEmpty();
  }

  @Test
  void idleNodeNoticesAnUnmountedDataDiskAndUsesItAgain() throws Exception {
    faultyDisk.setUnmounted(true);
    fixture.collectLoad();
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();

    faultyDisk.setUnmounted(false);
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getFailedDiskCount()).isZero();
    Replica added = createReplicaOn(faultyDisk);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(added.getReplicaId(), 9000);
  }

  @Test
  void olderCopyOfAFailedDiskStaysOutOfService() {
    byte[] oldMarker = faultyDisk.readFile(VolumeMarker.NAME);
    fixture.registerStore();
    faultyDisk.setFailed(true);
    fixture.collectLoad();
    fixture.runBackgroundWork();
    faultyDisk.setFailed(false);
    faultyDisk.replaceFile(VolumeMarker.NAME, oldMarker);

    simulation.runFor(Duration.ofMinutes(1));
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();
  }

  @Test
  void unmountedJournalStallsFlushesUntilItReturns() throws Exception {
    Replica log = fixture.createReplica(1, 300, false);
    fixture.journalDisk.setUnmounted(true);
    StoreFixture.appendContent(log, 300, false);
    CompletableFuture<Void> sync = log.sync();
    fixture.runBackgroundWork();
    assertThat(sync).isNotDone();
    assertThat(fixture.store.isJournalAvailable()).isFalse();
    assertThat(
            assertThrows(ChainFsException.class, () -> StoreFixture.appendContent(log, 1, false))
                .getCode())
        .isEqualTo(ErrorCode.DISK_FAILED);

    fixture.journalDisk.setUnmounted(false);
    fixture.runBackgroundWork();
    assertThat(sync).isCompleted();
    assertThat(fixture.storeFailure).isNull();
    fixture.appendDurably(log, 300, false);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 900);
  }

  @Test
  void finalizedReplicasAreUnavailableExactlyWhileTheirVolumeIs() throws Exception {
    for (long replicaId = 1; replicaId <= 50; replicaId++) {
      fixture.store.createReplica(replicaId, replicaId, 1).seal(0);
    }
    simulation.runFor(Duration.ofSeconds(5));
    int replicaCount = StoreFixture.listReplicaFiles(faultyDisk).size();
    faultyDisk.setFailed(true);
    fixture.collectLoad();
    fixture.runBackgroundWork();
    assertThat(fixture.store.listReplicas(0, 50))
        .filteredOn(replica -> !replica.isAvailable())
        .hasSize(replicaCount)
        .isNotEmpty();

    faultyDisk.setFailed(false);
    fixture.runBackgroundWork();
    assertThat(fixture.store.listReplicas(0, 50)).allMatch(Replica::isAvailable);
    assertThat(fixture.collectLoad().getRestorationCount()).isOne();
  }

  @Test
  void idleNodeWithoutInodesReportsNoSpaceUntilItHasSome() throws Exception {
    fixture.dataDisks.forEach(disk -> disk.setMaxFileCount(2));
    assertThat(measureAvailableBytes()).isZero();
    assertThat(
            assertThrows(ChainFsException.class, () -> fixture.store.createReplica(1, 1, 1))
                .getCode())
        .isEqualTo(ErrorCode.NO_SPACE);

    faultyDisk.setMaxFileCount(100);
    assertThat(measureAvailableBytes()).isPositive();
    createReplicaOn(faultyDisk);
  }

  @Test
  void unloggedAppendWithoutInodeFailsInsteadOfStalling() throws Exception {
    Replica replica = fixture.createReplica(1, 0, true);
    fixture.dataDisks.forEach(disk -> disk.setMaxFileCount(1));
    StoreFixture.appendContent(replica, 9000, true);

    assertThat(simulation.awaitFailure(replica.sync())).hasMessageContaining("inodes");
  }

  @Test
  void fullCopyOnWriteFileSystemRefusesAppendsAndRecoversAfterDeletion() throws Exception {
    StoreFixture shared = new StoreFixture(2, 0).startStore();
    SimulatedDisk disk = shared.journalDisk;
    shared.createFinalizedReplica(1, 900_000);
    Replica log = shared.createReplica(2, 300, false);
    disk.setCopyOnWrite(true);
    disk.setCapacityBytes(disk.getUsedBytes() - 100_000);

    StoreFixture.appendContent(log, 300, false);
    shared.runBackgroundWork();
    assertThat(shared.storeFailure).isNull();
    assertThat(shared.collectLoad().getAvailableBytes()).isZero();
    assertThat(
            assertThrows(ChainFsException.class, () -> StoreFixture.appendContent(log, 1, false))
                .getCode())
        .isEqualTo(ErrorCode.NO_SPACE);
    shared.assertIntact(2, 300);

    shared.simulation.await(shared.store.deleteReplica(1));
    shared.runBackgroundWork();
    shared.appendDurably(log, 300, false);
    shared.restartAfterPowerLoss();
    shared.assertIntact(2, 900);
  }

  @Test
  void undeletableFileAffectsNoOtherReplica() throws Exception {
    Replica undeletable = createReplicaOn(faultyDisk);
    Replica deletable = createReplicaOn(faultyDisk);
    String name = fixture.getFileName(undeletable.getReplicaId());
    faultyDisk.setUndeletableFiles(name::equals);
    fixture.store.deleteReplica(undeletable.getReplicaId());
    fixture.store.deleteReplica(deletable.getReplicaId());
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getFailedDiskCount()).isZero();
    assertThat(StoreFixture.listReplicaFiles(faultyDisk)).containsExactly(name);

    faultyDisk.setUndeletableFiles(other -> false);
    fixture.runBackgroundWork();
    assertThat(StoreFixture.listReplicaFiles(faultyDisk)).isEmpty();
  }

  @Test
  void hungRewriteOfManyFilesIsReportedAfterThirtySeconds() throws Exception {
    StoreFixture node = new StoreFixture(1, 1).startStore();
    List<Replica> logs = new ArrayList<>();
    for (long replicaId = 1; replicaId <= 200; replicaId++) {
      logs.add(node.createReplica(replicaId, 300, false));
    }
    node.getDataDisk().setWritesBlocked(true);
    logs.forEach(log -> log.seal(300));

    node.simulation.runFor(Duration.ofSeconds(25));
    assertThat(node.collectLoad().getSyncLatencyMicros()).isLessThan(Limits.HUNG_DISK_MICROS);
    node.simulation.runFor(Duration.ofSeconds(15));
    assertThat(node.collectLoad().getSyncLatencyMicros()).isGreaterThan(Limits.HUNG_DISK_MICROS);
  }

  @Test
  void readsOfAHungDiskFailUntilItAnswersAgain() throws Exception {
    Replica affected = createReplicaOn(faultyDisk);
    Replica healthy = createReplicaOn(fixture.dataDisks.get(1));
    faultyDisk.setReadsBlocked(true);
    var reads = Stream.generate(() -> affected.read(0, 9000)).limit(100).toList();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(reads).allMatch(read -> read.isCompletedExceptionally());
    assertThat(simulation.awaitFailure(affected.read(0, 9000)).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    fixture.assertIntact(healthy.getReplicaId(), 9000);

    faultyDisk.setReadsBlocked(false);
    fixture.runBackgroundWork();
    fixture.assertIntact(affected.getReplicaId(), 9000);
    assertThat(fixture.unavailableReplicaIds).isEmpty();
    fixture.closeStore();
  }

  private long measureAvailableBytes() {
    fixture.collectLoad();
    fixture.runBackgroundWork();
    return fixture.collectLoad().getAvailableBytes();
  }

  private Replica createReplicaOn(SimulatedDisk disk) throws ChainFsException {
    int fileCount = StoreFixture.listReplicaFiles(disk).size();
    Replica replica;
    do {
      replica = fixture.createReplica(nextReplicaId++, 9000, true);
    } while (StoreFixture.listReplicaFiles(disk).size() == fileCount);
    return replica;
  }
}
