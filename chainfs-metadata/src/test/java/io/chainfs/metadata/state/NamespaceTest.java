package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.DIRECTORY_NOT_EMPTY;
import static io.chainfs.protocol.message.ErrorCode.FILE_ALREADY_EXISTS;
import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.IS_A_DIRECTORY;
import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;
import static io.chainfs.protocol.message.ErrorCode.NOT_A_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.command.Reclaimer;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.RetryCache;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NamespaceTest {
  private final StateFixture fixture = new StateFixture();

  @Test
  void malformedAndOversizedPathsAreRefused() {
    for (String path : List.of("", "relative", "/a/../b", "/a/./b", "/a\0b")) {
      fixture.assertRefused(Commands.createFile(path), INVALID_ARGUMENT);
    }
    String longestName = "/" + "é".repeat(Limits.MAX_NAME_BYTES / 2);
    for (String path :
        List.of(longestName + "x", longestName.repeat(8), "/a".repeat(Limits.MAX_PATH_DEPTH + 1))) {
      fixture.assertRefused(Commands.createFile(path), LIMIT_EXCEEDED);
    }
    fixture.createFile(longestName);
    assertThat(fixture.createFile("//a//b/").getFile().getPath()).isEqualTo("/a/b");
  }

  @Test
  void renameCannotMoveAnEntryBeyondThePathLimits() {
    for (String suffix :
        List.of("/d".repeat(Limits.MAX_PATH_DEPTH - 2), "/d" + ("/" + "é".repeat(511)).repeat(8))) {
      fixture.applyCommand(Commands.createDirectories("/a/b" + suffix));
      fixture.applyCommand(Commands.createDirectories("/parent"));

      fixture.assertRefused(Commands.renamePath("/a", "/parent/a", false), LIMIT_EXCEEDED);
      fixture.applyCommand(Commands.moveToTrash("/a"));
      fixture.assertRefused(Commands.restoreFromTrash("/a", 0, "/parent/a"), LIMIT_EXCEEDED);
      fixture.applyCommand(Commands.restoreFromTrash("/a", 0, "/ccc"));
      fixture.applyCommand(Commands.deletePath("/ccc/b/d", true));
      fixture.applyCommand(Commands.renamePath("/ccc", "/parent/a", false));
      fixture.applyCommand(Commands.deletePath("/parent", true));
    }
  }

  @Test
  void overlongPathOfFormatVersion1IsAbbreviatedAndCanBeMovedBack() {
    StateFixture upgraded = new StateFixture(1);
    String deepPath = ("/" + "n".repeat(1000)).repeat(8);
    long fileId = upgraded.createFile("/inner" + deepPath + "/log").getHandle().getFileId();
    upgraded.applyCommand(Commands.createDirectories("/outer" + deepPath));
    upgraded.applyCommand(Commands.renamePath("/inner", "/outer" + deepPath, true));
    upgraded.formatVersion = MetadataState.FORMAT_VERSION;

    assertThat(upgraded.state.getPath(fileId)).isEqualTo(".../log");
    upgraded.applyCommand(Commands.renamePath("/outer" + deepPath, "/inner", false));
    assertThat(upgraded.state.getPath(fileId)).isEqualTo("/inner" + deepPath + "/log");
  }

  @Test
  void conflictsHaveSpecificErrorCodes() {
    fixture.createFile("/directory/open");
    fixture.createClosedFile("/closed", 1);
    fixture.assertRefused(Commands.createFile("/closed"), FILE_ALREADY_EXISTS);
    fixture.assertRefused(Commands.createFile("/closed/a/b"), NOT_A_DIRECTORY);
    fixture.assertRefused(Commands.createFile("/directory", true), IS_A_DIRECTORY);
    fixture.assertRefused(Commands.createFile("/directory/open", true), LEASE_HELD);
    fixture.assertRefused(Commands.appendFile("/directory/open"), LEASE_HELD);
    fixture.assertRefused(Commands.appendFile("/absent"), FILE_NOT_FOUND);
    fixture.assertRefused(Commands.renamePath("/closed", "/directory/open", true), LEASE_HELD);
    fixture.assertRefused(Commands.renamePath("/closed", "/absent/a", false), FILE_NOT_FOUND);
    fixture.assertRefused(
        Commands.renamePath("/directory", "/directory/a", false), INVALID_ARGUMENT);
    fixture.assertRefused(Commands.deletePath("/directory", false), DIRECTORY_NOT_EMPTY);
    fixture.assertRefused(Commands.deletePath("/", true), INVALID_ARGUMENT);
  }

  @Test
  void listingFollowsUtf8ByteOrder() throws ChainFsException {
    List<String> names = List.of("A", "a", "a b", "ab", "é", "Ａ", "😀");
    names.forEach(name -> fixture.createFile("/" + name));
    ListDirectoryResponse page =
        fixture
            .state
            .getReader()
            .listDirectory(
                StateFixture.ADMIN,
                ListDirectoryRequest.newBuilder().setPath("/").setStartAfter("a").build());
    assertThat(page.getEntriesList())
        .extracting(FileInfo::getPath)
        .isEqualTo(names.subList(2, names.size()));
  }

  @Test
  void locateStartsAtTheBlockThatContainsTheOffset() throws ChainFsException {
    fixture.createClosedFile("/file", 1);
    for (int length = 2; length <= 30; length++) {
      appendBlock("/file", length);
    }
    for (int offset = 0; offset < 465; offset++) {
      LocateBlocksResponse page =
          fixture.locateBlocks(
              StateFixture.ADMIN,
              LocateBlocksRequest.newBuilder().setPath("/file").setOffset(offset).setLimit(2));
      LocatedBlock block = page.getBlocks(0);
      long index = block.getBlockIndex();
      assertThat(block.getFileOffset()).isEqualTo(index * (index + 1) / 2);
      assertThat(offset - block.getFileOffset()).isBetween(0L, block.getLength() - 1);
      assertThat(page.getHasMore()).isEqualTo(index < 28);
    }
    assertThat(fixture.state.listFileBlocks(StateFixture.ADMIN, "/file", 0, 27, 10))
        .extracting(BlockRecord::getLength)
        .containsExactly(28L, 29L, 30L);
  }

  @Test
  void fileIdSurvivesRenameButNotDeletionOfAnAncestor() throws ChainFsException {
    LocateBlocksRequest.Builder request =
        LocateBlocksRequest.newBuilder()
            .setFileId(fixture.createFile("/a/b/file").getHandle().getFileId());
    fixture.applyCommand(Commands.renamePath("/a", "/c", false));
    assertThat(fixture.locateBlocks(StateFixture.ADMIN, request).getFile().getPath())
        .isEqualTo("/c/b/file");
    fixture.applyCommand(Commands.deletePath("/c", true));
    assertThatThrownBy(() -> fixture.locateBlocks(StateFixture.ADMIN, request))
        .hasMessageContaining("no such file");
  }

  @Test
  void recursiveDeleteStopsAllWritersAtOnceAndRevokesBeforeItReclaims() {
    OpenWriterResponse outside = fixture.createCommittedFile("/other/file", 1);
    List<OpenWriterResponse> writers =
        IntStream.range(0, Reclaimer.STEP_SIZE + 10)
            .mapToObj(index -> fixture.createCommittedFile("/logs/" + index % 7 + "/" + index, 1))
            .toList();

    long deletedFileId =
        fixture.applyCommand(Commands.deletePath("/logs", true)).getDeletedFileId();
    assertThat(fixture.state.listRevokedBlocks(deletedFileId, 0, 1000))
        .hasSize(Reclaimer.STEP_SIZE);
    assertThat(fixture.state.containsDeletedOpenFiles(deletedFileId)).isTrue();
    fixture.reloadState();
    writers.forEach(writer -> fixture.assertRefused(Commands.sealAndClose(writer, 1), LEASE_LOST));

    fixture.applyCommand(Commands.reclaimInodes());
    assertThat(fixture.state.listRevokedBlocks(deletedFileId, 0, 1000)).hasSameSizeAs(writers);
    assertThat(fixture.state.getOpenFiles()).containsOnlyKeys(outside.getHandle().getFileId());
    fixture.finishReclaim();
    assertThat(fixture.state.getSummary().getFileCount()).isEqualTo(1);

    // The blocks outlive their retention until the deletion is fenced.
    fixture.advanceClock(RetryCache.RETENTION);
    fixture.advanceClock(Duration.ZERO);
    for (long id :
        fixture
            .state
            .getUnfencedDeletions()
            .findOverlappingIds(new FilePath(List.of()), Integer.MAX_VALUE)) {
      fixture.applyCommand(Command.newBuilder().setFinishDeletion(id));
    }
    fixture.advanceClock(RetryCache.RETENTION.minusMinutes(1));
    assertThat(fixture.loadTable(Table.REVOKED_BLOCKS)).hasSameSizeAs(writers);
    fixture.advanceClock(Duration.ofMinutes(1));
    fixture.advanceClock(Duration.ZERO);
    assertThat(fixture.loadTable(Table.REVOKED_BLOCKS)).isEmpty();
    assertThat(fixture.loadTable(Table.REVOCATIONS)).isEmpty();
  }

  @Test
  void largeFileIsReclaimedInBoundedSteps() {
    fixture.createClosedFile("/file", 1);
    for (int count = 0; count < 2 * Reclaimer.STEP_SIZE; count++) {
      appendBlock("/file", 1);
    }
    fixture.applyCommand(Commands.deletePath("/file", false));
    fixture.applyCommand(Commands.reclaimInodes());
    assertThat(fixture.listDeletions(1)).hasSize(Reclaimer.STEP_SIZE);
    fixture.finishReclaim();
    assertThat(fixture.listDeletions(1))
        .hasSize(2 * Reclaimer.STEP_SIZE + 1)
        .doesNotHaveDuplicates();
    assertThat(fixture.loadTable(Table.FILE_BLOCKS)).isEmpty();
  }

  @Test
  void unknownFormatVersionIsRefused() {
    LogEntry entry = LogEntry.newBuilder().setFormatVersion(99).build();
    assertThatThrownBy(() -> fixture.state.applyEntry(100, entry, StateFixture.NO_LISTENER))
        .hasMessageContaining("log entry has formatVersion=99");
    RecordStore records = new RecordStore(fixture.store, 0);
    records.put(
        Table.SUMMARY,
        Table.SUMMARY.prefix(),
        StateSummary.newBuilder().setFormatVersion(99).build());
    records.flush(fixture.store, 100);
    assertThatThrownBy(fixture::reloadState).hasMessageContaining("store has formatVersion=99");
  }

  @Test
  void restoredStateIssuesIdentifiersAboveTheFloor() {
    long floor = 1L << 51;
    fixture.restoreState(floor);
    OpenWriterResponse writer = fixture.createFile("/file");
    Pipeline pipeline = writer.getPipeline();
    assertThat(
            List.of(
                writer.getHandle().getFileId(),
                writer.getHandle().getLeaseEpoch(),
                pipeline.getBlockId(),
                pipeline.getStamp(),
                pipeline.getMembers(0).getReplicaId(),
                fixture.state.getAppliedIndex()))
        .allMatch(id -> id > floor);
  }

  private void appendBlock(String path, long length) {
    fixture.applyCommand(
        Commands.sealAndClose(fixture.applyCommand(Commands.appendFile(path)).getWriter(), length));
  }
}
