package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.RecordInventoryCommand;
import io.chainfs.metadata.message.ReleaseQuarantineCommand;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.SetDecommissioningCommand;
import io.chainfs.metadata.message.UpdateReplicationCommand;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The block starts with four valid replicas, on the nodes 1 to 4. */
class UpdateReplicationTest {
  private final StateFixture fixture = new StateFixture();
  private final Pipeline pipeline = fixture.createClosedFile("/file", 10);
  private final List<Long> replicaIds;

  UpdateReplicationTest() {
    applyUpdate(createUpdate().addTargetStorageIds(4));
    replicaIds = listReplicaIds();
    applyUpdate(createUpdate().addCompletedReplicaIds(replicaIds.get(3)));
  }

  @Test
  void updateRemovesNothingByDefault() {
    applyUpdate(createUpdate().addAllRetainedReplicaIds(replicaIds.subList(0, 3)));

    assertNothingRemoved(2);
  }

  @Test
  void updateRemovesExactlyTheNamedReplica() {
    applyUpdate(createRemoval(0));

    assertThat(listReplicaIds()).isEqualTo(replicaIds.subList(1, 4));
    assertThat(fixture.listDeletions(1)).containsExactly(replicaIds.get(0));
    assertThat(fixture.state.getRepairBacklog()).isZero();
  }

  @Test
  void conflictingDecisionsLeaveThreeReplicas() {
    applyUpdate(createRemoval(0));
    applyUpdate(createRemoval(3));

    assertThat(listReplicaIds()).isEqualTo(replicaIds.subList(1, 4));
  }

  @Test
  void replicaThatIsBothRetainedAndRemovedStays() {
    applyUpdate(createRemoval(0).addAllRemovedReplicaIds(replicaIds));

    assertThat(listReplicaIds()).isEqualTo(replicaIds.subList(1, 4));
  }

  @Test
  void repeatedRetainedIdCountsOnce() {
    long retainedId = replicaIds.get(1);
    applyUpdate(
        createUpdate()
            .addAllRetainedReplicaIds(List.of(retainedId, retainedId, retainedId))
            .addRemovedReplicaIds(replicaIds.get(0)));

    assertNothingRemoved(1);
  }

  @Test
  void retainedReplicaThatBecameInvalidCancelsTheRemoval() {
    fixture.applyCommand(Commands.invalidateReplica(pipeline.getMembers(1)));
    applyUpdate(createRemoval(0));

    assertNothingRemoved(2);
  }

  @Test
  void retainedReplicaOnADecommissioningNodeCancelsTheRemoval() {
    fixture.applyCommand(
        Command.newBuilder()
            .setSetDecommissioning(
                SetDecommissioningCommand.newBuilder().setStorageId(2).setDecommissioning(true)));
    applyUpdate(createRemoval(0));

    assertNothingRemoved(2);
  }

  @Test
  void retainedReplicasOnOneHostCancelTheRemoval() {
    Command.Builder registration = Commands.registerNode(2, 2, Integer.MAX_VALUE);
    registration.getRegisterNodeBuilder().setHost("storage-3");
    fixture.applyCommand(registration);
    applyUpdate(createRemoval(0));

    assertNothingRemoved(2);
  }

  @Test
  void adoptionInvalidatesNoReplicaAndQueuesTheBlock() {
    applyUpdate(createRemoval(0));
    ReplicaReport.Builder copy =
        ReplicaReport.newBuilder().setBlockId(pipeline.getBlockId()).setSealed(true);
    fixture.applyCommand(
        Command.newBuilder()
            .setRecordInventory(
                RecordInventoryCommand.newBuilder()
                    .setStorageId(1)
                    .setBootId(fixture.state.getNode(1).getBootId())
                    .addUnknownReplicas(copy.setReplicaId(1000).setLength(9))
                    .addUnknownReplicas(copy.setReplicaId(1001).setLength(10))));
    fixture.applyCommand(
        Command.newBuilder()
            .setReleaseQuarantine(
                ReleaseQuarantineCommand.newBuilder()
                    .setStorageId(1)
                    .addAllAdoptedReplicaIds(List.of(1000L, 1001L))));

    assertThat(Blocks.getValidReplicas(getBlock()))
        .map(ReplicaRecord::getReplicaId)
        .hasSize(4)
        .endsWith(1001L);
    assertThat(fixture.state.getRepairBacklog()).isOne();
  }

  private void assertNothingRemoved(int expectedPriority) {
    assertThat(listReplicaIds()).hasSize(4).isEqualTo(replicaIds);
    assertThat(fixture.loadTable(Table.DELETIONS)).isEmpty();
    assertThat(fixture.state.listRepairs(expectedPriority, 0, 10))
        .containsExactly(pipeline.getBlockId());
  }

  private BlockUpdate.Builder createRemoval(int index) {
    long removedId = replicaIds.get(index);
    return createUpdate()
        .addAllRetainedReplicaIds(replicaIds.stream().filter(id -> id != removedId).toList())
        .addRemovedReplicaIds(removedId);
  }

  private BlockUpdate.Builder createUpdate() {
    return BlockUpdate.newBuilder().setBlockId(pipeline.getBlockId());
  }

  private void applyUpdate(BlockUpdate.Builder update) {
    fixture.applyCommand(
        Command.newBuilder()
            .setUpdateReplication(UpdateReplicationCommand.newBuilder().addUpdates(update)));
  }

  private List<Long> listReplicaIds() {
    return getBlock().getReplicasList().stream().map(ReplicaRecord::getReplicaId).toList();
  }

  private BlockRecord getBlock() {
    return fixture.state.getBlock(pipeline.getBlockId());
  }
}
