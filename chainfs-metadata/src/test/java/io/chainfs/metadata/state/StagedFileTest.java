package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.FILE_ALREADY_EXISTS;
import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static io.chainfs.protocol.message.ErrorCode.NOT_A_DIRECTORY;
import static io.chainfs.protocol.message.ErrorCode.QUOTA_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.DiscardRequest;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.WriterHandle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StagedFileTest {
  private static final String PATH = "/directory/file";
  private static final String NESTED_PATH = "/table/day/file";

  /** The commands that can make a directory appear. */
  enum ParentOrigin {
    CREATE_DIRECTORIES,
    CREATE,
    PUBLISH,
    RENAME,
    RESTORE
  }

  private final StateFixture fixture = new StateFixture();

  @Test
  void lastPublishedReplacementWins() throws ChainFsException {
    fixture.createClosedFile(PATH, 1);
    OpenWriterResponse first = stageFile(true, 10);
    OpenWriterResponse second = stageFile(true, 20);
    fixture.reloadState();
    assertThat(fixture.getUsage("/directory").getReservedBytes()).isEqualTo(9 + 20);
    assertThat(fixture.locateBlocks(PATH).getFile().getSealedLength()).isOne();

    fixture.applyCommand(publishFile(second));
    fixture.applyCommand(publishFile(first));

    assertThat(fixture.locateBlocks(PATH).getFile().getSealedLength()).isEqualTo(10);
    assertThat(fixture.getUsage("/directory").getReservedBytes()).isZero();
    assertThat(fixture.loadTable(Table.BLOCKS)).hasSize(1);
  }

  @Test
  void concurrentReplacementsShareOneCredit() throws ChainFsException {
    fixture.createClosedFile(PATH, 10);
    fixture.applyCommand(Commands.setQuota("/directory", 10, 10));
    OpenWriterResponse first = stageFile(true, 10);
    OpenWriterResponse second = fixture.applyCommand(createStagedFile(true)).getWriter();
    assertThat(second.hasPipeline()).isFalse();

    fixture.applyCommand(publishFile(first));
    assertThat(fixture.addBlock(second.getHandle(), 0).getCapacity()).isEqualTo(10);
    assertThat(fixture.getUsage("/directory").getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rename", "delete", "truncate"})
  void creditEndsWithTheReplacedBytes(String cause) throws ChainFsException {
    fixture.createClosedFile(PATH, 10);
    stageFile(true, 10);
    fixture.applyCommand(
        switch (cause) {
          case "rename" -> Commands.renamePath(PATH, "/directory/kept", false);
          case "delete" -> Commands.deletePath(PATH, false);
          default -> Commands.truncateFile(PATH, 0);
        });
    assertThat(fixture.getUsage("/directory").getReservedBytes()).isEqualTo(10);
    fixture.reloadState();
    assertThat(fixture.getUsage("/directory").getReservedBytes()).isEqualTo(10);
  }

  @Test
  void replacedFileInTheTrashGivesNoCredit() throws ChainFsException {
    fixture.createClosedFile(PATH, 10);
    fixture.applyCommand(Commands.setQuota("/directory", 15, 1));
    OpenWriterResponse writer = fixture.applyCommand(createStagedFileWithTrash()).getWriter();
    assertThat(writer.getPipeline().getCapacity()).isEqualTo(5);
    fixture.applyCommand(Commands.sealAndClose(writer, 5));
    fixture.reloadState();

    fixture.applyCommand(Commands.setQuota("/directory", 14, 1));
    fixture.assertRefused(publishFile(writer), QUOTA_EXCEEDED);
    fixture.applyCommand(Commands.setQuota("/directory", 15, 1));
    fixture.applyCommand(publishFile(writer));

    assertThat(fixture.getUsage("/directory").getTrashBytes()).isEqualTo(10);
    assertThat(fixture.locateBlocks(PATH).getFile().getSealedLength()).isEqualTo(5);
    fixture.applyCommand(Commands.restoreFromTrash(PATH, 0, "/old"));
    assertThat(fixture.locateBlocks("/old").getFile().getSealedLength()).isEqualTo(10);
  }

  @Test
  void trashRequestReplacesNothingAtLevel4() {
    StateFixture level4 = new StateFixture(4);
    OpenWriterResponse writer = level4.applyCommand(createStagedFileWithTrash()).getWriter();
    level4.applyCommand(Commands.sealAndClose(writer, 5));
    level4.createClosedFile("/source", 10);
    level4.applyCommand(Commands.createFile(PATH, true));

    level4.assertRefused(publishFile(writer), FILE_ALREADY_EXISTS);
    level4.assertRefused(createStagedFileWithTrash(), FILE_ALREADY_EXISTS);
    Command.Builder rename = Commands.renamePath("/source", PATH, false);
    rename.getRenameBuilder().setTrashReplaced(true);
    level4.assertRefused(rename, FILE_ALREADY_EXISTS);
  }

  @Test
  void renamedFileGivesNoSecondCredit() {
    fixture.createClosedFile(PATH, 10);
    fixture.applyCommand(Commands.setQuota("/directory", 10, 10));
    stageFile(true, 10);
    fixture.applyCommand(Commands.renamePath(PATH, "/directory/kept", false));
    Command.Builder replacement = createStagedFile(true);
    replacement.getCreateStagedBuilder().getRequestBuilder().setPath("/directory/kept");
    assertThat(fixture.applyCommand(replacement).getWriter().hasPipeline()).isFalse();
  }

  @Test
  void stagedFileExcludesOtherCreatorsAcrossARestart() {
    OpenWriterResponse writer = stageFile(false, 10);
    fixture.reloadState();

    fixture.assertRefused(Commands.createFile(PATH), LEASE_HELD);
    fixture.assertRefused(createStagedFile(false), LEASE_HELD);
    fixture.applyCommand(Commands.createDirectories(PATH));
    fixture.assertRefused(publishFile(writer), FILE_ALREADY_EXISTS);
  }

  @Test
  void publicationRepeatsTheChecks() {
    fixture.createClosedFile(PATH, 10);
    fixture.applyCommand(Commands.setQuota("/directory", 10, 10));
    OpenWriterResponse writer = stageFile(true, 10);

    OpenWriterResponse appender = fixture.applyCommand(Commands.appendFile(PATH)).getWriter();
    fixture.assertRefused(publishFile(writer), LEASE_HELD);
    fixture.assertRefused(publishFile(appender), INVALID_ARGUMENT);
    fixture.applyCommand(Commands.closeFile(appender.getHandle(), 10));
    fixture.applyCommand(Commands.renamePath(PATH, "/directory/kept", false));
    fixture.assertRefused(publishFile(writer), QUOTA_EXCEEDED);
    fixture.applyCommand(Commands.renamePath("/directory", "/moved", false));
    fixture.applyCommand(Commands.createDirectories("/directory"));
    fixture.assertRefused(publishFile(writer), FILE_NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"discard", "expiry", "recovery", "rename", "delete"})
  void endOfTheLeaseFreesTheFile(String cause) {
    fixture.applyCommand(Commands.createDirectories("/directory"));
    OpenWriterResponse writer = fixture.applyCommand(createStagedFile(false)).getWriter();
    fixture.applyCommand(Commands.createDirectories("/other"));
    WriterHandle handle = writer.getHandle();
    fixture.applyCommand(Commands.sealBlock(handle, 0, writer.getPipeline(), Commands.BLOCK_SIZE));
    fixture.applyCommand(Commands.commitPipeline(handle, 1, fixture.addBlock(handle, 1), 1));

    fixture.applyCommand(
        switch (cause) {
          case "discard" ->
              Command.newBuilder().setDiscard(DiscardRequest.newBuilder().setHandle(handle));
          case "expiry" ->
              Command.newBuilder()
                  .setStartRecovery(StartRecoveryCommand.newBuilder().setHandle(handle));
          case "recovery" -> Commands.startRecovery(PATH, 0);
          case "rename" -> Commands.renamePath("/other", "/directory", true);
          default -> Commands.deletePath("/directory", false);
        });
    fixture.applyCommand(Commands.reclaimInodes());

    fixture.assertRefused(publishFile(writer), LEASE_LOST);
    assertThat(fixture.loadTable(Table.DIRECTORY_ENTRIES)).allMatch(Inode::getDirectory);
    assertThat(fixture.loadTable(Table.BLOCKS)).isEmpty();
    assertThat(fixture.state.getSummary().getFileCount()).isZero();
    fixture.createFile(PATH);
  }

  @Test
  void discardedUploadLeavesNoParents() throws ChainFsException {
    OpenWriterResponse writer = stageFile(false, 10);

    fixture.applyCommand(
        Command.newBuilder().setDiscard(DiscardRequest.newBuilder().setHandle(writer.getHandle())));

    assertThat(fixture.getUsage("/").getDirectoryCount())
        .as("directories after a discarded upload")
        .isOne();
  }

  @Test
  void missingParentsAppearWithThePublishedFile() throws ChainFsException {
    Command.Builder publish = preparePublication(NESTED_PATH);
    fixture.reloadState();
    fixture.assertRefused(Commands.createFile(NESTED_PATH), LEASE_HELD);
    fixture.createClosedFile("/table", 1);
    fixture.assertRefused(publish, NOT_A_DIRECTORY);
    fixture.applyCommand(Commands.deletePath("/table", false));
    fixture.applyCommand(Commands.createDirectories("/table/da"));
    fixture.applyCommand(Commands.deletePath("/table/da", true));
    assertThat(fixture.getUsage("/table").getDirectoryCount()).isOne();

    fixture.applyCommand(publish);

    assertThat(fixture.getUsage("/table/day").getSealedLength()).isEqualTo(10);
  }

  @Test
  void featureLevelThreeCreatesParentsAtTheStart() throws ChainFsException {
    StateFixture unfinalized = new StateFixture(3);

    unfinalized.applyCommand(createStagedFile(false));

    assertThat(unfinalized.getUsage("/directory").getDirectoryCount()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void deletionOfALaterParentEndsTheUpload(ParentOrigin origin) {
    Command.Builder publish = stageBeforeParents(origin);

    fixture.applyCommand(Commands.deletePath("/table/day", true));
    fixture.createClosedFile(NESTED_PATH, 1);

    fixture.assertRefused(publish, LEASE_LOST);
  }

  @ParameterizedTest
  @EnumSource
  void moveOfALaterParentPreventsThePublication(ParentOrigin origin) {
    Command.Builder publish = stageBeforeParents(origin);
    fixture.reloadState();

    fixture.applyCommand(Commands.moveToTrash("/table/day"));
    fixture.assertRefused(publish, FILE_NOT_FOUND);
    fixture.applyCommand(Commands.restoreFromTrash("/table/day", 0, "/table/day"));
    fixture.applyCommand(Commands.renamePath("/table", "/moved", false));
    fixture.createClosedFile(NESTED_PATH, 1);
    fixture.assertRefused(publish, FILE_NOT_FOUND);
  }

  @ParameterizedTest
  @EnumSource
  void laterParentHasTheReservationAndTheExclusion(ParentOrigin origin) throws ChainFsException {
    Command.Builder publish = stageBeforeParents(origin);
    assertThat(fixture.getUsage("/table/day").getReservedBytes()).isEqualTo(10);
    fixture.assertRefused(Commands.createFile(NESTED_PATH), LEASE_HELD);

    fixture.applyCommand(Commands.setQuota("/table/day", 9, 9));
    fixture.assertRefused(publish, QUOTA_EXCEEDED);
    fixture.applyCommand(Commands.setQuota("/table/day", 20, 20));
    fixture.applyCommand(publish);
    assertThat(fixture.getUsage("/").getReservedBytes()).isZero();
  }

  /** Stages {@link #NESTED_PATH}, creates its parents and returns the command that publishes it. */
  private Command.Builder stageBeforeParents(ParentOrigin origin) {
    fixture.applyCommand(Commands.createDirectories("/other/day"));
    Command.Builder publish = preparePublication(NESTED_PATH);
    fixture.applyCommand(
        switch (origin) {
          case CREATE_DIRECTORIES -> Commands.createDirectories("/table/day");
          case CREATE ->
              Commands.sealAndClose(
                  fixture.applyCommand(Commands.createFile("/table/day/sibling")).getWriter(), 1);
          case PUBLISH -> preparePublication("/table/day/sibling");
          case RENAME -> Commands.renamePath("/other", "/table", false);
          case RESTORE -> {
            fixture.applyCommand(Commands.moveToTrash("/other"));
            yield Commands.restoreFromTrash("/other", 0, "/table");
          }
        });
    return publish;
  }

  private Command.Builder preparePublication(String path) {
    Command.Builder create = createStagedFile(true);
    create.getCreateStagedBuilder().getRequestBuilder().setPath(path);
    OpenWriterResponse writer = fixture.applyCommand(create).getWriter();
    fixture.applyCommand(Commands.sealAndClose(writer, 10));
    Command.Builder publish = publishFile(writer);
    publish.getPublishBuilder().setPath(path);
    return publish;
  }

  private OpenWriterResponse stageFile(boolean overwrite, long length) {
    OpenWriterResponse writer = fixture.applyCommand(createStagedFile(overwrite)).getWriter();
    fixture.applyCommand(Commands.sealAndClose(writer, length));
    return writer;
  }

  private static Command.Builder createStagedFile(boolean overwrite) {
    return Command.newBuilder().setCreateStaged(Commands.createFile(PATH, overwrite).getCreate());
  }

  private static Command.Builder createStagedFileWithTrash() {
    Command.Builder command = createStagedFile(false);
    command.getCreateStagedBuilder().getRequestBuilder().setTrashReplaced(true);
    return command;
  }

  private static Command.Builder publishFile(OpenWriterResponse writer) {
    return Command.newBuilder()
        .setPublish(PublishRequest.newBuilder().setHandle(writer.getHandle()).setPath(PATH));
  }
}
