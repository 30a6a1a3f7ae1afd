package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs with ready standbys, on five racks of three nodes. */
class LeaderAndRackScenarioTest extends Scenario {
  private static final int LOG_BYTES = 300 << 10;

  private final List<ScenarioFile> logs =
      IntStream.range(0, 16)
          .mapToObj(index -> new ScenarioFile(cluster, "log-" + index, 1 << 20, 1 << 20))
          .toList();

  LeaderAndRackScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(15).setRackCount(5));
    for (int offset = 0; offset < LOG_BYTES; offset += 10 << 10) {
      logs.forEach(log -> log.writeAndFlush(10 << 10));
      simulation.runFor(Duration.ofSeconds(1));
    }
    flushRepeatedly(logs, Duration.ofMillis(200));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 250, 450})
  void newLeaderChangesTheChainsOfAFrozenRackWithoutAHandshake(int handshakeMillis) {
    MetadataHost oldLeader = cluster.awaitLeader();
    for (MetadataHost member : cluster.getMetadataHosts()) {
      if (!member.equals(oldLeader)) {
        network.setHandshakeDelay(member.getName(), Duration.ofMillis(handshakeMillis));
      }
    }
    oldLeader.crash();
    cluster.getStorageHosts().stream()
        .filter(host -> host.getRack().equals("rack-0"))
        .forEach(StorageHost::pause);
    long startNanos = simulation.nanoTime();
    List<CompletableFuture<Long>> flushes = logs.stream().map(log -> log.startFlush(300)).toList();
    assertThat(cluster.awaitLeader()).isNotEqualTo(oldLeader);
    long electionNanos = simulation.nanoTime() - startNanos;

    flushes.forEach(simulation::await);

    // A writer's own handshake with another member runs during the election.
    Duration limit = Duration.ofNanos(Math.max(electionNanos, handshakeMillis * 1_000_000L));
    Duration stall = Duration.ofNanos(simulation.nanoTime() - startNanos);
    assertThat(stall).isLessThan(limit.plusMillis(100));
    logs.forEach(ScenarioFile::closeAndVerify);
  }

  @Test
  void slowFirstProbesDelayTheChangesOnlyOnce() {
    Duration probeDelay = Duration.ofMillis(494);
    MetadataHost oldLeader = cluster.awaitLeader();
    setDelayToNodes(probeDelay);
    oldLeader.crash();
    cluster.getStorageHosts().stream()
        .filter(host -> host.getRack().equals("rack-0"))
        .forEach(StorageHost::pause);
    List<CompletableFuture<Long>> flushes = logs.stream().map(log -> log.startFlush(300)).toList();
    assertThat(cluster.awaitLeader()).isNotEqualTo(oldLeader);
    long startNanos = simulation.nanoTime();
    simulation.runFor(Duration.ofMillis(10));
    setDelayToNodes(Duration.ZERO);

    flushes.forEach(simulation::await);

    Duration stall = Duration.ofNanos(simulation.nanoTime() - startNanos);
    assertThat(stall).isBetween(probeDelay.minusMillis(50), probeDelay.plusMillis(200));
    logs.forEach(ScenarioFile::closeAndVerify);
  }

  private void setDelayToNodes(Duration delay) {
    for (MetadataHost member : cluster.getMetadataHosts()) {
      cluster
          .getStorageHosts()
          .forEach(host -> network.setDelay(member.getName(), host.getName(), delay));
    }
  }

  @Test
  void oneSlowPeerDoesNotDelayTheReplacementOfAFrozenMember() {
    int length = 16 << 20;
    ScenarioFile log = new ScenarioFile(cluster, "large", 2L * length, 2 * length);
    for (int offset = 0; offset < length; offset += 32 << 10) {
      log.writeAndFlush(32 << 10);
      simulation.runFor(Duration.ofMillis(20));
    }
    simulation.runFor(Duration.ofSeconds(10));
    flushRepeatedly(List.of(log), Duration.ofMillis(200));
    List<StorageHost> chain = log.locateChain();
    network.setDelay(
        cluster.awaitLeader().getName(), chain.get(0).getName(), Duration.ofMillis(50));
    chain.get(2).pause();

    Duration stall = flushRepeatedly(List.of(log), Duration.ofMillis(1));

    assertThat(stall).isLessThan(Duration.ofMillis(100));
    assertThat(log.locateChain()).contains(chain.get(0), chain.get(1));
  }
}
