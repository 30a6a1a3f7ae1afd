package io.chainfs.storage.store;

import static io.chainfs.storage.store.StoreFixture.appendContent;
import static io.chainfs.storage.store.StoreFixture.listReplicaFiles;
import static io.chainfs.storage.store.StoreFixture.verifyChunks;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.DecoratedDisk;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.Volume;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreFaultTest {
  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();
  private final Simulation simulation = fixture.simulation;

  @Test
  void failedLogSyncIsNeverRetriedOrAcknowledged() throws Exception {
    // No segment is prepared meanwhile, so every sync belongs to the append.
    fixture.settings.put("storage.journal.size", "4MiB");
    fixture.restartAfterPowerLoss();
    Replica replica = fixture.createReplica(1, 10_000, false);
    SimulatedDisk disk = fixture.journalDisk;
    fixture.runBackgroundWork();
    long syncCount = disk.getSyncCount();
    disk.failNextSync(name -> true);
    appendContent(replica, 5000, false);

    assertThat(simulation.awaitFailure(replica.sync()).getCode()).isEqualTo(ErrorCode.DISK_FAILED);
    assertThat(simulation.awaitFailure(replica.sync()).getCode()).isEqualTo(ErrorCode.DISK_FAILED);
    fixture.runBackgroundWork();
    assertThat(fixture.storeFailure).isNotNull();
    assertThat(replica.getDurableLength()).isEqualTo(10_000);
    assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 10_000);
  }

  @Test
  void failedFileSyncCountsOnlyAfterItsBytesAreWrittenAgain() throws Exception {
    Replica replica = fixture.createReplica(1, 10_000, true);
    fixture.getDataDisk().failNextSync(name -> true);
    appendContent(replica, 5000, true);
    assertThat(simulation.awaitFailure(replica.sync()).getCode()).isEqualTo(ErrorCode.DISK_FAILED);
    assertThat(simulation.awaitFailure(replica.sync()).getCode()).isEqualTo(ErrorCode.DISK_FAILED);
    assertThat(replica.getDurableLength()).isEqualTo(10_000);

    simulation.runUntil(replica::isAvailable);
    simulation.await(replica.sync());
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 15_000);
  }

  @Test
  void logSyncWithoutSpaceCountsOnlyAfterItsBytesAreWrittenAgain() throws Exception {
    // No segment is prepared meanwhile, so the failing sync belongs to the append.
    fixture.settings.put("storage.journal.size", "4MiB");
    fixture.restartAfterPowerLoss();
    Replica replica = fixture.createReplica(1, 10_000, false);
    fixture.runBackgroundWork();
    fixture.journalDisk.exhaustNextSync(name -> true);
    appendContent(replica, 5000, false);
    simulation.runFor(Volume.RETRY_DELAY.dividedBy(2));
    assertThat(replica.getDurableLength()).isEqualTo(10_000);

    simulation.await(replica.sync());
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 15_000);
  }

  @Test
  void fileSyncWithoutSpaceCountsOnlyAfterItsBytesAreWrittenAgain() throws Exception {
    Replica replica = fixture.createReplica(1, 8192, true);
    fixture.getDataDisk().exhaustNextSync(name -> name.endsWith(".open"));
    appendContent(replica, 8192, true);
    simulation.runFor(Volume.RETRY_DELAY.dividedBy(2));
    assertThat(replica.getDurableLength()).isEqualTo(8192);

    simulation.await(replica.sync());
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 16_384);
  }

  @Test
  void checkpointSyncWithoutSpaceReleasesNoJournalSpace() throws Exception {
    fixture.getDataDisk().setWritesBlocked(true);
    fixture.journalDisk.exhaustSyncs(name -> name.startsWith(LogLayout.getCheckpointName(0)));
    long checkpointCount = fixture.getCount("chainfs.storage.checkpoints");
    fixture.createReplica(1, 50_000, false);
    simulation.runFor(Volume.RETRY_DELAY.dividedBy(2));
    assertThat(fixture.getCount("chainfs.storage.checkpoints")).isEqualTo(checkpointCount);
    fixture.journalDisk.failNextSync(name -> false);

    fixture.runBackgroundWork();
    fixture.losePower();
    fixture.getDataDisk().setWritesBlocked(false);
    fixture.openStore();
    fixture.assertIntact(1, 50_000);
  }

  @Test
  void storeStartsRepeatedlyOnAFullJournalDisk() throws Exception {
    fixture.createReplica(1, 3000, false);
    fillJournalDisk();

    for (int restart = 0; restart < 3; restart++) {
      fixture.restartAfterPowerLoss();
      fixture.registerStore();
      fixture.assertIntact(1, 3000);
    }
  }

  @Test
  void startThatNeedsMoreThanTheReserveIsRefusedAndLosesNothing() throws Exception {
    fixture.createReplica(1, 8000, false);
    fixture.createReplica(2, 8000, false);
    fixture.runBackgroundWork();
    fixture.journalDisk.removeFile("reserve");
    fillJournalDisk();
    fixture.losePower();
    assertThat(simulation.awaitFailure(fixture.startOpening()).getCode())
        .isEqualTo(ErrorCode.NO_SPACE);

    fixture.journalDisk.setCapacityBytes(1 << 20);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 8000);
    fixture.assertIntact(2, 8000);
  }

  @Test
  void failedDataDiskAffectsOnlyItsReplicasAndLosesNone() throws Exception {
    List<Long> expectedIds = populateTwoDisks();
    fixture.getDataDisk().setFailed(true);
    appendContent(fixture.store.getReplica(expectedIds.get(0)), 9000, true);
    fixture.runBackgroundWork();

    assertThat(fixture.unavailableReplicaIds).containsExactlyInAnyOrderElementsOf(expectedIds);
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();
    for (long replicaId = 100; replicaId < 110; replicaId++) {
      fixture.createReplica(replicaId, 9000, true);
    }
    fixture.getDataDisk().setFailed(false);
    fixture.restartAfterPowerLoss();
    expectedIds.forEach(replicaId -> fixture.assertIntact(replicaId, 9000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"wiped", "rolled back"})
  void lostDataDirectoryAffectsOnlyItsOpenReplicas(String fault) throws Exception {
    List<Long> expectedIds = populateTwoDisks();
    SimulatedDisk.Snapshot snapshot = fixture.getDataDisk().takeSnapshot();
    fixture.registerStore();
    fixture.losePower();
    if (fault.equals("wiped")) {
      fixture.getDataDisk().wipe();
    } else {
      fixture.getDataDisk().rollBack(snapshot);
    }
    fixture.openStore();

    assertOnlyUnavailable(expectedIds);
  }

  @Test
  void dataDirectoryOfAnotherNodeIsRefused() {
    StoreFixture other = new StoreFixture(2, 1).startStore();
    other.closeStore();
    fixture.closeStore();
    fixture.dataDisks.add(other.getDataDisk());

    assertThat(simulation.awaitFailure(fixture.startOpening()))
        .hasMessageContaining("different storage nodes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"wiped", "corrupt"})
  void lostJournalDamagesOpenReplicasAndKeepsSealedOnes(String fault) throws Exception {
    long storageId = fixture.store.getStorageId();
    Replica open = fixture.createReplica(1, 9000, true);
    fixture.createFinalizedReplica(2, 9000);
    fixture.appendDurably(open, 300, false);

    fixture.registerStore();
    fixture.losePower();
    switch (fault) {
      case "wiped" -> {
        fixture.journalDisk.wipe();
      }
      default -> fixture.zeroPageOfLoggedBytes(1, 9000);
    }
    fixture.openStore();
    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.isJournalLost()).isTrue();
    assertThat(fixture.store.getStorageId()).isEqualTo(storageId);
    assertThat(fixture.store.getClusterId()).isEqualTo(StoreFixture.CLUSTER_ID);
    fixture.registerStore();
    fixture.restartAfterPowerLoss();
    assertOnlyUnavailable(List.of(1L));
    fixture.assertIntact(2, 9000);
  }

  @Test
  void flippedBitOfLoggedBytesDamagesOnlyItsOpenReplica() throws Exception {
    long storageId = fixture.store.getStorageId();
    Replica open = fixture.createReplica(1, 9000, true);
    fixture.createFinalizedReplica(2, 9000);
    fixture.appendDurably(open, 300, false);

    fixture.registerStore();
    fixture.losePower();
    fixture.flipBitOfLoggedBytes(1, 9000);
    fixture.openStore();
    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.isJournalLost()).isFalse();
    assertThat(fixture.store.getStorageId()).isEqualTo(storageId);
    assertThat(fixture.store.getClusterId()).isEqualTo(StoreFixture.CLUSTER_ID);
    fixture.registerStore();
    fixture.restartAfterPowerLoss();
    assertOnlyUnavailable(List.of(1L));
    fixture.assertIntact(2, 9000);
  }

  @Test
  void journalOlderThanTheMarkersCountsAsLostUntilRegistration() throws Exception {
    Replica open = fixture.createReplica(1, 9000, true);
    SimulatedDisk.Snapshot snapshot = fixture.journalDisk.takeSnapshot();
    fixture.createFinalizedReplica(2, 9000);
    fixture.appendDurably(open, 300, false);
    long laterSequence = fixture.store.getDurableSequence();
    fixture.registerStore();
    fixture.losePower();
    fixture.journalDisk.rollBack(snapshot);
    fixture.openStore();
    fixture.createReplica(3, 200_000, false);
    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.isJournalLost()).isTrue();
    assertThat(fixture.store.getDurableSequence()).isLessThan(laterSequence);
    assertThat(fixture.store.getSupersedingSequence()).isGreaterThan(laterSequence);
    fixture.registerStore();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.isJournalLost()).isFalse();
    fixture.assertIntact(2, 9000);
  }

  @Test
  void bitFlipInLastBatchLowersSequenceUntilRegistration() throws Exception {
    fixture.appendDurably(fixture.createReplica(1, 300, false), 300, false);
    long reportedSequence = fixture.store.getDurableSequence();
    fixture.flipBitOfLoggedBytes(1, 300);
    for (int restart = 0; restart < 3; restart++) {
      fixture.restartAfterPowerLoss();
      simulation.await(fixture.store.recordWitnessedLogIndex(restart, 1));
      assertThat(fixture.store.getDurableSequence()).isLessThan(reportedSequence);
    }
  }

  @Test
  void readDetectsBitFlipAndOtherChunksStayReadable() throws Exception {
    Replica replica = fixture.createFinalizedReplica(1, 20_000);
    fixture.getDataDisk().flipBit(fixture.getFileName(1), 5000);

    assertThat(simulation.awaitFailure(replica.read(4096, 10)).getCode())
        .isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
    fixture.runBackgroundWork();
    assertThat(fixture.unavailableReplicaIds).containsExactly(1L);
    fixture.restartAfterPowerLoss();
    assertOnlyDamaged(List.of(1L));
    verifyChunks(1, 8192, 9000, simulation.await(fixture.store.getReplica(1).read(8192, 9000)));
  }

  @Test
  void scrubberDetectsBitFlipAtEveryPositionOfSealedFile() throws Exception {
    fixture.createFinalizedReplica(1000, 20);
    int fileSize = fixture.getDataDisk().getFileSize(fixture.getFileName(1000));
    for (int position = 0; position < fileSize; position++) {
      fixture.createFinalizedReplica(position, 20);
      fixture.getDataDisk().flipBit(fixture.getFileName(position), position);
    }
    assertThat(fixture.unavailableReplicaIds).isEmpty();
    simulation.runFor(Duration.ofMinutes(11));

    assertThat(fixture.unavailableReplicaIds).hasSize(fileSize).doesNotContain(1000L);
  }

  @Test
  void scrubberVerifiesTheLogsCopyOfAnIdleCachedReplica() throws Exception {
    fixture.createReplica(1, 300, false);
    fixture.createReplica(2, 300, false);
    fixture.flipBitOfLoggedBytes(1, 0);
    simulation.runFor(Duration.ofMinutes(75));

    assertOnlyDamaged(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"small file", "large file", "open file", "log"})
  void scrubberDetectsDamageBelowThePageCache(String location) throws Exception {
    fixture.diskDecorator = DecoratedDisk::damageBelowPageCache;
    fixture.restartAfterPowerLoss();
    switch (location) {
      case "small file" -> fixture.createFinalizedReplica(1, 20);
      case "large file" -> fixture.createFinalizedReplica(1, 1 << 20);
      case "open file" -> fixture.createReplica(1, 10_000, true);
      default -> fixture.createReplica(1, 300, false);
    }
    assertThat(fixture.unavailableReplicaIds).isEmpty();
    simulation.runFor(Duration.ofMinutes(75));

    assertThat(fixture.unavailableReplicaIds).containsExactly(1L);
  }

  @Test
  void scrubberReturnsToOldReplicasWhileNewOnesArrive() throws Exception {
    fixture.settings.putAll(Map.of("storage.scrub.rate", "32KiB", "storage.scrub.delay", "1s"));
    fixture.restartAfterPowerLoss();
    for (long replicaId = 1; replicaId <= 60; replicaId++) {
      fixture.createFinalizedReplica(replicaId, 20);
      if (replicaId == 10) {
        fixture.getDataDisk().flipBit(fixture.getFileName(1), 0);
      }
    }

    assertThat(fixture.unavailableReplicaIds).containsExactly(1L);
  }

  @Test
  void scrubberKeepsItsRate() throws Exception {
    fixture.settings.put("storage.scrub.rate", "1MiB");
    fixture.restartAfterPowerLoss();
    fixture.createFinalizedReplica(1, 4 << 20);
    fixture.store.scrubReplica(1);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(fixture.meters.counter("chainfs.storage.scrubbed.bytes").count()).isEqualTo(2 << 20);
  }

  @Test
  void scrubberRaisesItsRateToFinishWithinThePeriod() throws Exception {
    fixture.settings.putAll(Map.of("storage.scrub.rate", "4KiB", "storage.scrub.period", "8s"));
    fixture.restartAfterPowerLoss();
    fixture.createFinalizedReplica(1, 4 << 20);
    fixture.store.scrubReplica(1);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(fixture.getCount("chainfs.storage.scrubbed.bytes")).isEqualTo(2 << 20);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(fixture.getCount("chainfs.storage.scrubbed.bytes")).isEqualTo(4 << 20);
  }

  @Test
  void bitFlipInOldSegmentDamagesOnlyItsReplica() throws Exception {
    fixture.createReplica(1, 300, false);
    fixture.createReplica(2, 300, false);
    fixture.createReplica(3, 50_000, false);
    fixture.restartAfterPowerLoss();
    fixture.flipBitOfLoggedBytes(1, 0);

    assertThat(simulation.awaitFailure(fixture.getReplica(1).read(0, 10)).getCode())
        .isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
    fixture.assertIntact(2, 300);
    assertOnlyDamaged(List.of(1L));
  }

  @Test
  void appendToTruncatedFileIsNotAcknowledged() throws Exception {
    Replica replica = fixture.createReplica(1, 9000, true);
    fixture.getDataDisk().truncateFile(fixture.getFileName(1), 4096);
    appendContent(replica, 9000, true);

    assertThat(simulation.awaitFailure(replica.sync()).getCode())
        .isEqualTo(ErrorCode.REPLICA_UNKNOWN);
    assertThat(replica.isDamaged()).isTrue();
  }

  @Test
  void appendToRemovedFileIsNotAcknowledged() throws Exception {
    Replica replica = fixture.createReplica(1, 9000, true);
    fixture.getDataDisk().removeFile(fixture.getFileName(1));
    appendContent(replica, 9000, true);

    assertThat(simulation.awaitFailure(replica.sync()).getCode()).isEqualTo(ErrorCode.DISK_FAILED);
    fixture.runBackgroundWork();
    assertThat(replica.isAvailable()).isFalse();
    assertThat(replica.getDurableLength()).isEqualTo(9000);
  }

  private void fillJournalDisk() {
    SimulatedDisk disk = fixture.journalDisk;
    disk.setCapacityBytes(disk.listFiles().stream().mapToLong(disk::getFileSize).sum());
  }

  /** Adds a data disk and open replicas, and returns the IDs of those on the first disk. */
  private List<Long> populateTwoDisks() throws ChainFsException {
    fixture.dataDisks.add(new SimulatedDisk("added", 1));
    fixture.restartAfterPowerLoss();
    for (long replicaId = 1; replicaId <= 16; replicaId++) {
      fixture.createReplica(replicaId, 9000, true);
    }
    List<String> names = listReplicaFiles(fixture.getDataDisk());
    assertThat(names).hasSizeBetween(1, 15);
    return names.stream().map(name -> ReplicaFileName.parse(name).replicaId()).toList();
  }

  private void assertOnlyDamaged(List<Long> expectedIds) {
    assertOnlyUnavailable(expectedIds);
    assertThat(fixture.store.listUnavailableReplicas()).allMatch(Replica::isDamaged);
  }

  private void assertOnlyUnavailable(List<Long> expectedIds) {
    assertThat(fixture.store.isJournalLost()).isFalse();
    assertThat(fixture.store.listUnavailableReplicas())
        .map(Replica::getReplicaId)
        .containsExactlyInAnyOrderElementsOf(expectedIds);
  }
}
