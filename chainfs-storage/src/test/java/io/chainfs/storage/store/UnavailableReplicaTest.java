package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnavailableReplicaTest {
  private static final int LENGTH = 9000;

  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();
  private final Simulation simulation = fixture.simulation;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaReturnsAfterReadErrors(boolean journal) throws Exception {
    SimulatedDisk disk = journal ? fixture.journalDisk : fixture.getDataDisk();
    Replica replica = createUncachedReplica();
    disk.setReadsFailed(true);
    assertThat(simulation.awaitFailure(replica.read(0, LENGTH)).getCode())
        .isEqualTo(ErrorCode.DISK_FAILED);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(replica.isAvailable()).isFalse();
    assertThat(fixture.unavailableReplicaIds).containsExactly(1L);

    disk.setReadsFailed(false);
    fixture.runBackgroundWork();
    assertThat(fixture.restoredReplicaIds).containsExactly(1L);
    assertThat(fixture.collectLoad().getRestorationCount()).isPositive();
    assertReplicaContinues();
  }

  @Test
  void missingFileIsNeitherRecreatedNorTakenForDamage() throws Exception {
    Replica replica = fixture.createReplica(1, LENGTH, true);
    String name = fixture.getFileName(1);
    SimulatedDisk.Snapshot complete = fixture.getDataDisk().takeSnapshot();
    fixture.getDataDisk().removeFile(name);
    StoreFixture.appendContent(replica, LENGTH, true);
    assertThat(simulation.awaitFailure(replica.sync()).getCode()).isEqualTo(ErrorCode.DISK_FAILED);
    fixture.restartAfterPowerLoss();
    fixture.runBackgroundWork();
    assertThat(fixture.getDataDisk().listFiles()).doesNotContain(name);
    assertThat(fixture.getReplica(1).isAvailable()).isFalse();

    fixture.losePower();
    fixture.getDataDisk().rollBack(complete);
    fixture.startStore();
    fixture.runBackgroundWork();
    assertReplicaContinues();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskThatWasReplacedReturnsWithItsOpenReplicas(boolean journal) throws Exception {
    createUncachedReplica();
    fixture.registerStore();
    fixture.losePower();
    SimulatedDisk disk = journal ? fixture.journalDisk : fixture.getDataDisk();
    SimulatedDisk.Snapshot intact = disk.takeSnapshot();
    disk.wipe();
    fixture.startStore();
    fixture.createReplica(2, 600_000, false);
    fixture.runBackgroundWork();
    assertThat(fixture.getReplica(1).isAvailable()).isFalse();

    fixture.losePower();
    disk.rollBack(intact);
    fixture.openStore();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.getSupersedingSequence() > 0).isEqualTo(journal);
    assertThat(fixture.getReplica(2).isAvailable()).isFalse();
    fixture.registerStore();
    assertReplicaContinues();
  }

  @Test
  void damageWithoutProofIsRevokedAtTheNextStart() throws Exception {
    fixture.createFinalizedReplica(2, LENGTH).markDamaged("an I/O error in release 0.2.0");
    createUncachedReplica().markDamaged("an I/O error in release 0.2.0");
    fixture.runBackgroundWork();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.getReplica(1).isDamaged()).isTrue();

    fixture.runBackgroundWork();
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(2, LENGTH);
    assertReplicaContinues();
  }

  @Test
  void openReplicaThatHasGivenUpLoggedBytesStaysDamaged() throws Exception {
    createUncachedReplica();
    fixture.flipBitOfLoggedBytes(1, 8192);
    // Without rewrites the log grows, so that compaction relocates the oldest bytes.
    fixture.getDataDisk().setWritesBlocked(true);
    fixture.createReplica(2, 900_000, false);
    fixture.runBackgroundWork();
    fixture.getDataDisk().setWritesBlocked(false);
    fixture.createReplica(3, 900_000, false);
    fixture.restartAfterPowerLoss();
    fixture.runBackgroundWork();

    assertThat(fixture.getReplica(1).getLength()).isLessThan(LENGTH);
    assertThat(fixture.getReplica(1).isDamaged()).isTrue();
  }

  /** Its first two chunks are in its file, and the rest is only in the log. */
  private Replica createUncachedReplica() throws ChainFsException {
    fixture.createReplica(1, LENGTH, true);
    fixture.registerStore();
    fixture.restartAfterPowerLoss();
    return fixture.getReplica(1);
  }

  private void assertReplicaContinues() throws ChainFsException {
    fixture.assertIntact(1, LENGTH);
    fixture.appendDurably(fixture.getReplica(1), LENGTH, true);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 2 * LENGTH);
  }
}
