package io.chainfs.metadata.state;

import static io.chainfs.metadata.state.StateFixture.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CreateSnapshotCommand;
import io.chainfs.metadata.state.query.SnapshotListing;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.SnapshotRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotCommandsTest {
  private static final Caller ALICE =
      Caller.newBuilder().setUser("alice").setRestricted(true).build();

  private final StateFixture fixture = new StateFixture();

  static Command.Builder createSnapshot(String path, String name) {
    return Command.newBuilder()
        .setCreateSnapshot(CreateSnapshotCommand.newBuilder().setPath(path).setName(name));
  }

  static Command.Builder deleteSnapshot(String path, String name) {
    return Command.newBuilder()
        .setDeleteSnapshot(SnapshotRequest.newBuilder().setPath(path).setName(name));
  }

  @BeforeEach
  void createTree() {
    fixture.createClosedFile("/parent/root/file", 100);
    fixture.createClosedFile("/outside", 10);
    fixture.applyCommand(createSnapshot("/parent/root", "first"));
  }

  @Test
  void snapshotIsReadOnly() {
    String saved = "/parent/root/.snapshot/first/file";
    for (Command.Builder command :
        List.of(
            Commands.createFile(saved, true),
            Commands.appendFile(saved),
            Commands.truncateFile(saved, 0),
            Commands.concatFiles("/outside", saved),
            Commands.deletePath("/parent/root/.snapshot", true),
            Commands.moveToTrash(saved),
            Commands.renamePath(saved, "/moved", false),
            Commands.renamePath("/outside", "/parent/root/.snapshot", false),
            Commands.setAttributes(saved, "a", "b", 0),
            Commands.createDirectories("/parent/root/.snapshot/second"),
            createSnapshot("/parent/root/.snapshot/first", "nested"))) {
      fixture.assertRefused(command, ErrorCode.PERMISSION_DENIED);
    }
  }

  @Test
  void pathLimitsLeaveRoomForTheSnapshotName() throws ChainFsException {
    String directory = "/parent/root" + ("/" + "d".repeat(31)).repeat(Limits.MAX_PATH_DEPTH - 3);
    String path = directory + "/" + "f".repeat(Limits.MAX_PATH_BYTES - directory.length() - 1);
    String name = "s".repeat(255);
    fixture.createClosedFile(path, 1);
    fixture.applyCommand(createSnapshot("/parent/root", name));
    String saved = path.replace("/root", "/root/.snapshot/" + name);

    assertThat(getStatus(ADMIN, saved).getPath()).isEqualTo(saved);
    for (String tooLong : List.of(saved + "f", "/.snapshot" + path)) {
      assertThatThrownBy(() -> getStatus(ADMIN, tooLong)).hasMessageContaining("above the limit");
    }
  }

  @Test
  void nothingLeavesARootUntilItsSnapshotsAreDeleted() {
    fixture.createClosedFile("/parent/root/trashed", 1);
    fixture.applyCommand(Commands.moveToTrash("/parent/root/trashed"));
    List<Command.Builder> commands =
        List.of(
            Commands.restoreFromTrash("/parent/root/trashed", 0, "/restored"),
            Commands.renamePath("/parent/root/file", "/moved", false),
            Commands.moveToTrash("/parent/root"),
            Commands.deletePath("/parent", true));
    commands.forEach(command -> fixture.assertRefused(command, ErrorCode.INVALID_ARGUMENT));
    fixture.assertRefused(
        Commands.concatFiles("/outside", "/parent/root/file"), ErrorCode.INVALID_ARGUMENT);

    fixture.applyCommand(deleteSnapshot("/parent/root", "first"));
    commands.forEach(fixture::applyCommand);
  }

  @Test
  void rootsMoveButDoNotNest() throws ChainFsException {
    fixture.applyCommand(Commands.createDirectories("/parent/root/child"));
    fixture.applyCommand(Commands.createDirectories("/other"));
    fixture.applyCommand(Commands.createDirectories("/empty"));
    fixture.applyCommand(createSnapshot("/other", "first"));
    fixture.assertRefused(createSnapshot("/parent", "x"), ErrorCode.INVALID_ARGUMENT);
    fixture.assertRefused(createSnapshot("/parent/root/child", "x"), ErrorCode.INVALID_ARGUMENT);
    fixture.assertRefused(
        Commands.renamePath("/parent", "/other/parent", false), ErrorCode.INVALID_ARGUMENT);
    fixture.assertRefused(
        Commands.renamePath("/empty", "/other", true), ErrorCode.INVALID_ARGUMENT);

    fixture.applyCommand(Commands.renamePath("/parent/root", "/empty/root", false));
    fixture.applyCommand(Commands.deletePath("/parent", true));
    fixture.assertRefused(Commands.deletePath("/empty", true), ErrorCode.INVALID_ARGUMENT);
    assertThat(fixture.locateBlocks("/empty/root/.snapshot/first/file").getBlocksList()).hasSize(1);
  }

  @Test
  void nameIsReservedOnlyDirectlyInARoot() throws ChainFsException {
    fixture.createClosedFile("/plain/.snapshot/file", 7);
    fixture.createClosedFile("/parent/root/child/.snapshot", 8);
    fixture.assertRefused(createSnapshot("/plain", "x"), ErrorCode.INVALID_ARGUMENT);
    fixture.applyCommand(createSnapshot("/parent/root", "second"));

    assertThat(getStatus(ADMIN, "/plain/.snapshot/file").getSealedLength()).isEqualTo(7);
    assertThat(getStatus(ADMIN, "/parent/root/.snapshot/second/child/.snapshot").getSealedLength())
        .isEqualTo(8);
    for (String name : List.of("", ".", "..", "a/b", "a\0")) {
      fixture.assertRefused(createSnapshot("/parent/root", name), ErrorCode.INVALID_ARGUMENT);
    }
    fixture.assertRefused(createSnapshot("/parent/root", "first"), ErrorCode.FILE_ALREADY_EXISTS);
  }

  @Test
  void savedModesAndTheLiveRootsModeApplyByPathAndById() throws ChainFsException {
    fixture.applyCommand(Commands.setAttributes("/parent/root/file", "bob", "staff", 0600));
    fixture.applyCommand(createSnapshot("/parent/root", "second"));
    fixture.applyCommand(Commands.setAttributes("/parent/root/file", "bob", "staff", 0644));
    String readable = "/parent/root/.snapshot/first/file";
    fixture.locateBlocks(ALICE, LocateBlocksRequest.newBuilder().setPath(readable));
    assertDenied("/parent/root/.snapshot/second/file");

    fixture.applyCommand(Commands.setAttributes("/parent/root", "bob", "staff", 0700));
    assertDenied(readable);
  }

  @Test
  void missingLengthIsRefusedOutsideTheRetryCache() throws ChainFsException {
    long blockId = fixture.createCommittedFile("/parent/root/log", 0).getPipeline().getBlockId();
    Command.Builder command =
        createSnapshot("/parent/root", "second")
            .setCall(CallId.newBuilder().setClientId("client").setSequence(1));
    command.getCreateSnapshotBuilder().setStartBlockId(blockId);
    fixture.assertRefused(command, ErrorCode.OVERLOADED);

    command.getCreateSnapshotBuilder().putOpenBlockLengths(blockId, 42);
    fixture.applyCommand(command);
    fixture.applyCommand(command);
    assertThat(getStatus(ADMIN, "/parent/root/.snapshot/second/log").getSealedLength())
        .isEqualTo(42);
    assertThat(fixture.getUsage("/").getSealedLength()).isEqualTo(110);
  }

  @Test
  void laterSnapshotsDoNotKeepWhatWasInTheTrash() throws ChainFsException {
    fixture.applyCommand(Commands.moveToTrash("/parent/root/file"));
    fixture.applyCommand(createSnapshot("/parent/root", "second"));
    fixture.applyCommand(Commands.purgeTrash("/"));
    assertThat(fixture.getUsage("/parent").getSnapshotBytes()).isEqualTo(100);

    fixture.applyCommand(deleteSnapshot("/parent/root", "first"));
    fixture.finishReclaim();
    assertThat(fixture.state.getSummary().getBlockCount()).isEqualTo(1);
  }

  @Test
  void newEntriesSaveNothingAndAreSkippedInBoundedSteps() throws ChainFsException {
    for (int index = 0; index < 3000; index++) {
      fixture.applyCommand(Commands.createDirectories("/parent/root/a" + index));
    }
    assertThat(fixture.loadTable(Table.SAVED_ENTRIES)).isEmpty();

    SnapshotListing listing =
        fixture
            .state
            .getReader()
            .getSnapshots()
            .startListing(
                ADMIN,
                ListDirectoryRequest.newBuilder().setPath("/parent/root/.snapshot/first").build());
    assertThat(listing.runStep()).isNull();
    fixture.applyCommand(Commands.deletePath("/parent/root/file", false));
    assertThat(listing.runStep()).isNull();
    assertThat(listing.runStep().getEntriesList()).map(FileInfo::getPath).containsExactly("file");
  }

  @Test
  void largeSnapshotIsReleasedInStepsBesideItsPredecessor() throws ChainFsException {
    for (int index = 0; index < 600; index++) {
      fixture.createClosedFile("/parent/root/tree/" + index, 1);
    }
    fixture.applyCommand(createSnapshot("/parent/root", "second"));
    fixture.applyCommand(createSnapshot("/parent/root", "third"));
    fixture.applyCommand(Commands.deletePath("/parent/root/tree", true));
    fixture.finishReclaim();
    long fileId = getStatus(ADMIN, "/parent/root/.snapshot/second/tree/599").getFileId();

    fixture.applyCommand(deleteSnapshot("/parent/root", "third"));
    while (fixture.state.hasReclaimWork()) {
      fixture.applyCommand(Commands.reclaimInodes());
      fixture.reloadState();
      fixture.locateBlocks(ADMIN, LocateBlocksRequest.newBuilder().setFileId(fileId));
    }
    assertThat(fixture.state.getSummary().getSnapshotBytes()).isEqualTo(600);
    fixture.applyCommand(deleteSnapshot("/parent/root", "second"));
    fixture.finishReclaim();
    assertThat(fixture.state.getSummary().getBlockCount()).isEqualTo(2);
  }

  private FileInfo getStatus(Caller caller, String path) throws ChainFsException {
    return fixture.state.getReader().getStatus(caller, path);
  }

  private void assertDenied(String path) throws ChainFsException {
    for (LocateBlocksRequest.Builder request :
        List.of(
            LocateBlocksRequest.newBuilder().setPath(path),
            LocateBlocksRequest.newBuilder().setFileId(getStatus(ADMIN, path).getFileId()))) {
      assertThatThrownBy(() -> fixture.locateBlocks(ALICE, request))
          .hasMessageContaining("permission denied");
    }
  }
}
