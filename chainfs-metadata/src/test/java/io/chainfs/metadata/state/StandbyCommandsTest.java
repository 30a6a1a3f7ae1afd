package io.chainfs.metadata.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.SetStandbyCommand;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyCommandsTest {
  private static final long LENGTH = 10;
  private static final long STANDBY_NODE = 4;
  private static final List<Long> PROMOTED_CHAIN = List.of(1L, 2L, STANDBY_NODE);

  private final StateFixture fixture = new StateFixture();
  private final OpenWriterResponse writer = fixture.createCommittedFile("/log", LENGTH);
  private final long standbyId = setStandby(STANDBY_NODE).getStandby().getReplicaId();
  private final long tailId = writer.getPipeline().getMembers(2).getReplicaId();

  @Test
  void standbyIsIndexedButNotLocated() throws ChainFsException {
    assertThat(fixture.state.findBlockOfReplica(STANDBY_NODE, standbyId)).isEqualTo(getBlock());
    assertThat(fixture.locateBlocks("/log").getBlocks(0).getReplicasList())
        .extracting(ReplicaLocation::getStorageId)
        .containsExactlyElementsOf(Commands.FIRST_CHAIN);
  }

  @Test
  void replacedStandbyIsDeleted() {
    assertThat(setStandby(5).getStandby().getStorageId()).isEqualTo(5);
    assertStandbyDeleted();
  }

  @Test
  void outdatedCommandHasNoEffect() {
    BlockRecord expected = getBlock();
    fixture.applyCommand(wrapCommand(createCommand(5).setPreviousReplicaId(0)));
    fixture.applyCommand(wrapCommand(createCommand(5).setStamp(expected.getStamp() - 1)));
    assertThat(getBlock()).isEqualTo(expected);
  }

  @Test
  void nodeOfACommittedOrPendingMemberGetsNoStandby() {
    assertThat(setStandby(1).hasStandby()).isFalse();
    allocatePipeline(List.of(1L, 2L, 5L));
    assertThat(setStandby(5).hasStandby()).isFalse();
  }

  @Test
  void levelFourHasNoStandbys() {
    StateFixture old = new StateFixture(4);
    Pipeline pipeline = old.createCommittedFile("/log", LENGTH).getPipeline();
    old.applyCommand(
        wrapCommand(
            SetStandbyCommand.newBuilder()
                .setBlockId(pipeline.getBlockId())
                .setStamp(pipeline.getStamp())
                .setStorageId(STANDBY_NODE)));
    assertThat(old.state.getReplicaCount(STANDBY_NODE)).isZero();
  }

  @Test
  void promotionKeepsTheIdAndDemotionIssuesANewOne() {
    Pipeline pipeline = allocatePipeline(PROMOTED_CHAIN);
    assertThat(pipeline.getMembers(2).getReplicaId()).isEqualTo(standbyId);
    assertThat(pipeline.getSourcesList())
        .extracting(ReplicaLocation::getReplicaId)
        .doesNotContain(standbyId);
    assertThat(getBlock().hasStandby()).isFalse();

    commitPipeline(pipeline);
    BlockRecord block = getBlock();
    assertThat(Blocks.getValidReplicas(block))
        .extracting(ReplicaRecord::getStorageId)
        .isEqualTo(PROMOTED_CHAIN);
    assertThat(block.getStandby().getStorageId()).isEqualTo(3);
    assertThat(block.getStandby().getReplicaId()).isGreaterThan(standbyId);
    assertThat(block.getDemoted().getReplicaId()).isEqualTo(tailId);
    assertThat(fixture.listDeletions(3)).isEmpty();

    fixture.applyCommand(wrapCommand(createCommand(0).setKeepStandby(true)));
    assertThat(getBlock().getStandby()).isEqualTo(block.getStandby());
    assertThat(fixture.listDeletions(3)).containsExactly(tailId);
  }

  @Test
  void demotedIdNeverReturns() {
    commitPipeline(allocatePipeline(PROMOTED_CHAIN));
    long demotedStandbyId = getBlock().getStandby().getReplicaId();

    assertThat(allocatePipeline(Commands.FIRST_CHAIN).getMembers(2).getReplicaId())
        .isEqualTo(demotedStandbyId);
    assertThat(fixture.listDeletions(3)).containsExactly(tailId);
  }

  @Test
  void restartedNodeWithholdsItsDemotedMember() {
    commitPipeline(allocatePipeline(PROMOTED_CHAIN));
    BlockRecord expected = getBlock();
    ReplicaReport report =
        ReplicaReport.newBuilder()
            .setReplicaId(tailId)
            .setBlockId(expected.getBlockId())
            .setStamp(writer.getPipeline().getStamp())
            .setLength(LENGTH)
            .build();

    assertThat(
            fixture
                .applyCommand(Commands.registerNode(3, 2, StateFixture.INITIAL_SEQUENCE, report))
                .getRegistration()
                .getInvalidReplicaIdsList())
        .containsExactly(tailId);
    fixture.applyCommand(Commands.invalidateReplica(writer.getPipeline().getMembers(2)));
    assertThat(getBlock()).isEqualTo(expected);
  }

  @Test
  void laterAllocationKeepsAPromotedMemberUnlessItHasFailed() {
    allocatePipeline(PROMOTED_CHAIN);
    assertThat(allocatePipeline(List.of(1L, 3L, STANDBY_NODE)).getMembers(2).getReplicaId())
        .isEqualTo(standbyId);
    assertThat(fixture.listDeletions(STANDBY_NODE)).isEmpty();

    Command.Builder command =
        Commands.allocatePipeline(writer.getHandle(), 0, LENGTH, PROMOTED_CHAIN);
    command.getAllocatePipelineBuilder().setDiscardStandby(true);
    assertThat(fixture.applyCommand(command).getPipeline().getMembers(2).getReplicaId())
        .isGreaterThan(standbyId);
    assertThat(fixture.listDeletions(STANDBY_NODE)).containsExactly(standbyId);
  }

  @Test
  void omittedPromotedMemberIsDeleted() {
    allocatePipeline(PROMOTED_CHAIN);
    commitPipeline(allocatePipeline(List.of(1L, 2L, 5L)));
    assertThat(getBlock().hasStandby()).isFalse();
    assertStandbyDeleted();
  }

  @Test
  void rebuildOntoAnotherNodeKeepsTheStandby() {
    commitPipeline(allocatePipeline(List.of(1L, 2L, 5L)));
    assertThat(getBlock().getStandby().getReplicaId()).isEqualTo(standbyId);
    assertThat(fixture.listDeletions(3)).containsExactly(tailId);
  }

  @Test
  void sealDeletesTheStandby() {
    fixture.applyCommand(Commands.sealAndClose(writer, LENGTH));
    assertStandbyDeleted();
  }

  @Test
  void deletionDeletesTheStandby() {
    fixture.applyCommand(Commands.deletePath("/log", false));
    fixture.finishReclaim();
    assertStandbyDeleted();
  }

  @Test
  void leaseRecoveryDeletesTheStandbyAndGetsNoOther() {
    fixture.applyCommand(Commands.startRecovery("/log", 0));
    assertStandbyDeleted();
    assertThat(setStandby(5).hasStandby()).isFalse();
  }

  @Test
  void damagedStandbyIsDeleted() {
    fixture.applyCommand(
        Commands.invalidateReplica(fixture.state.getLocation(getBlock().getStandby())));
    assertStandbyDeleted();
  }

  @Test
  void oldDiskLosesItsStandbyAndItsDemotedMember() {
    commitPipeline(allocatePipeline(PROMOTED_CHAIN));
    long demotedStandbyId = getBlock().getStandby().getReplicaId();
    fixture.applyCommand(Commands.registerNode(3, 2, StateFixture.INITIAL_SEQUENCE - 1));

    assertThat(fixture.listDeletions(3)).containsExactlyInAnyOrder(tailId, demotedStandbyId);
    assertThat(fixture.state.getReplicaCount(3)).isZero();
  }

  @Test
  void restoreQuarantinesTheStandby() {
    fixture.restoreState(1_000_000);
    assertThat(fixture.state.listQuarantine(STANDBY_NODE, 0, 10))
        .extracting(record -> record.getReplica().getReplicaId())
        .containsExactly(standbyId);
    assertThat(fixture.listDeletions(STANDBY_NODE)).isEmpty();
    assertThat(fixture.state.getReplicaCount(STANDBY_NODE)).isZero();
  }

  @Test
  void successorIsIndexedBesideTheStandbyAndKeepsItsIdWhenItTakesOver() {
    ReplicaRecord successor = setSuccessor(5).getSuccessor();
    assertThat(getBlock().getStandby().getReplicaId()).isEqualTo(standbyId);
    assertThat(fixture.state.findBlockOfReplica(5, successor.getReplicaId())).isEqualTo(getBlock());

    assertThat(setStandby(5).getStandby()).isEqualTo(successor);
    assertThat(getBlock().hasSuccessor()).isFalse();
    assertThat(fixture.listDeletions(5)).isEmpty();
    assertStandbyDeleted();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, STANDBY_NODE})
  void successorIsReleasedAndNotReplacedByOneBesideAnotherReplica(long storageId) {
    long successorId = setSuccessor(5).getSuccessor().getReplicaId();

    assertThat(setSuccessor(storageId).hasSuccessor()).isFalse();
    assertThat(fixture.listDeletions(5)).containsExactly(successorId);
    assertThat(getBlock().getStandby().getReplicaId()).isEqualTo(standbyId);
  }

  @Test
  void successorOutlastsAPromotion() {
    ReplicaRecord successor = setSuccessor(5).getSuccessor();
    commitPipeline(allocatePipeline(PROMOTED_CHAIN));

    assertThat(getBlock().getSuccessor()).isEqualTo(successor);
    assertThat(fixture.listDeletions(5)).isEmpty();
    assertThat(setStandby(5).getStandby()).isEqualTo(successor);
    assertThat(fixture.state.getReplicaCount(3)).isZero();
  }

  @Test
  void newMemberOnTheNodeOfTheSuccessorGetsAnotherId() {
    long successorId = setSuccessor(5).getSuccessor().getReplicaId();

    assertThat(allocatePipeline(List.of(1L, 2L, 5L)).getMembers(2).getReplicaId())
        .isGreaterThan(successorId);
    assertThat(fixture.listDeletions(5)).containsExactly(successorId);
  }

  @Test
  void damagedSuccessorIsDeletedAndTheStandbyStays() {
    ReplicaRecord successor = setSuccessor(5).getSuccessor();
    fixture.applyCommand(Commands.invalidateReplica(fixture.state.getLocation(successor)));

    assertThat(fixture.listDeletions(5)).containsExactly(successor.getReplicaId());
    assertThat(getBlock().getStandby().getReplicaId()).isEqualTo(standbyId);
  }

  @Test
  void restoreLeavesNoSuccessor() {
    setSuccessor(5);
    fixture.restoreState(1_000_000);

    assertThat(fixture.state.getReplicaCount(5)).isZero();
  }

  private BlockRecord setSuccessor(long storageId) {
    fixture.applyCommand(wrapCommand(createCommand(storageId).setSuccessor(true)));
    return getBlock();
  }

  private void assertStandbyDeleted() {
    assertThat(fixture.listDeletions(STANDBY_NODE)).containsExactly(standbyId);
    assertThat(fixture.state.getReplicaCount(STANDBY_NODE)).isZero();
  }

  private Pipeline allocatePipeline(List<Long> storageIds) {
    return fixture
        .applyCommand(Commands.allocatePipeline(writer.getHandle(), 0, LENGTH, storageIds))
        .getPipeline();
  }

  private void commitPipeline(Pipeline pipeline) {
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 0, pipeline, LENGTH));
  }

  private BlockRecord setStandby(long storageId) {
    fixture.applyCommand(wrapCommand(createCommand(storageId)));
    return getBlock();
  }

  private SetStandbyCommand.Builder createCommand(long storageId) {
    BlockRecord block = getBlock();
    return SetStandbyCommand.newBuilder()
        .setBlockId(block.getBlockId())
        .setStamp(block.getStamp())
        .setPreviousReplicaId(block.getStandby().getReplicaId())
        .setStorageId(storageId);
  }

  private static Command.Builder wrapCommand(SetStandbyCommand.Builder command) {
    return Command.newBuilder().setSetStandby(command);
  }

  private BlockRecord getBlock() {
    return requireNonNull(fixture.state.getBlock(writer.getPipeline().getBlockId()));
  }
}
