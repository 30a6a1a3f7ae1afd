package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.storage.disk.SimulatedDevice;
import io.chainfs.testing.ExpectedFailure;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five nodes share a device that has room for three replicas of their logs, but not for four. */
class SaturatedDiskFailureScenarioTest {
  private static final long DEVICE_BYTES_PER_SECOND = 14_000_000;
  private static final int RECORD_BYTES = 1000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          simulation,
          new ClusterOptions()
              .setStorageNodeCount(5)
              .set("block.size", "128MiB")
              .set("client.write.window.size", "8MiB")
              .set("storage.journal.size", "8MiB")
              .set("storage.journal.max.size", "1GiB")
              .set("storage.cache.size", "128MiB")
              .set("storage.buffer.size", "8MiB"));
  private final List<PacedLog> logs = IntStream.range(0, 20).mapToObj(this::createLog).toList();

  /** The standbys lag, and their missing bytes must be copied first. */
  @Test
  @ExpectedFailure("to be less than")
  void freezeStallsNoLogForHalfASecond() {
    var device = new SimulatedDevice(simulation, DEVICE_BYTES_PER_SECOND, Duration.ZERO);
    cluster.getStorageHosts().forEach(host -> host.getJournalDisk().setDevice(device));
    logs.forEach(log -> log.setRecordBytes(RECORD_BYTES));
    simulation.runFor(Duration.ofSeconds(5));
    logs.forEach(PacedLog::startInterval);

    cluster.getStorageHosts().get(0).pause();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(logs.stream().map(PacedLog::getLongestStall).max(Duration::compareTo).orElseThrow())
        .isLessThan(Duration.ofMillis(500));
  }

  private PacedLog createLog(int index) {
    return new PacedLog(simulation, cluster.startClient("writer" + index), "/log" + index);
  }
}
