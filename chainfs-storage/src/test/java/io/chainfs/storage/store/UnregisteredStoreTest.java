package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.active.ReplicaTable;
import io.chainfs.storage.active.WitnessMemory;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.volume.ReplicaFileName;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A start that the leader has not accepted loses nothing if a directory is a bare mount point. */
class UnregisteredStoreTest {
  private static final int REPLICA_BYTES = 9000;

  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();
  private final SimulatedDisk dataDisk = fixture.getDataDisk();

  @Test
  void rollbackOfADataDirectoryStaysKnownUntilTheRegistration() throws ChainFsException {
    fixture.createReplica(1, REPLICA_BYTES, true);
    SimulatedDisk.Snapshot original = dataDisk.takeSnapshot();
    fixture.registerStore();
    fixture.losePower();
    dataDisk.rollBack(original);

    for (int startCount = 0; startCount < 2; startCount++) {
      runWithoutLeader();
      assertThat(fixture.store.getDirectories().isChanged()).isTrue();
      assertThat(fixture.getReplica(1).isAvailable()).isFalse();
      fixture.losePower();
    }
    fixture.startStore().runBackgroundWork();
    fixture.assertIntact(1, REPLICA_BYTES);
  }

  @ParameterizedTest
  @CsvSource({
    "none, false, false",
    "read error, false, false",
    "flipped bit, false, true",
    "file removed after start, false, true",
    "short file, true, true",
    "missing file, true, true"
  })
  void replicaInARolledBackDataDirectoryIsLostOnlyWithProof(
      String fault, boolean expectedLostAtStart, boolean expectedLostAfterVerification)
      throws ChainFsException {
    fixture.createReplica(1, REPLICA_BYTES, true);
    SimulatedDisk.Snapshot original = dataDisk.takeSnapshot();
    fixture.registerStore();
    fixture.losePower();
    dataDisk.rollBack(original);
    String fileName = fixture.getFileName(1);
    switch (fault) {
      case "flipped bit" -> dataDisk.flipBit(fileName, REPLICA_BYTES / 2);
      case "short file" -> dataDisk.truncateFile(fileName, REPLICA_BYTES / 2);
      case "missing file" -> dataDisk.removeFile(fileName);
      default -> {}
    }

    runWithoutLeader();
    ReplicaTable table = new ReplicaTable(fixture.store, WitnessMemory.NONE);
    assertThat(fixture.getReplica(1).isAvailable()).isFalse();
    assertThat(table.isLost(1, 1, 0)).isEqualTo(expectedLostAtStart);

    fixture.registerStore();
    dataDisk.setReadsFailed(fault.equals("read error"));
    if (fault.equals("file removed after start")) {
      dataDisk.removeFile(fileName);
    }
    fixture.runBackgroundWork();
    assertThat(fixture.getReplica(1).isAvailable()).isEqualTo(fault.equals("none"));
    assertThat(table.isLost(1, 1, 0)).isEqualTo(expectedLostAfterVerification);
  }

  @Test
  void missingLogSegmentProvesALossWithoutALeader() throws ChainFsException {
    fixture.createReplica(1, 300, false);
    fixture.createReplica(2, 50_000, false);
    fixture.restartAfterPowerLoss();
    fixture.losePower();
    fixture.journalDisk.removeFile(fixture.findLogSegment(1, 0));

    runWithoutLeader();

    assertThat(fixture.getReplica(1).isDamaged()).isFalse();
    assertThat(fixture.store.isReplicaMissing(1)).isTrue();
  }

  @Test
  void shortFileInAMountPointDiscardsNoLoggedBytes() throws ChainFsException {
    Replica replica = fixture.createReplica(1, REPLICA_BYTES, true);
    SimulatedDisk.Snapshot original = dataDisk.takeSnapshot();
    fixture.appendDurably(replica, 2 * REPLICA_BYTES, true);
    fixture.appendDurably(replica, REPLICA_BYTES, false);
    fixture.losePower();
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();

    dataDisk.rollBack(original);
    runWithoutLeader();
    fixture.closeStore();
    dataDisk.rollBack(mounted);
    fixture.startStore().runBackgroundWork();

    fixture.assertIntact(1, 4 * REPLICA_BYTES);
  }

  @Test
  void checkpointOnACopyDoesNotOutdateTheRealDataDirectory() throws ChainFsException {
    fixture.createReplica(1, REPLICA_BYTES, true);
    fixture.losePower();
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();

    runWithoutLeader();
    String checkpointName = LogLayout.getCheckpointName(0);
    byte[] firstCheckpoint = fixture.journalDisk.readFile(checkpointName);
    for (int logIndex = 1; logIndex <= 100; logIndex++) {
      fixture.simulation.await(fixture.store.recordWitnessedLogIndex(logIndex, 1));
    }
    assertThat(fixture.journalDisk.readFile(checkpointName)).isNotEqualTo(firstCheckpoint);
    fixture.closeStore();
    dataDisk.rollBack(mounted);
    runWithoutLeader();

    assertThat(fixture.store.getDirectories().isChanged()).isFalse();
    assertThat(fixture.getReplica(1).isAvailable()).isTrue();
  }

  @Test
  void returnOfAFailedCopyDoesNotOutdateTheRealDataDirectory() throws ChainFsException {
    fixture.createReplica(1, REPLICA_BYTES, true);
    fixture.losePower();
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();

    runWithoutLeader();
    dataDisk.setUnmounted(true);
    fixture.collectLoad();
    fixture.simulation.runFor(Duration.ofSeconds(30));
    assertThat(fixture.collectLoad().getFailedDiskCount()).isOne();
    dataDisk.setUnmounted(false);
    fixture.simulation.runFor(Duration.ofSeconds(30));
    assertThat(fixture.collectLoad().getFailedDiskCount()).isZero();
    fixture.simulation.await(fixture.store.recordWitnessedLogIndex(1, 1));
    fixture.closeStore();
    dataDisk.rollBack(mounted);
    runWithoutLeader();

    assertThat(fixture.store.getDirectories().isChanged()).isFalse();
    assertThat(fixture.getReplica(1).isAvailable()).isTrue();
  }

  @Test
  void fileThatTheJournalDoesNotListStaysUntilTheRegistration() {
    fixture.losePower();
    String fileName = ReplicaFileName.createOpen(1, 1, 1).toString();
    dataDisk.replaceFile(fileName, new byte[REPLICA_BYTES]);

    runWithoutLeader();
    assertThat(dataDisk.listFiles()).contains(fileName);

    fixture.registerStore();
    fixture.runBackgroundWork();
    assertThat(dataDisk.listFiles()).doesNotContain(fileName);
  }

  /** A metadata server on the same file system may need that space to start. */
  @Test
  void confirmedDeletionNeedsNoLeader() throws ChainFsException {
    fixture.createFinalizedReplica(1, REPLICA_BYTES);
    fixture.simulation.await(fixture.store.deleteReplica(1));
    fixture.losePower();
    assertThat(StoreFixture.listReplicaFiles(dataDisk)).hasSize(1);

    runWithoutLeader();

    assertThat(StoreFixture.listReplicaFiles(dataDisk)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeWithAFullJournalRegistersAfterALeaderOutage(boolean inodesExhausted)
      throws ChainFsException {
    SimulatedDisk journalDisk = fixture.journalDisk;
    if (inodesExhausted) {
      journalDisk.setMaxFileCount(journalDisk.listFiles().size() + 8);
    } else {
      journalDisk.setCapacityBytes(journalDisk.getUsedBytes() + (256 << 10));
    }
    dataDisk.setWritesBlocked(true);
    int replicaCount = 0;
    try {
      while (true) {
        Replica replica = fixture.store.createReplica(replicaCount + 1, replicaCount + 1, 1);
        StoreFixture.appendContent(replica, REPLICA_BYTES, false);
        var seal = replica.seal(REPLICA_BYTES);
        fixture.simulation.runFor(Duration.ofMillis(200));
        if (!seal.isDone() || seal.isCompletedExceptionally()) {
          break;
        }
        replicaCount++;
      }
    } catch (ChainFsException refusal) {
      assertThat(refusal).hasMessageContaining("directory journal is full");
    }
    assertThat(replicaCount).isGreaterThan(10);
    fixture.losePower();
    dataDisk.setWritesBlocked(false);

    runWithoutLeader();
    fixture.losePower();
    runWithoutLeader();
    assertThat(StoreFixture.listReplicaFiles(dataDisk)).isEmpty();
    fixture.registerStore();
    fixture.runBackgroundWork();

    for (int replicaId = 1; replicaId <= replicaCount; replicaId++) {
      assertThat(fixture.getFileName(replicaId)).endsWith(".sealed");
      fixture.assertIntact(replicaId, REPLICA_BYTES);
    }
  }

  private void runWithoutLeader() {
    fixture.openStoreWithoutLeader();
    fixture.simulation.runFor(Duration.ofSeconds(30));
  }
}
