package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowNodeTest {
  private static final long NORMAL_MICROS = FakeStorageNode.NORMAL_LATENCY_MICROS;

  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void excludesTenfoldSlowerDiskWithinTwoSeconds(int busyCount) {
    LeaderFixture cluster = startCluster(12, busyCount);
    FakeStorageNode slow = cluster.nodes.get(1);
    slow.syncLatencyMicros = () -> 10 * NORMAL_MICROS;
    cluster.runForSeconds(2);
    assertThat(slow.instructions.getLeavePipelines()).isTrue();
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(slow);
    assertThat(cluster.createFiles(100))
        .noneMatch(writer -> cluster.getMembers(writer.getPipeline()).contains(slow));
  }

  @ParameterizedTest
  @ValueSource(longs = {10 * NORMAL_MICROS, 150_000})
  void excludesSlowDiskAfterOtherDisksHaveRecovered(long latencyMicros) {
    LeaderFixture cluster = startCluster(4, 4);
    for (FakeStorageNode node : cluster.nodes) {
      node.syncLatencyMicros = () -> latencyMicros;
      cluster.runForSeconds(2);
      assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(node);
      cluster.runForSeconds(8);
      node.syncLatencyMicros = () -> NORMAL_MICROS;
      cluster.runForSeconds(12);
    }
  }

  @Test
  void keepsFullShareAfterReadmission() {
    LeaderFixture cluster = startCluster(12, 12);
    FakeStorageNode slow = cluster.nodes.get(0);
    slow.syncLatencyMicros = () -> 200_000;
    cluster.runForSeconds(2);
    slow.downstreamPeers.clear();
    cluster.runForSeconds(60);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(slow);

    slow.syncLatencyMicros = () -> NORMAL_MICROS;
    cluster.simulation.runUntil(
        () -> !slow.instructions.getLeavePipelines(), Duration.ofSeconds(12));
    assertThat(countNewChains(cluster, slow, "/early-")).isLessThan(15);
    cluster.runForSeconds(10);
    // Placement is random. One sample has a mean of 30 and a standard deviation of 2.
    long chainCount = 0;
    for (int sample = 0; sample < 5; sample++) {
      // Fake nodes report no new streams, so each sample starts in the same phase of heartbeats.
      long nextNanos = cluster.simulation.nanoTime() + Duration.ofSeconds(5).toNanos();
      chainCount += countNewChains(cluster, slow, "/late-" + sample + "-");
      cluster.simulation.runFor(Duration.ofNanos(nextNanos - cluster.simulation.nanoTime()));
    }
    assertThat(chainCount / 5.0).isBetween(25.0, 35.0);
  }

  @Test
  void excludesMildlySlowDiskAndPeriodicPausesWithinTenSeconds() {
    LeaderFixture cluster = startCluster(12, 12);
    cluster.nodes.get(0).syncLatencyMicros = () -> 4 * NORMAL_MICROS;
    AtomicLong heartbeatCount = new AtomicLong();
    cluster.nodes.get(1).queueMicros = () -> heartbeatCount.getAndIncrement() % 8 == 0 ? 80_000 : 0;
    cluster.runForSeconds(10);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW))
        .hasSameElementsAs(cluster.nodes.subList(0, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void blamesSlowNetworkOnRightMemberOfSingleChain(int memberIndex) {
    LeaderFixture cluster = startCluster(12, 2);
    FakeStorageNode slow = cluster.nodes.get(memberIndex);
    slow.networkDelayMicros = 20_000;
    cluster.runForSeconds(3);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(slow);
    cluster.runForSeconds(60);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(slow);
    assertThat(cluster.getSummary().getSlowNodeEvictionCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15})
  void excludesNodeThatLosesPacketsWithinTwoSeconds(int nodeIndex) {
    LeaderFixture cluster = startCluster(20, 20);
    for (int index = 0; index < 20; index++) {
      for (int distance : List.of(3, 5, 7)) {
        cluster.nodes.get(index).downstreamPeers.add(cluster.nodes.get((index + distance) % 20));
      }
    }
    cluster.runForSeconds(5);
    FakeStorageNode lossy = cluster.nodes.get(nodeIndex);
    lossy.retransmissionMicros = () -> cluster.simulation.getRandom().nextInt(10) < 7 ? 40_000 : 0;
    cluster.runForSeconds(2);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(lossy);
  }

  @Test
  void doesNotBlameNodeBetweenTwoSlowNeighbors() {
    LeaderFixture cluster = startCluster(20, 20);
    List<FakeStorageNode> slowNodes = List.of(cluster.nodes.get(4), cluster.nodes.get(6));
    slowNodes.forEach(node -> node.networkDelayMicros = 20_000);
    cluster.runForSeconds(5);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).hasSameElementsAs(slowNodes);
  }

  @Test
  void excludesNobodyWhenAllNodesAreSlow() {
    LeaderFixture cluster = startCluster(12, 12);
    for (FakeStorageNode node : cluster.nodes) {
      node.syncLatencyMicros = () -> 200_000;
      node.networkDelayMicros = 20_000;
    }
    assertNoEviction(cluster);
  }

  @Test
  void excludesNobodyWhenAllNodesHaveRandomLatencySpikes() {
    LeaderFixture cluster = startCluster(12, 12);
    for (double spikeProbability : List.of(0.01, 0.03, 0.1, 0.3)) {
      setRandomSyncSpikes(cluster, spikeProbability);
      cluster.runForSeconds(600);
      assertThat(cluster.getSummary().getSlowNodeEvictionCount())
          .as("spikeProbability=%s", spikeProbability)
          .isZero();
    }
  }

  @Test
  void excludesNobodyOnSaturatedHosts() {
    LeaderFixture cluster = startCluster(12, 12);
    cluster.nodes.forEach(node -> node.queueMicros = () -> 40_000);
    cluster.nodes.get(0).syncLatencyMicros = () -> 10 * NORMAL_MICROS;
    assertNoEviction(cluster);
  }

  @Test
  void excludesExtremelySlowDiskOnSaturatedHosts() {
    LeaderFixture cluster = startCluster(12, 12);
    cluster.nodes.forEach(node -> node.queueMicros = () -> 40_000);
    cluster.nodes.get(0).syncLatencyMicros = () -> 200_000;
    cluster.runForSeconds(2);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(cluster.nodes.get(0));
  }

  @Test
  void toleratesNodeThatRecoversLastFromSaturation() {
    LeaderFixture cluster = startCluster(12, 12);
    cluster.nodes.forEach(node -> node.queueMicros = () -> 100_000);
    cluster.runForSeconds(5);
    cluster.nodes.subList(1, 12).forEach(node -> node.queueMicros = () -> 0);
    cluster.runForSeconds(3);
    cluster.nodes.get(0).queueMicros = () -> 0;
    assertNoEviction(cluster);
  }

  @Test
  void findsPeriodicPausesAmongNoisyDisksWithinTenSeconds() {
    LeaderFixture cluster = startCluster(12, 12);
    setRandomSyncSpikes(cluster, 0.1);
    cluster.runForSeconds(60);
    AtomicLong heartbeatCount = new AtomicLong();
    cluster.nodes.get(0).queueMicros = () -> heartbeatCount.getAndIncrement() % 4 == 0 ? 20_000 : 0;
    cluster.runForSeconds(10);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(cluster.nodes.get(0));
  }

  @Test
  void toleratesExcessBelowFloorAndLatencyFromBulkWrites() {
    LeaderFixture cluster = startCluster(12, 12);
    cluster.nodes.forEach(node -> node.syncLatencyMicros = () -> 50);
    cluster.nodes.get(0).syncLatencyMicros = () -> 900;
    cluster.nodes.get(1).syncLatencyMicros = () -> 9000;
    cluster.nodes.get(1).writtenBytesPerHeartbeat = 100 << 20;
    assertNoEviction(cluster);
  }

  @Test
  void excludesNobodyWithoutSpareNode() {
    LeaderFixture cluster = startCluster(3, 3);
    cluster.nodes.get(0).syncLatencyMicros = () -> 200_000;
    assertNoEviction(cluster);
  }

  @Test
  void capsExcludedFraction() {
    LeaderFixture cluster = startCluster(12, 12);
    cluster.nodes.subList(0, 4).forEach(node -> node.syncLatencyMicros = () -> 200_000);
    cluster.runForSeconds(30);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).hasSize(2);
  }

  @Test
  void excludesTwoOfEightNodesWithinHalfASecond() {
    LeaderFixture cluster = startCluster(8, 8);
    List<FakeStorageNode> slowNodes = List.of(cluster.nodes.get(0), cluster.nodes.get(4));
    slowNodes.forEach(node -> node.syncLatencyMicros = () -> 30 * NORMAL_MICROS);
    cluster.simulation.runFor(Duration.ofMillis(510));
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).hasSameElementsAs(slowNodes);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 75, 125, 175, 225})
  void excludesTwoOfEightNodesAtAnyHeartbeatPhase(int phaseMillis) {
    LeaderFixture cluster = startCluster(8, 8);
    cluster.simulation.runFor(Duration.ofMillis(phaseMillis));
    List<FakeStorageNode> slowNodes = List.of(cluster.nodes.get(0), cluster.nodes.get(4));
    slowNodes.forEach(node -> node.syncLatencyMicros = () -> 30 * NORMAL_MICROS);
    cluster.simulation.runFor(Duration.ofMillis(510));
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).hasSameElementsAs(slowNodes);
  }

  @Test
  void excludesNobodyAfterStallsOfAllNodes() {
    LeaderFixture cluster = startCluster(12, 12);
    for (int round = 0; round < 40; round++) {
      cluster.nodes.forEach(node -> node.syncLatencyMicros = () -> 100_000);
      cluster.simulation.runFor(Duration.ofMillis(100 + 23 * round));
      cluster.nodes.forEach(node -> node.syncLatencyMicros = () -> NORMAL_MICROS);
      cluster.runForSeconds(60);
      for (FakeStorageNode node : cluster.nodes) {
        AtomicLong pauseMicros = new AtomicLong(10_000L * (round + 1));
        node.queueMicros = () -> pauseMicros.getAndSet(0);
      }
      assertNoEviction(cluster);
    }
  }

  @Test
  void muchSlowerNodeDisplacesExcludedNodeAtCap() {
    LeaderFixture cluster = startCluster(6, 6);
    cluster.nodes.get(0).syncLatencyMicros = () -> 10 * NORMAL_MICROS;
    cluster.nodes.get(1).syncLatencyMicros = () -> 20 * NORMAL_MICROS;
    cluster.runForSeconds(5);
    cluster.nodes.get(3).networkDelayMicros = 200_000;
    cluster.runForSeconds(2);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW))
        .containsExactlyInAnyOrder(cluster.nodes.get(1), cluster.nodes.get(3));
    cluster.runForSeconds(60);
    assertThat(cluster.getSummary().getSlowNodeEvictionCount()).isEqualTo(3);
  }

  @Test
  void toleratesOneLongPause() {
    LeaderFixture cluster = startCluster(12, 12);
    AtomicLong heartbeatCount = new AtomicLong();
    cluster.nodes.get(0).syncLatencyMicros =
        () -> heartbeatCount.getAndIncrement() < 2 ? 400_000 : NORMAL_MICROS;
    assertNoEviction(cluster);
  }

  @Test
  void excludesPausedNodeWithinHalfASecondAlthoughItsWritersHaveLeft() {
    LeaderFixture cluster = startCluster(12, 12);
    FakeStorageNode paused = cluster.nodes.get(1);
    paused.heartbeatsEnabled = false;
    paused.downstreamPeers.clear();
    paused.writtenBytesPerHeartbeat = 0;
    cluster.nodes.get(0).downstreamPeers.clear();

    for (int elapsedMillis = 0;
        elapsedMillis < 500;
        elapsedMillis += paused.instructions.getIntervalMillis()) {
      HeartbeatRequest.Builder heartbeat = paused.createHeartbeat();
      heartbeat.getLoadBuilder().setQueueMicros(80_000);
      paused.instructions = cluster.call(MembershipMethods.HEARTBEAT, heartbeat.build());
      cluster.simulation.runFor(Duration.ofMillis(paused.instructions.getIntervalMillis()));
    }

    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(paused);
  }

  @Test
  void readmitsRecoveredNodeGradually() {
    // Placement is random. One sample has a mean of 30 and a standard deviation of 2.
    assertThat(
            IntStream.range(0, 5)
                .mapToLong(SlowNodeTest::countChainsAfterReadmission)
                .average()
                .orElseThrow())
        .isBetween(25.0, 35.0);
  }

  /** Returns how many of 120 new chains have the node, 10 s after its readmission. */
  private static long countChainsAfterReadmission(int nodeIndex) {
    LeaderFixture cluster = startCluster(12, 12);
    FakeStorageNode slow = cluster.nodes.get(nodeIndex);
    slow.syncLatencyMicros = () -> 200_000;
    cluster.runForSeconds(2);
    slow.downstreamPeers.clear();
    cluster.runForSeconds(60);
    assertThat(cluster.listNodes(NodeState.NODE_SLOW)).containsExactly(slow);

    slow.syncLatencyMicros = () -> NORMAL_MICROS;
    cluster.simulation.runUntil(
        () -> !slow.instructions.getLeavePipelines(), Duration.ofSeconds(12));
    assertThat(countNewChains(cluster, slow, "/early-")).isLessThan(15);
    cluster.runForSeconds(10);
    return countNewChains(cluster, slow, "/late-");
  }

  private static long countNewChains(
      LeaderFixture cluster, FakeStorageNode node, String pathPrefix) {
    return IntStream.range(0, 120)
        .filter(
            index ->
                cluster
                    .getMembers(cluster.createFile(pathPrefix + index).getPipeline())
                    .contains(node))
        .count();
  }

  private static void setRandomSyncSpikes(LeaderFixture cluster, double spikeProbability) {
    cluster.nodes.forEach(
        node ->
            node.syncLatencyMicros =
                () ->
                    cluster.simulation.getRandom().nextDouble() < spikeProbability
                        ? 20 * NORMAL_MICROS
                        : NORMAL_MICROS);
  }

  private static void assertNoEviction(LeaderFixture cluster) {
    cluster.runForSeconds(60);
    assertThat(cluster.getSummary().getSlowNodeEvictionCount()).isZero();
  }

  /** Each of the first {@code busyCount} nodes forwards a stream to the next node. */
  private static LeaderFixture startCluster(int nodeCount, int busyCount) {
    LeaderFixture cluster = new LeaderFixture(nodeCount);
    for (int index = 0; index < busyCount; index++) {
      cluster.nodes.get(index).downstreamPeers.add(cluster.nodes.get((index + 1) % nodeCount));
    }
    if (busyCount < nodeCount) {
      cluster.nodes.get(busyCount).tailStreamCount = 1;
    }
    cluster.runForSeconds(5);
    return cluster;
  }
}
