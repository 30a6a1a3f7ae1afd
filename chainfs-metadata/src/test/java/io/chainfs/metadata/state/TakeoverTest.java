package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static io.chainfs.protocol.message.ErrorCode.PRECONDITION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.message.OpenWriterResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands with {@code max_stamp}, and the writer's origin that they compare it with. */
class TakeoverTest {
  private static final String PATH = "/log";

  private final StateFixture fixture = new StateFixture();

  @BeforeEach
  void createLog() {
    fixture.createClosedFile(PATH, 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "staged append", "staged replacement"})
  void onlyAnEarlierLeaseIsFenced(String writer) {
    Command.Builder staleRecovery = recoverUpToLastStamp();
    fixture.applyCommand(
        switch (writer) {
          case "append" -> Commands.appendFile(PATH);
          case "staged append" -> appendStaged();
          default ->
              Command.newBuilder().setCreateStaged(Commands.createFile(PATH, true).getCreate());
        });

    fixture.assertRefused(staleRecovery, PRECONDITION_FAILED);
    fixture.applyCommand(recoverUpToLastStamp());
    assertThat(fixture.state.getOpenFiles()).isEmpty();
  }

  @Test
  void laterWriterBetweenTwoConnectionsKeepsItsRightToResume() {
    Command.Builder staleRecovery = recoverUpToLastStamp();
    Command.Builder staleAppend = appendAs("stale");
    staleAppend.getAppendBuilder().setMaxStamp(fixture.state.getSummary().getLastStamp());
    fixture.applyCommand(
        Commands.sealAndClose(fixture.applyCommand(appendAs("later")).getWriter(), 3));

    fixture.assertRefused(staleRecovery, PRECONDITION_FAILED);
    fixture.assertRefused(staleAppend, PRECONDITION_FAILED);

    OpenWriterResponse resumed = fixture.applyCommand(resumeAs("later")).getWriter();
    assertThat(resumed.getWriterStartOffset()).isEqualTo(5);
    assertThat(resumed.getFile().getSealedLength()).isEqualTo(8);
  }

  @Test
  void nextWriterOwnsNoEarlierByte() {
    fixture.applyCommand(
        Commands.sealAndClose(fixture.applyCommand(appendAs("first")).getWriter(), 3));
    fixture.applyCommand(Commands.startRecovery(PATH, 0));

    fixture.assertRefused(resumeAs("first"), LEASE_LOST);
    assertThat(fixture.applyCommand(appendAs("first")).getWriter().getWriterStartOffset())
        .isEqualTo(8);
  }

  @Test
  void resumeDoesNotFenceAStagedAppend() {
    fixture.applyCommand(
        Commands.sealAndClose(fixture.applyCommand(appendAs("writer")).getWriter(), 3));
    fixture.applyCommand(appendStaged());
    Command.Builder recovery = Commands.startRecovery(PATH, 0);
    recovery.getStartRecoveryBuilder().setResumingWriterId("writer");

    fixture.applyCommand(recovery);

    fixture.assertRefused(resumeAs("writer"), LEASE_HELD);
  }

  private Command.Builder recoverUpToLastStamp() {
    Command.Builder command = Commands.startRecovery(PATH, 0);
    command.getStartRecoveryBuilder().setMaxStamp(fixture.state.getSummary().getLastStamp());
    return command;
  }

  private static Command.Builder appendAs(String writerId) {
    Command.Builder command = Commands.appendFile(PATH);
    command.getAppendBuilder().setWriterId(writerId);
    return command;
  }

  private static Command.Builder resumeAs(String writerId) {
    return Command.newBuilder().setResume(appendAs(writerId).getAppend());
  }

  private static Command.Builder appendStaged() {
    return Command.newBuilder().setAppendStaged(Commands.appendFile(PATH).getAppend());
  }
}
