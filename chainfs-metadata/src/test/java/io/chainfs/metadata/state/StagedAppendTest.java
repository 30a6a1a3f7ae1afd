package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;
import static io.chainfs.protocol.message.ErrorCode.PERMISSION_DENIED;
import static io.chainfs.protocol.message.ErrorCode.QUOTA_EXCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ExpireFilesCommand;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.DiscardRequest;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetRetentionRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagedAppendTest {
  private static final String PATH = "/directory/file";

  private final StateFixture fixture = new StateFixture();

  @BeforeEach
  void createTarget() {
    fixture.createClosedFile(PATH, 5);
  }

  @Test
  void bytesAppearOnlyWhenPublished() throws ChainFsException {
    FileInfo original = fixture.locateBlocks(PATH).getFile();
    OpenWriterResponse writer = stageAppend(10);
    fixture.reloadState();
    assertThat(fixture.locateBlocks(PATH).getFile())
        .isEqualTo(original.toBuilder().setOpen(true).build());
    assertThat(fixture.getUsage("/directory").getReservedBytes()).isEqualTo(10);

    fixture.applyCommand(publishFile(writer));

    assertThat(fixture.locateBlocks(PATH).getBlocksList())
        .extracting(LocatedBlock::getFileOffset)
        .containsExactly(0L, 5L);
    assertThat(fixture.getUsage("/").getSealedLength()).isEqualTo(15);
    assertThat(fixture.getUsage("/").getReservedBytes()).isZero();
    assertThat(fixture.state.getSummary().getFileCount()).isOne();
    fixture.assertRefused(publishFile(writer), LEASE_LOST);
    fixture.applyCommand(Commands.truncateFile(PATH, 6));
  }

  @Test
  void targetRefusesOtherWritersAndEdits() {
    fixture.createClosedFile("/other", 1);
    stageAppend(10);
    fixture.reloadState();

    for (Command.Builder command :
        List.of(
            appendStaged(),
            Commands.appendFile(PATH),
            Commands.truncateFile(PATH, 5),
            Commands.createFile(PATH, true),
            Commands.renamePath("/other", PATH, true),
            Commands.concatFiles(PATH, "/other"),
            Commands.concatFiles("/other", PATH))) {
      fixture.assertRefused(command, LEASE_HELD);
    }
  }

  @Test
  void openTargetIsRefused() {
    fixture.applyCommand(Commands.appendFile(PATH));
    fixture.assertRefused(appendStaged(), LEASE_HELD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"discard", "recovery", "expiry", "restore"})
  void endOfLeaseLeavesTargetUnchanged(String cause) throws ChainFsException {
    FileInfo original = fixture.locateBlocks(PATH).getFile();
    OpenWriterResponse writer = stageAppend(10);
    switch (cause) {
      case "discard" ->
          fixture.applyCommand(
              Command.newBuilder()
                  .setDiscard(DiscardRequest.newBuilder().setHandle(writer.getHandle())));
      case "recovery" -> fixture.applyCommand(Commands.startRecovery(PATH, 0));
      case "expiry" ->
          fixture.applyCommand(
              Command.newBuilder()
                  .setStartRecovery(
                      StartRecoveryCommand.newBuilder().setHandle(writer.getHandle())));
      default -> fixture.restoreState(1000);
    }

    fixture.assertRefused(publishFile(writer), LEASE_LOST);
    // A restore adds its floor to every truncation count.
    assertThat(fixture.locateBlocks(PATH).getFile())
        .isEqualTo(
            original.toBuilder().setTruncationCount(cause.equals("restore") ? 1000 : 0).build());
    assertThat(fixture.loadTable(Table.BLOCKS)).hasSize(1);
    fixture.applyCommand(appendStaged());
  }

  @ParameterizedTest
  @ValueSource(strings = {PATH, "/directory"})
  void deletionFreesTheAppend(String deletedPath) {
    OpenWriterResponse writer = stageAppend(10);
    fixture.applyCommand(Commands.deletePath(deletedPath, true));
    fixture.finishReclaim();
    fixture.createClosedFile(PATH, 5);

    fixture.assertRefused(publishFile(writer), LEASE_LOST);
    assertThat(fixture.loadTable(Table.BLOCKS)).hasSize(1);
    assertThat(fixture.state.getOpenFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {PATH, "/directory"})
  void targetInTrashGainsNothing(String deletedPath) {
    OpenWriterResponse writer = stageAppend(10);
    fixture.applyCommand(Commands.moveToTrash(deletedPath));
    fixture.assertRefused(publishFile(writer), LEASE_LOST);

    fixture.applyCommand(Commands.purgeTrash(deletedPath));
    fixture.reloadState();
    fixture.applyCommand(Commands.reclaimInodes());
    fixture.finishReclaim();
    assertThat(fixture.loadTable(Table.BLOCKS)).isEmpty();
  }

  @Test
  void appendAndItsReservationFollowARename() throws ChainFsException {
    OpenWriterResponse writer = stageAppend(10);
    fixture.applyCommand(Commands.createDirectories("/archive"));
    fixture.applyCommand(Commands.setQuota("/archive", 14, 9));
    fixture.assertRefused(Commands.renamePath(PATH, "/archive/file", false), QUOTA_EXCEEDED);
    fixture.applyCommand(Commands.setQuota("/archive", 15, 9));
    fixture.applyCommand(Commands.renamePath(PATH, "/archive/file", false));
    fixture.createClosedFile(PATH, 1);
    assertThat(fixture.getUsage("/directory").getReservedBytes()).isZero();

    fixture.applyCommand(publishFile(writer));

    assertThat(fixture.locateBlocks("/archive/file").getFile().getSealedLength()).isEqualTo(15);
    assertThat(fixture.locateBlocks(PATH).getFile().getSealedLength()).isOne();
  }

  @Test
  void stagedBytesNeedQuotaButNoEntry() {
    fixture.applyCommand(Commands.setQuota("/directory", 15, 1));
    OpenWriterResponse writer = stageAppend(10);
    assertThat(writer.getPipeline().getCapacity()).isEqualTo(10);

    fixture.applyCommand(Commands.setQuota("/directory", 14, 1));
    fixture.assertRefused(publishFile(writer), QUOTA_EXCEEDED);
    fixture.applyCommand(Commands.setQuota("/directory", 15, 1));
    fixture.applyCommand(publishFile(writer));
    assertThat(fixture.applyCommand(appendStaged()).getWriter().hasPipeline()).isFalse();
  }

  @Test
  void writeAccessToTheTargetSuffices() {
    Caller user = Caller.newBuilder().setUser("user").setRestricted(true).build();
    fixture.assertRefused(appendStaged().setCaller(user), PERMISSION_DENIED);
    fixture.applyCommand(Commands.setAttributes(PATH, "owner", "group", 0602));

    OpenWriterResponse writer = fixture.applyCommand(appendStaged().setCaller(user)).getWriter();
    fixture.applyCommand(Commands.sealAndClose(writer, 1).setCaller(user));
    fixture.applyCommand(publishFile(writer).setCaller(user));
  }

  @Test
  void retentionSparesTheTarget() throws ChainFsException {
    fixture.applyCommand(
        Command.newBuilder()
            .setSetRetention(
                SetRetentionRequest.newBuilder()
                    .setPath("/directory")
                    .setRetention(RetentionRule.newBuilder().setMaxAgeMillis(60_000))));
    long fileId = fixture.locateBlocks(PATH).getFile().getFileId();
    OpenWriterResponse writer = stageAppend(10);
    fixture.timeMillis += Duration.ofHours(1).toMillis();
    fixture.advanceClock(Duration.ofHours(1));

    fixture.applyCommand(
        Command.newBuilder().setExpireFiles(ExpireFilesCommand.newBuilder().addFileIds(fileId)));

    fixture.applyCommand(publishFile(writer));
    assertThat(fixture.locateBlocks(PATH).getFile().getSealedLength()).isEqualTo(15);
  }

  @Test
  void blockBeyondTheLimitIsRefusedBeforeItIsWritten() throws ChainFsException {
    OpenWriterResponse writer = fixture.applyCommand(appendStaged()).getWriter();
    for (int index = 0; index < Limits.MAX_EDITED_BLOCKS; index++) {
      Pipeline pipeline =
          index == 0 ? writer.getPipeline() : fixture.addBlock(writer.getHandle(), index);
      fixture.applyCommand(Commands.sealBlock(writer.getHandle(), index, pipeline, 1));
    }
    fixture.assertRefused(
        Commands.allocatePipeline(
            writer.getHandle(), Limits.MAX_EDITED_BLOCKS, 0, Commands.FIRST_CHAIN),
        LIMIT_EXCEEDED);

    fixture.applyCommand(Commands.closeFile(writer.getHandle(), Limits.MAX_EDITED_BLOCKS));
    fixture.applyCommand(publishFile(writer));
    assertThat(fixture.getUsage(PATH).getSealedLength()).isEqualTo(5 + Limits.MAX_EDITED_BLOCKS);
  }

  private OpenWriterResponse stageAppend(long length) {
    OpenWriterResponse writer = fixture.applyCommand(appendStaged()).getWriter();
    fixture.applyCommand(Commands.sealAndClose(writer, length));
    return writer;
  }

  private static Command.Builder appendStaged() {
    return Command.newBuilder().setAppendStaged(Commands.appendFile(PATH).getAppend());
  }

  private static Command.Builder publishFile(OpenWriterResponse writer) {
    return Command.newBuilder()
        .setPublish(PublishRequest.newBuilder().setHandle(writer.getHandle()).setPath(PATH));
  }
}
