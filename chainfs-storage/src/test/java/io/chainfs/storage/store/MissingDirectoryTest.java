package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.DirectorySet;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.volume.VolumeMarker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store reports the directories that it lacks, and loses nothing while it waits. */
class MissingDirectoryTest {
  private static final int REPLICA_COUNT = 8;
  private static final int REPLICA_BYTES = 9000;

  private final StoreFixture fixture = new StoreFixture(1, 2).startStore();
  private final DirectorySet recordedSet = getDirectories().getDirectorySet();

  @BeforeEach
  void writeOpenReplicas() throws ChainFsException {
    for (long replicaId = 1; replicaId <= REPLICA_COUNT; replicaId++) {
      fixture.createReplica(replicaId, REPLICA_BYTES, true);
    }
    fixture.losePower();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsOnAnUnmountedDiskReportItAndLoseNothing(boolean journal) {
    SimulatedDisk disk = journal ? fixture.journalDisk : fixture.getDataDisk();
    SimulatedDisk.Snapshot mounted = disk.takeSnapshot();
    disk.wipe();

    assertStartsReportChange();
    assertThat(disk.listFiles()).doesNotContain(VolumeMarker.NAME);

    disk.rollBack(mounted);
    assertAllReplicasOpenIntact();
  }

  @Test
  void startOnUnreadableDiskIsRefusedAndLosesNothing() {
    fixture.getDataDisk().setFailed(true);
    assertThat(fixture.simulation.awaitFailure(fixture.startOpening()))
        .hasMessageContaining("storage.data.directories");
    fixture.losePower();

    fixture.getDataDisk().setFailed(false);
    assertAllReplicasOpenIntact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptanceCoversOneReplacement(boolean journal) {
    long storageId = fixture.store.getStorageId();
    SimulatedDisk disk = journal ? fixture.journalDisk : fixture.getDataDisk();
    disk.wipe();

    fixture.openStore();
    assertThat(fixture.store.getStorageId()).isEqualTo(storageId);
    assertThat(fixture.store.isJournalLost()).isEqualTo(journal);
    DirectorySet acceptedSet = getDirectories().getDirectorySet();
    fixture.registerStore();
    fixture.restartAfterPowerLoss();
    assertThat(getDirectories().isChanged()).isFalse();
    assertThat(getDirectories().getDirectorySet()).isEqualTo(acceptedSet);

    fixture.losePower();
    disk.wipe();
    assertStartsReportChange();
    assertThat(getDirectories().getDirectorySet()).isNotEqualTo(acceptedSet);
  }

  @Test
  void journalKeepsARemovedVolumeUntilTheRegistration() {
    fixture.dataDisks.remove(0);
    fixture.settings.put(
        StoreSettings.REMOVED_VOLUMES.key(), Long.toString(recordedSet.getVolumes(0).getId()));
    assertStartsReportChange();
    assertThat(getDirectories().isVolumeMissing()).isTrue();

    fixture.startStore().restartAfterPowerLoss();
    assertThat(getDirectories().isChanged()).isFalse();
    assertThat(fixture.store.listUnavailableReplicas()).hasSizeBetween(1, REPLICA_COUNT - 1);
  }

  @Test
  void filesOfTheEarlierProcedureAreDeletedAndHaveNoEffect() {
    SimulatedDisk disk = fixture.getDataDisk();
    disk.wipe();
    List.of(
            "replaced",
            "declared",
            "started",
            "path-7-3f2504e0-4f89-31d3-9a0c-0305e82c3301",
            "notes")
        .forEach(name -> disk.replaceFile(name, new byte[0]));

    fixture.openStoreWithoutLeader();

    assertThat(getDirectories().isChanged()).isTrue();
    assertThat(disk.listFiles()).containsExactly("notes");
  }

  @Test
  void directoryWithoutSpaceForItsFirstMarkerFailsTheStart() {
    SimulatedDisk added = new SimulatedDisk("added", 1);
    fixture.dataDisks.add(added);
    added.setFull(true);
    fixture.openStoreWithoutLeader();

    assertThat(fixture.simulation.awaitFailure(getDirectories().formatDirectories()))
        .hasMessageContainingAll("added", "No space left");
  }

  @Test
  void replacedJournalIsUsedAfterAStartWithoutTheDataDisks() {
    long storageId = fixture.store.getStorageId();
    List<SimulatedDisk.Snapshot> mounted =
        fixture.dataDisks.stream().map(SimulatedDisk::takeSnapshot).toList();
    fixture.dataDisks.forEach(SimulatedDisk::wipe);
    fixture.journalDisk.wipe();
    fixture.openStoreWithoutLeader();
    assertThat(fixture.store.getStorageId()).isNotEqualTo(storageId);
    assertThat(fixture.store.isJournalLost()).isFalse();
    fixture.losePower();

    for (int index = 0; index < mounted.size(); index++) {
      fixture.dataDisks.get(index).rollBack(mounted.get(index));
    }
    assertStartsReportChange();
    assertThat(fixture.store.getStorageId()).isEqualTo(storageId);
    assertThat(getDirectories().getDirectorySet().getVolumesList())
        .isEqualTo(recordedSet.getVolumesList());
  }

  /** The first start must not make the second one forget. */
  private void assertStartsReportChange() {
    for (int startCount = 0; startCount < 2; startCount++) {
      fixture.openStoreWithoutLeader();
      fixture.simulation.runFor(Duration.ofSeconds(30));
      assertThat(getDirectories().isChanged()).isTrue();
      assertThat(getDirectories().getDirectorySet()).isNotEqualTo(recordedSet);
      fixture.losePower();
    }
  }

  private void assertAllReplicasOpenIntact() {
    fixture.openStore();
    assertThat(getDirectories().isChanged()).isFalse();
    assertThat(getDirectories().getDirectorySet()).isEqualTo(recordedSet);
    for (long replicaId = 1; replicaId <= REPLICA_COUNT; replicaId++) {
      fixture.assertIntact(replicaId, REPLICA_BYTES);
    }
  }

  private NodeDirectories getDirectories() {
    return fixture.store.getDirectories();
  }
}
