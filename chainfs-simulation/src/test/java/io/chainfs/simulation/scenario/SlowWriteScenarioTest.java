package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.BandwidthLimit;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every chain that a bulk writer can get is slow. */
class SlowWriteScenarioTest extends Scenario {
  SlowWriteScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3).setSeparateDataDiskCount(1));
  }

  @Test
  void writeFinishesWithOneSlowJournal() {
    assertWriteFinishesWithJournalLatency(6);
  }

  @Test
  void writeFailsWithoutLossIfNoThirdJournalAnswersInTime() {
    file.writeAndFlush(100);
    StorageHost slowHost = cluster.getStorageHosts().get(0);
    slowHost.getJournalDisk().setAddedLatency(Duration.ofSeconds(12));
    ScenarioFile bulkFile = new ScenarioFile(cluster, "bulk", 32 << 20, 3 << 20);
    bulkFile.scheduleProgressChecks();
    var close = bulkFile.startWrite(3 << 20).thenCompose(written -> bulkFile.startClose());

    simulation.runUntil(close::isDone, Duration.ofMinutes(20));

    assertThat(simulation.awaitFailure(close)).hasMessageContaining("no disk progress");
    slowHost.getJournalDisk().setAddedLatency(Duration.ZERO);
    simulation.runFor(REPAIR_DURATION);
    simulation.await(bulkFile.startLeaseRecovery());
    bulkFile.verifyReplicas();
    assertThat(file.verifyContent()).isEqualTo(100);
  }

  private void assertWriteFinishesWithJournalLatency(int latencySeconds) {
    cluster
        .getStorageHosts()
        .get(0)
        .getJournalDisk()
        .setAddedLatency(Duration.ofSeconds(latencySeconds));

    assertWriteFinishes(3 << 20);
  }

  @ParameterizedTest
  @ValueSource(longs = {75_000, 40_000})
  void writeFinishesBehindASlowUplink(long bytesPerSecond) {
    Map<Long, BandwidthLimit> limitsByConnection = new HashMap<>();
    network.addInterceptor(
        frame -> {
          if (frame.getSource().equals("bulk-writer") && frame.getType() == FrameType.PACKET) {
            sendInSegments(
                frame,
                limitsByConnection.computeIfAbsent(
                    frame.getConnectionStartNanos(), unused -> new BandwidthLimit(bytesPerSecond)));
          }
        });

    assertWriteFinishes(16 << 20);
  }

  private void assertWriteFinishes(int fileBytes) {
    ScenarioFile bulkFile = new ScenarioFile(cluster, "bulk", 32 << 20, fileBytes);
    bulkFile.scheduleProgressChecks();
    var close = bulkFile.startWrite(fileBytes).thenCompose(written -> bulkFile.startClose());

    simulation.runUntil(close::isDone, Duration.ofMinutes(20));

    assertThat(simulation.await(close)).isEqualTo(fileBytes);
  }
}
