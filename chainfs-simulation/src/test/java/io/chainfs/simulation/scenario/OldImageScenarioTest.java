package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every holder starts on an older image of one disk at the same mount. */
class OldImageScenarioTest extends Scenario {
  private final List<StorageHost> hosts = cluster.getStorageHosts();

  OldImageScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3).setSeparateDataDiskCount(1));
  }

  @ParameterizedTest
  @CsvSource({"true,200", "false,60000", "true,60000"})
  void flushedBytesReturnWithTheCurrentJournals(boolean closed, int idleMillis) {
    runOnImagesAndReturn(0, closed, idleMillis);

    assertThat(file.verifyContent()).isEqualTo(1000);
  }

  @Test
  void flushJustBeforeTheRollbackReturnsWithTheCurrentJournals() {
    flushedBytesReturnWithTheCurrentJournals(false, 200);
  }

  /**
   * A recent image has the current marker, so it serves and receives replicas from the journal. The
   * current disks would then hide those. An older image waits.
   */
  @ParameterizedTest
  @CsvSource({"false,200,true", "true,200,true", "false,60000,false", "true,60000,false"})
  void returningDataDisksHideNoLastReplica(
      boolean closed, int idleMillis, boolean expectedRefusal) {
    List<SimulatedDisk.Snapshot> usedImages = runOnImagesAndReturn(1, closed, idleMillis);

    hosts.forEach(host -> host.getOperator().watchHost(/* acceptDataLoss= */ false));
    simulation.runFor(REPAIR_DURATION);

    assertThat(hosts).allMatch(host -> host.isReady() != expectedRefusal);
    if (expectedRefusal) {
      restartOnSnapshots(listDisks(1), usedImages);
      simulation.runFor(REPAIR_DURATION);
    }
    assertThat(file.verifyContent()).isEqualTo(1000);
  }

  private List<SimulatedDisk> listDisks(int diskIndex) {
    return hosts.stream().map(host -> host.getDisks().get(diskIndex)).toList();
  }

  /** Returns the images as the nodes have left them. */
  private List<SimulatedDisk.Snapshot> runOnImagesAndReturn(
      int diskIndex, boolean closed, int idleMillis) {
    List<SimulatedDisk> disks = listDisks(diskIndex);
    List<SimulatedDisk.Snapshot> images = disks.stream().map(SimulatedDisk::takeSnapshot).toList();
    file.writeAndFlush(1000);
    if (closed) {
      file.closeAndVerify();
    }
    simulation.runFor(Duration.ofMillis(idleMillis));
    file.getClient().crash();

    List<SimulatedDisk.Snapshot> current = restartOnSnapshots(disks, images);
    var read = cluster.getDefaultClient().readFile(file.getPath());
    simulation.runFor(REPAIR_DURATION.multipliedBy(3));
    assertThat(read.exceptionally(error -> file.getContent(1000)).getNow(null))
        .as("the result of a read that has not failed")
        .isEqualTo(file.getContent(1000));
    List<SimulatedDisk.Snapshot> usedImages = restartOnSnapshots(disks, current);
    simulation.runFor(REPAIR_DURATION);
    return usedImages;
  }

  /** Returns the previous contents of {@code disks}. */
  private List<SimulatedDisk.Snapshot> restartOnSnapshots(
      List<SimulatedDisk> disks, List<SimulatedDisk.Snapshot> snapshots) {
    hosts.forEach(StorageHost::crash);
    List<SimulatedDisk.Snapshot> previous =
        disks.stream().map(SimulatedDisk::takeSnapshot).toList();
    disks.forEach(disk -> disk.rollBack(snapshots.get(disks.indexOf(disk))));
    hosts.forEach(StorageHost::start);
    return previous;
  }
}
