package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.PERMISSION_DENIED;
import static io.chainfs.protocol.message.ErrorCode.PRECONDITION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.message.AppendCommand;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Permissions, restores, deletions and takeovers from feature level 6. */
class Level6NamespaceTest {
  private static final Caller GUEST =
      Caller.newBuilder().setUser("guest").setRestricted(true).build();

  private final StateFixture fixture = new StateFixture();

  @Test
  void lengthQueryByIdRevealsNoAttributesAndNoClosedFile() throws ChainFsException {
    OpenWriterResponse writer = fixture.createCommittedFile("/box/log", 10);
    fixture.applyCommand(Commands.setAttributes("/box/log", "owner", "staff", 0644));
    fixture.applyCommand(Commands.setAttributes("/box", "owner", "staff", 01733));
    LocateBlocksRequest.Builder request =
        LocateBlocksRequest.newBuilder()
            .setFileId(writer.getHandle().getFileId())
            .setLengthOnly(true);

    assertThat(fixture.locateBlocks(GUEST, request).getFile().toString())
        .contains("open: true")
        .doesNotContain("owner", "log");
    fixture.applyCommand(Commands.sealAndClose(writer, 10));
    assertThatThrownBy(() -> fixture.locateBlocks(GUEST, request))
        .hasMessageContaining("no such open file");
  }

  @Test
  void trashKeepsTheDenialOfAFormerAncestor() throws ChainFsException {
    long fileId = fixture.createCommittedFile("/private/logs/log", 10).getHandle().getFileId();
    fixture.applyCommand(Commands.setAttributes("/private", "owner", "staff", 0750));
    fixture.applyCommand(Commands.moveToTrash("/private/logs"));
    LocateBlocksRequest request =
        LocateBlocksRequest.newBuilder().setFileId(fileId).setReadTrash(true).build();

    assertThatThrownBy(
            () -> fixture.state.getBlockReader().findBlocks(GUEST, request, /* signed= */ true))
        .hasMessageContaining("needs execute access");
    fixture
        .state
        .getBlockReader()
        .findBlocks(GUEST.toBuilder().addGroups("staff").build(), request, /* signed= */ true);
  }

  @Test
  void leaderFindsASuspendedFileInADirectoryAtLevel5() {
    StateFixture level5 = new StateFixture(5);
    level5.createClosedFile("/closed/day/file", 10);
    Command.Builder create = Commands.createFile("/logs/day/log").setLeaseTimeoutMillis(60_000);
    create.getCreateBuilder().getRequestBuilder().setWriterId("writer");
    Command.Builder suspend = Commands.sealAndClose(level5.applyCommand(create).getWriter(), 10);
    suspend.getCommitBuilder().setSuspend(true);
    level5.applyCommand(suspend);

    assertThat(level5.state.getReader().mayContainWriter("/logs")).isTrue();
    assertThat(level5.state.getReader().mayContainWriter("/closed")).isFalse();
  }

  @Test
  void writeAccessSetsOnlyTheCurrentTime() {
    fixture.timeMillis = 1_000_000_000;
    fixture.createClosedFile("/file", 10);
    fixture.applyCommand(Commands.setAttributes("/file", "owner", "staff", 0666));
    SetAttributesRequest request = SetAttributesRequest.newBuilder().setPath("/file").build();

    for (long millis : List.of(Long.MIN_VALUE, 0L, 2_000_000_000L, Long.MAX_VALUE)) {
      fixture.assertRefused(
          setAsGuest(request.toBuilder().setModificationTimeMillis(millis)), PERMISSION_DENIED);
      fixture.assertRefused(
          setAsGuest(request.toBuilder().setAccessTimeMillis(millis)), PERMISSION_DENIED);
    }
    fixture.applyCommand(
        setAsGuest(request.toBuilder().setModificationTimeMillis(fixture.timeMillis + 1000)));
    fixture.applyCommand(Commands.setAttributes("/file", "guest", "staff", 0444));
    fixture.applyCommand(setAsGuest(request.toBuilder().setModificationTimeMillis(0)));
  }

  @Test
  void restoreRecreatesParentsAsPrivate() throws ChainFsException {
    fixture.createClosedFile("/home/private/report", 10);
    fixture.applyCommand(Commands.moveToTrash("/home/private/report"));
    fixture.applyCommand(Commands.moveToTrash("/home"));
    fixture.applyCommand(
        Commands.restoreFromTrash("/home/private/report", 0, "/home/private/report"));

    for (String path : List.of("/home", "/home/private")) {
      assertThat(fixture.state.getReader().getStatus(StateFixture.ADMIN, path).getMode())
          .isEqualTo(0700);
    }
  }

  @Test
  void restoreRefusesVersionThatAnAncestorsDeletionSupersedes() throws ChainFsException {
    String path = "/data/table/part";
    fixture.createClosedFile(path, 10);
    fixture.applyCommand(Commands.moveToTrash(path));
    long trashId = listTrash().get(0).getTrashId();
    fixture.createClosedFile(path, 20);
    fixture.applyCommand(Commands.moveToTrash("/data"));
    fixture.applyCommand(Commands.createDirectories("/data"));
    fixture.applyCommand(Commands.moveToTrash("/data"));

    fixture.assertRefused(Commands.restoreFromTrash(path, 0, path), FILE_NOT_FOUND);
    fixture.applyCommand(Commands.restoreFromTrash(path, trashId, "/old"));
  }

  @Test
  void conditionalDeletionTrashesOnlyWhatHasAWriter() throws ChainFsException {
    fixture.createClosedFile("/closed/file", 10);
    fixture.createCommittedFile("/active", 10);
    fixture.createCommittedFile("/tree/logs/active", 10);
    fixture.createClosedFile("/appended", 10);
    fixture.applyCommand(
        Command.newBuilder().setAppendStaged(AppendCommand.newBuilder().setPath("/appended")));

    for (String path : List.of("/closed", "/active", "/tree", "/appended")) {
      Command.Builder delete = Commands.deletePath(path, /* recursive= */ true);
      delete.getDeleteBuilder().setTrashIfWritten(true);
      fixture.applyCommand(delete);
    }

    assertThat(listTrash())
        .extracting(TrashInfo::getPath)
        .containsExactly("/active", "/appended", "/tree");
  }

  @Test
  void takeoverDistinguishesARecoveryFromALaterWriter() {
    long earlierStamp = fixture.state.getSummary().getLastStamp();
    fixture.createCommittedFile("/log", 10);
    Command.Builder takeover = Commands.startRecovery("/log", 0);
    takeover.getStartRecoveryBuilder().setMaxStamp(fixture.state.getSummary().getLastStamp());

    fixture.applyCommand(takeover);
    fixture.applyCommand(takeover);
    takeover.getStartRecoveryBuilder().setMaxStamp(earlierStamp);
    fixture.assertRefused(takeover, PRECONDITION_FAILED);
  }

  private static Command.Builder setAsGuest(SetAttributesRequest.Builder request) {
    return Command.newBuilder().setCaller(GUEST).setSetAttributes(request);
  }

  private List<TrashInfo> listTrash() throws ChainFsException {
    return fixture
        .state
        .getReader()
        .listTrash(StateFixture.ADMIN, TrashSelection.newBuilder().setPath("/").build())
        .getEntriesList();
  }
}
