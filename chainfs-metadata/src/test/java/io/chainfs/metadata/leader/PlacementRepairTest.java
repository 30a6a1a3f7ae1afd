package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.Pipeline;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repair keeps and restores the host and rack rules, and a replica outside maintenance. */
class PlacementRepairTest {
  private static final int FILE_COUNT = 20;

  private final LeaderFixture cluster = new LeaderFixture(0);

  @Test
  void nodeThatMovesToTheHostOfAnotherHolderIsReportedAndRepaired() {
    cluster.addNodes(4, node -> node.failCopies = true);
    List<FakeStorageNode> holders = cluster.getMembers(cluster.writeClosedFile("/file"));
    holders.get(0).host = holders.get(1).host;
    holders.get(0).restart();
    cluster.runForSeconds(5);
    assertMisplaced("/file", 1);

    cluster.nodes.forEach(node -> node.failCopies = false);
    cluster.runForSeconds(20);

    cluster.assertReplicated("/file", LeaderFixture.BLOCK_SIZE);
    assertThat(cluster.listProblems("/file")).isEmpty();
  }

  @Test
  void openChainInOneRackIsReportedOnceAnotherRackIsAvailable() {
    cluster.addNodes(3, node -> node.rack = "a");
    cluster.writeOpenFile("/log", 100, 100, 100);
    cluster.runForSeconds(5);
    assertThat(cluster.listProblems("/log")).isEmpty();

    cluster.addNodes(1, node -> node.rack = "b");
    cluster.runForSeconds(5);

    assertMisplaced("/log", 1);
    assertThat(cluster.getSummary().getUnderReplicatedBlockCount()).isOne();
  }

  @Test
  void replicaOfABrieflyStoppedRackIsNotRemovedAsExcess() {
    cluster.addNodes(3, node -> node.rack = node.storageId == 3 ? "b" : "a");
    cluster.writeClosedFiles(FILE_COUNT);
    cluster.addNodes(1, node -> node.rack = "a");
    List<FakeStorageNode> restarted = List.of(cluster.nodes.get(0), cluster.nodes.get(2));
    restarted.forEach(node -> node.process.crash());
    cluster.runForSeconds(8);
    for (FakeStorageNode node : restarted) {
      node.start();
      cluster.runForSeconds(3);
    }

    assertFilesSpanRacks();
    assertThat(restarted).allMatch(node -> node.copyRequests.isEmpty());
  }

  @Test
  void blocksInOneRackGetAReplicaInARackThatBecomesAvailable() {
    cluster.addNodes(4, node -> node.rack = "a");
    cluster.writeClosedFiles(FILE_COUNT);
    assertThat(cluster.listProblems("/0")).isEmpty();
    cluster.addNodes(
        1,
        node -> {
          node.rack = "b";
          node.failCopies = true;
        });
    cluster.changeLeader();
    cluster.runForSeconds(6);
    assertMisplaced("/0", FILE_COUNT);

    cluster.nodes.get(4).failCopies = false;
    cluster.runForSeconds(20);

    assertFilesSpanRacks();
    assertThat(cluster.getEventCount(LeaderEvent.REPLICA_REPAIRED)).isEqualTo(FILE_COUNT);
  }

  @Test
  void onlyReplicaOutsideMaintenanceIsNotRemovedAsExcess() {
    cluster.addNodes(6, node -> {});
    List<FakeStorageNode> holders = cluster.getMembers(cluster.writeClosedFile("/file"));
    for (FakeStorageNode node : holders.subList(0, 2)) {
      cluster.call(AdminMethods.SET_MAINTENANCE, LeaderFixture.createMaintenance(node));
      node.process.pause();
    }
    cluster.runForSeconds(8);
    cluster.call(AdminMethods.SET_MAINTENANCE, LeaderFixture.createMaintenance(holders.get(2)));

    holders.subList(0, 2).forEach(node -> node.process.resume());
    cluster.runForSeconds(8);

    assertThat(cluster.getHolders("/file")).hasSize(3).anyMatch(node -> !holders.contains(node));
  }

  @Test
  void maintenanceOfTheLastValidMemberOfAnOpenBlockIsRefused() {
    cluster.addNodes(4, node -> {});
    Pipeline pipeline = cluster.writeOpenFile("/file", 1, 1, 1).getPipeline();
    pipeline
        .getMembersList()
        .subList(0, 2)
        .forEach(member -> cluster.getNode(member).markDamaged(member.getReplicaId()));
    cluster.runForSeconds(3);

    assertThat(
            cluster.callExpectingError(
                AdminMethods.SET_MAINTENANCE,
                LeaderFixture.createMaintenance(cluster.getNode(pipeline.getMembers(2)))))
        .hasMessageContaining("last available replica");
  }

  @Test
  void blockIsCopiedIfItsLastHolderEntersMaintenanceWhileUnreachable() {
    cluster.addNodes(6, node -> {});
    List<FakeStorageNode> holders = cluster.getMembers(cluster.writeClosedFile("/file"));
    for (FakeStorageNode holder : holders.subList(0, 2)) {
      cluster.call(AdminMethods.SET_MAINTENANCE, LeaderFixture.createMaintenance(holder));
    }
    holders.get(2).process.crash();
    cluster.runForSeconds(5);
    cluster.call(AdminMethods.SET_MAINTENANCE, LeaderFixture.createMaintenance(holders.get(2)));
    holders.get(2).start();
    cluster.runForSeconds(10);

    cluster.assertReplicated("/file", LeaderFixture.BLOCK_SIZE);
    assertThat(cluster.getHolders("/file")).anyMatch(node -> !holders.contains(node));
  }

  private void assertMisplaced(String path, int expectedBlockCount) {
    assertThat(cluster.listProblems(path))
        .map(BlockProblem::getMisplacedReplicaCount)
        .containsExactly(1);
    assertThat(cluster.getSummary().getUnderReplicatedBlockCount()).isEqualTo(expectedBlockCount);
  }

  private void assertFilesSpanRacks() {
    cluster.assertFilesReplicated(FILE_COUNT);
    for (int index = 0; index < FILE_COUNT; index++) {
      assertThat(cluster.getHolders("/" + index)).map(node -> node.rack).contains("a", "b");
    }
    assertThat(cluster.getSummary().getRepairBacklog()).isZero();
  }
}
