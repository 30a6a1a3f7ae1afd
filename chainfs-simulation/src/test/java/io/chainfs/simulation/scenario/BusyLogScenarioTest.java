package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uneven logs that use over 90% of their disks. All figures are in virtual time. */
class BusyLogScenarioTest {
  private static final long DISK_BYTES_PER_SECOND = 8_000_000;
  private static final int RECORD_BYTES = 500;
  private static final int BUSY_FACTOR = 10;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          simulation,
          new ClusterOptions()
              .setStorageNodeCount(3)
              .setSeparateDataDiskCount(1)
              .set("block.size", "128MiB")
              .set("client.write.window.size", "8MiB")
              .set("storage.journal.size", "8MiB")
              .set("storage.journal.max.size", "1GiB")
              .set("storage.cache.size", "128MiB")
              .set("storage.buffer.size", "8MiB"));

  @Test
  void busyLogDoesNotWaitUntilTheOthersHaveCaughtUp() {
    List<PacedLog> logs = IntStream.range(0, 60).mapToObj(this::startLog).toList();
    PacedLog busyLog = logs.get(0);
    busyLog.setRecordBytes(BUSY_FACTOR * RECORD_BYTES);
    setDiskBandwidth(DISK_BYTES_PER_SECOND);
    simulation.runFor(Duration.ofMillis(500));

    setDiskBandwidth(DISK_BYTES_PER_SECOND / 4);
    simulation.runFor(Duration.ofSeconds(1));
    setDiskBandwidth(DISK_BYTES_PER_SECOND);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(logs.stream().map(PacedLog::getLongestStall).max(Duration::compareTo).orElseThrow())
        .isLessThan(Duration.ofSeconds(2));
  }

  private PacedLog startLog(int index) {
    var log = new PacedLog(simulation, cluster.startClient("writer" + index), "/log" + index);
    log.setRecordBytes(RECORD_BYTES);
    return log;
  }

  private void setDiskBandwidth(long bytesPerSecond) {
    cluster
        .getStorageHosts()
        .forEach(host -> host.getJournalDisk().setWriteBandwidth(bytesPerSecond));
  }
}
