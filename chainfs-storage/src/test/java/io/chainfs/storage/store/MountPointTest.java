package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node uses no directory that may be a bare mount point, unless an operator declares it. */
class MountPointTest {
  private static final int REPLICA_BYTES = 9000;

  private final StoreFixture fixture = new StoreFixture(1, 2).startStore();
  private final SimulatedDisk dataDisk = fixture.getDataDisk();

  @BeforeEach
  void writeReplica() throws ChainFsException {
    fixture.createFinalizedReplica(1, REPLICA_BYTES);
    fixture.losePower();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedVolumeMustLeaveTheConfiguration(boolean unreadable) {
    dataDisk.wipe();
    String message = awaitRefusal();
    String key = StoreSettings.REMOVED_VOLUMES.key();
    fixture.settings.put(key, message.substring(message.indexOf(key) + key.length() + 1));
    dataDisk.setFailed(unreadable);

    assertThat(awaitRefusal()).contains(dataDisk.getName(), "storage.data.directories");
    fixture.dataDisks.remove(dataDisk);
    runStore();
  }

  @Test
  void newDirectoryNeedsNoDeclarationWhileAnotherPathIsGivenUp() {
    fixture.dataDisks.remove(dataDisk);
    SimulatedDisk added = new SimulatedDisk("added", 1);
    fixture.dataDisks.add(added);
    String message = awaitRefusal();
    String key = StoreSettings.REMOVED_VOLUMES.key();
    fixture.settings.put(key, message.substring(message.indexOf(key) + key.length() + 1));

    runStore();

    assertThat(added.listFiles()).contains("volume");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatAWrongDeclarationLeftNeedAnotherOne(boolean journal) {
    SimulatedDisk disk = journal ? fixture.journalDisk : dataDisk;
    SimulatedDisk.Snapshot mounted = disk.takeSnapshot();
    SimulatedDisk.Snapshot mountPoint = replaceDisk(disk);
    disk.rollBack(mounted);
    runStore();
    runStore();

    disk.rollBack(mountPoint);
    assertNeedsDeclaration(disk);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mountPointThatWasDeclaredBeforeTheNewDiskNeedsAnotherDeclaration(boolean journal) {
    SimulatedDisk disk = journal ? fixture.journalDisk : dataDisk;
    SimulatedDisk.Snapshot mountPoint = replaceDisk(disk);
    replaceDisk(disk);

    disk.rollBack(mountPoint);
    assertNeedsDeclaration(disk);
  }

  @Test
  void markerThatAnEarlierReleaseLeftInAMountPointNeedsADeclaration() {
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();
    replaceDisk(dataDisk);
    byte[] marker = dataDisk.readFile("volume");
    dataDisk.rollBack(mounted);
    runStore();

    dataDisk.wipe();
    dataDisk.replaceFile("volume", marker);
    assertNeedsDeclaration(dataDisk);
  }

  @Test
  void declarationOfTheJournalCoversNoDataDirectory() {
    fixture.journalDisk.wipe();
    fixture.declareReplacement(fixture.journalDisk);
    dataDisk.wipe();
    assertNeedsDeclaration(dataDisk);
  }

  @Test
  void directoryWithoutSpaceForItsFirstMarkerFailsTheStart() {
    SimulatedDisk added = addDisk();
    added.setFull(true);
    assertThat(awaitRefusal()).contains(added.getName(), "No space left");

    added.setFull(false);
    runStore();
    added.wipe();
    assertNeedsDeclaration(added);
  }

  @Test
  @ExpectedFailure("refusal of the bare mount point")
  void failedStartOnAReplacementKeepsItsMountPointKnown() {
    dataDisk.wipe();
    dataDisk.declareReplaced();
    dataDisk.setFull(true);
    assertThat(awaitRefusal()).contains("No space left");
    dataDisk.setFull(false);
    dataDisk.wipe();

    var opening = fixture.startOpening();
    fixture.simulation.runUntil(opening::isDone);

    assertThat(opening).as("refusal of the bare mount point").isCompletedExceptionally();
  }

  @Test
  void declarationOfAnAddedDirectoryCoversNoOther() {
    addDisk().declareReplaced();
    dataDisk.wipe();
    assertNeedsDeclaration(dataDisk);
  }

  @Test
  void olderJournalDoesNotTakeALaterVolumeForANewOne() {
    SimulatedDisk.Snapshot olderJournal = fixture.journalDisk.takeSnapshot();
    SimulatedDisk added = addDisk();
    runStore();
    fixture.journalDisk.rollBack(olderJournal);
    added.wipe();
    assertNeedsDeclaration(added);
  }

  @Test
  void staleJournalIsRefusedWhileADataDirectoryHasAnother() {
    SimulatedDisk.Snapshot staleJournal = fixture.journalDisk.takeSnapshot();
    runStore();
    for (String name : fixture.journalDisk.listFiles()) {
      dataDisk.replaceFile(name, fixture.journalDisk.readFile(name));
    }
    fixture.journalDisk.rollBack(staleJournal);

    assertThat(awaitRefusal()).contains(dataDisk.getName(), "storage.journal.directory");
    assertNeedsDeclaration(fixture.journalDisk);
  }

  @Test
  void replacedJournalIsAcceptedAfterAStartWithoutTheDataDisks() {
    List<SimulatedDisk.Snapshot> mounted =
        fixture.dataDisks.stream().map(SimulatedDisk::takeSnapshot).toList();
    fixture.dataDisks.forEach(SimulatedDisk::wipe);
    fixture.journalDisk.wipe();
    fixture.journalDisk.declareReplaced();
    fixture.openStore();
    assertThat(fixture.store.isDeclaredReplacement()).isFalse();
    fixture.losePower();

    for (int index = 0; index < mounted.size(); index++) {
      fixture.dataDisks.get(index).rollBack(mounted.get(index));
    }
    fixture.declareDataDisks();
    fixture.startStore();
    fixture.assertIntact(1, REPLICA_BYTES);
  }

  @Test
  void mountPointThatWasFormattedWithoutADeclarationNeedsOneToReturn() {
    SimulatedDisk added = addDisk();
    runStore();
    SimulatedDisk.Snapshot mountPoint = added.takeSnapshot();
    mountNewDisk(added);

    added.rollBack(mountPoint);
    var opening = fixture.startOpening();
    fixture.simulation.runUntil(opening::isDone);
    assertThat(opening).as("start in the bare mount point").isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mountPointOfTheFirstFormatNeedsADeclaration(boolean journal) {
    SimulatedDisk disk = journal ? fixture.journalDisk : dataDisk;
    SimulatedDisk.Snapshot mountPoint = disk.takeSnapshot();
    mountNewDisk(disk);

    disk.rollBack(mountPoint);
    assertNeedsDeclaration(disk);
  }

  @Test
  void mountPointThatWasHiddenBeneathARunningNodeNeedsADeclaration() {
    fixture.startStore().runBackgroundWork();
    SimulatedDisk.Snapshot mountPoint = dataDisk.takeSnapshot();
    dataDisk.setUnmounted(true);
    fixture.collectLoad();
    fixture.runBackgroundWork();
    dataDisk.mountEmptyFileSystem();
    dataDisk.setUnmounted(false);
    dataDisk.declareReplaced();
    fixture.simulation.runUntil(() -> dataDisk.listFiles().contains("declared"));
    fixture.losePower();

    dataDisk.rollBack(mountPoint);
    assertNeedsDeclaration(dataDisk);
  }

  @Test
  void declarationThatAMountHasHiddenCoversNoLaterStart() {
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();
    dataDisk.wipe();
    dataDisk.declareReplaced();
    SimulatedDisk.Snapshot mountPoint = dataDisk.takeSnapshot();
    dataDisk.rollBack(mounted);
    runStore();

    dataDisk.rollBack(mountPoint);
    var opening = fixture.startOpening();
    fixture.simulation.runUntil(opening::isDone);
    assertThat(opening).as("start in the bare mount point").isCompletedExceptionally();
  }

  @Test
  void hiddenDeclarationOfTheJournalIsStale() {
    SimulatedDisk.Snapshot mountPoint = hideDeclaration(fixture.journalDisk);
    runStore();

    fixture.journalDisk.rollBack(mountPoint);
    fixture.declareDataDisks();
    assertNeedsDeclaration(fixture.journalDisk);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declarationThatWasHiddenBeneathARunningNodeIsStale(boolean journal) {
    SimulatedDisk disk = journal ? fixture.journalDisk : dataDisk;
    fixture.startStore().runBackgroundWork();
    SimulatedDisk.Snapshot mountPoint = unmountAndDeclare(disk);
    disk.setUnmounted(false);
    fixture.runBackgroundWork();
    fixture.losePower();

    disk.rollBack(mountPoint);
    fixture.dataDisks.stream()
        .filter(other -> !other.equals(disk))
        .forEach(SimulatedDisk::declareReplaced);
    assertNeedsDeclaration(disk);
  }

  @Test
  void declarationThatPrecededTheMountOfAReplacementIsStale() {
    fixture.startStore().runBackgroundWork();
    SimulatedDisk.Snapshot mountPoint = unmountAndDeclare(dataDisk);
    dataDisk.mountEmptyFileSystem();
    dataDisk.setUnmounted(false);
    dataDisk.declareReplaced();
    fixture.runBackgroundWork();
    assertThat(dataDisk.listFiles()).contains("declared");

    unmountDisk(dataDisk);
    dataDisk.rollBack(mountPoint);
    dataDisk.setUnmounted(false);
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(dataDisk.listFiles()).containsExactly("replaced");
    fixture.losePower();
    assertNeedsDeclaration(dataDisk);
  }

  @Test
  void replacementOfOneDiskKeepsTheDeclarationOfAnotherValid() {
    fixture.startStore().runBackgroundWork();
    fixture.dataDisks.forEach(this::unmountDisk);
    fixture.dataDisks.forEach(SimulatedDisk::mountEmptyFileSystem);
    fixture.declareDataDisks();
    for (SimulatedDisk disk : fixture.dataDisks) {
      disk.setUnmounted(false);
      fixture.runBackgroundWork();
      assertThat(disk.listFiles()).contains("declared");
    }
  }

  @Test
  void declarationOfTheJournalCoversNoMarkerInAMountPoint() {
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();
    SimulatedDisk.Snapshot mountPoint = replaceDisk(dataDisk);
    dataDisk.rollBack(mounted);
    runStore();

    dataDisk.rollBack(mountPoint);
    fixture.journalDisk.wipe();
    fixture.journalDisk.declareReplaced();
    var opening = fixture.startOpening();
    fixture.simulation.runUntil(opening::isDone);
    assertThat(opening).as("start in the bare mount point").isCompletedExceptionally();
  }

  @Test
  void lostJournalAcceptsNoMountPointOfTheFirstFormat() {
    SimulatedDisk.Snapshot mountPoint = dataDisk.takeSnapshot();
    mountNewDisk(dataDisk);

    dataDisk.rollBack(mountPoint);
    fixture.journalDisk.wipe();
    fixture.journalDisk.declareReplaced();
    var opening = fixture.startOpening();
    fixture.simulation.runUntil(opening::isDone);
    assertThat(opening).as("start in the bare mount point").isCompletedExceptionally();
  }

  @Test
  void damagedJournalAcceptsNoPreviouslyDeclaredMountPoint() {
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();
    SimulatedDisk.Snapshot mountPoint = replaceDisk(dataDisk);
    dataDisk.rollBack(mounted);
    runStore();

    dataDisk.rollBack(mountPoint);
    assertThat(awaitRefusal()).contains("touch " + dataDisk.getName() + "/replaced");
    fixture.journalDisk.flipBit(LogLayout.getCheckpointName(0), 0);
    var opening = fixture.startOpening();
    fixture.simulation.runUntil(opening::isDone);
    assertThat(opening).as("start in the bare mount point").isCompletedExceptionally();
  }

  @Test
  void damagedJournalInAMountPointNeedsADeclaration() {
    SimulatedDisk.Snapshot mounted = fixture.journalDisk.takeSnapshot();
    SimulatedDisk.Snapshot mountPoint = replaceDisk(fixture.journalDisk);
    fixture.journalDisk.rollBack(mounted);
    runStore();

    fixture.journalDisk.rollBack(mountPoint);
    fixture.journalDisk.flipBit(LogLayout.getCheckpointName(0), 0);
    fixture.declareDataDisks();
    assertNeedsDeclaration(fixture.journalDisk);
  }

  @Test
  void olderJournalAcceptsNoMarkerThatItDoesNotList() {
    SimulatedDisk.Snapshot olderJournal = fixture.journalDisk.takeSnapshot();
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();
    SimulatedDisk.Snapshot mountPoint = replaceDisk(dataDisk);
    dataDisk.rollBack(mounted);
    runStore();

    fixture.journalDisk.rollBack(olderJournal);
    dataDisk.rollBack(mountPoint);
    assertNeedsDeclaration(dataDisk);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dataDirectoriesThatAreDeclaredBesideALostJournalKeepTheirReplicas(boolean damaged) {
    if (damaged) {
      fixture.journalDisk.flipBit(LogLayout.getCheckpointName(0), 0);
    } else {
      fixture.journalDisk.wipe();
      fixture.journalDisk.declareReplaced();
    }
    for (SimulatedDisk disk : fixture.dataDisks) {
      assertThat(awaitRefusal()).contains("is lost", "touch " + disk.getName() + "/replaced");
      disk.declareReplaced();
    }
    runStore();

    fixture.startStore();
    fixture.assertIntact(1, REPLICA_BYTES);
  }

  @Test
  void runningNodeIgnoresAStaleDeclaration() {
    SimulatedDisk.Snapshot mountPoint = hideDeclaration(dataDisk);
    fixture.startStore().runBackgroundWork();
    dataDisk.setUnmounted(true);
    fixture.collectLoad();
    fixture.runBackgroundWork();
    dataDisk.rollBack(mountPoint);
    dataDisk.setUnmounted(false);
    fixture.simulation.runFor(Duration.ofMinutes(1));
    assertThat(dataDisk.listFiles()).containsExactly("replaced");

    dataDisk.declareReplaced();
    fixture.simulation.runUntil(() -> dataDisk.listFiles().contains("declared"));
  }

  @Test
  void refusalOfAVolumeThatTheJournalHasForgottenExplainsItsReturn() {
    SimulatedDisk.Snapshot mounted = dataDisk.takeSnapshot();
    SimulatedDisk.Snapshot forgotten = replaceDisk(dataDisk);
    dataDisk.rollBack(mounted);
    runStore();

    dataDisk.rollBack(forgotten);
    dataDisk.removeFile("declared");
    assertThat(awaitRefusal()).contains("an earlier disk of this node");
    assertNeedsDeclaration(dataDisk);
  }

  private SimulatedDisk.Snapshot hideDeclaration(SimulatedDisk disk) {
    SimulatedDisk.Snapshot mounted = disk.takeSnapshot();
    disk.wipe();
    disk.declareReplaced();
    SimulatedDisk.Snapshot mountPoint = disk.takeSnapshot();
    disk.rollBack(mounted);
    return mountPoint;
  }

  private void unmountDisk(SimulatedDisk disk) {
    disk.setUnmounted(true);
    fixture.collectLoad();
    fixture.simulation.runFor(Duration.ofMillis(1500));
  }

  /** Returns the files of the bare mount point. */
  private SimulatedDisk.Snapshot unmountAndDeclare(SimulatedDisk disk) {
    unmountDisk(disk);
    SimulatedDisk mountPoint = new SimulatedDisk(disk.getName(), 1);
    mountPoint.setClock(fixture.simulation::nanoTime);
    mountPoint.declareReplaced();
    return mountPoint.takeSnapshot();
  }

  private SimulatedDisk addDisk() {
    SimulatedDisk added = new SimulatedDisk("added", 1);
    fixture.dataDisks.add(added);
    return added;
  }

  private SimulatedDisk.Snapshot replaceDisk(SimulatedDisk disk) {
    disk.wipe();
    fixture.declareReplacement(disk);
    runStore();
    runStore();
    return disk.takeSnapshot();
  }

  private void mountNewDisk(SimulatedDisk disk) {
    disk.mountEmptyFileSystem();
    fixture.declareReplacement(disk);
    runStore();
    runStore();
  }

  private void assertNeedsDeclaration(SimulatedDisk disk) {
    assertThat(awaitRefusal()).contains("touch " + disk.getName() + "/replaced");
    disk.declareReplaced();
    runStore();
    runStore();
  }

  private void runStore() {
    fixture.startStore().losePower();
  }

  private String awaitRefusal() {
    ChainFsException refusal = fixture.simulation.awaitFailure(fixture.startOpening());
    fixture.losePower();
    return refusal.getMessage();
  }
}
