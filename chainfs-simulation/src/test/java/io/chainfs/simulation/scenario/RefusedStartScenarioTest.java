package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.DiskOperator;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.volume.VolumeMarker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes start without their data mounts, long before the leader answers. */
class RefusedStartScenarioTest extends Scenario {
  RefusedStartScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3).setSeparateDataDiskCount(1));
  }

  /** With a current marker in the mount point, only the leader can refuse the node. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedLogStaysInTheJournals(boolean markerCurrent) {
    List<StorageHost> hosts = cluster.getStorageHosts();
    List<SimulatedDisk> disks = hosts.stream().map(host -> host.getDataDisks().get(0)).toList();
    hosts.forEach(StorageHost::crash);
    var originals = disks.stream().map(SimulatedDisk::takeSnapshot).toList();
    disks.forEach(disk -> disk.mountCopy("/chainfs"));
    hosts.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(1));
    hosts.forEach(host -> acceptDirectories(host));
    file.writeAndFlush(1000);
    file.closeAndVerify();
    simulation.runFor(Duration.ofMillis(200));
    hosts.forEach(StorageHost::crash);
    var copies = disks.stream().map(SimulatedDisk::takeSnapshot).toList();

    for (SimulatedDisk disk : disks) {
      byte[] marker = disk.readFile(VolumeMarker.NAME);
      disk.rollBack(originals.get(disks.indexOf(disk)));
      if (markerCurrent) {
        disk.replaceFile(VolumeMarker.NAME, marker);
      }
    }
    Runnable resumeRegistrations =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(MembershipMethods.REGISTER_NODE)) {
                frame.drop();
              }
            });
    hosts.forEach(StorageHost::start);
    simulation.runFor(REPAIR_DURATION);
    resumeRegistrations.run();
    simulation.runFor(REPAIR_DURATION);
    assertThat(hosts).noneMatch(StorageHost::isReady);
    hosts.forEach(StorageHost::crash);

    for (SimulatedDisk disk : disks) {
      assertThat(disk.listFiles()).noneMatch(name -> name.endsWith(".sealed"));
      disk.rollBack(copies.get(disks.indexOf(disk)));
    }
    startHosts(hosts);
    file.verifyContent();
  }

  private void acceptDirectories(StorageHost host) {
    DiskOperator operator = host.getOperator();
    simulation.await(
        operator.acceptChange(
            simulation.await(operator.findChange()).orElseThrow(), /* acceptDataLoss= */ false));
    simulation.runUntil(host::isReady);
  }

  private void startHosts(List<StorageHost> hosts) {
    hosts.forEach(StorageHost::start);
    simulation.runUntil(() -> hosts.stream().allMatch(StorageHost::isReady));
  }
}
