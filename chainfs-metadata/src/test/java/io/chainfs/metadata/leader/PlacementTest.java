package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SuspectLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  @ParameterizedTest
  @ValueSource(strings = {"copyset", "random"})
  void chainsUseThreeHostsAndSpanRacks(String policy) {
    LeaderFixture cluster = new LeaderFixture(0, Map.of("placement.policy", policy));
    cluster.addNodes(
        24,
        node -> {
          node.host = "host-" + node.storageId % 8;
          node.rack = "rack-" + node.storageId % 2;
        });
    for (List<FakeStorageNode> chain : placeChains(cluster, 500)) {
      assertThat(chain).map(node -> node.host).hasSize(3).doesNotHaveDuplicates();
      assertThat(chain).map(node -> node.rack).contains("rack-0", "rack-1");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void chainsSpanThreeRacks(int rackCount) {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(36, node -> node.rack = "rack-" + node.storageId % rackCount);
    List<List<FakeStorageNode>> chains = placeChains(cluster, 600);

    assertThat(chains)
        .allSatisfy(chain -> assertThat(chain).map(node -> node.rack).doesNotHaveDuplicates());
    for (FakeStorageNode node : cluster.nodes) {
      assertThat(chains.stream().filter(chain -> chain.contains(node)).count()).isBetween(25L, 75L);
    }
  }

  @Test
  void smallThirdRackReceivesNoExtraShare() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(20, node -> node.rack = "rack-" + node.storageId % 2);
    cluster.addNodes(1, node -> node.rack = "small");

    assertThat(placeChains(cluster, 700))
        .filteredOn(chain -> chain.contains(cluster.nodes.get(20)))
        .hasSizeLessThan(130);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unreachable", "dead", "full", "maintenance"})
  void lastWritableNodeOfARackReceivesNoExtraShare(String state) {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(9, node -> node.rack = "rack-" + node.storageId % 3);
    for (FakeStorageNode node : List.of(cluster.nodes.get(3), cluster.nodes.get(6))) {
      switch (state) {
        case "full" -> node.capacityBytes = 1;
        case "maintenance" ->
            cluster.call(AdminMethods.SET_MAINTENANCE, LeaderFixture.createMaintenance(node));
        default -> node.process.crash();
      }
    }
    cluster.runForSeconds(state.equals("dead") ? 60 : 5);

    assertThat(placeChains(cluster, 700))
        .allSatisfy(
            chain ->
                assertThat(chain.stream().map(node -> node.rack).distinct()).hasSizeGreaterThan(1))
        .filteredOn(chain -> chain.contains(cluster.nodes.get(0)))
        .hasSizeLessThan(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"copyset", "random"})
  void balancesStreamsAndHeads(String policy) {
    LeaderFixture cluster = new LeaderFixture(12, Map.of("placement.policy", policy));
    List<List<FakeStorageNode>> chains = placeChains(cluster, 1200);
    for (FakeStorageNode node : cluster.nodes) {
      assertThat(chains.stream().filter(chain -> chain.contains(node)).count())
          .isBetween(285L, 315L);
      assertThat(chains.stream().filter(chain -> chain.get(0).equals(node)).count())
          .isBetween(90L, 110L);
    }
  }

  @Test
  void copysetsBoundDownstreamNeighborsAcrossLeaders() {
    LeaderFixture cluster = new LeaderFixture(60);
    List<List<FakeStorageNode>> chains = new ArrayList<>(placeChains(cluster, 2000));
    cluster.changeLeader();
    for (int index = 0; index < 200; index++) {
      chains.add(cluster.getMembers(cluster.createFile("/later-" + index).getPipeline()));
    }
    for (FakeStorageNode node : cluster.nodes) {
      assertThat(
              chains.stream()
                  .filter(chain -> chain.subList(0, 2).contains(node))
                  .map(chain -> chain.get(chain.indexOf(node) + 1))
                  .distinct())
          .hasSizeBetween(1, 2);
    }
  }

  @Test
  void bulkBlocksSpreadOverManyPeers() {
    LeaderFixture cluster = new LeaderFixture(60);
    FakeStorageNode node = cluster.nodes.get(0);
    assertThat(
            cluster.createFiles(2000).stream()
                .map(
                    writer ->
                        cluster.allocatePipeline(
                            createRequest(writer).setBlockIndex(1).setBulk(true)))
                .toList()
                .stream()
                .map(allocation -> cluster.getMembers(cluster.simulation.await(allocation)))
                .filter(chain -> chain.contains(node))
                .flatMap(List::stream)
                .distinct())
        .hasSizeGreaterThan(45);
  }

  @Test
  void chainsStayOnOneSideOfAPartitionThatOneLinkReveals() {
    LeaderFixture cluster = new LeaderFixture(40);
    List<OpenWriterResponse> writers =
        IntStream.range(0, 100)
            .mapToObj(index -> cluster.writeOpenFile("/open-" + index, 10, 10, 10))
            .toList();
    List<FakeStorageNode> firstSide = cluster.nodes.subList(0, 20);
    cluster.nodes.subList(20, 40).forEach(node -> node.unreachablePeers.addAll(firstSide));
    cluster.nodes.get(0).downstreamPeers.add(cluster.nodes.get(20));
    cluster.runForSeconds(4);

    List<List<FakeStorageNode>> chains = new ArrayList<>(placeChains(cluster, 100));
    for (OpenWriterResponse writer : writers) {
      Pipeline rebuilt =
          cluster.simulation.await(
              cluster.allocatePipeline(createRequest(writer).setAckedLength(10)));
      assertThat(rebuilt.getMembersList()).containsAll(rebuilt.getSourcesList().subList(0, 2));
      chains.add(cluster.getMembers(rebuilt));
    }
    assertThat(chains)
        .allMatch(chain -> firstSide.containsAll(chain) || Collections.disjoint(firstSide, chain));
  }

  /** Only the links of the first logs have been measured, so their nodes are the only side. */
  @Test
  void failedLinkAtTheStartOfALoadCausesNoHotSpot() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(400, node -> node.rack = "rack-" + node.storageId % 20);
    for (int index = 0; index < 3; index++) {
      cluster.nodes.get(index).downstreamPeers.add(cluster.nodes.get(index + 1));
    }
    FakeStorageNode upstream = cluster.nodes.get(10);
    upstream.downstreamPeers.add(cluster.nodes.get(11));
    upstream.unreachablePeers.add(cluster.nodes.get(11));
    cluster.simulation.runUntil(() -> upstream.instructions.getRunProbes());
    cluster.simulation.runFor(Duration.ofMillis(400));

    Map<FakeStorageNode, Long> chainCounts =
        placeChains(cluster, 2000).stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(node -> node, Collectors.counting()));

    assertThat(Collections.max(chainCounts.values())).as("the mean is 15").isLessThan(60);
  }

  @Test
  void ordersChainAroundSuspectLinksWithoutSpareNodes() {
    LeaderFixture cluster = new LeaderFixture(3);
    AllocatePipelineRequest.Builder request =
        createRequest(cluster.writeOpenFile("/file", 10, 10, 10))
            .setCause("silent links")
            .addSuspectLinks(
                SuspectLink.newBuilder().setUpstreamStorageId(1).setDownstreamStorageId(2))
            .addSuspectLinks(SuspectLink.newBuilder().setDownstreamStorageId(1));
    assertThat(cluster.simulation.await(cluster.allocatePipeline(request)).getMembersList())
        .map(ReplicaLocation::getStorageId)
        .containsExactly(2L, 3L, 1L);
  }

  @Test
  void onlyFlushedLogsUseTheReserve() {
    LeaderFixture cluster = new LeaderFixture(0, Map.of("placement.reserve.percent", "50"));
    cluster.addNodes(3, node -> node.capacityBytes = 4 * LeaderFixture.BLOCK_SIZE);
    cluster.writeClosedFiles(2);
    cluster.runForSeconds(2);
    OpenWriterResponse writer = cluster.createFile("/log");

    assertThat(failAllocation(cluster, writer, 0).getCode()).isEqualTo(ErrorCode.NO_SPACE);
    assertThat(
            cluster
                .simulation
                .await(cluster.allocatePipeline(createRequest(writer).setFlushing(true)))
                .getMembersList())
        .hasSize(3);
  }

  @Test
  void singleBlockFilesCannotUseTheReserveBetweenHeartbeats() {
    LeaderFixture cluster = new LeaderFixture(0, Map.of("placement.reserve.percent", "50"));
    cluster.addNodes(3, node -> node.capacityBytes = 4 * LeaderFixture.BLOCK_SIZE);
    cluster.runForSeconds(2);

    cluster.writeClosedFiles(2);

    assertThat(cluster.createFile("/third").hasPipeline()).isFalse();
  }

  @Test
  void avoidsFullStartingDrainingAndUnreachableNodes() {
    LeaderFixture cluster = new LeaderFixture(4);
    cluster.nodes.get(3).process.crash();
    cluster.runForSeconds(3);
    cluster.addNodes(1, node -> node.capacityBytes = LeaderFixture.BLOCK_SIZE - 1);
    cluster.addNodes(1, node -> node.draining = true);
    cluster.addNodes(1, node -> node.heartbeatsEnabled = false);
    assertThat(cluster.listNodes(NodeState.NODE_FULL)).containsExactly(cluster.nodes.get(4));
    assertThat(placeChains(cluster, 50))
        .allSatisfy(chain -> assertThat(chain).hasSameElementsAs(cluster.nodes.subList(0, 3)));
  }

  @Test
  void newLeaderPlacesBlocksBeforeAnyHeartbeat() {
    LeaderFixture cluster = new LeaderFixture(3);
    cluster.nodes.forEach(node -> node.heartbeatsEnabled = false);
    cluster.changeLeader();
    assertThat(cluster.createFile("/file").getPipeline().getMembersCount()).isEqualTo(3);
  }

  @Test
  void replacementsAreDistinctAndAvoidHostOfSuspect() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(48, node -> node.host = "host-" + node.storageId % 6);
    List<OpenWriterResponse> allWriters = cluster.createFiles(240);
    FakeStorageNode failed = cluster.getMembers(allWriters.get(0).getPipeline()).get(0);
    List<OpenWriterResponse> writers =
        allWriters.stream()
            .filter(writer -> cluster.getMembers(writer.getPipeline()).contains(failed))
            .toList();
    writers.forEach(
        writer -> cluster.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), 10, 10, 10));
    failed.process.pause();

    assertThat(
            writers.stream()
                .map(writer -> cluster.allocatePipeline(writer.getHandle(), 0, 10, List.of(failed)))
                .toList())
        .map(allocation -> cluster.getMembers(cluster.simulation.await(allocation)).get(2))
        .hasSizeGreaterThan(10)
        .doesNotHaveDuplicates()
        .noneMatch(node -> node.host.equals(failed.host));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 9})
  void spareOfTheSuspectReplacesItAfterAnElection(int rackCount) {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(36, node -> node.rack = "rack-" + node.storageId % rackCount);
    List<OpenWriterResponse> writers = openLogs(cluster, 180);
    cluster.changeLeader();
    FakeStorageNode failed = cluster.nodes.get(0);
    cluster.nodes.forEach(node -> node.tailStreamCount = 15);
    cluster.runForSeconds(2);

    for (OpenWriterResponse writer : writers) {
      List<FakeStorageNode> expected = new ArrayList<>(cluster.getMembers(writer.getPipeline()));
      int index = expected.indexOf(failed);
      if (index >= 0) {
        expected.remove(index);
        expected.add(cluster.getNode(writer.getPipeline().getSpares(index)));
        assertThat(replaceMembers(cluster, writer, List.of(failed))).isEqualTo(expected);
        assertThat(expected.stream().map(node -> node.rack).distinct())
            .hasSize(Math.min(3, rackCount));
      }
    }
  }

  @Test
  void lossOfARackLeavesEachChainTwoMembersAndASpare() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(90, node -> node.rack = "rack-" + node.storageId % 9);

    for (OpenWriterResponse writer : cluster.createFiles(450)) {
      List<FakeStorageNode> nodes = new ArrayList<>(cluster.getMembers(writer.getPipeline()));
      nodes.add(cluster.getNode(writer.getPipeline().getSpares(0)));
      assertThat(nodes).map(node -> node.rack).doesNotHaveDuplicates();
    }
  }

  @Test
  void replacementLeavesARackWithTwoSuspects() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(12, node -> node.rack = "rack-" + node.storageId % 3);
    for (OpenWriterResponse writer : openLogs(cluster, 20)) {
      FakeStorageNode head = cluster.getMembers(writer.getPipeline()).get(0);
      FakeStorageNode spare = cluster.getNode(writer.getPipeline().getSpares(0));

      assertThat(replaceMembers(cluster, writer, List.of(head, spare)))
          .noneMatch(node -> node.rack.equals(head.rack));
    }
  }

  @Test
  void replacementKeepsASecondRackAlthoughAllOthersHaveTwoSuspects() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(9, node -> node.rack = "rack-" + node.storageId % 3);
    for (OpenWriterResponse writer : openLogs(cluster, 20)) {
      List<FakeStorageNode> members = cluster.getMembers(writer.getPipeline());
      List<FakeStorageNode> suspects = new ArrayList<>(members.subList(1, 3));
      for (FakeStorageNode member : members.subList(1, 3)) {
        cluster.nodes.stream()
            .filter(node -> node.rack.equals(member.rack) && !node.equals(member))
            .findFirst()
            .ifPresent(suspects::add);
      }

      assertThat(replaceMembers(cluster, writer, suspects))
          .doesNotContainAnyElementsOf(suspects)
          .anyMatch(node -> !node.rack.equals(members.get(0).rack));
    }
  }

  @Test
  void busyOrSuspectedSpareIsSkipped() {
    LeaderFixture cluster = new LeaderFixture(12);
    OpenWriterResponse writer = openLogs(cluster, 1).get(0);
    FakeStorageNode head = cluster.getMembers(writer.getPipeline()).get(0);
    FakeStorageNode spare = cluster.getNode(writer.getPipeline().getSpares(0));
    assertThat(replaceMembers(cluster, writer, List.of(head, spare))).doesNotContain(head, spare);

    spare.tailStreamCount = 100;
    cluster.runForSeconds(2);

    assertThat(replaceMembers(cluster, writer, List.of(head))).doesNotContain(head, spare);
  }

  @Test
  void rebuildKeepsSurvivorsSpreadsReplacementsAndProbesOnce() {
    LeaderFixture cluster = new LeaderFixture(12);
    FakeStorageNode failed = cluster.nodes.get(0);
    List<OpenWriterResponse> writers =
        cluster.createFiles(400).stream()
            .filter(writer -> cluster.getMembers(writer.getPipeline()).contains(failed))
            .toList();
    writers.forEach(
        writer -> cluster.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), 10, 10, 10));
    failed.process.pause();

    Set<ReplicaLocation> replacements = new HashSet<>();
    for (OpenWriterResponse writer : writers) {
      Pipeline rebuilt =
          cluster.simulation.await(
              cluster.allocatePipeline(writer.getHandle(), 0, 10, List.of(failed)));
      assertThat(cluster.getMembers(rebuilt)).doesNotContain(failed);
      assertThat(writer.getPipeline().getMembersList())
          .containsSubsequence(rebuilt.getMembers(0), rebuilt.getMembers(1));
      replacements.add(rebuilt.getMembers(2));
    }
    assertThat(replacements.stream().map(cluster::getNode).distinct()).hasSize(11);
    assertThat(cluster.getEventCount(LeaderEvent.NODE_PROBED)).isEqualTo(1);
    for (int index = 0; index < 30; index++) {
      assertThat(cluster.getMembers(cluster.createFile("/other-" + index).getPipeline()))
          .doesNotContain(failed);
    }
  }

  @Test
  void keepsReachableSuspectAndReordersChainWithoutSpareNodes() {
    LeaderFixture cluster = new LeaderFixture(3);
    OpenWriterResponse writer = cluster.writeOpenFile("/file", 10, 10, 10);
    Set<List<ReplicaLocation>> orders = new HashSet<>();
    for (int attempt = 0; attempt < 60; attempt++) {
      orders.add(
          cluster
              .simulation
              .await(
                  cluster.allocatePipeline(writer.getHandle(), 0, 10, cluster.nodes.subList(0, 1)))
              .getMembersList());
    }
    assertThat(orders)
        .hasSize(6)
        .allSatisfy(
            order -> assertThat(order).hasSameElementsAs(writer.getPipeline().getMembersList()));
  }

  @Test
  void fallsBackOnOldestSuspects() {
    LeaderFixture cluster = new LeaderFixture(5);
    Pipeline pipeline =
        cluster.simulation.await(
            cluster.allocatePipeline(cluster.createFile("/file").getHandle(), 0, 0, cluster.nodes));
    assertThat(cluster.getMembers(pipeline)).hasSameElementsAs(cluster.nodes.subList(0, 3));
  }

  @Test
  void shortageErrorNamesUnavailableNode() {
    LeaderFixture cluster = new LeaderFixture(3);
    cluster.nodes.get(1).process.crash();
    cluster.runForSeconds(3);
    ChainFsException error = failAllocation(cluster, cluster.createFile("/file"), 0);
    assertThat(error.getCode()).isEqualTo(ErrorCode.INSUFFICIENT_NODES);
    assertThat(error).hasMessageContainingAll("2 of 3", cluster.nodes.get(1).address);
  }

  @Test
  void fullClusterReportsNoSpaceUntilFilesAreDeleted() {
    LeaderFixture cluster = new LeaderFixture(0);
    cluster.addNodes(3, node -> node.capacityBytes = 3 * LeaderFixture.BLOCK_SIZE / 2);
    cluster.writeClosedFile("/large");
    cluster.runForSeconds(2);
    assertThat(failAllocation(cluster, cluster.createFile("/refused"), 0).getCode())
        .isEqualTo(ErrorCode.NO_SPACE);

    cluster.deleteFile("/large");
    cluster.runForSeconds(2);
    assertThat(cluster.createFile("/accepted").hasPipeline()).isTrue();
  }

  @Test
  void refusesRebuildWithoutReachableSource() {
    LeaderFixture cluster = new LeaderFixture(6);
    OpenWriterResponse writer = cluster.writeOpenFile("/file", 10, 10, 10);
    cluster.getMembers(writer.getPipeline()).forEach(node -> node.process.crash());
    cluster.runForSeconds(3);
    assertThat(failAllocation(cluster, writer, 10).getCode())
        .isEqualTo(ErrorCode.BLOCK_UNAVAILABLE);
  }

  private static List<OpenWriterResponse> openLogs(LeaderFixture cluster, int logCount) {
    return IntStream.range(0, logCount)
        .mapToObj(index -> cluster.writeOpenFile("/" + index, 10, 10, 10))
        .toList();
  }

  private static List<FakeStorageNode> replaceMembers(
      LeaderFixture cluster, OpenWriterResponse writer, List<FakeStorageNode> suspects) {
    AllocatePipelineRequest.Builder request =
        createRequest(writer)
            .setAckedLength(10)
            .addAllSpareStorageIds(Spares.listStorageIds(writer.getPipeline()));
    suspects.forEach(suspect -> request.addSuspectStorageIds(suspect.storageId));
    return cluster.getMembers(cluster.simulation.await(cluster.allocatePipeline(request)));
  }

  private static AllocatePipelineRequest.Builder createRequest(OpenWriterResponse writer) {
    return AllocatePipelineRequest.newBuilder().setHandle(writer.getHandle());
  }

  private static ChainFsException failAllocation(
      LeaderFixture cluster, OpenWriterResponse writer, long ackedLength) {
    return cluster.simulation.awaitFailure(
        cluster.allocatePipeline(writer.getHandle(), 0, ackedLength, List.of()));
  }

  private static List<List<FakeStorageNode>> placeChains(LeaderFixture cluster, int chainCount) {
    return cluster.createFiles(chainCount).stream()
        .map(writer -> cluster.getMembers(writer.getPipeline()))
        .toList();
  }
}
