package io.chainfs.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.transport.EventLoop;
import io.chainfs.transport.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Shows that the faults on which the crash tests rely do occur. */
class SimulatedDiskTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.startProcess("host").getEventLoop();

  @Test
  void killKeepsUnsyncedFileAndPowerLossDropsOrTearsIt() {
    Set<Integer> sizes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedDisk disk = new SimulatedDisk("disk", seed);
      simulation.await(disk.call(loop, Disk.Queue.WRITE, SimulatedDiskTest::writeTwoPages));
      disk.killProcess();
      assertThat(getFileSize(disk)).isEqualTo(8192);
      disk.losePower();
      sizes.add(getFileSize(disk));
    }
    assertThat(sizes).contains(-1, 0, 8192).hasSizeGreaterThan(3);
  }

  @Test
  void killStopsRunningTaskAfterAnyOperation() {
    Set<Integer> sizes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedDisk disk = new SimulatedDisk("disk", seed);
      disk.call(loop, Disk.Queue.WRITE, SimulatedDiskTest::writeTwoPages);
      disk.killProcess();
      sizes.add(getFileSize(disk));
    }
    assertThat(sizes).containsExactly(-1, 0, 4096, 8192);
  }

  /** Returns -1 if the file is absent. */
  private static int getFileSize(SimulatedDisk disk) {
    return disk.listFiles().isEmpty() ? -1 : disk.getFileSize("file");
  }

  private static long writeTwoPages(Directory directory) throws IOException {
    try (DiskFile file = directory.open("file", Directory.Mode.WRITE)) {
      file.write(0, ByteBuffer.allocate(4096), ByteBuffer.allocate(4096));
      return file.getSize();
    }
  }
}
