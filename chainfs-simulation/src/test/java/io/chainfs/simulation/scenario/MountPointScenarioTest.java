package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.volume.VolumeMarker;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "0,2", "1,3", "0,3"})
  void nodeWithoutSomeMountsWaitsUntilTheyReturn(int fromIndex, int toIndex) {
    List<SimulatedDisk> mountPoints =
        host.getDisks().subList(fromIndex, toIndex).stream().map(host::unmountDisk).toList();

    assertThat(assertWaits(host).getStateReason()).contains("is on another mount");
    cluster.changeLeader();
    assertWaits(host);
    if (toIndex - fromIndex < 3) {
      assertThat(mountPoints).noneMatch(disk -> disk.listFiles().contains(VolumeMarker.NAME));
    }

    host.mountDisks();
    assertServes(host);
    file.closeAndVerify();
  }

  @Test
  void nodeWithoutDisksWaitsAtAnotherAddress() {
    host.crash();
    StorageHost moved = cluster.startCopy(host);
    moved.getDisks().forEach(moved::unmountDisk);
    assertWaits(moved);
  }

  @Test
  void newNodeWithOtherDirectoriesJoinsOnTheHostOfAStoppedNode() {
    host.crash();
    StorageHost added = cluster.startCopy(host);
    added.crash();
    added.getDisks().replaceAll(disk -> new SimulatedDisk("other-" + disk.getName(), 1));
    assertServes(added);
  }

  @Test
  void containersWithEqualPathsRestartInAnyOrder() {
    StorageHost sibling = cluster.startCopy(host);
    sibling.crash();
    sibling.getDisks().forEach(SimulatedDisk::wipe);
    assertServes(sibling);

    for (List<StorageHost> order : List.of(List.of(host, sibling), List.of(sibling, host))) {
      order.forEach(StorageHost::losePower);
      order.forEach(this::assertServes);
    }
  }

  @Test
  void nodeWithoutDisksWaitsDuringItsDecommission() {
    file.getClient().pause();
    startDecommission();
    host.getDisks().forEach(host::unmountDisk);
    assertWaits(host);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decommissionedNodeWithoutDisksWaitsAfterTheRemovalOfItsRecord(boolean removedBeforeStart) {
    file.closeAndVerify();
    startDecommission();
    simulation.runFor(REPAIR_DURATION);
    host.crash();
    simulation.runFor(removedBeforeStart ? REPAIR_DURATION : Duration.ZERO);
    host.getDisks().forEach(host::unmountDisk);
    assertThat(assertWaits(host).getStateReason()).contains("is on another mount");

    simulation.runFor(REPAIR_DURATION);
    cluster.changeLeader();
    assertNeedsAcceptance(host);
  }

  /** The node keeps its storage ID, because it finds its journal or a copy of it. */
  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "1,false"})
  void decommissionedNodeWithoutOneDiskWaitsAfterTheRemovalOfItsRecord(
      int diskIndex, boolean copied) {
    file.closeAndVerify();
    startDecommission();
    simulation.runFor(REPAIR_DURATION);
    host.crash();
    simulation.runFor(REPAIR_DURATION);
    assertThat(cluster.awaitLeader().readState().getNode(host.getStore().getStorageId())).isNull();
    SimulatedDisk disk = host.getDisks().get(diskIndex);
    if (copied) {
      host.unmountCopiedDisk(disk);
    } else {
      host.unmountDisk(disk);
    }

    assertThat(assertWaits(host).getStateReason()).contains("is on another mount");

    simulation.await(startAcceptance(host, getChange(host)));
    simulation.runUntil(host::isReady);
    assertThat(
            cluster
                .awaitLeader()
                .readState()
                .getNode(host.getStore().getStorageId())
                .getDecommissioning())
        .isTrue();
  }

  @Test
  void emptyDisksOnTheSameMountsServeAfterADecommission() {
    file.closeAndVerify();
    startDecommission();
    simulation.runFor(REPAIR_DURATION);
    host.crash();
    host.getDisks().forEach(SimulatedDisk::wipe);
    assertServes(host);
  }

  /** Even without mounts, as when two disks take turns at one path, the IDs differ. */
  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "0,2", "0,3"})
  void eachReturnOfAnEarlierDiskNeedsAnAcceptance(int fromIndex, int toIndex) {
    List<SimulatedDisk> disks = host.getDisks().subList(fromIndex, toIndex);
    List<SimulatedDisk.Snapshot> first = takeSnapshots(disks);
    wipeDisks(disks);
    assertNeedsAcceptance(host);
    List<SimulatedDisk.Snapshot> second = takeSnapshots(disks);

    restoreSnapshots(disks, first);
    assertNeedsAcceptance(host);
    simulation.runFor(REPAIR_DURATION);
    restoreSnapshots(disks, second);
    assertNeedsAcceptance(host);
    file.closeAndVerify();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "0,3"})
  void filesOfAFormatBeforeTheFirstMountNeedAnAcceptance(int fromIndex, int toIndex) {
    List<SimulatedDisk> disks = host.getDisks().subList(fromIndex, toIndex);
    List<SimulatedDisk.Snapshot> mountPoints = takeSnapshots(disks);
    wipeDisks(disks);
    disks.forEach(disk -> disk.mountCopy("/chainfs"));
    assertNeedsAcceptance(host);
    simulation.runFor(REPAIR_DURATION);

    restoreSnapshots(disks, mountPoints);
    assertNeedsAcceptance(host);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,3", "0,3"})
  void originalsThatWereCopiedOntoTheirDisksNeedAnAcceptance(int fromIndex, int toIndex) {
    List<SimulatedDisk> disks = host.getDisks().subList(fromIndex, toIndex);
    List<SimulatedDisk.Snapshot> originals = startOnCopies(disks);
    List<SimulatedDisk.Snapshot> copies = takeSnapshots(disks);

    restoreSnapshots(disks, originals);
    assertWaits(host);
    assertWaits(host);
    restoreSnapshots(disks, copies);
    assertServes(host);

    restoreSnapshots(disks, originals);
    assertNeedsAcceptance(host);
    file.closeAndVerify();
  }

  /** The node has served from the copies for an instant, so no sequence number reveals them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiedOriginalsWaitBeforeASequenceNumberOfTheCopyIsCommitted(boolean leaderChanges) {
    List<SimulatedDisk> disks = host.getDisks();
    disks.forEach(disk -> disk.mountCopy("/disk/chainfs"));
    assertNeedsAcceptance(host);
    List<SimulatedDisk.Snapshot> originals = takeSnapshots(disks);
    disks.forEach(disk -> disk.mountCopy("/chainfs"));
    startAcceptance(host, assertWaits(host));
    simulation.runUntil(host::isReady);

    restoreSnapshots(disks, originals);
    if (leaderChanges) {
      cluster.changeLeader();
    }
    assertWaits(host);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "0,3"})
  void rollbackNeedsAnAcceptanceOnlyBesideACurrentJournal(int fromIndex, int toIndex) {
    startOnCopies(host.getDisks());
    List<SimulatedDisk> disks = host.getDisks().subList(fromIndex, toIndex);
    List<SimulatedDisk.Snapshot> images = takeSnapshots(disks);
    assertServes(host);
    simulation.runFor(SEQUENCE_COMMIT_DURATION);

    restoreSnapshots(disks, images);
    if (disks.contains(host.getJournalDisk())) {
      assertServes(host);
    } else {
      assertNeedsAcceptance(host);
    }
    file.closeAndVerify();
  }

  @Test
  void addedDirectoryNeedsNoOperatorAndIsThenRecorded() {
    SimulatedDisk added = new SimulatedDisk("added", 1);
    host.crash();
    host.getDisks().add(added);
    assertServes(host);

    host.unmountDisk(added);
    assertWaits(host);
    host.mountDisks();
    host.getDisks().remove(added);
    assertThat(assertWaits(host).getStateReason())
        .isEqualTo("data directory added is no longer configured");
    assertNeedsAcceptance(host);
  }

  @Test
  void olderJournalDoesNotTakeALaterVolumeForANewOne() {
    List<SimulatedDisk.Snapshot> olderJournal = takeSnapshots(List.of(host.getJournalDisk()));
    SimulatedDisk added = new SimulatedDisk("added", 1);
    host.getDisks().add(added);
    assertServes(host);

    restoreSnapshots(List.of(host.getJournalDisk()), olderJournal);
    added.wipe();
    assertWaits(host);
  }

  @Test
  void olderJournalAcceptsNoVolumeThatTheRecordLacks() {
    List<SimulatedDisk> journal = List.of(host.getJournalDisk());
    List<SimulatedDisk> disks = host.getDataDisks().subList(0, 1);
    List<SimulatedDisk.Snapshot> olderJournal = takeSnapshots(journal);
    List<SimulatedDisk.Snapshot> original = takeSnapshots(disks);
    wipeDisks(disks);
    assertNeedsAcceptance(host);

    restoreSnapshots(journal, olderJournal);
    restoreSnapshots(disks, original);
    assertWaits(host);
  }

  /** The journal has moved into a data directory, and the node starts on its earlier directory. */
  @Test
  void staleJournalWaitsWhileADataDirectoryHasTheCurrentOne() {
    host.crash();
    SimulatedDisk staleJournal = host.getDisks().remove(0);
    SimulatedDisk disk = host.getDisks().get(0);
    staleJournal.listFiles().forEach(name -> disk.replaceFile(name, staleJournal.readFile(name)));
    host.getDisks().add(0, disk);
    assertNeedsAcceptance(host);

    host.crash();
    host.getDisks().set(0, staleJournal);
    assertWaits(host);
  }

  @Test
  void runningNodeReplacesTwoDisksThatReturnInTurn() {
    host.getDataDisks().forEach(disk -> disk.setUnmounted(true));
    simulation.runFor(Duration.ofSeconds(5));

    for (SimulatedDisk disk : host.getDataDisks()) {
      disk.listFiles().forEach(disk::removeFile);
      disk.setUnmounted(false);
      simulation.runFor(REPAIR_DURATION);
      assertThat(disk.listFiles()).isEmpty();
      simulation.await(startAcceptance(host, getChange(host)));
      simulation.runUntil(() -> disk.listFiles().contains(VolumeMarker.NAME));
    }

    assertServes(host);
    file.closeAndVerify();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void damagedJournalAcceptsNoMountPoint(int diskIndex) {
    host.crash();
    host.getJournalDisk().flipBit("checkpoint", 0);
    host.unmountCopiedDisk(host.getDisks().get(diskIndex));
    assertThat(assertWaits(host).getStateReason()).contains("is on another mount");
  }

  @Test
  void failedStartOnAReplacementKeepsItsMountPointKnown() {
    SimulatedDisk disk = host.getDataDisks().get(0);
    wipeDisks(List.of(disk));
    disk.setFull(true);
    CompletableFuture<?> acceptance = startAcceptance(host, assertWaits(host));
    assertThat(simulation.awaitFailure(acceptance)).hasMessageContaining("has not registered");
    assertThat(host.getExitCause().orElseThrow()).hasMessageContaining("No space left");

    SimulatedDisk mountPoint = host.unmountDisk(disk);
    assertWaits(host);
    assertThat(mountPoint.listFiles()).isEmpty();
  }

  @Test
  void acceptanceAppliesOnlyToTheListedChangeAndOnlyOnce() {
    SimulatedDisk disk = host.getDataDisks().get(0);
    host.unmountCopiedDisk(disk);
    NodeInfo change = assertWaits(host);
    host.unmountDisk(host.getDataDisks().get(1));
    assertWaits(host);
    assertThat(simulation.awaitFailure(startAcceptance(host, change)))
        .hasMessageContaining("no longer waits");

    host.mountDisks();
    assertServes(host);
    host.unmountCopiedDisk(disk);
    assertThat(assertWaits(host).getStateReason()).isEqualTo(change.getStateReason());
    assertThat(simulation.awaitFailure(startAcceptance(host, change)))
        .hasMessageContaining("no longer waits");
  }

  @Test
  void runningNodeServesFromItsOtherDisksUntilItsReplacementIsAccepted() {
    SimulatedDisk disk = host.getDataDisks().get(0);
    disk.setUnmounted(true);
    simulation.runFor(Duration.ofSeconds(5));
    disk.wipe();
    disk.setUnmounted(false);
    simulation.runFor(REPAIR_DURATION);
    assertThat(disk.listFiles()).isEmpty();
    assertThat(host.isReady()).isTrue();
    CompletableFuture<SimulatedFrame> registration =
        interceptOnce(frame -> frame.isRequest(MembershipMethods.REGISTER_NODE), frame -> {});

    simulation.await(startAcceptance(host, getChange(host)));
    simulation.runUntil(() -> disk.listFiles().contains(VolumeMarker.NAME));

    assertThat(registration).as("a registration, which ends the streams").isNotDone();
    assertServes(host);
    file.closeAndVerify();
  }

  /** A boot script that omits a mount affects all holders. */
  @ParameterizedTest
  @CsvSource({"0,1,false", "1,3,true", "0,3,false", "0,3,true"})
  void lastReplicaIsGivenUpOnlyWithTheFlag(int fromIndex, int toIndex, boolean closed) {
    List<StorageHost> holders = file.locateChain();
    if (closed) {
      file.closeAndVerify();
      simulation.runFor(REPAIR_DURATION);
    }
    holders.forEach(holder -> wipeDisks(holder, holder.getDisks().subList(fromIndex, toIndex)));
    holders.forEach(this::assertWaits);

    assertThat(simulation.awaitFailure(startAcceptance(host, getChange(host))))
        .hasMessageContainingAll(file.getPath(), "--accept-data-loss")
        .matches(error -> ChainFsException.from(error).getCode() == ErrorCode.BLOCK_UNAVAILABLE);
    assertThat(host.isReady()).isFalse();

    simulation.await(host.getOperator().acceptChange(getChange(host), /* acceptDataLoss= */ true));
    simulation.runUntil(host::isReady);
  }

  /** The unmount beneath the running nodes has made their replicas invalid. */
  @Test
  void olderCopyIsNotAcceptedInPlaceOfTheLastInvalidReplicas() {
    List<StorageHost> holders = file.locateChain();
    cluster.getStorageHosts().stream()
        .filter(other -> !holders.contains(other))
        .forEach(StorageHost::crash);
    List<List<SimulatedDisk.Snapshot>> copies =
        holders.stream().map(StorageHost::takeSnapshot).toList();
    ScenarioFile later = new ScenarioFile(cluster, "later");
    later.writeAndFlush(1000);
    later.closeAndVerify();
    simulation.runFor(REPAIR_DURATION);
    holders.forEach(holder -> holder.getDataDisks().forEach(disk -> disk.setUnmounted(true)));
    simulation.runFor(REPAIR_DURATION);

    for (StorageHost holder : holders) {
      holder.crash();
      for (SimulatedDisk disk : holder.getDataDisks()) {
        disk.rollBack(copies.get(holders.indexOf(holder)).get(holder.getDisks().indexOf(disk)));
        disk.mountCopy("/mount-point");
        disk.setUnmounted(false);
      }
      assertWaits(holder);
    }

    assertThat(simulation.awaitFailure(startAcceptance(host, getChange(host))))
        .hasMessageContaining(later.getPath());
  }

  @Test
  void changeDoesNotHideTheEndOfADecommission() {
    file.closeAndVerify();
    SimulatedDisk disk = host.getDataDisks().get(0);
    disk.setUnmounted(true);
    simulation.runFor(Duration.ofSeconds(5));
    disk.wipe();
    disk.setUnmounted(false);

    startDecommission();
    simulation.runFor(REPAIR_DURATION);

    assertThat(getChange(host).getState()).isEqualTo(NodeState.NODE_DECOMMISSIONED);
    assertThat(getChange(host).getStateReason()).contains("changed: data directory");
  }

  @Test
  void waitingNodesConfirmTheReplicasOnTheirOtherDisks() {
    List<StorageHost> holders = file.locateChain();
    file.closeAndVerify();
    simulation.runFor(REPAIR_DURATION);
    cluster.getStorageHosts().forEach(StorageHost::crash);
    for (StorageHost holder : holders) {
      holder.getDataDisks().stream()
          .filter(disk -> disk.listFiles().stream().noneMatch(name -> name.endsWith(".sealed")))
          .forEach(SimulatedDisk::wipe);
      assertWaits(holder);
    }

    holders.forEach(holder -> simulation.await(startAcceptance(holder, getChange(holder))));

    file.verifyContent();
  }

  @Test
  void returningDiskHidesNoLastReplicaOfAnAcceptedMountPoint() {
    file.closeAndVerify();
    List<StorageHost> hosts = cluster.getStorageHosts();
    for (StorageHost other : hosts) {
      other.getDisks().forEach(other::unmountDisk);
      assertNeedsAcceptance(other);
      simulation.runFor(REPAIR_DURATION);
    }
    ScenarioFile hidden = new ScenarioFile(cluster, "hidden");
    hidden.writeAndFlush(1000);
    StorageHost holder = hidden.locateChain().get(0);

    hosts.forEach(StorageHost::mountDisks);
    hosts.forEach(this::assertWaits);

    assertThat(simulation.awaitFailure(startAcceptance(holder, getChange(holder))))
        .hasMessageContaining("--accept-data-loss");
  }

  @Test
  void lateRegistrationOfAReplacedNodeDoesNotStopItsSuccessor() {
    List<SimulatedFrame> registrations = replaceNodeDuringRegistration();

    registrations.forEach(SimulatedFrame::release);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(host.getExitCause()).as("the successor's exit").isEmpty();
    assertThat(host.isReady()).isTrue();
    assertServes(host);
  }

  @Test
  void lateRegistrationOfAReplacedNodeDoesNotDisplaceAStoppedSuccessor() {
    List<SimulatedFrame> registrations = replaceNodeDuringRegistration();
    host.crash();

    registrations.forEach(SimulatedFrame::release);
    simulation.runFor(Duration.ofSeconds(10));
    host.start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(host.isReady()).isTrue();
  }

  @Test
  void lateRepeatedRegistrationDoesNotDisplaceAStoppedSuccessor() {
    List<SimulatedFrame> registrations = holdRegistrations(bootId -> bootId != 0);
    wipeDisks(host.getDisks());
    assertNeedsAcceptance(host);
    host.crash();

    registrations.forEach(SimulatedFrame::release);
    simulation.runFor(Duration.ofSeconds(10));

    assertServes(host);
  }

  /** Returns the held requests of the replaced node. */
  private List<SimulatedFrame> replaceNodeDuringRegistration() {
    long replacedStorageId = host.getStore().getStorageId();
    List<SimulatedFrame> registrations = holdRegistrations(bootId -> true);
    wipeDisks(host.getDisks());
    assertNeedsAcceptance(host);
    assertServes(host);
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
  void powerLossesDuringStartsWithRenumberedDevicesNeedNoOperator() {
    file.getClient().crash();
    startOnCopies(host.getDisks());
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

  @ParameterizedTest
  @CsvSource({"0,1", "0,3"})
  void crashAfterTheAcceptanceNeedsNoSecondOne(int fromIndex, int toIndex) {
    wipeDisks(host.getDisks().subList(fromIndex, toIndex));
    NodeInfo change = assertWaits(host);
    interceptOnce(
        frame ->
            frame.isSuccessfulResponse(MembershipMethods.REGISTER_NODE)
                && frame.parseResponse(MembershipMethods.REGISTER_NODE).getRecordedBootId() == 0,
        SimulatedFrame::drop);
    simulation.await(startAcceptance(host, change));
    assertThat(host.isReady()).isFalse();

    host.losePower();
    assertServes(host);
  }

  @Test
  void realDisksServeAfterAWaitingStartHasFormattedAnEmptyOne() {
    long storageId = host.getStore().getStorageId();
    host.getDisks().subList(0, 2).forEach(host::unmountDisk);
    host.getDisks().get(2).wipe();
    assertWaits(host);

    host.mountDisks();
    assertNeedsAcceptance(host);
    assertThat(host.getStore().getStorageId()).isEqualTo(storageId);
    file.closeAndVerify();
  }

  @Test
  void diskThatWasUnreadableAtTheFirstStartsIsRecognizedAfterAnUnmount() {
    SimulatedDisk disk = host.getDataDisks().get(0);
    wipeDisks(host.getDisks());
    disk.failNextSync(name -> name.startsWith("volume"));
    assertExits(disk.getName());
    disk.setFailed(true);
    assertExits(disk.getName());
    disk.setFailed(false);
    assertNeedsAcceptance(host);

    host.unmountDisk(disk);
    assertWaits(host);
    host.mountDisks();
    assertServes(host);
  }

  @Test
  void waitingNodeExitsWhenAMountHidesItsEmptyDirectory() {
    SimulatedDisk mountPoint = host.unmountDisk(host.getDataDisks().get(0));
    assertWaits(host);

    mountPoint.setUnmounted(true);
    simulation.runUntil(() -> !host.isRunning());

    assertThat(host.getExitCause().orElseThrow()).hasMessageContaining(mountPoint.getName());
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

  /** Moves the disks to separate mounts, and returns the originals in their mount points. */
  private List<SimulatedDisk.Snapshot> startOnCopies(List<SimulatedDisk> disks) {
    List<SimulatedDisk.Snapshot> originals = takeSnapshots(disks);
    disks.forEach(disk -> disk.mountCopy("/chainfs"));
    assertNeedsAcceptance(host);
    return originals;
  }

  private List<SimulatedDisk.Snapshot> takeSnapshots(List<SimulatedDisk> disks) {
    host.crash();
    return disks.stream().map(SimulatedDisk::takeSnapshot).toList();
  }

  private void restoreSnapshots(List<SimulatedDisk> disks, List<SimulatedDisk.Snapshot> snapshots) {
    host.crash();
    disks.forEach(disk -> disk.rollBack(snapshots.get(disks.indexOf(disk))));
  }

  private void wipeDisks(List<SimulatedDisk> disks) {
    wipeDisks(host, disks);
  }

  private static void wipeDisks(StorageHost target, List<SimulatedDisk> disks) {
    target.crash();
    disks.forEach(SimulatedDisk::wipe);
  }

  private void startDecommission() {
    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.DECOMMISSION_NODE,
                DecommissionNodeRequest.newBuilder().setNode(host.getAddress()).build()));
  }

  private NodeInfo getChange(StorageHost target) {
    return simulation.await(target.getOperator().findChange()).orElseThrow();
  }

  private CompletableFuture<?> startAcceptance(StorageHost target, NodeInfo change) {
    return target.getOperator().acceptChange(change, /* acceptDataLoss= */ false);
  }

  /** Restarts the node, and returns its row of {@code admin nodes}. */
  private NodeInfo assertWaits(StorageHost target) {
    target.restart();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(target.isReady()).as("%s serves", target).isFalse();
    NodeInfo change = getChange(target);
    assertThat(change.getState()).isEqualTo(NodeState.NODE_CHANGED);
    return change;
  }

  private void assertNeedsAcceptance(StorageHost target) {
    simulation.await(startAcceptance(target, assertWaits(target)));
    simulation.runUntil(target::isReady);
    assertServes(target);
  }

  private void assertServes(StorageHost target) {
    target.restart();
    simulation.runFor(Duration.ofMillis(1));
    simulation.runUntil(() -> target.isReady() || !target.isRunning());
    assertThat(target.getExitCause()).isEmpty();
  }

  private void assertExits(String expectedMessage) {
    host.restart();
    simulation.runUntil(() -> !host.isRunning());
    assertThat(host.getExitCause().orElseThrow()).hasMessageContaining(expectedMessage);
  }
}
