package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.WriterHandle;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WriterRecordsTest {
  private static final String PATH = "/file";
  private static final String WRITER_ID = "first";

  private StateFixture fixture = new StateFixture();

  static List<Command.Builder> listInterventions() {
    return List.of(
        Commands.startRecovery(PATH, 0),
        Commands.appendFile(PATH),
        createAppend("second"),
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
    assertResumeRefused(WRITER_ID);
  }

  @Test
  void resumesAfterItsOwnRecoveryWithSeveralAttempts() {
    OpenWriterResponse writer = createFile("first");
    fixture.assertRefused(createResume(WRITER_ID), LEASE_HELD);
    OpenFile first = fixture.applyCommand(createRecovery(WRITER_ID)).getOpenFile();
    OpenFile second =
        fixture
            .applyCommand(createRecovery(getHandle(first), first.getRecoveryStamp()))
            .getOpenFile();
    finishRecovery(second, writer);
    fixture.applyCommand(
        Commands.sealAndClose(fixture.applyCommand(createResume(WRITER_ID)).getWriter(), 5));
    fixture.reloadState();
    fixture.applyCommand(createResume(WRITER_ID));
  }

  @Test
  void refusesResumeWhoseRecoveryAnotherCallerHasJoined() {
    OpenWriterResponse writer = createFile("first");
    OpenFile recovery = fixture.applyCommand(createRecovery(WRITER_ID)).getOpenFile();
    fixture.applyCommand(Commands.startRecovery(PATH, 0));
    finishRecovery(recovery, writer);
    assertResumeRefused(WRITER_ID);
  }

  @Test
  void refusesResumeAfterLeaseExpiry() {
    OpenWriterResponse writer = createFile("first");
    finishRecovery(
        fixture.applyCommand(createRecovery(writer.getHandle(), 0)).getOpenFile(), writer);
    assertResumeRefused(WRITER_ID);
  }

  @Test
  void refusesResumeWithoutWriterId() {
    fixture.applyCommand(Commands.sealAndClose(createFile(""), 100));
    fixture.assertRefused(createResume(""), LEASE_LOST);
    assertResumeRefused(WRITER_ID);
  }

  @Test
  void writerOfLevelTwoCannotResumeAfterFinalization() {
    fixture = new StateFixture(2);
    fixture.applyCommand(Commands.sealAndClose(createFile(WRITER_ID), 100));
    fixture.applyCommand(createAppend(WRITER_ID));
    assertThat(fixture.loadTable(Table.DIRECTORY_ENTRIES))
        .extracting(Inode::getWriterId)
        .containsOnly("");

    fixture.formatVersion = 3;
    fixture.applyCommand(Commands.createDirectories("/finalized"));
    assertResumeRefused(WRITER_ID);
  }

  @ParameterizedTest
  @CsvSource({"6, 0, false", "6, 5, true", "5, 0, true"})
  void abandonedResumeLeavesACompleteFileComplete(
      int formatVersion, long addedLength, boolean expectedSuspension) throws ChainFsException {
    fixture = new StateFixture(formatVersion);
    fixture.applyCommand(Commands.sealAndClose(createFile(WRITER_ID), 100));

    resumeAndSuspend(addedLength);
    assertThat(isSuspended()).isEqualTo(expectedSuspension);
    resumeAndSuspend(0);
    assertThat(isSuspended()).isEqualTo(expectedSuspension);
  }

  private void resumeAndSuspend(long addedLength) {
    OpenWriterResponse writer =
        fixture.applyCommand(createResume(WRITER_ID).setLeaseTimeoutMillis(60_000)).getWriter();
    Command.Builder close =
        addedLength == 0
            ? Commands.closeFile(writer.getHandle(), writer.getFile().getSealedLength())
            : Commands.sealAndClose(writer, addedLength);
    close.getCommitBuilder().setSuspend(true);
    fixture.applyCommand(close);
  }

  private boolean isSuspended() throws ChainFsException {
    return fixture.state.getReader().getStatus(StateFixture.ADMIN, PATH).getSuspended();
  }

  private void assertResumeRefused(String writerId) {
    fixture.assertRefused(createResume(writerId), LEASE_LOST);
    fixture.assertRefused(createRecovery(writerId), LEASE_LOST);
  }

  private OpenWriterResponse createFile(String writerId) {
    Command.Builder command = Commands.createFile(PATH);
    command.getCreateBuilder().getRequestBuilder().setWriterId(writerId);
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

  private static Command.Builder createAppend(String writerId) {
    Command.Builder command = Commands.appendFile(PATH);
    command.getAppendBuilder().setWriterId(writerId);
    return command;
  }

  private static Command.Builder createResume(String writerId) {
    return Command.newBuilder().setResume(createAppend(writerId).getAppend());
  }

  private static Command.Builder createRecovery(String writerId) {
    return Command.newBuilder()
        .setStartRecovery(
            StartRecoveryCommand.newBuilder().setPath(PATH).setResumingWriterId(writerId));
  }

  private static Command.Builder createRecovery(WriterHandle handle, long supersededStamp) {
    return Command.newBuilder()
        .setStartRecovery(
            StartRecoveryCommand.newBuilder()
                .setHandle(handle)
                .setSupersededStamp(supersededStamp));
  }
}
