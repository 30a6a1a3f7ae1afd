package io.chainfs.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.StandbyState;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.testing.ExpectedFailure;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalls of chain changes and standbys that release 0.5.0 had. */
class KnownChainStallsTest {
  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private List<StorageHost> nodes;

  @Test
  void writerRebuildsItsChainOnItsOwnSideOfAPartition() {
    startCluster(new ClusterOptions().setStorageNodeCount(8));
    List<StorageHost> farSide = nodes.subList(4, 8);
    List<ScenarioFile> logs =
        startLogs(24).stream().filter(log -> !farSide.containsAll(log.locateChain())).toList();
    for (StorageHost far : farSide) {
      nodes.subList(0, 4).forEach(near -> partitionHosts(near.getName(), far.getName()));
      logs.forEach(log -> partitionHosts(log.getClient().getName(), far.getName()));
    }

    assertThat(countStalledLogs(logs, Duration.ofSeconds(30))).as("stalled logs").isZero();
  }

  @Test
  void writersKeepTheirChainsInAPartitionOfRacks() {
    startCluster(new ClusterOptions().setStorageNodeCount(6).setRackCount(2));
    List<ScenarioFile> logs = startLogs(8);
    for (int first = 0; first < nodes.size(); first += 2) {
      for (int second = 1; second < nodes.size(); second += 2) {
        partitionHosts(nodes.get(first).getName(), nodes.get(second).getName());
      }
    }

    assertNoStallFor(logs, Duration.ofSeconds(60));
  }

  @Test
  void plannedMoveKeepsAChainThatHasNoConnectedSuccessor() {
    startCluster(new ClusterOptions().setStorageNodeCount(4));
    List<ScenarioFile> logs = startLogs(8);
    nodes.subList(1, 4).forEach(node -> partitionHosts(nodes.get(0).getName(), node.getName()));
    assertNoStallFor(logs, Duration.ZERO);
    simulation.await(cluster.getDefaultClient().startMaintenance(nodes.get(1)));

    assertNoStallFor(logs, Duration.ofSeconds(60));
  }

  /** The drained node exits at its deadline, and the logs resume once the partition has ended. */
  @Test
  void drainKeepsAChainThatHasNoConnectedSuccessorUntilItsNodeExits() {
    startCluster(new ClusterOptions().setStorageNodeCount(4));
    List<ScenarioFile> logs = startLogs(8);
    nodes.subList(1, 4).forEach(node -> partitionHosts(nodes.get(0).getName(), node.getName()));
    assertNoStallFor(logs, Duration.ZERO);
    StorageHost drained = nodes.get(1);
    drained.drain();

    int roundCount = 0;
    for (; drained.isRunning(); roundCount++) {
      List<CompletableFuture<Long>> flushes = logs.stream().map(log -> log.startFlush(30)).toList();
      simulation.runFor(Duration.ofSeconds(1));
      if (!drained.isRunning()) {
        cluster.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(8));
      }
      assertThat(flushes).allSatisfy(flush -> assertThat(flush).isCompleted());
    }

    assertThat(roundCount).isGreaterThan(10);
    logs.forEach(ScenarioFile::closeAndVerify);
  }

  @Test
  @ExpectedFailure("STANDBY_NOT_READY")
  void maintenanceOfAMemberLeavesAReadyStandby() {
    ScenarioFile log = startLogWithReadyStandby();
    StorageHost member = log.locateChain().get(1);
    simulation.await(cluster.getDefaultClient().startMaintenance(member));

    while (log.locateChain().contains(member)) {
      assertNoStallFor(List.of(log), Duration.ZERO);
    }
    assertNoStallFor(List.of(log), Duration.ofSeconds(2));

    assertThat(listOpenFiles().get(0).getStandbyState()).isEqualTo(StandbyState.STANDBY_READY);
  }

  /** While every member waits for its disk, the writer's pings back off. */
  @ParameterizedTest
  @ValueSource(ints = {200, 700, 1700, 2700, 2900})
  void linkThatFailsDuringAStallIsLeftWithin600Milliseconds(int stallMillis) {
    startCluster(new ClusterOptions().setStorageNodeCount(6));
    ScenarioFile log = startLogs(1).get(0);
    assertNoStallFor(List.of(log), Duration.ofSeconds(3));
    List<StorageHost> chain = log.locateChain();
    chain.forEach(member -> member.getJournalDisk().setWritesBlocked(true));
    CompletableFuture<Long> flush = log.startFlush(30);
    simulation.runFor(Duration.ofMillis(stallMillis));

    partitionHosts(log.getClient().getName(), chain.get(0).getName());
    chain.forEach(member -> member.getJournalDisk().setWritesBlocked(false));
    long startNanos = simulation.nanoTime();
    simulation.await(flush);

    // The change itself takes the rest.
    assertThat(Duration.ofNanos(simulation.nanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(650));
  }

  @Test
  void standbyWithAHungJournalIsNotPromoted() {
    ScenarioFile log = startLogAndHangItsStandby();
    assertNoStallFor(List.of(log), Duration.ofSeconds(10));
    log.locateChain().get(1).crash();

    assertThat(countStalledLogs(List.of(log), Duration.ofSeconds(2))).as("stalled logs").isZero();
  }

  @Test
  void standbyWhoseHangIsUnnoticedCostsLessThanASecond() {
    ScenarioFile log = startLogAndHangItsStandby();
    log.locateChain().get(1).crash();

    assertThat(countStalledLogs(List.of(log), Duration.ofSeconds(1))).as("stalled logs").isZero();
  }

  private ScenarioFile startLogWithReadyStandby() {
    startCluster(new ClusterOptions().setStorageNodeCount(6));
    int length = 16 << 20;
    ScenarioFile log = new ScenarioFile(cluster, "log", 2L * length, 2 * length);
    for (int offset = 0; offset < length; offset += 32 << 10) {
      log.writeAndFlush(32 << 10);
      simulation.runFor(Duration.ofMillis(20));
    }
    assertNoStallFor(List.of(log), Duration.ofSeconds(20));
    assertThat(listOpenFiles().get(0).getStandbyState()).isEqualTo(StandbyState.STANDBY_READY);
    return log;
  }

  private ScenarioFile startLogAndHangItsStandby() {
    ScenarioFile log = startLogWithReadyStandby();
    StateView state = cluster.awaitLeader().readState();
    long blockId = state.getOpenFiles().firstEntry().getValue().getBlockIds(0);
    StorageHost standby =
        cluster.getStorageHost(
            state.getLocation(
                requireNonNull(Standbys.findStandby(requireNonNull(state.getBlock(blockId))))));
    standby.getJournalDisk().setWritesBlocked(true);
    return log;
  }

  private void startCluster(ClusterOptions options) {
    cluster = SimulatedCluster.start(simulation, options);
    nodes = cluster.getStorageHosts();
  }

  private List<ScenarioFile> startLogs(int count) {
    List<ScenarioFile> logs =
        IntStream.range(0, count)
            .mapToObj(index -> new ScenarioFile(cluster, "log-" + index, 1 << 20, 1 << 19))
            .toList();
    logs.stream().map(log -> log.startFlush(300)).toList().forEach(simulation::await);
    return logs;
  }

  private void partitionHosts(String first, String second) {
    cluster.getNetwork().partition(first, second);
  }

  /** Flushes each log about once a second, and at least once. */
  private void assertNoStallFor(List<ScenarioFile> logs, Duration duration) {
    long endNanos = simulation.nanoTime() + duration.toNanos();
    do {
      assertThat(countStalledLogs(logs, Duration.ofSeconds(8))).as("stalled logs").isZero();
    } while (simulation.nanoTime() < endNanos);
  }

  private long countStalledLogs(List<ScenarioFile> logs, Duration timeout) {
    List<CompletableFuture<Long>> flushes = new ArrayList<>();
    logs.forEach(log -> flushes.add(log.startFlush(30)));
    for (long second = 0; second < timeout.toSeconds() && !flushes.isEmpty(); second++) {
      simulation.runFor(Duration.ofSeconds(1));
      flushes.removeIf(flush -> flush.isDone() && !flush.isCompletedExceptionally());
    }
    return flushes.size();
  }

  private List<OpenFileInfo> listOpenFiles() {
    return simulation
        .await(
            cluster
                .getDefaultClient()
                .getClient()
                .call(AdminMethods.LIST_OPEN_FILES, ListOpenFilesRequest.getDefaultInstance()))
        .getFilesList();
  }
}
