package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.testing.ExpectedFailure;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts while some or all of its disks are not mounted. */
class MountPointScenarioTest extends Scenario {
  private static final Duration SEQUENCE_COMMIT_DURATION = Duration.ofSeconds(2);

  private final StorageHost host;

  MountPointScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(4).setSeparateDataDiskCount(2));
    file.writeAndFlush(1000);
    host = file.locateChain().get(0);
  }

  @Test
  void nodeWithoutDisksIsRefusedAtAnotherAddress() {
    host.crash();
    StorageHost moved = cluster.startCopy(host);
    moved.crash();
    for (int index = 0; index < host.getDisks().size(); index++) {
      moved.getDisks().set(index, new SimulatedDisk(host.getDisks().get(index).getName(), 1));
    }
    assertRefused(moved, "Mount its disks");
  }

  @Test
  void newNodeWithOtherDirectoriesJoinsOnTheHostOfAStoppedNode() {
    host.crash();
    StorageHost added = cluster.startCopy(host);
    added.crash();
    added.getDisks().forEach(SimulatedDisk::wipe);
    assertAccepted(added);
  }

  @Test
  void nodeWithoutDisksIsRefusedDuringItsDecommission() {
    file.getClient().pause();
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.DECOMMISSION_NODE,
                DecommissionNodeRequest.newBuilder().setNode(host.getAddress()).build()));
    host.getDisks().forEach(host::unmountDisk);
    assertRefused(host, "Mount its disks");
  }

  @Test
  void nodeThatAWrongDeclarationLeftInTheMountPointsNeedsAnotherOne() {
    host.crash();
    List<SimulatedDisk.Snapshot> mounted = host.takeSnapshot();
    host.wipe();
    assertAccepted(host);
    host.crash();
    List<SimulatedDisk.Snapshot> mountPoints = host.takeSnapshot();
    host.rollBack(mounted);
    assertAccepted(host);
    simulation.runFor(REPAIR_DURATION);

    host.rollBack(mountPoints);
    assertRefused(host, "Mount its disks");
    host.getDisks().forEach(SimulatedDisk::declareReplaced);
    assertAccepted(host);
    assertAccepted(host);
  }

  @Test
  void lateRegistrationOfAReplacedNodeDoesNotStopItsSuccessor() {
    List<SimulatedFrame> registrations = replaceNodeDuringRegistration();

    registrations.forEach(SimulatedFrame::release);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(host.getExitCause()).as("the successor's exit").isEmpty();
    assertThat(host.isReady()).isTrue();
    assertAccepted(host);
  }

  @Test
  void lateRegistrationOfAReplacedNodeDoesNotDisplaceAStoppedSuccessor() {
    List<SimulatedFrame> registrations = replaceNodeDuringRegistration();
    host.crash();

    registrations.forEach(SimulatedFrame::release);
    simulation.runFor(Duration.ofSeconds(10));
    host.start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(host.getExitCause().map(cause -> cause.getCode())).isEmpty();
  }

  @Test
  void lateRepeatedRegistrationDoesNotDisplaceAStoppedSuccessor() {
    List<SimulatedFrame> registrations = holdRegistrations(bootId -> bootId != 0);
    host.wipe();
    assertAccepted(host);
    host.crash();

    registrations.forEach(SimulatedFrame::release);
    simulation.runFor(Duration.ofSeconds(10));

    assertAccepted(host);
  }

  /** Returns the held requests of the replaced node. */
  private List<SimulatedFrame> replaceNodeDuringRegistration() {
    long replacedStorageId = host.getStore().getStorageId();
    List<SimulatedFrame> registrations = holdRegistrations(bootId -> true);
    host.wipe();
    assertAccepted(host);
    assertAccepted(host);
    // While the record exists, the leader only answers with its boot ID.
    simulation.runUntil(
        () -> cluster.getMetadataHosts().get(0).readState().getNode(replacedStorageId) == null);
    return registrations;
  }

  /** Restarts the node, and returns its held requests. */
  private List<SimulatedFrame> holdRegistrations(LongPredicate expectedBootIdFilter) {
    List<SimulatedFrame> registrations = new ArrayList<>();
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(MembershipMethods.REGISTER_NODE)
                  && expectedBootIdFilter.test(
                      frame.parseRequest(MembershipMethods.REGISTER_NODE).getExpectedBootId())) {
                frame.hold();
                registrations.add(frame);
              }
            });
    host.crash();
    host.start();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(registrations).isNotEmpty();
    removeInterceptor.run();
    return registrations;
  }

  @Test
  void nodeThatWasFirstFormattedInTheMountPointsNeedsADeclaration() {
    host.crash();
    List<SimulatedDisk.Snapshot> mountPoints = host.takeSnapshot();
    host.getDisks().forEach(SimulatedDisk::mountEmptyFileSystem);
    host.getDisks().forEach(SimulatedDisk::declareReplaced);
    assertAccepted(host);
    simulation.runFor(REPAIR_DURATION);

    host.rollBack(mountPoints);
    assertRefused(host, "Mount its disks");
    host.getDisks().forEach(SimulatedDisk::declareReplaced);
    assertAccepted(host);
    assertAccepted(host);
  }

  @Test
  void declarationsThatPrecedeTheLastStartAreStale() {
    host.crash();
    List<SimulatedDisk.Snapshot> mounted = host.takeSnapshot();
    host.wipe();
    List<SimulatedDisk.Snapshot> mountPoints = host.takeSnapshot();
    host.rollBack(mounted);
    assertAccepted(host);

    host.rollBack(mountPoints);
    assertRefused(host, "Mount its disks");
    assertRefused(host, "Mount its disks");
    host.getDisks().forEach(SimulatedDisk::declareReplaced);
    assertAccepted(host);
    assertAccepted(host);
  }

  @Test
  void declarationsThatWereHiddenBeneathARunningNodeAreStale() {
    host.getDisks().forEach(disk -> disk.setUnmounted(true));
    simulation.runUntil(() -> !host.isReady());
    SimulatedDisk mountPoint = new SimulatedDisk("mount-point", 1);
    mountPoint.setClock(simulation::nanoTime);
    mountPoint.declareReplaced();
    host.getDisks().forEach(disk -> disk.setUnmounted(false));
    simulation.runFor(REPAIR_DURATION);
    assertThat(host.isReady()).isTrue();

    host.rollBack(host.getDisks().stream().map(disk -> mountPoint.takeSnapshot()).toList());
    assertRefused(host, "Mount its disks");
    host.getDisks().forEach(SimulatedDisk::declareReplaced);
    assertAccepted(host);
  }

  @Test
  @ExpectedFailure("refusal of the bare mount points")
  void copiedOriginalsAreRefusedBeforeASequenceNumberOfTheCopyIsCommitted() {
    List<SimulatedDisk.Snapshot> originals = startOnCopies();

    mountFileSystems(host.getDisks(), originals, "parent");
    restartHost(host);
    assertThat(host.getExitCause()).as("refusal of the bare mount points").isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void copiedOriginalsOutsideTheRootFileSystemAreRefused(int unmountedDiskCount) {
    List<SimulatedDisk> disks = host.getDisks().subList(0, unmountedDiskCount);
    List<SimulatedDisk.Snapshot> originals = startOnCopies();
    simulation.runFor(SEQUENCE_COMMIT_DURATION);
    host.crash();
    List<SimulatedDisk.Snapshot> copies = host.takeSnapshot();

    mountFileSystems(disks, originals, "parent");
    assertRefused(host, "Mount its disks");
    assertRefused(host, "Mount its disks");
    mountFileSystems(disks, copies, "renumbered");
    assertAccepted(host);

    mountFileSystems(disks, originals, "parent");
    disks.forEach(SimulatedDisk::declareReplaced);
    assertAccepted(host);
    assertAccepted(host);
    file.closeAndVerify();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rollbackWithinSeparateMountsNeedsNoDeclaration(int rolledBackDiskCount) {
    List<SimulatedDisk.Snapshot> images = startOnCopies();
    simulation.runFor(SEQUENCE_COMMIT_DURATION);

    mountFileSystems(host.getDisks().subList(0, rolledBackDiskCount), images, "disk");
    assertAccepted(host);
    file.closeAndVerify();
  }

  @Test
  void powerLossesDuringStartsWithRenumberedDevicesNeedNoDeclaration() {
    file.getClient().crash();
    startOnCopies();
    int delayMicros = 0;
    for (boolean interrupted = true; interrupted; delayMicros += 500) {
      host.losePower();
      host.getJournalDisk().setDeviceId("device-" + delayMicros);
      host.start();
      simulation.runFor(Duration.ofNanos(1000L * delayMicros));
      assertThat(host.getExitCause()).as("delayMicros=%d", delayMicros).isEmpty();
      interrupted = !host.isReady();
    }
  }

  @Test
  void replacedJournalDiskNeedsOneDeclarationAlthoughItsFirstStartIsInterrupted() {
    startOnCopies();
    simulation.runFor(SEQUENCE_COMMIT_DURATION);
    host.crash();
    host.getJournalDisk().mountEmptyFileSystem();
    host.getJournalDisk().setDeviceId("replacement");
    host.getDisks().forEach(SimulatedDisk::declareReplaced);
    host.start();
    simulation.runUntil(host::hasOpenedStore);

    assertAccepted(host);
  }

  /** Returns the originals, whose mount points are outside the root file system too. */
  private List<SimulatedDisk.Snapshot> startOnCopies() {
    host.crash();
    host.getDisks().forEach(SimulatedDisk::mountCopy);
    List<SimulatedDisk.Snapshot> originals = host.takeSnapshot();
    mountFileSystems(host.getDisks(), originals, "disk");
    assertAccepted(host);
    return originals;
  }

  private void mountFileSystems(
      List<SimulatedDisk> disks, List<SimulatedDisk.Snapshot> contents, String devicePrefix) {
    host.crash();
    for (int index = 0; index < disks.size(); index++) {
      disks.get(index).rollBack(contents.get(index));
      disks.get(index).setDeviceId(devicePrefix + index);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,3", "0,3"})
  void originalsThatWereCopiedOntoTheirDisksNeedADeclaration(int fromIndex, int toIndex) {
    host.crash();
    List<SimulatedDisk> disks = host.getDisks().subList(fromIndex, toIndex);
    List<SimulatedDisk.Snapshot> originals =
        disks.stream().map(SimulatedDisk::takeSnapshot).toList();
    disks.forEach(SimulatedDisk::mountCopy);
    assertAccepted(host);
    host.crash();
    List<SimulatedDisk.Snapshot> copies = disks.stream().map(SimulatedDisk::takeSnapshot).toList();

    disks.forEach(disk -> disk.rollBack(originals.get(disks.indexOf(disk))));
    assertRefused(host, "Mount its disks");
    assertRefused(host, "Mount its disk");
    host.crash();
    disks.forEach(disk -> disk.rollBack(copies.get(disks.indexOf(disk))));
    assertAccepted(host);

    host.crash();
    disks.forEach(disk -> disk.rollBack(originals.get(disks.indexOf(disk))));
    disks.forEach(SimulatedDisk::declareReplaced);
    assertAccepted(host);
    assertAccepted(host);
    file.closeAndVerify();
  }

  @Test
  void realDisksAreAcceptedAfterARefusedStartHasFormattedAnEmptyOne() {
    long storageId = host.getStore().getStorageId();
    host.getDisks().subList(0, 2).forEach(host::unmountDisk);
    host.getDisks().get(2).wipe();
    host.getDisks().get(2).declareReplaced();
    assertRefused(host, "Mount its disks");

    host.mountDisks();
    assertAccepted(host);
    assertThat(host.getStore().getStorageId()).isEqualTo(storageId);
    file.closeAndVerify();
  }

  @Test
  void diskThatWasUnreadableAtTheFirstStartsIsRecognizedAfterAnUnmount() {
    SimulatedDisk disk = host.getDataDisks().get(0);
    host.wipe();
    disk.failNextSync(name -> name.startsWith("volume"));
    assertRefused(host, disk.getName());
    disk.setFailed(true);
    assertRefused(host, disk.getName());
    disk.setFailed(false);
    assertAccepted(host);

    host.unmountDisk(disk);
    assertRefused(host, "Mount its disk");
    host.mountDisks();
    assertAccepted(host);
  }

  @Test
  void unmountOfTheJournalEitherFailsTheStartOrIsSurvived() {
    file.getClient().crash();
    int survivedCount = 0;
    for (int delayMicros = 0; survivedCount < 100; delayMicros += 10) {
      host.crash();
      host.start();
      simulation.runFor(Duration.ofNanos(1000L * delayMicros));
      host.getJournalDisk().setUnmounted(true);
      simulation.runFor(Duration.ofMillis(100));
      host.getJournalDisk().setUnmounted(false);
      if (host.hasOpenedStore()) {
        assertThat(host.getExitCause()).as("delayMicros=%d", delayMicros).isEmpty();
        simulation.runUntil(host::isReady);
        survivedCount++;
      }
    }
  }

  private void assertRefused(StorageHost target, String expectedMessage) {
    restartHost(target);
    assertThat(target.getExitCause())
        .hasValueSatisfying(cause -> assertThat(cause).hasMessageContaining(expectedMessage));
  }

  private void assertAccepted(StorageHost target) {
    restartHost(target);
    assertThat(target.getExitCause()).isEmpty();
  }

  private void restartHost(StorageHost target) {
    target.crash();
    target.start();
    simulation.runFor(Duration.ofMillis(1));
    simulation.runUntil(() -> target.isReady() || !target.isRunning());
  }
}
