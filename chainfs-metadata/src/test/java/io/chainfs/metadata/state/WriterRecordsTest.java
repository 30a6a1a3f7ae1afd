package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.WriterClaim;
import io.chainfs.protocol.message.WriterHandle;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriterRecordsTest {
  private static final String PATH = "/file";
  private static final WriterClaim RESUME = createResumeClaim("first", 100);

  private StateFixture fixture = new StateFixture();

  static List<Command.Builder> listInterventions() {
    return List.of(
        Commands.startRecovery(PATH, 0),
        Commands.appendFile(PATH),
        createAppend(createClaim("second")),
        createAppend(createClaim("")),
        Commands.createFile(PATH, true),
        Commands.truncateFile(PATH, 99),
        Commands.concatFiles(PATH, "/other"));
  }

  @ParameterizedTest
  @MethodSource("listInterventions")
  void refusesResumeOfClosedFileAfterIntervention(Command.Builder intervention) {
    fixture.createClosedFile("/other", 1);
    fixture.applyCommand(Commands.sealAndClose(createFile("first"), 100));
    fixture.applyCommand(intervention);
    assertResumeRefused(RESUME);
  }

  @Test
  void resumesAfterItsOwnRecoveryWithSeveralAttempts() {
    OpenWriterResponse writer = createFile("first");
    fixture.assertRefused(createAppend(RESUME), LEASE_HELD);
    OpenFile first = fixture.applyCommand(createRecovery(RESUME)).getOpenFile();
    OpenFile second =
        fixture
            .applyCommand(createRecovery(getHandle(first), first.getRecoveryStamp()))
            .getOpenFile();
    finishRecovery(second, writer);
    fixture.applyCommand(
        Commands.sealAndClose(fixture.applyCommand(createAppend(RESUME)).getWriter(), 5));
    fixture.reloadState();
    fixture.applyCommand(createAppend(RESUME));
  }

  @Test
  void refusesResumeWhoseRecoveryAnotherCallerHasJoined() {
    OpenWriterResponse writer = createFile("first");
    OpenFile recovery = fixture.applyCommand(createRecovery(RESUME)).getOpenFile();
    fixture.applyCommand(Commands.startRecovery(PATH, 0));
    finishRecovery(recovery, writer);
    assertResumeRefused(RESUME);
  }

  @Test
  void refusesResumeAfterLeaseExpiry() {
    OpenWriterResponse writer = createFile("first");
    finishRecovery(
        fixture.applyCommand(createRecovery(writer.getHandle(), 0)).getOpenFile(), writer);
    assertResumeRefused(RESUME);
  }

  @Test
  void identifiesWriterWithoutIdByOffsetAboveItsStart() {
    fixture.applyCommand(Commands.sealAndClose(createFile(""), 100));
    OpenWriterResponse successor = fixture.applyCommand(createAppend(createClaim(""))).getWriter();
    assertResumeRefused(createResumeClaim("", 100));
    assertResumeRefused(createResumeClaim("first", 101));
    fixture.applyCommand(Commands.sealAndClose(successor, 1));
    fixture.applyCommand(createAppend(createResumeClaim("", 101)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", ""})
  void writerOfLevelTwoResumesAfterFinalization(String writerId) {
    fixture = new StateFixture(2);
    WriterClaim claim = createResumeClaim(writerId, 100);
    OpenWriterResponse writer = createFile(writerId);
    finishRecovery(fixture.applyCommand(createRecovery(claim)).getOpenFile(), writer);
    fixture.applyCommand(
        Commands.sealAndClose(fixture.applyCommand(createAppend(claim)).getWriter(), 5));
    fixture.applyCommand(Commands.truncateFile(PATH, 100));
    assertThat(fixture.loadTable(Table.DIRECTORY_ENTRIES)).isNotEmpty().noneMatch(Inode::hasWriter);

    fixture.formatVersion = 3;
    fixture.applyCommand(createAppend(claim));
    assertResumeRefused(createResumeClaim("second", 100));
  }

  private void assertResumeRefused(WriterClaim claim) {
    fixture.assertRefused(createAppend(claim), LEASE_LOST);
    fixture.assertRefused(createRecovery(claim), LEASE_LOST);
  }

  private OpenWriterResponse createFile(String writerId) {
    Command.Builder command = Commands.createFile(PATH);
    command.getCreateBuilder().getRequestBuilder().setClaim(createClaim(writerId));
    OpenWriterResponse writer = fixture.applyCommand(command).getWriter();
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), 100));
    return writer;
  }

  private void finishRecovery(OpenFile recovery, OpenWriterResponse writer) {
    fixture.applyCommand(
        Commands.finishRecovery(
            recovery, Commands.createRecoveredBlock(writer.getPipeline(), 100)));
  }

  private static WriterHandle getHandle(OpenFile file) {
    return WriterHandle.newBuilder()
        .setFileId(file.getFileId())
        .setLeaseEpoch(file.getLeaseEpoch())
        .build();
  }

  private static WriterClaim createClaim(String writerId) {
    return WriterClaim.newBuilder().setWriterId(writerId).build();
  }

  private static WriterClaim createResumeClaim(String writerId, long offset) {
    return createClaim(writerId).toBuilder().setResumeOffset(offset).build();
  }

  private static Command.Builder createAppend(WriterClaim claim) {
    Command.Builder command = Commands.appendFile(PATH);
    command.getAppendBuilder().setClaim(claim);
    return command;
  }

  private static Command.Builder createRecovery(WriterClaim claim) {
    return Command.newBuilder()
        .setStartRecovery(StartRecoveryCommand.newBuilder().setPath(PATH).setClaim(claim));
  }

  private static Command.Builder createRecovery(WriterHandle handle, long supersededStamp) {
    return Command.newBuilder()
        .setStartRecovery(
            StartRecoveryCommand.newBuilder()
                .setHandle(handle)
                .setSupersededStamp(supersededStamp));
  }
}
