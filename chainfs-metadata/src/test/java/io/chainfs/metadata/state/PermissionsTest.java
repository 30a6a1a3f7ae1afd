package io.chainfs.metadata.state;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.PERMISSION_DENIED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.SubtreePermissionScan;
import io.chainfs.metadata.state.query.UsageReader.UsageReport;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.transport.PeerIdentity;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PermissionsTest {
  private static final Caller OWNER = createUser("owner", "staff");
  private static final Caller MEMBER = createUser("member", "staff");
  private static final Caller OTHER = createUser("other", "guests");

  private final StateFixture fixture = new StateFixture();
  private OpenWriterResponse writer;

  @BeforeEach
  void createHomeDirectory() {
    fixture.applyCommand(Commands.createDirectories("/home"));
    fixture.applyCommand(Commands.setAttributes("/home", "owner", "staff", 0750));
    writer = fixture.applyCommand(Commands.createFile("/home/file").setCaller(OWNER)).getWriter();
  }

  @Test
  void onlyAuthenticatedUsersAreRestricted() {
    fixture.assertRefused(Commands.createFile("/a").setCaller(OWNER), PERMISSION_DENIED);
    fixture.applyCommand(
        Commands.createFile("/a")
            .setCaller(
                Permissions.createCaller(
                    new PeerIdentity("operator", List.of(), Role.ADMIN, true))));
    fixture.applyCommand(
        Commands.createFile("/b")
            .setCaller(Permissions.createCaller(PeerIdentity.createUnauthenticated("other"))));
  }

  @Test
  void mutationsNeedWriteAccessOrTheLease() {
    for (Command.Builder command :
        List.of(
            Commands.createFile("/home/a"),
            Commands.createDirectories("/home/a"),
            Commands.appendFile("/home/file"),
            Commands.deletePath("/home/file", false),
            Commands.renamePath("/home/file", "/home/a", false),
            Commands.startRecovery("/home/file", 0),
            Commands.setAttributes("/home/file", "owner", "staff", 0777),
            Commands.sealAndClose(writer, 1),
            Commands.allocatePipeline(writer.getHandle(), 0, 0, Commands.FIRST_CHAIN))) {
      fixture.assertRefused(command.setCaller(MEMBER), PERMISSION_DENIED);
    }
    fixture.applyCommand(Commands.sealAndClose(writer, 1).setCaller(OWNER));
  }

  @Test
  void readByFileIdChecksAncestorsAndFileMode() throws ChainFsException {
    LocateBlocksRequest.Builder request =
        LocateBlocksRequest.newBuilder().setFileId(writer.getHandle().getFileId());
    assertThat(fixture.locateBlocks(MEMBER, request).getFile().getGroup()).isEqualTo("staff");
    assertThatThrownBy(() -> fixture.locateBlocks(OTHER, request))
        .hasMessageContaining("needs execute access")
        .hasMessageNotContaining("/home");
    fixture.applyCommand(
        Commands.setAttributes("/home/file", "owner", "staff", 0600).setCaller(OWNER));
    assertThatThrownBy(() -> fixture.locateBlocks(MEMBER, request))
        .hasMessageContaining("needs read access");
  }

  @Test
  void blockFilterSelectsOnlyFilesThatTheCallerCanListAndRead() throws ChainFsException {
    var block = fixture.state.getBlock(writer.getPipeline().getBlockId());
    var ownerFilter = fixture.state.createBlockFilter(OWNER, "/", Namespace.ROOT_ID);
    var memberFilter = fixture.state.createBlockFilter(MEMBER, "/", Namespace.ROOT_ID);
    var otherFilter = fixture.state.createBlockFilter(OTHER, "/", Namespace.ROOT_ID);
    fixture.applyCommand(Commands.setAttributes("/home", "owner", "staff", 0751));
    fixture.applyCommand(Commands.renamePath("/home/file", "/home/renamed", false));
    assertThat(memberFilter).accepts(block);
    assertThat(otherFilter).rejects(block);

    fixture.applyCommand(Commands.setAttributes("/home/renamed", "owner", "staff", 0600));
    assertThat(ownerFilter).accepts(block);
    assertThat(memberFilter).rejects(block);
    assertThatThrownBy(() -> fixture.state.createBlockFilter(OWNER, "/home", Namespace.ROOT_ID))
        .hasMessageContaining("is no longer at /home");
  }

  @Test
  void ownerCannotAssignAnotherOwnerOrAForeignGroup() {
    fixture.assertRefused(
        Commands.setAttributes("/home/file", "other", "staff", 0644).setCaller(OWNER),
        PERMISSION_DENIED);
    fixture.assertRefused(
        Commands.setAttributes("/home/file", "owner", "guests", 0644).setCaller(OWNER),
        PERMISSION_DENIED);
  }

  @Test
  void stickyDirectoryProtectsOtherUsersEntries() {
    fixture.applyCommand(Commands.setAttributes("/home", "operator", "staff", 01777));
    fixture.assertRefused(
        Commands.deletePath("/home/file", false).setCaller(OTHER), PERMISSION_DENIED);
    fixture.applyCommand(Commands.deletePath("/home/file", false).setCaller(OWNER));
  }

  @Test
  void truncateAndConcatNeedAccessToEveryFile() {
    fixture.applyCommand(Commands.sealAndClose(writer, 1).setCaller(OWNER));
    fixture.createClosedFile("/home/unreadable", 1);
    fixture.applyCommand(Commands.setAttributes("/home/unreadable", "other", "guests", 0600));
    fixture.createClosedFile("/unremovable", 1);

    fixture.assertRefused(
        Commands.truncateFile("/home/file", 0).setCaller(MEMBER), PERMISSION_DENIED);
    for (String source : List.of("/home/unreadable", "/unremovable")) {
      fixture.assertRefused(
          Commands.concatFiles("/home/file", source).setCaller(OWNER), PERMISSION_DENIED);
    }
  }

  @Test
  void usersReachOnlyTheirOwnTrash() throws ChainFsException {
    fixture.assertRefused(Commands.moveToTrash("/home/file").setCaller(MEMBER), PERMISSION_DENIED);
    fixture.applyCommand(Commands.moveToTrash("/home/file").setCaller(OWNER));

    assertThat(
            fixture
                .state
                .getReader()
                .listTrash(MEMBER, TrashSelection.newBuilder().setPath("/").build())
                .getEntriesList())
        .isEmpty();
    long trashId = fixture.state.getSummary().getLastStamp();
    assertThatNoException()
        .isThrownBy(() -> fixture.state.listFileBlocks(OWNER, "/home/file", trashId, 0, 1));
    assertThatThrownBy(() -> fixture.state.listFileBlocks(MEMBER, "/home/file", trashId, 0, 1))
        .hasMessageContaining("not in the trash");
    fixture.applyCommand(Commands.purgeTrash("/").setCaller(MEMBER));
    fixture.assertRefused(
        Commands.restoreFromTrash("/home/file", 0, "/home/file").setCaller(MEMBER), FILE_NOT_FOUND);
    fixture.assertRefused(
        Commands.restoreFromTrash("/home/file", 0, "/file").setCaller(OWNER), PERMISSION_DENIED);
    fixture.applyCommand(Commands.restoreFromTrash("/home/file", 0, "/home/file").setCaller(OWNER));
  }

  @Test
  void moveToAStricterRetentionRuleNeedsTheLeadersCheck() {
    for (String path : List.of("/home/long", "/home/short", "/home/permanent")) {
      fixture.applyCommand(Commands.createDirectories(path).setCaller(OWNER));
    }
    fixture.createClosedFile("/home/long/a/file", 1);
    setRetention("/home/long", 9000, false);
    setRetention("/home/short", 5000, false);
    setRetention("/home/permanent", 9000, true);

    fixture.applyCommand(renameAsOwner("/home/long/a", "/home/long/b"));
    fixture.assertRefused(renameAsOwner("/home/long/b", "/home/permanent/b"), PERMISSION_DENIED);
    fixture.assertRefused(renameAsOwner("/home/long/b", "/home/short/b"), PERMISSION_DENIED);
    fixture.applyCommand(renameAsOwner("/home/long/b", "/home/short/b").setSubtreeChecked(true));
    fixture.applyCommand(renameAsOwner("/home/short/b", "/home/b"));
    fixture.assertRefused(renameAsOwner("/home/b", "/home/long/b"), PERMISSION_DENIED);
  }

  @Test
  void backdatingAFileBelowARetentionRuleNeedsTheAccessToDeleteIt() {
    fixture.applyCommand(Commands.setAttributes("/home/file", "owner", "staff", 0660));
    fixture.applyCommand(setModificationTime(500).setCaller(MEMBER));
    setRetention("/home", 5000, true);

    fixture.assertRefused(setModificationTime(400).setCaller(MEMBER), PERMISSION_DENIED);
    fixture.applyCommand(setModificationTime(600).setCaller(MEMBER));
    fixture.applyCommand(setModificationTime(400).setCaller(OWNER));
  }

  @Test
  void cachedResultIsNotReturnedToAnotherUser() {
    Command.Builder command =
        Commands.createFile("/home/a")
            .setCall(CallId.newBuilder().setClientId("client").setSequence(1));
    fixture.applyCommand(command.setCaller(OWNER));
    fixture.assertRefused(command.setCaller(OTHER), PERMISSION_DENIED);
  }

  private void setRetention(String path, long maxAgeMillis, boolean skipTrash) {
    RetentionRule.Builder rule =
        RetentionRule.newBuilder().setMaxAgeMillis(maxAgeMillis).setSkipTrash(skipTrash);
    fixture.applyCommand(
        Command.newBuilder()
            .setSetRetention(SetRetentionRequest.newBuilder().setPath(path).setRetention(rule)));
  }

  @Test
  void subtreeCheckReachesTheLastEntryOfADirectoryThatGrows() throws ChainFsException {
    fixture.applyCommand(Commands.createDirectories("/home/tree").setCaller(OWNER));
    for (int index = 0; index < Limits.MAX_PAGE_ENTRIES; index++) {
      fixture.applyCommand(Commands.createDirectories("/home/tree/" + index).setCaller(OWNER));
    }
    fixture.applyCommand(Commands.createDirectories("/home/tree/0/z/protected"));
    SubtreePermissionScan check =
        fixture.state.getReader().createPermissionScan(OWNER, "/home/tree");
    assertThat(check.checkNextPage()).isFalse();

    fixture.applyCommand(Commands.createFile("/home/tree/0/a").setCaller(OWNER));

    assertThatThrownBy(
            () -> {
              while (!check.checkNextPage()) {}
            })
        .hasMessageContaining("needs write");
  }

  @Test
  void lookupByFileIdRevealsNoNameInAnUnlistableDirectory() throws ChainFsException {
    fixture.applyCommand(Commands.setAttributes("/home", "owner", "staff", 0710));
    LocateBlocksRequest.Builder request =
        LocateBlocksRequest.newBuilder().setFileId(writer.getHandle().getFileId());

    assertThatThrownBy(() -> fixture.locateBlocks(MEMBER, request))
        .hasMessageContaining("cannot list")
        .hasMessageNotContaining("/home/file");
    assertThat(
            fixture
                .state
                .getBlockReader()
                .findBlocks(MEMBER, request.build(), /* signed= */ true)
                .createResponse(storageId -> false, block -> ByteString.EMPTY)
                .getFile()
                .getPath())
        .isNotEqualTo("/home/file");
    assertThatThrownBy(
            () -> fixture.locateBlocks(OTHER, request.setLengthOnly(true).setTruncationCount(7)))
        .hasMessageEndingWith("fileId=" + request.getFileId());
  }

  @Test
  void usageRevealsNoOpenFileBehindADeniedPath() throws ChainFsException {
    fixture.applyCommand(Commands.createDirectories("/home/logs"));
    long fileId = fixture.createCommittedFile("/home/logs/file", 5).getHandle().getFileId();
    fixture.applyCommand(Commands.setAttributes("/home/logs", "owner", "guests", 0750));
    LocateBlocksRequest.Builder request =
        LocateBlocksRequest.newBuilder().setFileId(fileId).setLengthOnly(true);

    UsageReport report =
        fixture
            .state
            .getUsageReader()
            .reportUsage(
                MEMBER, GetUsageRequest.newBuilder().setPath("/").setListOpenFiles(true).build());

    assertThat(report.info().hasOpenFiles()).isTrue();
    assertThat(report.info().getOpenFiles().getFilesList())
        .noneMatch(file -> file.getFileId() == fileId);
    assertThat(report.privateOpenBlocks()).hasSize(1);
    assertThatThrownBy(() -> fixture.locateBlocks(MEMBER, request))
        .hasMessageContaining("no such open file");
  }

  private static Command.Builder renameAsOwner(String source, String destination) {
    return Commands.renamePath(source, destination, false).setCaller(OWNER);
  }

  private static Command.Builder setModificationTime(long timeMillis) {
    return Command.newBuilder()
        .setSetAttributes(
            SetAttributesRequest.newBuilder()
                .setPath("/home/file")
                .setModificationTimeMillis(timeMillis));
  }

  private static Caller createUser(String name, String group) {
    return Permissions.createCaller(new PeerIdentity(name, List.of(group), Role.USER, true));
  }
}
