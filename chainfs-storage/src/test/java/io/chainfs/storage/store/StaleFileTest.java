package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.log.Version1Image;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.VolumeMarker;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A data directory returns with outdated files of a replica that is sealed in another. */
class StaleFileTest {
  private static final int LENGTH = 9000;

  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();
  private final SimulatedDisk currentDisk = fixture.getDataDisk();
  private final SimulatedDisk returnedDisk = new SimulatedDisk("returned", 1);
  private ReplicaFileName sealedName;

  @BeforeEach
  void sealReplicaAndAddDirectory() throws ChainFsException {
    fixture.createFinalizedReplica(1, LENGTH);
    sealedName = ReplicaFileName.parse(fixture.getFileName(1));
    fixture.dataDisks.add(0, returnedDisk);
    restartStore();
  }

  @Test
  void staleOpenFileIsRemovedAlone() {
    returnedDisk.replaceFile(sealedName.toOpen().toString(), new byte[0]);

    restartStore();
    restartStore();

    assertThat(StoreFixture.listReplicaFiles(currentDisk)).containsExactly(sealedName.toString());
    assertThat(StoreFixture.listReplicaFiles(returnedDisk)).isEmpty();
    fixture.assertIntact(1, LENGTH);
  }

  @Test
  void unrecordedOpenFileOfAnotherInstanceDoesNotSupersedeTheSealedOne() {
    returnedDisk.replaceFile(ReplicaFileName.createOpen(1, 1, 7).toString(), new byte[0]);
    fixture.losePower();
    fixture.journalDisk.wipe();

    fixture.startStore().runBackgroundWork();

    fixture.assertIntact(1, LENGTH);
  }

  @Test
  void sealedFileOfAnotherInstanceDeletesNothing() {
    returnedDisk.replaceFile(
        ReplicaFileName.createOpen(1, 1, 7).toSealed(LENGTH, LENGTH).toString(), new byte[0]);

    restartStore();
    restartStore();

    assertThat(StoreFixture.listReplicaFiles(currentDisk)).containsExactly(sealedName.toString());
  }

  @Test
  void deletionRecordOfAnEarlierReleaseRemovesNoSealedFile() {
    fixture.losePower();
    fixture.journalDisk.wipe();
    fixture.dataDisks.forEach(disk -> disk.removeFile(VolumeMarker.NAME));
    fixture.process = fixture.simulation.startProcess("storage");
    Version1Image image = new Version1Image();
    image.getEncoder().deleteReplica(sealedName.instanceId());
    fixture.callDisk(fixture.journalDisk, image::writeFiles);

    restartStore();
    restartStore();

    assertThat(StoreFixture.listReplicaFiles(currentDisk)).containsExactly(sealedName.toString());
  }

  @Test
  void copyOfAConfiguredDirectoryIsRefused() {
    fixture.losePower();
    SimulatedDisk copy = new SimulatedDisk("copy", 2);
    currentDisk.listFiles().forEach(name -> copy.replaceFile(name, currentDisk.readFile(name)));
    fixture.dataDisks.add(0, copy);

    assertThat(fixture.simulation.awaitFailure(fixture.startOpening()))
        .hasMessageContainingAll("copy", currentDisk.getName(), "volumeId=");
  }

  private void restartStore() {
    fixture.losePower();
    fixture.startStore().runBackgroundWork();
  }
}
