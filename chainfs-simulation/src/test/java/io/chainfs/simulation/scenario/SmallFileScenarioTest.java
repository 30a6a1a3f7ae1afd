package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDevice;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A job creates files faster than the data disks sync them, beside a log that needs a new block
 * every 0.3 s. All durations are virtual time.
 */
class SmallFileScenarioTest {
  private static final int TASK_COUNT = 32;

  /** The limit of the smallest cache, and its reserve. */
  private static final int MAX_BACKLOG_COUNT = 1024 + 256;

  private static final Duration MAX_STALL = Duration.ofMillis(50);

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private ClientHost logClient;
  private PacedLog log;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void jobWaitsAndLogContinues(boolean jobFlushes, boolean sharedClient) {
    startCluster(3, "256MiB");
    ClientHost client = sharedClient ? logClient : cluster.startClient("job");
    FileJob job = new FileJob(client, "/job", 1000, jobFlushes, TASK_COUNT);

    runJob(job, 1500);
    assertThat(cluster.getStorageHosts()).noneMatch(host -> host.getStore().isLogNearlyFull());
    finishJob(job);
  }

  @Test
  void jobWaitsBeforeItFillsTheJournal() {
    startCluster(3, "32MiB");
    FileJob job = new FileJob(cluster.startClient("job"), "/job", 60_000, false, TASK_COUNT);

    runJob(job, 800);
    finishJob(job);
  }

  @Test
  void chainChangeDoesNotWaitForTheJob() {
    startCluster(4, "256MiB");
    FileJob job = new FileJob(cluster.startClient("job"), "/job", 1000, false, TASK_COUNT);
    runJob(job, 1800);

    cluster.locateLastBlock("/log").get(1).crash();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(log.getLongestStall()).isLessThan(MAX_STALL.multipliedBy(2));
    finishJob(job);
  }

  @Test
  void repairOfSmallBlocksIsBounded() {
    startCluster(3, "256MiB");
    log.setRecordBytes(0);
    StorageHost target = cluster.getStorageHosts().get(0);
    cluster.getStorageHosts().forEach(host -> setSyncLatency(host, Duration.ZERO));
    FileJob job = new FileJob(cluster.startClient("job"), "/job", 1000, false, TASK_COUNT);
    simulation.runUntil(() -> job.getClosedCount() >= 1800);
    finishJob(job);

    target.wipe();
    setSyncLatency(target, Duration.ofMillis(40));
    target.start();
    simulation.runUntil(target::isReady);
    for (int second = 0; target.listReplicas().size() < job.getClosedCount(); second++) {
      assertThat(second).as("seconds of repair").isLessThan(120);
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(countBacklog(target)).isLessThanOrEqualTo(MAX_BACKLOG_COUNT + TASK_COUNT);
    }
  }

  private void startCluster(int nodeCount, String maxJournalSize) {
    cluster =
        SimulatedCluster.start(
            simulation,
            new ClusterOptions()
                .setStorageNodeCount(nodeCount)
                .setMetadataMemberCount(1)
                .setSeparateDataDiskCount(1)
                .set("storage.journal.size", "2MiB")
                .set("storage.journal.max.size", maxJournalSize)
                .set("storage.cache.size", "8MiB")
                .set("storage.rewrite.delay", "300s"));
    cluster.getStorageHosts().forEach(host -> setSyncLatency(host, Duration.ofMillis(40)));
    logClient = cluster.startClient("log-writer");
    log = new PacedLog(simulation, logClient, "/log");
    log.setRecordBytes(1000);
    simulation.runFor(Duration.ofSeconds(1));
    log.startInterval();
  }

  private void setSyncLatency(StorageHost host, Duration latency) {
    host.getDataDisks().get(0).setDevice(new SimulatedDevice(simulation, 200_000_000, latency));
  }

  private void runJob(FileJob job, int fileCount) {
    for (int second = 0; job.getClosedCount() < fileCount || second < 4; second++) {
      assertThat(second).as("seconds of the job").isLessThan(20);
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(log.getLongestStall()).as("longest stall of the log").isLessThan(MAX_STALL);
      for (StorageHost host : cluster.getStorageHosts()) {
        assertThat(countBacklog(host))
            .as("sealed replicas without a file")
            .isLessThanOrEqualTo(MAX_BACKLOG_COUNT + TASK_COUNT);
      }
    }
  }

  private void finishJob(FileJob job) {
    job.stop();
    simulation.runUntil(job::hasEnded, Duration.ofSeconds(10));
    assertThat(job.getErrors()).isEmpty();
    simulation.await(log.startClose());
    log.verifyContent();
  }

  private static long countBacklog(StorageHost host) {
    return host.listReplicas().stream().filter(Replica::isSealed).count()
        - host.getDataDisks().get(0).listFiles().stream()
            .filter(name -> name.endsWith(".sealed"))
            .count();
  }
}
