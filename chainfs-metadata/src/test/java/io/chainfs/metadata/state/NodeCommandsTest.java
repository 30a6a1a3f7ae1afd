package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.NOT_REGISTERED;
import static io.chainfs.protocol.message.ErrorCode.STALE_HISTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.FinishVerificationCommand;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.NodeSequence;
import io.chainfs.metadata.message.RecordSequencesCommand;
import io.chainfs.metadata.message.RemoveNodeCommand;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.ReplicaSeal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeCommandsTest {
  private static final long SEQUENCE = StateFixture.INITIAL_SEQUENCE;

  private StateFixture fixture = new StateFixture();

  @Test
  void registrationClassifiesEachOpenReplica() {
    ReplicaReport pending = reportHead(fixture.createFile("/pending").getPipeline(), 0);
    ReplicaReport committed =
        reportHead(fixture.createCommittedFile("/committed", 10).getPipeline(), 20);
    ReplicaReport truncated =
        reportHead(fixture.createCommittedFile("/truncated", 10).getPipeline(), 9);
    ReplicaReport stale =
        reportHead(fixture.createCommittedFile("/stale", 10).getPipeline(), 10).toBuilder()
            .setStamp(1)
            .build();
    ReplicaReport sealed = reportHead(fixture.createClosedFile("/sealed", 10), 12);
    ReplicaReport deleted = reportHead(fixture.createFile("/deleted").getPipeline(), 0);
    fixture.applyCommand(Commands.deletePath("/deleted", false));

    RegisterNodeResponse response =
        registerHead(2, SEQUENCE, pending, committed, truncated, stale, sealed, deleted);
    assertThat(response.getObsoleteReplicaIdsList()).containsExactly(deleted.getReplicaId());
    assertThat(response.getInvalidReplicaIdsList())
        .containsExactly(truncated.getReplicaId(), stale.getReplicaId());
    assertThat(response.getSealsList())
        .containsExactly(
            ReplicaSeal.newBuilder().setReplicaId(sealed.getReplicaId()).setLength(10).build());
  }

  @Test
  void oldDiskLosesEvenUnreportedOpenReplicasButKeepsSealedOnes() throws ChainFsException {
    fixture.createCommittedFile("/open", 10);
    fixture.createClosedFile("/closed", 10);
    recordSequence(1, SEQUENCE + 1);
    fixture.reloadState();

    assertThat(registerHead(2, SEQUENCE).getMinimumSequence()).isGreaterThan(SEQUENCE + (1L << 32));
    assertThat(fixture.locateBlocks("/open").getBlocks(0).getReplicasList())
        .extracting(ReplicaLocation::getStorageId)
        .containsExactly(2L, 3L);
    assertThat(fixture.locateBlocks("/closed").getBlocks(0).getReplicasList())
        .extracting(ReplicaLocation::getStorageId)
        .containsExactly(2L, 3L, 1L);
    finishVerification(1);
    assertThat(fixture.state.getNode(1).getUnverified()).isTrue();
    finishVerification(2);
    assertThat(fixture.state.getNode(1).getUnverified()).isFalse();
  }

  @Test
  void openReplicaCountsAgainOnlyWithTheJournalThatWasRecorded() throws ChainFsException {
    ReplicaReport report = reportHead(fixture.createCommittedFile("/file", 10).getPipeline(), 10);
    recordSequence(1, SEQUENCE + 5);
    long raisedSequence = registerHead(2, SEQUENCE).getMinimumSequence();
    recordSequence(2, raisedSequence);

    assertThat(registerHead(3, raisedSequence, report).getInvalidReplicaIdsList()).hasSize(1);
    assertThat(registerHead(4, SEQUENCE + 4, report).getInvalidReplicaIdsList()).hasSize(1);
    assertThat(registerHead(5, SEQUENCE + 5, report).getInvalidReplicaIdsList()).isEmpty();
    assertThat(fixture.locateBlocks("/file").getBlocks(0).getReplicasList()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void fromLevel5AJournalCountsAgainAfterAnUndetectedOlderImageHasRun(int level) {
    fixture = new StateFixture(level);
    Pipeline pipeline = fixture.createCommittedFile("/file", 10).getPipeline();
    ReplicaReport report = reportHead(pipeline, 10);
    recordSequence(2, registerHead(2, SEQUENCE + 2).getMinimumSequence());
    fixture.applyCommand(Commands.invalidateReplica(pipeline.getMembers(0)));

    assertThat(registerHead(3, SEQUENCE + 1, report).getInvalidReplicaIdsList()).hasSize(1);
    assertThat(registerHead(4, SEQUENCE + 5, report).getInvalidReplicaIdsList()).hasSize(5 - level);
  }

  @Test
  void journalFromBeforeARestartDoesNotCountOnceALaterPipelineIsCommitted() {
    OpenWriterResponse writer = fixture.createCommittedFile("/file", 10);
    long raisedSequence =
        registerHead(2, SEQUENCE, reportHead(writer.getPipeline(), 10)).getMinimumSequence();
    Pipeline rebuilt =
        fixture
            .applyCommand(Commands.allocatePipeline(writer.getHandle(), 0, 10, List.of(1L, 2L, 3L)))
            .getPipeline();
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 0, rebuilt, 10));
    recordSequence(2, raisedSequence + 5);

    assertThat(
            registerHead(3, raisedSequence + 4, reportHead(rebuilt, 10)).getInvalidReplicaIdsList())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void fromLevel3AnUnavailableReplicaDoesNotReturnWithAnOlderJournal(int level) {
    fixture = new StateFixture(level);
    Pipeline pipeline = fixture.createCommittedFile("/file", 10).getPipeline();
    fixture.applyCommand(Commands.invalidateReplica(pipeline.getMembers(0)));
    recordSequence(1, SEQUENCE + 5);

    assertThat(registerHead(2, SEQUENCE, reportHead(pipeline, 10)).getInvalidReplicaIdsList())
        .hasSize(level - 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void fromLevel3AReturningMemberDisplacesItsNodesPendingReplica(int level) {
    fixture = new StateFixture(level);
    OpenWriterResponse writer = fixture.createCommittedFile("/file", 10);
    fixture.applyCommand(Commands.invalidateReplica(writer.getPipeline().getMembers(0)));
    fixture.applyCommand(Commands.allocatePipeline(writer.getHandle(), 0, 10, List.of(2L, 3L, 1L)));

    assertThat(
            registerHead(2, SEQUENCE, reportHead(writer.getPipeline(), 10))
                .getInvalidReplicaIdsList())
        .hasSize(3 - level);
  }

  @Test
  void openReplicaDoesNotReturnToANewerPipeline() throws ChainFsException {
    OpenWriterResponse writer = fixture.createCommittedFile("/file", 10);
    registerHead(2, 0);
    Pipeline rebuilt =
        fixture
            .applyCommand(Commands.allocatePipeline(writer.getHandle(), 0, 10, List.of(2L, 3L, 4L)))
            .getPipeline();
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 0, rebuilt, 10));

    registerHead(3, SEQUENCE, reportHead(writer.getPipeline(), 10));

    assertThat(fixture.locateBlocks("/file").getBlocks(0).getReplicasList())
        .extracting(ReplicaLocation::getStorageId)
        .containsExactly(2L, 3L, 4L);
  }

  @Test
  void lostJournalCountsAsAnOldDisk() {
    ReplicaReport report = reportHead(fixture.createCommittedFile("/file", 10).getPipeline(), 10);
    Command.Builder command = Commands.registerNode(1, 2, SEQUENCE, report);
    command.getRegisterNodeBuilder().setJournalLost(true);
    assertThat(fixture.applyCommand(command).getRegistration().getInvalidReplicaIdsList())
        .containsExactly(report.getReplicaId());
  }

  @Test
  void crashBeforeTheResponseIsAppliedIsNotARollback() {
    long minimumSequence = registerHead(2, SEQUENCE).getMinimumSequence();
    assertThat(registerHead(3, SEQUENCE).getMinimumSequence()).isGreaterThan(minimumSequence);
    assertThat(fixture.state.getNode(1).getUnverified()).isFalse();
  }

  @Test
  void firstDeliveryFromADeadProcessIsNotARollback() {
    ReplicaReport report = reportHead(fixture.createCommittedFile("/file", 10).getPipeline(), 10);
    Command.Builder delayed = Commands.registerNode(1, 2, SEQUENCE, report);
    delayed.getRegisterNodeBuilder().setExpectedBootId(1);
    recordSequence(3, registerHead(3, SEQUENCE, report).getMinimumSequence());

    assertThat(fixture.applyCommand(delayed).getRegistration().getRecordedBootId()).isEqualTo(3);
    assertThat(fixture.state.getNode(1).getBootId()).isEqualTo(3);
    assertThat(fixture.state.getNode(1).getUnverified()).isFalse();
  }

  @Test
  void delayedRegistrationsChangeNothing() {
    OpenWriterResponse writer = fixture.createCommittedFile("/file", 10);
    ReplicaReport report = reportHead(writer.getPipeline(), 10);
    RegisterNodeResponse response = registerHead(2, SEQUENCE, report);
    recordSequence(2, response.getMinimumSequence());
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), 50));

    assertThat(registerHead(2, SEQUENCE, report)).isEqualTo(response);
    fixture.assertRefused(Commands.registerNode(1, 1, SEQUENCE), NOT_REGISTERED);
  }

  @Test
  void replicaFromANewerHistoryIsNotCalledObsolete() {
    fixture.assertRefused(
        Commands.registerNode(1, 2, SEQUENCE, ReplicaReport.newBuilder().setReplicaId(1).build()),
        STALE_HISTORY);
  }

  @Test
  void newStorageIdAtAKnownAddressReplacesTheOldOneUntilItReturns() {
    Command.Builder command = Commands.registerNode(-7, 1, 0);
    command.getRegisterNodeBuilder().setAddress(fixture.state.getNode(1).getAddress());
    fixture.applyCommand(command);
    assertThat(fixture.state.getNodes())
        .filteredOn(NodeRecord::getReplaced)
        .extracting(NodeRecord::getStorageId)
        .containsExactly(1L);
    registerHead(2, SEQUENCE);
    fixture.reloadState();
    assertThat(fixture.state.getNodes())
        .filteredOn(NodeRecord::getReplaced)
        .extracting(NodeRecord::getStorageId)
        .containsExactly(-7L);
  }

  @Test
  void nodeIsRemovedOnlyWithoutReplicasAndDeletions() {
    Command.Builder remove =
        Command.newBuilder().setRemoveNode(RemoveNodeCommand.newBuilder().setStorageId(1));
    fixture.createClosedFile("/file", 1);
    fixture.assertRefused(remove, INVALID_ARGUMENT);
    fixture.applyCommand(Commands.deletePath("/file", false));
    fixture.assertRefused(remove, INVALID_ARGUMENT);
    fixture.applyCommand(Commands.acknowledgeDeletions(1, 1));
    fixture.applyCommand(remove);
    assertThat(fixture.state.getNode(1)).isNull();
  }

  private RegisterNodeResponse registerHead(long bootId, long sequence, ReplicaReport... reports) {
    return fixture
        .applyCommand(Commands.registerNode(1, bootId, sequence, reports))
        .getRegistration();
  }

  private void recordSequence(long bootId, long sequence) {
    fixture.applyCommand(
        Command.newBuilder()
            .setRecordSequences(
                RecordSequencesCommand.newBuilder()
                    .addSequences(
                        NodeSequence.newBuilder()
                            .setStorageId(1)
                            .setBootId(bootId)
                            .setDurableSequence(sequence))));
  }

  private void finishVerification(long bootId) {
    fixture.applyCommand(
        Command.newBuilder()
            .setFinishVerification(
                FinishVerificationCommand.newBuilder().setStorageId(1).setBootId(bootId)));
  }

  private static ReplicaReport reportHead(Pipeline pipeline, long length) {
    return ReplicaReport.newBuilder()
        .setReplicaId(pipeline.getMembers(0).getReplicaId())
        .setBlockId(pipeline.getBlockId())
        .setStamp(pipeline.getStamp())
        .setLength(length)
        .build();
  }
}
