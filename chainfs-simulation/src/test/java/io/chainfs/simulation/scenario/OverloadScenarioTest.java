package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.PipelineRecovery;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.CpuCosts;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Three nodes, one of whose resources limits their goodput. All figures are in virtual time. */
class OverloadScenarioTest {
  private static final long CAPACITY_BYTES_PER_SECOND = 8_000_000;
  private static final int WRITER_COUNT = 100;

  enum Resource {
    /** A system call costs as much as 3 KB. The capacity counts only the cost of the bytes. */
    CPU(75),
    DISK(90),
    NETWORK(90);

    /** The least goodput, as a percentage of the capacity. */
    final int expectedPercent;

    Resource(int expectedPercent) {
      this.expectedPercent = expectedPercent;
    }

    /** Each node receives and writes all bytes, and forwards two thirds of them. */
    void applyLimit(SimulatedCluster cluster, long bytesPerSecond) {
      long byteNanos = 1_000_000_000 / bytesPerSecond * 3 / 5;
      for (StorageHost host : cluster.getStorageHosts()) {
        switch (this) {
          case CPU ->
              host.getProcess()
                  .setCpuCosts(new CpuCosts(3000 * byteNanos, 100 * byteNanos, byteNanos));
          case DISK -> host.getJournalDisk().setWriteBandwidth(bytesPerSecond);
          case NETWORK -> cluster.getNetwork().setBandwidth(host.getName(), bytesPerSecond * 2 / 3);
        }
      }
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          simulation,
          new ClusterOptions()
              .setStorageNodeCount(3)
              .setSeparateDataDiskCount(1)
              .set("block.size", "128MiB")
              .set("client.write.window.size", "128KiB")
              .set("storage.journal.size", "8MiB")
              .set("storage.journal.max.size", "1GiB")
              .set("storage.cache.size", "128MiB")
              .set("storage.buffer.size", "8MiB"));
  private final List<PipelineRecovery> recoveries = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"CPU, 2", "CPU, 10", "DISK, 2", "DISK, 10", "NETWORK, 2", "NETWORK, 10"})
  void overloadKeepsGoodputFairnessAndChains(Resource resource, int overloadFactor) {
    List<PacedLog> logs = startSeparateLogs(WRITER_COUNT);
    resource.applyLimit(cluster, CAPACITY_BYTES_PER_SECOND);
    offerLoad(logs, overloadFactor * CAPACITY_BYTES_PER_SECOND);
    simulation.runFor(Duration.ofSeconds(2));

    int seconds = 3;
    LongSummaryStatistics byteCounts = measureBytes(logs, Duration.ofSeconds(seconds));

    assertThat(100.0 * byteCounts.getSum() / seconds)
        .isGreaterThan((double) CAPACITY_BYTES_PER_SECOND * resource.expectedPercent)
        .isLessThan(120.0 * CAPACITY_BYTES_PER_SECOND);
    assertThat((double) byteCounts.getMin()).isGreaterThan(byteCounts.getAverage() / 2);
    assertThat(recoveries).isEmpty();
    closeAndVerify(logs);
  }

  @ParameterizedTest
  @EnumSource
  void greedyClientGetsTheSpareCapacityAndKeepsQueuesShort(Resource resource) {
    long capacityBytesPerSecond = 100_000_000;
    List<PacedLog> logs = startSeparateLogs(15);
    resource.applyLimit(cluster, capacityBytesPerSecond);
    measureBytes(logs, Duration.ofMillis(500));
    Duration undisturbedLatency = computeP99(logs);
    ClientHost greedyClient = startClient("greedy");
    List<PacedLog> greedyLogs =
        IntStream.range(0, 64)
            .mapToObj(index -> new PacedLog(simulation, greedyClient, "/greedy" + index))
            .toList();
    offerLoad(greedyLogs, 2 * capacityBytesPerSecond);
    simulation.runFor(Duration.ofMillis(200));

    logs.forEach(PacedLog::startInterval);
    long greedyBytes = measureBytes(greedyLogs, Duration.ofMillis(250)).getSum();

    assertThat(greedyBytes * 4).isGreaterThan(capacityBytesPerSecond / 2);
    assertThat(computeP99(logs)).isLessThan(undisturbedLatency.multipliedBy(2));
    assertThat(recoveries).isEmpty();
  }

  /** No chain can change, so no writer's detection frees credit for the others. */
  @Test
  void logsThatWaitForCreditDetectAFrozenMember() {
    List<PacedLog> logs = startSeparateLogs(WRITER_COUNT);
    Resource.DISK.applyLimit(cluster, CAPACITY_BYTES_PER_SECOND);
    offerLoad(logs, 2 * CAPACITY_BYTES_PER_SECOND);
    simulation.runFor(Duration.ofSeconds(2));
    Set<String> requestingClients = new HashSet<>();
    cluster
        .getNetwork()
        .addInterceptor(
            frame -> {
              if (frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE)) {
                requestingClients.add(frame.getSource());
              }
            });

    cluster.getStorageHosts().get(0).pause();
    simulation.runFor(Duration.ofMillis(800));

    assertThat(requestingClients).hasSize(WRITER_COUNT);
  }

  private ClientHost startClient(String name) {
    ClientHost client = cluster.startClient(name);
    client.getClient().setRecoveryListener(recoveries::add);
    return client;
  }

  /** Starts light logs, each with its own client. */
  private List<PacedLog> startSeparateLogs(int count) {
    List<PacedLog> logs =
        IntStream.range(0, count)
            .mapToObj(
                index -> new PacedLog(simulation, startClient("writer" + index), "/log" + index))
            .toList();
    logs.forEach(log -> log.setRecordBytes(100));
    simulation.runFor(Duration.ofMillis(200));
    return logs;
  }

  private static void offerLoad(List<PacedLog> logs, long bytesPerSecond) {
    long recordBytes = bytesPerSecond * PacedLog.INTERVAL.toMillis() / 1000 / logs.size();
    logs.forEach(log -> log.setRecordBytes((int) recordBytes));
  }

  private LongSummaryStatistics measureBytes(List<PacedLog> logs, Duration duration) {
    logs.forEach(PacedLog::startInterval);
    simulation.runFor(duration);
    return logs.stream().mapToLong(PacedLog::getIntervalBytes).summaryStatistics();
  }

  private static Duration computeP99(List<PacedLog> logs) {
    List<Duration> latencies =
        logs.stream().flatMap(log -> log.getIntervalLatencies().stream()).sorted().toList();
    return latencies.get(latencies.size() * 99 / 100);
  }

  private void closeAndVerify(List<PacedLog> logs) {
    simulation.await(
        CompletableFuture.allOf(
            logs.stream().map(PacedLog::startClose).toArray(CompletableFuture<?>[]::new)));
    logs.subList(0, 10).forEach(PacedLog::verifyContent);
  }
}
