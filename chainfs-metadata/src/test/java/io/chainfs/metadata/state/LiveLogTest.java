package io.chainfs.metadata.state;

import static io.chainfs.metadata.state.StateFixture.ADMIN;
import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ExpireFilesCommand;
import io.chainfs.metadata.state.event.EventIndex;
import io.chainfs.metadata.state.event.EventReader;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.DiscardRequest;
import io.chainfs.protocol.message.EventType;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.NamespaceEvent;
import io.chainfs.protocol.message.ObjectName;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.WatchRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every way to move, replace, delete or finish a file, against every state of a live writer. */
class LiveLogTest {
  private static final String PATH = "/logs/log";
  private static final String WRITER_ID = "writer";
  private static final Duration LEASE_TIMEOUT = Duration.ofMinutes(1);

  enum Writer {
    ACTIVE,
    SUSPENDED,
    APPENDING_ATOMICALLY
  }

  private final StateFixture fixture = new StateFixture();
  private String cursor = "";

  @ParameterizedTest
  @EnumSource
  void nothingReplacesALiveLog(Writer state) {
    fixture.createClosedFile("/logs/other", 1);
    startWriter(state);
    for (Command.Builder command :
        List.of(
            Commands.createFile(PATH, true),
            Command.newBuilder().setCreateStaged(Commands.createFile(PATH, true).getCreate()),
            Commands.renamePath("/logs/other", PATH, true),
            Commands.concatFiles("/logs/other", PATH),
            Command.newBuilder()
                .setChangeObject(
                    ChangeObjectRequest.newBuilder()
                        .setChange(ChangeObjectRequest.Change.DELETE_OBJECT)
                        .setName(ObjectName.newBuilder().setBucket("/logs").setKey("log"))))) {
      fixture.assertRefused(command, LEASE_HELD);
    }
  }

  @ParameterizedTest
  @EnumSource
  void retentionKeepsALiveLog(Writer state) throws ChainFsException {
    startWriter(state);
    fixture.applyCommand(
        Command.newBuilder()
            .setSetRetention(
                SetRetentionRequest.newBuilder()
                    .setPath("/logs")
                    .setRetention(RetentionRule.newBuilder().setMaxAgeMillis(1000))));
    fixture.timeMillis += 10_000;
    fixture.advanceClock(Duration.ofSeconds(10));
    assertThat(fixture.state.getReader().createRetentionScan().findExpiredFileIds(20_000, 20_000))
        .isEmpty();
    fixture.applyCommand(
        Command.newBuilder()
            .setExpireFiles(ExpireFilesCommand.newBuilder().addFileIds(getStatus().getFileId())));
    assertThat(getStatus().getOpen() || getStatus().getSuspended()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void arrivingLiveLogIsCompleteOnlyAfterItsWritersEnd(Writer state) throws ChainFsException {
    OpenWriterResponse writer = startWriter(state);
    fixture.applyCommand(Commands.renamePath(PATH, "/outside", false));
    fixture.applyCommand(Commands.renamePath("/outside", PATH, false));
    assertThat(takeClosedLengths()).isEmpty();

    fixture.reloadState();
    fixture.applyCommand(
        Commands.sealAndClose(state == Writer.SUSPENDED ? resumeWriter() : writer, 5));
    if (state == Writer.APPENDING_ATOMICALLY) {
      fixture.applyCommand(
          Command.newBuilder()
              .setPublish(PublishRequest.newBuilder().setHandle(writer.getHandle()).setPath(PATH)));
    }
    fixture.advanceClock(LEASE_TIMEOUT.multipliedBy(2));
    assertThat(takeClosedLengths()).containsExactly(state == Writer.ACTIVE ? 5L : 15L);
    assertThat(fixture.loadTable(Table.DEFERRED_CLOSES)).isEmpty();
  }

  @Test
  void suspendedLogIsCompleteAtItsDeadline() throws ChainFsException {
    startWriter(Writer.SUSPENDED);
    fixture.applyCommand(Commands.truncateFile(PATH, 7));
    fixture.advanceClock(LEASE_TIMEOUT);
    assertThat(takeClosedLengths()).isEmpty();
    assertThat(fixture.state.getDeferredCloses().containsSuspendedFile(1)).isTrue();

    fixture.reloadState();
    fixture.advanceClock(Duration.ofMillis(1));
    assertThat(takeClosedLengths()).containsExactly(7L);
    assertThat(fixture.state.getDeferredCloses().isEmpty()).isTrue();
    fixture.applyCommand(Commands.createFile(PATH, true));
  }

  @Test
  void leaseRecoveryCompletesASuspendedLog() throws ChainFsException {
    startWriter(Writer.SUSPENDED);
    assertThat(takeClosedLengths()).isEmpty();
    fixture.applyCommand(Commands.startRecovery(PATH, 0));
    assertThat(takeClosedLengths()).containsExactly(10L);
  }

  @Test
  void discardCompletesTheTargetOfAnAtomicAppend() throws ChainFsException {
    OpenWriterResponse writer = startWriter(Writer.APPENDING_ATOMICALLY);
    fixture.applyCommand(
        Command.newBuilder().setDiscard(DiscardRequest.newBuilder().setHandle(writer.getHandle())));
    assertThat(takeClosedLengths()).containsExactly(10L);
  }

  /** Takes the cursor when the writer has started. */
  private OpenWriterResponse startWriter(Writer state) {
    Command.Builder command = Commands.createFile(PATH);
    command.getCreateBuilder().getRequestBuilder().setWriterId(WRITER_ID);
    if (state == Writer.APPENDING_ATOMICALLY) {
      fixture.createClosedFile(PATH, 10);
      command = Command.newBuilder().setAppendStaged(Commands.appendFile(PATH).getAppend());
    }
    OpenWriterResponse writer =
        fixture.applyCommand(command.setLeaseTimeoutMillis(LEASE_TIMEOUT.toMillis())).getWriter();
    cursor = fixture.state.getEventReader().getCurrentCursor();
    if (state == Writer.SUSPENDED) {
      Command.Builder close = Commands.sealAndClose(writer, 10);
      close.getCommitBuilder().setSuspend(true);
      fixture.applyCommand(close);
    }
    return writer;
  }

  private OpenWriterResponse resumeWriter() {
    return fixture
        .applyCommand(
            Command.newBuilder()
                .setResume(Commands.appendFile(PATH).getAppendBuilder().setWriterId(WRITER_ID)))
        .getWriter();
  }

  private FileInfo getStatus() throws ChainFsException {
    return fixture.state.getReader().getStatus(ADMIN, PATH);
  }

  private List<Long> takeClosedLengths() throws ChainFsException {
    EventReader reader = fixture.state.getEventReader();
    WatchRequest request = WatchRequest.newBuilder().setPath("/logs").build();
    List<NamespaceEvent> events =
        reader
            .readPage(
                EventReader.createFilter(ADMIN, request),
                reader.parseCursor(cursor),
                new EventIndex())
            .response()
            .getEventsList();
    cursor = reader.getCurrentCursor();
    return events.stream()
        .filter(event -> event.getType() == EventType.EVENT_CLOSE)
        .map(NamespaceEvent::getLength)
        .toList();
  }
}
