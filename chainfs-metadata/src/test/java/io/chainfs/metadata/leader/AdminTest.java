package io.chainfs.metadata.leader;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.BadReplica;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.ListNodesResponse;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.ListOpenFilesResponse;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdminTest {
  private static final String MISSING_BLOCKS = "chainfs.leader.missing.blocks";

  private final LeaderFixture cluster = new LeaderFixture(4);

  @Test
  void reportsReplicasOfNodeThatTheNewLeaderHasNotHeard() {
    LeaderFixture small = new LeaderFixture(3);
    var replica = small.writeClosedFile("/file").getMembers(0);
    small.getNode(replica).process.crash();
    small.changeLeader();

    assertThat(
            small
                .call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance())
                .getNodesList())
        .filteredOn(node -> node.getAddress().equals(replica.getAddress()))
        .extracting(node -> node.getLoad().getReplicaCount())
        .containsExactly(1L);
  }

  @Test
  void nodeAtItsOpenReplicaLimitIsNotReportedAsWritable() {
    cluster.nodes.get(0).openReplicaLimitReached = true;
    cluster.runForSeconds(5);
    assertThat(cluster.listNodes(NodeState.NODE_FULL)).containsExactly(cluster.nodes.get(0));
    assertThat(cluster.getSummary().getWritableNodeCount()).isEqualTo(3);
    assertThat(cluster.renderStatusPage("")).contains("Degraded", "storage.cache.size");

    cluster.nodes.get(1).openReplicaLimitReached = true;
    cluster.runForSeconds(5);
    assertThat(cluster.renderStatusPage("")).contains("Critical", "writes are impossible");

    cluster.nodes.forEach(node -> node.openReplicaLimitReached = false);
    cluster.runForSeconds(5);
    assertThat(cluster.renderStatusPage("")).contains("the cluster accepts writes");
  }

  @Test
  void checkFileCountsUnreachableAndCorruptReplicas() {
    Pipeline pipeline = cluster.writeClosedFile("/file");
    CheckFileRequest request = CheckFileRequest.newBuilder().setPath("/file").build();
    assertThat(cluster.call(AdminMethods.CHECK_FILE, request))
        .isEqualTo(CheckFileResponse.newBuilder().setCheckedBlockCount(1).build());

    cluster.nodes.forEach(node -> node.failCopies = true);
    cluster.getNode(pipeline.getMembers(0)).process.crash();
    cluster.getNode(pipeline.getMembers(1)).markDamaged(pipeline.getMembers(1).getReplicaId());
    cluster.runForSeconds(3);
    assertThat(cluster.call(AdminMethods.CHECK_FILE, request).getProblemsList())
        .containsExactly(
            BlockProblem.newBuilder()
                .setBlockId(pipeline.getBlockId())
                .setLiveReplicaCount(1)
                .setCorruptReplicaCount(1)
                .addBadReplicas(
                    BadReplica.newBuilder()
                        .setReplicaId(pipeline.getMembers(1).getReplicaId())
                        .setAddress(pipeline.getMembers(1).getAddress()))
                .build());
  }

  @Test
  void checkOfAllBlocksIsPagedAndNamesThePath() {
    var replica =
        cluster
            .writeClosedFiles(Limits.MAX_PAGE_ENTRIES + 1)
            .get(Limits.MAX_PAGE_ENTRIES)
            .getMembers(0);
    CheckFileRequest.Builder request = CheckFileRequest.newBuilder().setStartBlockId(1);
    CheckFileResponse first = cluster.call(AdminMethods.CHECK_FILE, request.build());
    cluster.getNode(replica).replicas.remove(replica.getReplicaId());
    CheckFileResponse second =
        cluster.call(
            AdminMethods.CHECK_FILE, request.setStartBlockId(first.getNextBlockId()).build());

    assertThat(first.getProblemsList()).isEmpty();
    assertThat(first.getHasMore()).isTrue();
    assertThat(second.getProblemsList())
        .map(BlockProblem::getPath)
        .containsExactly("/" + Limits.MAX_PAGE_ENTRIES);
    assertThat(second.getHasMore()).isFalse();
  }

  @Test
  void maintenancePostponesRepairUntilItEnds() {
    FakeStorageNode node = cluster.getMembers(cluster.writeClosedFile("/file")).get(0);
    cluster.call(
        AdminMethods.SET_MAINTENANCE,
        SetMaintenanceRequest.newBuilder().setNode(node.host).setDurationMillis(120_000).build());
    assertThat(cluster.createFiles(20))
        .noneMatch(writer -> cluster.getMembers(writer.getPipeline()).contains(node));
    node.process.crash();
    cluster.changeLeader();

    cluster.runForSeconds(100);
    assertThat(cluster.listNodes(NodeState.NODE_MAINTENANCE)).containsExactly(node);
    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_REPAIRED)).isZero();

    cluster.runForSeconds(30);
    cluster.assertReplicated("/file", LeaderFixture.BLOCK_SIZE);
  }

  @Test
  void maintenanceOfTheLastHolderOfABlockIsRefused() {
    LeaderFixture large = new LeaderFixture(8);
    List<FakeStorageNode> holders = large.getMembers(large.writeClosedFile("/file"));

    List<CompletableFuture<NodeInfo>> calls =
        holders.stream().map(node -> setMaintenance(large, node, 120_000)).toList();
    large.runForSeconds(1);

    assertThat(calls.subList(0, 2)).allSatisfy(call -> assertThat(call).isCompleted());
    assertThatThrownBy(calls.get(2)::join)
        .hasMessageContaining("last available replica")
        .hasMessageContaining("/file");
    FakeStorageNode other =
        large.nodes.stream().filter(node -> !holders.contains(node)).findFirst().orElseThrow();
    large.simulation.await(setMaintenance(large, other, 120_000));
    large.simulation.await(setMaintenance(large, holders.get(0), 0));
    large.simulation.await(setMaintenance(large, holders.get(2), 120_000));
  }

  @Test
  void countsUnderReplicatedAndMissingBlocksDuringTheRepairDelay() {
    LeaderFixture small = new LeaderFixture(3);
    small.writeClosedFiles(200);
    small.writeOpenFile("/open", 1, 1, 1);

    small.nodes.get(0).process.crash();
    small.runForSeconds(5);
    assertThat(small.getSummary().getUnderReplicatedBlockCount()).isEqualTo(201);
    assertThat(small.getSummary().getMissingBlockCount()).isZero();

    small.nodes.subList(1, 3).forEach(node -> node.process.crash());
    small.runForSeconds(8);
    assertThat(small.getSummary().getUnderReplicatedBlockCount()).isZero();
    assertThat(small.getSummary().getMissingBlockCount()).isEqualTo(201);
  }

  @Test
  void listsOpenFilesInPages() {
    cluster.createFiles(600);
    ListOpenFilesResponse first =
        cluster.call(AdminMethods.LIST_OPEN_FILES, ListOpenFilesRequest.getDefaultInstance());
    long lastFileId = first.getFiles(first.getFilesCount() - 1).getFileId();
    ListOpenFilesResponse second =
        cluster.call(
            AdminMethods.LIST_OPEN_FILES,
            ListOpenFilesRequest.newBuilder().setStartAfterFileId(lastFileId).build());
    assertThat(first.getHasMore()).isTrue();
    assertThat(second.getHasMore()).isFalse();
    assertThat(first.toBuilder().mergeFrom(second).getFilesList())
        .map(OpenFileInfo::getPath)
        .hasSize(600)
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesDecommissionOfUnknownNodeOrBelowThreeHosts() {
    assertThat(
            cluster.callExpectingError(
                AdminMethods.DECOMMISSION_NODE, createDecommission("absent:1", false)))
        .hasMessageContaining("absent:1");
    cluster.call(AdminMethods.DECOMMISSION_NODE, createDecommission("1", false));
    assertThat(
            cluster
                .callExpectingError(AdminMethods.DECOMMISSION_NODE, createDecommission("2", false))
                .getCode())
        .isEqualTo(ErrorCode.INSUFFICIENT_NODES);
    assertThat(
            cluster.call(AdminMethods.DECOMMISSION_NODE, createDecommission("1", true)).getState())
        .isEqualTo(NodeState.NODE_HEALTHY);
  }

  @Test
  void gaugesExistOnlyWhileTheirValuesAreKnown() {
    Pipeline pipeline = cluster.writeOpenFile("/open", 1, 1, 1).getPipeline();
    cluster.getMembers(pipeline).forEach(node -> node.process.crash());
    cluster.runForSeconds(8);
    MeterRegistry formerRegistry = cluster.getLeaderRegistry();
    assertThat(formerRegistry.get(MISSING_BLOCKS).gauge().value()).isOne();

    cluster.changeLeader();

    assertThat(formerRegistry.find(MISSING_BLOCKS).gauge()).isNull();
    MeterRegistry registry = cluster.getLeaderRegistry();
    cluster.simulation.runUntil(() -> registry.find(MISSING_BLOCKS).gauge() != null);
    assertThat(registry.get(MISSING_BLOCKS).gauge().value()).isOne();
  }

  @Test
  void underReplicatedCountEqualsFsckWithTwoNodesDown() {
    LeaderFixture large = new LeaderFixture(6);
    large.writeClosedFiles(300);
    large.nodes.forEach(node -> node.failCopies = true);
    large.nodes.subList(0, 2).forEach(node -> node.process.crash());

    for (long seconds : List.of(8L, LeaderFixture.REPAIR_DELAY.toSeconds())) {
      large.runForSeconds(seconds);
      assertThat(large.getSummary().getUnderReplicatedBlockCount())
          .isPositive()
          .isEqualTo(countProblemBlocks(large, 300));
      assertThat(large.getSummary().getUnderReplicatedCountEstimated()).isFalse();
    }
  }

  @Test
  void countsOpenBlocksOnADeadNodeAsUnderReplicated() {
    LeaderFixture small = new LeaderFixture(3, Map.of("lease.timeout", "1h"));
    small.writeOpenFile("/0", 1, 1, 1);
    small.nodes.get(0).process.crash();

    small.runForSeconds(LeaderFixture.REPAIR_DELAY.toSeconds() + 8);

    assertThat(small.getSummary().getUnderReplicatedBlockCount())
        .isOne()
        .isEqualTo(countProblemBlocks(small, 1));
  }

  @Test
  void decommissioningLeavesNoBlockUnderReplicated() {
    cluster.writeClosedFiles(20);
    cluster.nodes.forEach(node -> node.failCopies = true);

    cluster.call(AdminMethods.DECOMMISSION_NODE, createDecommission("1", false));
    cluster.runForSeconds(5);

    assertThat(cluster.getSummary().getRepairBacklog()).isPositive();
    assertThat(cluster.getSummary().getUnderReplicatedBlockCount()).isZero();
    assertThat(countProblemBlocks(cluster, 20)).isZero();
  }

  @Test
  void blocksOnDecommissioningNodesAreNeverCountedAsMissing() {
    LeaderFixture moving = new LeaderFixture(3);
    moving.writeClosedFiles(2000);
    moving.addNodes(3, node -> node.copyDuration = Duration.ofMinutes(1));
    List.of("1", "2", "3")
        .forEach(
            name -> moving.call(AdminMethods.DECOMMISSION_NODE, createDecommission(name, false)));

    for (int step = 0; step < 40; step++) {
      moving.simulation.runFor(Duration.ofMillis(250));
      assertThat(moving.getSummary().getMissingBlockCount()).isZero();
    }
  }

  @Test
  void extrapolatesTheUnderReplicatedCountOfLargeNodes() {
    LeaderFixture small = new LeaderFixture(3);
    small.writeClosedFiles(4200);
    small.nodes.subList(0, 2).forEach(node -> node.process.crash());

    small.runForSeconds(15);

    assertThat(small.getSummary().getUnderReplicatedCountEstimated()).isTrue();
    assertThat(small.getSummary().getUnderReplicatedBlockCount()).isBetween(3800L, 4600L);
    assertThat(small.renderStatusPage("")).containsPattern("about [0-9,]+ under-replicated blocks");
  }

  /** Checks the files /0, /1 and so on, as {@code fsck} does. */
  private static long countProblemBlocks(LeaderFixture fixture, int fileCount) {
    return IntStream.range(0, fileCount)
        .mapToObj(index -> CheckFileRequest.newBuilder().setPath("/" + index).build())
        .mapToLong(request -> fixture.call(AdminMethods.CHECK_FILE, request).getProblemsCount())
        .sum();
  }

  @Test
  void statusPageShowsRecoveriesAndEscapesAllText() {
    cluster.addNodes(1, node -> node.rack = "\"><i>rack");
    String path = "/<img src=x onerror='alert(1)'>{}&";
    OpenWriterResponse writer = cluster.writeOpenFile(path, 1, 1, 1);
    FakeStorageNode blamed = cluster.getMembers(writer.getPipeline()).get(1);
    Pipeline rebuilt =
        cluster.simulation.await(
            cluster.allocatePipeline(writer.getHandle(), 0, 1, List.of(blamed)));
    assertThat(cluster.getSummary().getPipelineRecoveryCount()).isZero();
    cluster.commitPipeline(writer.getHandle(), 0, rebuilt, 1, 1, 1);
    assertThat(cluster.getSummary().getPipelineRecoveryCount()).isEqualTo(1);
    cluster.getMembers(rebuilt).forEach(node -> node.process.crash());
    cluster.recoverLease(path, 500);

    assertThat(cluster.renderStatusPage(path))
        .contains(
            "/&lt;img src=x onerror=&#39;alert(1)&#39;&gt;{}&amp;",
            "&quot;&gt;&lt;i&gt;rack",
            "reset by &lt;" + blamed.address,
            ">" + blamed.address + "</td>",
            "needs an answer from",
            "3 unreachable")
        .doesNotContain("<img", "<i>", "<script>", "http://", "https://");
  }

  @Test
  void statusPageFindsTheWriterOfAnyOpenFile() {
    cluster.createFiles(600);
    String path = "/a\nb\u202Ec";
    Pipeline pipeline = cluster.writeOpenFile(path, 1, 1, 1).getPipeline();
    cluster.writeClosedFile("/closed");

    assertThat(cluster.renderStatusPage(path))
        .contains(
            ">/a\\x0ab\\u202ec</td>",
            cluster.getMembers(pipeline).stream().map(node -> node.address).collect(joining(", ")));
    assertThat(cluster.renderStatusPage("/closed")).contains("/closed is not an open file");
    assertThat(cluster.renderStatusPage("/absent"))
        .contains("<h2>Writer</h2><p>")
        .doesNotContain("not an open");
  }

  @Test
  void statusPageReportsAPartitionThatLeavesNoChain() {
    for (FakeStorageNode node : cluster.nodes.subList(0, 2)) {
      node.unreachablePeers.addAll(cluster.nodes.subList(2, 4));
      node.downstreamPeers.add(cluster.nodes.get(2));
    }
    cluster.runForSeconds(5);
    assertThat(cluster.renderStatusPage("")).contains("writes are impossible");

    cluster.nodes.get(0).unreachablePeers.clear();
    cluster.runForSeconds(5);
    assertThat(cluster.renderStatusPage("")).doesNotContain("writes are impossible");
  }

  @Test
  void statusPageSaysWhetherRepairWaitsOrRuns() {
    FakeStorageNode node = cluster.getMembers(cluster.writeClosedFile("/file")).get(0);
    assertThat(cluster.renderStatusPage("")).contains("Repair:</strong> idle");

    node.process.crash();
    cluster.runForSeconds(5);
    assertThat(cluster.renderStatusPage("")).containsPattern("waiting 0 min 2\\d s more");

    cluster.nodes.forEach(other -> other.copyDuration = Duration.ofMinutes(1));
    cluster.runForSeconds(25);
    assertThat(cluster.renderStatusPage("")).contains("running (copies: 1, queued blocks: 1).");
  }

  private static DecommissionNodeRequest createDecommission(String node, boolean cancel) {
    return DecommissionNodeRequest.newBuilder().setNode(node).setCancel(cancel).build();
  }

  @Test
  void nodeListIsPaged() {
    LeaderFixture large = new LeaderFixture(Limits.MAX_PAGE_ENTRIES + 1);

    ListNodesResponse first =
        large.call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance());
    ListNodesResponse second =
        large.call(
            AdminMethods.LIST_NODES,
            ListNodesRequest.newBuilder().setStartAfterStorageId(Limits.MAX_PAGE_ENTRIES).build());

    assertThat(first.getNodesList()).hasSize(Limits.MAX_PAGE_ENTRIES);
    assertThat(first.getHasMore()).isTrue();
    assertThat(second.getNodesList()).hasSize(1);
    assertThat(second.getHasMore()).isFalse();
  }

  @Test
  void decommissionAcceptsAHostWithOneNode() {
    LeaderFixture shared = new LeaderFixture(4);
    shared.addNodes(2, node -> node.host = "shared");
    DecommissionNodeRequest.Builder request = DecommissionNodeRequest.newBuilder();

    assertThat(
            shared
                .call(AdminMethods.DECOMMISSION_NODE, request.setNode("storage-2").build())
                .getStorageId())
        .isEqualTo(2);
    assertThat(
            shared.callExpectingError(
                AdminMethods.DECOMMISSION_NODE, request.setNode("shared").build()))
        .hasMessageContaining("has 2 storage nodes");
  }

  private static CompletableFuture<NodeInfo> setMaintenance(
      LeaderFixture fixture, FakeStorageNode node, long durationMillis) {
    return fixture.channel.call(
        AdminMethods.SET_MAINTENANCE,
        SetMaintenanceRequest.newBuilder()
            .setNode(node.host)
            .setDurationMillis(durationMillis)
            .build(),
        LeaderFixture.CALL_TIMEOUT);
  }
}
