package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.volume.KnownDirectories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingDirectoryTest {
  private static final int REPLICA_COUNT = 8;
  private static final int REPLICA_BYTES = 9000;

  private final StoreFixture fixture = new StoreFixture(1, 2).startStore();

  @BeforeEach
  void writeOpenReplicas() throws ChainFsException {
    for (long replicaId = 1; replicaId <= REPLICA_COUNT; replicaId++) {
      fixture.createReplica(replicaId, REPLICA_BYTES, true);
    }
    fixture.losePower();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startOnUnmountedDiskIsRefusedAndLosesNothing(boolean journal) {
    SimulatedDisk disk = journal ? fixture.journalDisk : fixture.getDataDisk();
    SimulatedDisk.Snapshot mounted = disk.takeSnapshot();
    disk.wipe();

    assertThat(awaitRefusal()).hasMessageContaining("touch " + disk.getName() + "/replaced");

    disk.rollBack(mounted);
    assertAllReplicasOpenIntact();
  }

  @Test
  void startOnUnreadableDiskIsRefusedAndLosesNothing() {
    fixture.getDataDisk().setFailed(true);
    assertThat(awaitRefusal()).hasMessageContaining("storage.data.directories");

    fixture.getDataDisk().setFailed(false);
    assertAllReplicasOpenIntact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declarationCoversOneReplacement(boolean journal) {
    long storageId = fixture.store.getStorageId();
    SimulatedDisk disk = journal ? fixture.journalDisk : fixture.getDataDisk();
    disk.wipe();
    fixture.declareReplacement(disk);

    fixture.openStore();
    assertThat(fixture.store.getStorageId()).isEqualTo(storageId);
    assertThat(fixture.store.isJournalLost()).isEqualTo(journal);

    fixture.registerStore();
    fixture.losePower();
    assertThat(disk.listFiles()).doesNotContain(KnownDirectories.REPLACEMENT_FILE_NAME);
    disk.wipe();
    assertThat(awaitRefusal().getCode()).isEqualTo(ErrorCode.DISK_FAILED);
  }

  @Test
  void directoryLeavesTheConfigurationOnlyWithItsVolumeId() {
    fixture.dataDisks.remove(0);
    String message = awaitRefusal().getMessage();

    String key = StoreSettings.REMOVED_VOLUMES.key();
    fixture.settings.put(key, message.substring(message.indexOf(key) + key.length() + 1));
    fixture.openStore();
    assertThat(fixture.store.listUnavailableReplicas()).hasSizeBetween(1, REPLICA_COUNT - 1);
  }

  @Test
  void entirelyEmptyNodeIsNew() {
    long storageId = fixture.store.getStorageId();
    fixture.journalDisk.wipe();
    fixture.dataDisks.forEach(SimulatedDisk::wipe);

    fixture.openStore();
    assertThat(fixture.store.getStorageId()).isNotEqualTo(storageId);
    assertThat(fixture.store.isJournalLost()).isFalse();
  }

  private ChainFsException awaitRefusal() {
    ChainFsException refusal = fixture.simulation.awaitFailure(fixture.startOpening());
    fixture.losePower();
    return refusal;
  }

  private void assertAllReplicasOpenIntact() {
    fixture.openStore();
    assertThat(fixture.store.isJournalLost()).isFalse();
    for (long replicaId = 1; replicaId <= REPLICA_COUNT; replicaId++) {
      fixture.assertIntact(replicaId, REPLICA_BYTES);
    }
  }
}
