package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.FILE_ALREADY_EXISTS;
import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ExpireFilesCommand;
import io.chainfs.metadata.message.ExpireTrashCommand;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.ReleaseQuarantineCommand;
import io.chainfs.metadata.state.deletion.TrashTable;
import io.chainfs.metadata.state.deletion.UnfencedDeletions;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListTrashResponse;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrashTest {
  private final StateFixture fixture = new StateFixture();

  @Test
  void eachDeletionOfAPathCanBeRestored() throws ChainFsException {
    for (int length = 1; length <= 3; length++) {
      fixture.createClosedFile("/data/file", length);
      fixture.applyCommand(Commands.moveToTrash("/data/file"));
    }
    fixture.applyCommand(Commands.deletePath("/data", false));
    long oldestId = listTrash("/data").get(2).getTrashId();

    fixture.applyCommand(Commands.restoreFromTrash("/data/file", 0, "/data/file"));
    fixture.assertRefused(
        Commands.restoreFromTrash("/data/file", 0, "/data/file"), FILE_ALREADY_EXISTS);
    fixture.applyCommand(Commands.restoreFromTrash("/data/file", oldestId, "/oldest"));
    fixture.assertRefused(
        Commands.restoreFromTrash("/data/file", oldestId, "/again"), FILE_NOT_FOUND);

    assertThat(fixture.locateBlocks("/data/file").getFile().getSealedLength()).isEqualTo(3);
    assertThat(fixture.locateBlocks("/oldest").getFile().getSealedLength()).isEqualTo(1);
    assertThat(fixture.listDeletions(1)).isEmpty();
  }

  @Test
  void renameKeepsTheReplacedFileAndItsQuota() throws ChainFsException {
    fixture.createClosedFile("/data/file", 10);
    fixture.createClosedFile("/new", 5);
    Command.Builder rename = Commands.renamePath("/new", "/data/file", false);
    rename.getRenameBuilder().setTrashReplaced(true);

    fixture.applyCommand(Commands.setQuota("/data", 14, 1));
    fixture.assertRefused(rename, ErrorCode.QUOTA_EXCEEDED);
    fixture.applyCommand(Commands.setQuota("/data", 15, 1));
    fixture.applyCommand(rename);

    assertThat(fixture.locateBlocks("/data/file").getFile().getSealedLength()).isEqualTo(5);
    assertThat(fixture.getUsage("/data").getTrashBytes()).isEqualTo(10);
    fixture.applyCommand(Commands.restoreFromTrash("/data/file", 0, "/old"));
    assertThat(fixture.locateBlocks("/old").getFile().getSealedLength()).isEqualTo(10);
  }

  @Test
  void listingIsPagedAndSelectsWholeComponents() throws ChainFsException {
    for (int index = 0; index < TrashTable.PAGE_SIZE + 10; index++) {
      for (String parent : List.of("/logs/", "/logs-old/", "/logs2/")) {
        fixture.applyCommand(Commands.createDirectories(parent + index));
        fixture.applyCommand(Commands.moveToTrash(parent + index));
      }
    }

    assertThat(listTrash("/logs"))
        .hasSize(TrashTable.PAGE_SIZE + 10)
        .doesNotHaveDuplicates()
        .allMatch(entry -> entry.getPath().startsWith("/logs/"));
  }

  @Test
  void expiryFreesOnlyOldEntriesAndEndsTheirWriters() throws ChainFsException {
    OpenWriterResponse writer = fixture.createFile("/old/log");
    fixture.createClosedFile("/new", 1);
    fixture.applyCommand(Commands.moveToTrash("/old"));
    fixture.reloadState();
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), 5));
    fixture.advanceClock(Duration.ofSeconds(10));
    fixture.applyCommand(Commands.moveToTrash("/new"));

    fixture.applyCommand(
        Command.newBuilder()
            .setExpireTrash(ExpireTrashCommand.newBuilder().setRetentionMillis(10_000)));

    fixture.assertRefused(Commands.sealAndClose(writer, 5), LEASE_LOST);
    fixture.finishReclaim();
    assertThat(fixture.listDeletions(1))
        .containsExactly(writer.getPipeline().getMembers(0).getReplicaId());
    assertThat(listTrash("/")).map(TrashInfo::getPath).containsExactly("/new");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void deletionOfAnOpenFileIsStoredFromFeatureLevel3(int level) throws ChainFsException {
    StateFixture levelFixture = new StateFixture(level);
    levelFixture.createFile("/logs/log");

    levelFixture.applyCommand(Commands.moveToTrash("/logs/log"));
    levelFixture.applyCommand(Commands.purgeTrash("/"));

    UnfencedDeletions deletions = levelFixture.state.getUnfencedDeletions();
    for (String path : List.of("/", "/logs", "/logs/log", "/logs/log/child")) {
      assertThat(deletions.findOverlappingIds(FilePath.parse(path), 2)).hasSize(level == 2 ? 0 : 1);
    }
    for (String path : List.of("/log", "/logs/lo", "/logs/log2")) {
      assertThat(deletions.findOverlappingIds(FilePath.parse(path), 2)).isEmpty();
    }
  }

  @Test
  void retentionExpiresOnlyClosedFilesUnderTheirNearestRule() throws ChainFsException {
    for (String path : List.of("/logs/2027/old", "/logs/kept/old", "/other")) {
      fixture.createClosedFile(path, 1);
    }
    fixture.createFile("/logs/open");
    setRetention("/logs", 5000);
    setRetention("/logs/kept", 60_000);
    long expiryMillis = fixture.locateBlocks("/other").getFile().getModificationTimeMillis() + 5000;

    assertThat(fixture.state.getReader().createRetentionScan().findExpiredFileIds(expiryMillis, 0))
        .map(fixture.state::getPath)
        .containsExactly("/logs/2027/old");
    fixture.advanceClock(Duration.ofSeconds(5));
    requestExpiryOfAllInodes(expiryMillis - 1);
    assertThat(listTrash("/")).isEmpty();
    requestExpiryOfAllInodes(expiryMillis);
    requestExpiryOfAllInodes(expiryMillis);

    assertThat(listTrash("/")).map(TrashInfo::getPath).containsExactly("/logs/2027/old");
    assertThat(fixture.state.getSummary().getFileCount()).isEqualTo(4);
  }

  @Test
  void expiryAfterARestoreKeepsReplicasUntilTheQuarantineIsPurged() {
    fixture.createClosedFile("/first", 1);
    fixture.createClosedFile("/second", 1);
    fixture.applyCommand(Commands.moveToTrash("/first"));
    fixture.restoreState(1L << 40);

    expireTrash();
    assertThat(fixture.listDeletions(1)).isEmpty();
    assertThat(fixture.state.getNode(1).getQuarantinedBytes()).isEqualTo(1);

    purgeQuarantine(1);
    fixture.applyCommand(Commands.moveToTrash("/second"));
    expireTrash();
    assertThat(fixture.listDeletions(1)).hasSize(2);
  }

  @Test
  void purgeOfTheBackupsOwnQuarantineDoesNotFinalizeTheRestore() {
    for (String path : List.of("/first", "/second")) {
      fixture.createClosedFile(path, 1);
      fixture.applyCommand(Commands.moveToTrash(path));
      fixture.restoreState(2 * fixture.state.getSummary().getLastReplicaId());
      purgeQuarantine(1);
      expireTrash();
    }
    assertThat(fixture.listDeletions(1)).hasSize(1);
    assertThat(fixture.listDeletions(2)).isEmpty();
  }

  @Test
  void wallClockJumpDeletesNoFilePermanently() throws ChainFsException {
    fixture.createClosedFile("/logs/file", 1);
    fixture.applyCommand(
        Command.newBuilder()
            .setSetRetention(
                SetRetentionRequest.newBuilder()
                    .setPath("/logs")
                    .setRetention(
                        RetentionRule.newBuilder().setMaxAgeMillis(50_000).setSkipTrash(true))));
    long wrongTimeMillis =
        fixture.locateBlocks("/logs/file").getFile().getModificationTimeMillis()
            + Duration.ofDays(365).toMillis();

    fixture.advanceClock(Duration.ofSeconds(49));
    fixture.reloadState();
    requestExpiryOfAllInodes(wrongTimeMillis);
    requestExpiryOfAllInodes(wrongTimeMillis);
    assertThat(fixture.listDeletions(1)).isEmpty();

    fixture.advanceClock(Duration.ofSeconds(1));
    requestExpiryOfAllInodes(wrongTimeMillis);
    assertThat(fixture.listDeletions(1)).hasSize(1);
  }

  private void expireTrash() {
    fixture.applyCommand(Command.newBuilder().setExpireTrash(ExpireTrashCommand.newBuilder()));
  }

  private void purgeQuarantine(long storageId) {
    var purge = ReleaseQuarantineCommand.newBuilder().setStorageId(storageId);
    fixture
        .state
        .listQuarantine(storageId, 0, 100)
        .forEach(record -> purge.addPurgedReplicaIds(record.getReplica().getReplicaId()));
    fixture.applyCommand(Command.newBuilder().setReleaseQuarantine(purge));
  }

  private void setRetention(String path, long maxAgeMillis) {
    fixture.applyCommand(
        Command.newBuilder()
            .setSetRetention(
                SetRetentionRequest.newBuilder()
                    .setPath(path)
                    .setRetention(RetentionRule.newBuilder().setMaxAgeMillis(maxAgeMillis))));
  }

  private void requestExpiryOfAllInodes(long timeMillis) {
    ExpireFilesCommand.Builder expire = ExpireFilesCommand.newBuilder().setUseTrash(true);
    LongStream.rangeClosed(1, fixture.state.getSummary().getLastFileId() + 1)
        .forEach(expire::addFileIds);
    LogEntry entry =
        StateFixture.createEntry(List.of(Command.newBuilder().setExpireFiles(expire).build()))
            .setTimeMillis(timeMillis)
            .build();
    fixture.state.applyEntry(fixture.state.getAppliedIndex() + 1, entry, StateFixture.NO_LISTENER);
  }

  private List<TrashInfo> listTrash(String path) throws ChainFsException {
    List<TrashInfo> entries = new ArrayList<>();
    TrashSelection.Builder selection = TrashSelection.newBuilder().setPath(path);
    do {
      ListTrashResponse page =
          fixture.state.getReader().listTrash(StateFixture.ADMIN, selection.build());
      entries.addAll(page.getEntriesList());
      selection.setPageToken(page.getNextPageToken());
    } while (!selection.getPageToken().isEmpty());
    return entries;
  }
}
