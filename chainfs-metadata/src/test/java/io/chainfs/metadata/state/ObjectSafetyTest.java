package io.chainfs.metadata.state;

import static io.chainfs.metadata.state.StateFixture.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AccessLimit;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ChangeObjectRequest.Change;
import io.chainfs.protocol.message.ContentVersion;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectAttributes;
import io.chainfs.protocol.message.ObjectName;
import io.chainfs.protocol.message.OpenWriterResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What S3's changes keep: bytes that they may not have seen, and the privacy of content. */
class ObjectSafetyTest {
  private static final String PATH = "/bucket/a/key";
  private static final Caller ALICE = Caller.newBuilder().setUser("alice").build();

  private final StateFixture fixture = new StateFixture();
  private ObjectName name = ObjectName.newBuilder().setBucket("/bucket").setKey("a/key").build();

  ObjectSafetyTest() {
    fixture.applyCommand(Commands.createDirectories("/bucket"));
    applyChange(stageFile(Change.PUT_OBJECT));
  }

  @ParameterizedTest
  @CsvSource({"DELETE_OBJECT", "PUT_OBJECT", "COMPLETE_UPLOAD"})
  void onlyAnUnchangedUploadSkipsTheTrash(Change change) throws ChainFsException {
    applyChange(prepareChange(change));
    assertThat(fixture.loadTable(Table.TRASH_QUEUE)).isEmpty();

    applyChange(stageFile(Change.PUT_OBJECT));
    fixture.applyCommand(
        Commands.sealAndClose(fixture.applyCommand(Commands.appendFile(PATH)).getWriter(), 5));
    applyChange(prepareChange(change));
    fixture.applyCommand(Commands.restoreFromTrash(PATH, 0, "/restored"));
    assertThat(fixture.state.getReader().getStatus(ADMIN, "/restored").getSealedLength())
        .isEqualTo(15);
  }

  @Test
  void onlyOneConditionalDeletionSucceeds() {
    ChangeObjectRequest.Builder deletion =
        createChange(Change.DELETE_OBJECT).setExpectedEtag("digest");
    applyChange(deletion);
    fixture.assertRefused(Command.newBuilder().setChangeObject(deletion), ErrorCode.FILE_NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({
    "640, bob, team, 640, bob",
    "640, carol, team, 640, alice",
    "640, bob, other, 600, bob",
    "604, bob, other, 600, bob",
    "600, alice, '', 600, alice"
  })
  void replacementGivesNoMoreAccessThanItsLimit(
      String mode, String owner, String group, String expectedMode, String expectedOwner)
      throws ChainFsException {
    AccessLimit limit = createLimit(Integer.parseInt(mode, 8), owner, group);
    for (Change change : List.of(Change.PUT_OBJECT, Change.COMPLETE_UPLOAD)) {
      fixture.applyCommand(Commands.setAttributes(PATH, "bob", "team", 0666));
      applyChange(
          change == Change.PUT_OBJECT
              ? stageFile(change).setAccessLimit(limit)
              : uploadParts(createLimit(0666, owner, "team"), limit));
      assertThat(getStatus())
          .extracting(FileInfo::getMode, FileInfo::getOwner)
          .containsExactly(Integer.parseInt(expectedMode, 8), expectedOwner);
    }
  }

  @ParameterizedTest
  @CsvSource({"700, team, 700", "750, team, 700", "755, team, 755"})
  void completionRecreatesAPrivateDirectoryAsPrivate(String mode, String group, String expectedMode)
      throws ChainFsException {
    fixture.applyCommand(
        Commands.setAttributes("/bucket/a", "alice", group, Integer.parseInt(mode, 8)));
    ChangeObjectRequest.Builder completion = uploadParts(createLimit(0644, "", ""));
    fixture.applyCommand(Commands.renamePath("/bucket/a", "/bucket/renamed", false));

    applyChange(completion);

    assertThat(fixture.state.getReader().getStatus(ADMIN, "/bucket/a").getMode())
        .isEqualTo(Integer.parseInt(expectedMode, 8));
  }

  @ParameterizedTest
  @CsvSource({
    "755, 700, /bucket/b, 755, 700",
    "700, 755, /bucket/b, 700, 700",
    "750, 700, /bucket/b, 700, 700",
    "750, 700, /bucket/b/c, 750, 700",
    "750, 750, /bucket/b/c, 750, 750"
  })
  void completionRecreatesOnlyPrivateAncestorsAsPrivate(
      String outerMode,
      String innerMode,
      String movedPath,
      String expectedOuterMode,
      String expectedInnerMode)
      throws ChainFsException {
    name = name.toBuilder().setKey("b/c/key").build();
    fixture.applyCommand(Commands.createDirectories("/bucket/b/c"));
    fixture.applyCommand(
        Commands.setAttributes("/bucket/b", "alice", "team", Integer.parseInt(outerMode, 8)));
    fixture.applyCommand(
        Commands.setAttributes("/bucket/b/c", "alice", "team", Integer.parseInt(innerMode, 8)));
    ChangeObjectRequest.Builder completion = uploadParts(createLimit(0644, "", ""));
    fixture.applyCommand(Commands.renamePath(movedPath, "/bucket/renamed", false));

    applyChange(completion);

    assertThat(fixture.state.getReader().getStatus(ADMIN, "/bucket/b").getMode())
        .isEqualTo(Integer.parseInt(expectedOuterMode, 8));
    assertThat(fixture.state.getReader().getStatus(ADMIN, "/bucket/b/c").getMode())
        .isEqualTo(Integer.parseInt(expectedInnerMode, 8));
  }

  @ParameterizedTest
  @CsvSource({"700, team, false", "711, team, false", "750, team, false", "755, team, true"})
  void deletionOfItsKeyKeepsAPrivateDirectoryWithAnUpload(
      String mode, String group, boolean expectedRemoval) throws ChainFsException {
    fixture.applyCommand(
        Commands.setAttributes("/bucket/a", "alice", group, Integer.parseInt(mode, 8)));
    long directoryId = fixture.state.getReader().getStatus(ADMIN, "/bucket/a").getFileId();
    fixture.applyCommand(Commands.deletePath(PATH, false));
    ChangeObjectRequest.Builder upload = stageFile(Change.PUT_OBJECT);

    applyChange(createChange(Change.DELETE_OBJECT).setName(name.toBuilder().setKey("a/")));
    applyChange(upload);

    FileInfo directory = fixture.state.getReader().getStatus(ADMIN, "/bucket/a");
    assertThat(directory.getMode()).isEqualTo(Integer.parseInt(mode, 8));
    assertThat(directory.getFileId() != directoryId).isEqualTo(expectedRemoval);
  }

  @ParameterizedTest
  @CsvSource({"700, 644", "755, 600"})
  void completionInADirectoryThatIsNoLongerPrivateGivesAPrivateFile(
      String laterMode, String expectedMode) throws ChainFsException {
    fixture.applyCommand(Commands.setAttributes("/bucket/a", "alice", "team", 0700));
    ChangeObjectRequest.Builder completion = uploadParts(createLimit(0644, "", ""));
    fixture.applyCommand(Commands.renamePath("/bucket/a", "/bucket/renamed", false));
    fixture.applyCommand(Commands.createDirectories("/bucket/a"));
    fixture.applyCommand(
        Commands.setAttributes("/bucket/a", "alice", "team", Integer.parseInt(laterMode, 8)));

    applyChange(completion);

    assertThat(getStatus().getMode()).isEqualTo(Integer.parseInt(expectedMode, 8));
  }

  @Test
  void newContentHasNoStaleHeaders() throws ChainFsException {
    OpenWriterResponse writer =
        fixture
            .applyCommand(
                Command.newBuilder().setAppendStaged(Commands.appendFile(PATH).getAppend()))
            .getWriter();
    fixture.applyCommand(Commands.sealAndClose(writer, 5));
    applyChange(createChange(Change.PUT_OBJECT).setHandle(writer.getHandle()));
    assertThat(listHeaderNames()).containsExactly("content-type", "x-amz-meta-mtime");

    fixture.applyCommand(Commands.truncateFile(PATH, 1));
    assertThat(listHeaderNames()).containsExactly("content-type");
    fixture.applyCommand(Commands.truncateFile(PATH, 0));
    assertThat(listHeaderNames()).isEmpty();
  }

  @Test
  void oldestPrefixEndsAtTheLastLeaseRecovery() throws ChainFsException {
    OpenWriterResponse writer = fixture.applyCommand(Commands.appendFile(PATH)).getWriter();
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 1, writer.getPipeline(), 0));
    assertOldestPrefix(0, 10);

    fixture.applyCommand(
        Commands.finishRecovery(
            fixture.applyCommand(Commands.startRecovery(PATH, 0)).getOpenFile(),
            Commands.createRecoveredBlock(writer.getPipeline(), 5)));
    assertThat(getStatus().hasOldestPrefix()).isFalse();

    for (int round = 0; round < 2; round++) {
      fixture.createClosedFile("/source", 7);
      fixture.applyCommand(Commands.concatFiles(PATH, "/source"));
      assertOldestPrefix(1, 15);
    }
  }

  private void assertOldestPrefix(long editCount, long length) throws ChainFsException {
    assertThat(getStatus().getOldestPrefix())
        .isEqualTo(ContentVersion.newBuilder().setEditCount(editCount).setLength(length).build());
  }

  @Test
  void uploadEndsWithItsBucket() throws ChainFsException {
    uploadParts(createLimit(0644, "", ""));
    Command.Builder expiry = Command.newBuilder().setExpireUploads(Long.MAX_VALUE);
    fixture.applyCommand(expiry);
    assertThat(fixture.getUsage("/").getReservedBytes()).isEqualTo(10);

    fixture.applyCommand(Commands.deletePath("/bucket", true));
    assertThat(fixture.state.getObjectReader().hasExpiredUploads(Long.MAX_VALUE)).isTrue();
    fixture.applyCommand(expiry);
    assertThat(fixture.getUsage("/").getReservedBytes()).isZero();
  }

  @Test
  void writerDropsTheDigestOnlyWithItsFirstBytes() throws ChainFsException {
    ObjectAttributes uploaded = getStatus().getObject();
    OpenWriterResponse idle = fixture.applyCommand(Commands.appendFile(PATH)).getWriter();
    fixture.applyCommand(Commands.closeFile(idle.getHandle(), 10));
    assertThat(getStatus().getObject()).isEqualTo(uploaded);

    OpenWriterResponse writer = fixture.applyCommand(Commands.appendFile(PATH)).getWriter();
    fixture.applyCommand(Commands.commitPipeline(writer.getHandle(), 1, writer.getPipeline(), 0));
    assertThat(getStatus().getObject().getEtag()).isEmpty();
    assertThat(listHeaderNames()).containsExactly("content-type");
  }

  private static AccessLimit createLimit(int mode, String owner, String group) {
    return AccessLimit.newBuilder().setMode(mode).setOwner(owner).setGroup(group).build();
  }

  private ChangeObjectRequest.Builder createChange(Change change) {
    ChangeObjectRequest.Builder request =
        ChangeObjectRequest.newBuilder().setChange(change).setName(name).setUseTrash(true);
    request.getAttributesBuilder().setEtag("digest");
    for (String headerName : List.of("content-type", "x-amz-meta-mtime")) {
      request.getAttributesBuilder().addHeadersBuilder().setName(headerName);
    }
    return request;
  }

  private ChangeObjectRequest.Builder prepareChange(Change change) {
    return switch (change) {
      case PUT_OBJECT -> stageFile(change);
      case COMPLETE_UPLOAD -> uploadParts(createLimit(0644, "", ""));
      default -> createChange(change);
    };
  }

  private ChangeObjectRequest.Builder stageFile(Change change) {
    OpenWriterResponse writer =
        fixture
            .applyCommand(
                Command.newBuilder().setCreateStaged(Commands.createFile(PATH, true).getCreate()))
            .getWriter();
    fixture.applyCommand(Commands.sealAndClose(writer, 10));
    return createChange(change).setHandle(writer.getHandle());
  }

  /** Returns the completion of an upload with one part for each limit. */
  private ChangeObjectRequest.Builder uploadParts(AccessLimit... limits) {
    long uploadId = applyChange(createChange(Change.START_UPLOAD)).getFileId();
    ChangeObjectRequest.Builder completion =
        createChange(Change.COMPLETE_UPLOAD)
            .setUploadId(uploadId)
            .setBlockSize(Commands.BLOCK_SIZE);
    for (AccessLimit limit : limits) {
      int number = completion.getPartsCount() + 1;
      FileInfo part =
          applyChange(
              stageFile(Change.PUT_PART)
                  .setUploadId(uploadId)
                  .setPartNumber(number)
                  .setAccessLimit(limit));
      completion.addPartsBuilder().setPartNumber(number).setFileId(part.getFileId());
    }
    return completion;
  }

  private FileInfo applyChange(ChangeObjectRequest.Builder change) {
    return fixture
        .applyCommand(Command.newBuilder().setCaller(ALICE).setChangeObject(change))
        .getObject();
  }

  private FileInfo getStatus() throws ChainFsException {
    return fixture.state.getObjectReader().getStatus(ADMIN, name);
  }

  private List<String> listHeaderNames() throws ChainFsException {
    return getStatus().getObject().getHeadersList().stream()
        .map(ObjectAttributes.Header::getName)
        .toList();
  }
}
