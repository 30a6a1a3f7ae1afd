package io.chainfs.metadata.state;

import static io.chainfs.metadata.state.StateFixture.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.query.ObjectReader;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ChangeObjectRequest.Change;
import io.chainfs.protocol.message.DiscardRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.ListUploadsRequest;
import io.chainfs.protocol.message.ObjectName;
import io.chainfs.protocol.message.OpenWriterResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The commands and queries of the S3 endpoint. */
class ObjectTest {
  private static final String BUCKET = "/bucket";
  private static final Caller ALICE =
      Caller.newBuilder().setUser("alice").setRestricted(true).build();
  private static final List<String> NAMES =
      List.of("a", "a-", "a-.", "a.b", "a0", "b", "\uff21", "\ud83d\ude00");

  private StateFixture fixture;

  @BeforeEach
  @BeforeTry
  void createBucket() {
    fixture = new StateFixture();
    fixture.applyCommand(Commands.createDirectories(BUCKET));
  }

  @Property(tries = 60, seed = "1")
  void listingsMatchASortedSetOfKeys(@ForAll long seed) throws ChainFsException {
    Random random = new Random(seed);
    NavigableSet<String> keys =
        new TreeSet<>(Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned));
    for (int step = 0; step < 120; step++) {
      String key = createKey(random);
      if (random.nextInt(3) == 0) {
        key = requireNonNullElse(keys.ceiling(key), key);
        fixture.applyCommand(wrapChange(createChange(Change.DELETE_OBJECT, key)));
        keys.remove(key);
      } else if (tryPut(key)) {
        keys.add(key);
      }
      String prefix = cutKey(random, createKey(random));
      String startAfter = random.nextBoolean() ? "" : cutKey(random, createKey(random));
      boolean recursive = random.nextBoolean();
      assertThat(listKeys(prefix, startAfter, recursive, 1 + random.nextInt(20)))
          .as("prefix=%s startAfter=%s recursive=%s keys=%s", prefix, startAfter, recursive, keys)
          .isEqualTo(
              keys.stream()
                  .filter(candidate -> candidate.startsWith(prefix))
                  .map(
                      candidate ->
                          recursive
                              ? candidate
                              : prefix
                                  + candidate.substring(prefix.length()).replaceFirst("/.*", "/"))
                  .filter(candidate -> keys.comparator().compare(candidate, startAfter) > 0)
                  .distinct()
                  .toList());
    }
  }

  @Test
  void pageOfManyDirectoriesIsShortButContinues() throws ChainFsException {
    IntStream.range(0, 600).forEach(index -> tryPut(index + "/file"));
    assertThat(
            fixture
                .state
                .getObjectReader()
                .listObjects(
                    ADMIN,
                    ListObjectsRequest.newBuilder().setBucket(BUCKET).setRecursive(true).build())
                .getEntriesCount())
        .isLessThan(300);
    assertThat(listKeys("", "", true, 0)).hasSize(600);
  }

  @Test
  void uploadOutlastsTheRemovalOfItsParents() throws ChainFsException {
    tryPut("a/b/old");
    ChangeObjectRequest.Builder published = stageFile(Change.PUT_OBJECT, "a/b/new", 1);
    ChangeObjectRequest.Builder discarded = stageFile(Change.PUT_OBJECT, "a/c/new", 1);
    fixture.applyCommand(wrapChange(createChange(Change.DELETE_OBJECT, "a/b/old")));
    assertThat(listKeys("", "", false, 0)).isEmpty();
    fixture.reloadState();
    fixture.applyCommand(wrapChange(published));
    fixture.applyCommand(
        Command.newBuilder()
            .setDiscard(DiscardRequest.newBuilder().setHandle(discarded.getHandle())));
    assertThat(listKeys("", "", true, 0)).containsExactly("a/b/new");
  }

  @Test
  void deletionKeepsDirectoriesWithOwnSettings() throws ChainFsException {
    List.of("open/a/log", "private/file", "quota/file").forEach(this::tryPut);
    fixture.applyCommand(Commands.setAttributes(BUCKET + "/private", "alice", "chainfs", 0700));
    fixture.applyCommand(Commands.setQuota(BUCKET + "/quota", 100, 100));
    for (String key : listKeys("", "", true, 0)) {
      fixture.applyCommand(wrapChange(createChange(Change.DELETE_OBJECT, key)));
    }
    assertThat(listKeys("", "", true, 0)).containsExactly("private/", "quota/");
  }

  @Test
  void etagDiffersAfterARecoveryHasDiscardedBytes() throws ChainFsException {
    OpenWriterResponse writer = fixture.createCommittedFile(BUCKET + "/log", 5);
    // A reader has seen 10 bytes, of which the recovery keeps 5.
    String etag = ObjectKeys.getEtag(getStatus("log"), 10);
    OpenFile recovery =
        fixture.applyCommand(Commands.startRecovery(BUCKET + "/log", 0)).getOpenFile();
    fixture.applyCommand(
        Commands.finishRecovery(recovery, Commands.createRecoveredBlock(writer.getPipeline(), 5)));
    fixture.applyCommand(
        Commands.sealAndClose(
            fixture.applyCommand(Commands.appendFile(BUCKET + "/log")).getWriter(), 5));

    assertThat(getStatus("log").getSealedLength()).isEqualTo(10);
    ChangeObjectRequest.Builder deletion = createChange(Change.DELETE_OBJECT, "log");
    fixture.assertRefused(
        wrapChange(deletion.setExpectedEtag(etag)), ErrorCode.PRECONDITION_FAILED);
    fixture.applyCommand(
        wrapChange(deletion.setExpectedEtag(ObjectKeys.getEtag(getStatus("log"), 10))));
  }

  @Test
  void completionMovesTheBlocksOfTenThousandParts() throws ChainFsException {
    long uploadId = startUpload("a/file");
    ChangeObjectRequest.Builder completion =
        createChange(Change.COMPLETE_UPLOAD, "a/file")
            .setUploadId(uploadId)
            .setBlockSize(Commands.BLOCK_SIZE);
    for (int number = 1; number <= ObjectKeys.MAX_PART_NUMBER; number++) {
      completion
          .addPartsBuilder()
          .setPartNumber(number)
          .setFileId(putPart("a/file", uploadId, number, 3));
    }
    fixture.applyCommand(Commands.setQuota(BUCKET, 30_000, 2));
    fixture.applyCommand(wrapChange(completion));

    assertThat(getStatus("a/file").getSealedLength()).isEqualTo(30_000);
    assertThat(fixture.getUsage(BUCKET).getReservedBytes()).isZero();
    assertThat(fixture.state.getSummary().getBlockCount()).isEqualTo(10_000);
    assertThat(fixture.state.getSummary().getFileCount()).isOne();
    fixture.assertRefused(wrapChange(completion), ErrorCode.UPLOAD_NOT_FOUND);
  }

  @Test
  void abandonedPartsCountUntilTheyExpire() throws ChainFsException {
    long uploadId = startUpload("file");
    putPart("file", uploadId, 1, 30);
    putPart("file", uploadId, 1, 20);
    putPart("file", uploadId, 2, 20);
    fixture.applyCommand(Commands.setQuota(BUCKET, 100, 3));
    fixture.reloadState();
    fixture.applyCommand(Command.newBuilder().setExpireUploads(1000));
    assertThat(fixture.getUsage(BUCKET).getReservedBytes()).isEqualTo(40);
    fixture.assertRefused(Commands.createFile(BUCKET + "/other"), ErrorCode.QUOTA_EXCEEDED);

    fixture.advanceClock(Duration.ofSeconds(1));
    fixture.applyCommand(Command.newBuilder().setExpireUploads(1000));
    fixture.finishReclaim();

    assertThat(fixture.getUsage(BUCKET).getReservedBytes()).isZero();
    assertThat(fixture.state.getSummary())
        .extracting(
            StateSummary::getBlockCount,
            StateSummary::getFileCount,
            StateSummary::getDirectoryCount)
        .containsExactly(0L, 0L, 1L);
    assertThat(fixture.loadTable(Table.UPLOAD_INDEX)).isEmpty();
  }

  @Test
  void partsCountTowardADirectoryThatIsNewerThanTheirUpload() throws ChainFsException {
    long uploadId = startUpload("team/file");
    putPart("team/file", uploadId, 1, 30);
    fixture.applyCommand(Commands.createDirectories(BUCKET + "/team"));
    fixture.applyCommand(Commands.setQuota(BUCKET + "/team", 70, 100));
    ChangeObjectRequest.Builder excess =
        stageFile(Change.PUT_PART, "team/file", 50).setUploadId(uploadId).setPartNumber(2);
    fixture.assertRefused(wrapChange(excess), ErrorCode.QUOTA_EXCEEDED);
    fixture.applyCommand(
        Command.newBuilder().setDiscard(DiscardRequest.newBuilder().setHandle(excess.getHandle())));
    putPart("team/file", uploadId, 2, 30);

    assertThat(fixture.getUsage(BUCKET + "/team").getReservedBytes()).isEqualTo(60);
    assertThat(fixture.getUsage(BUCKET).getReservedBytes()).isEqualTo(60);
  }

  @Test
  void otherUsersSeeNoUploadAndNoDigest() throws ChainFsException {
    long uploadId = startUpload("file");
    tryPut("secret");
    fixture.applyCommand(Commands.setAttributes(BUCKET + "/secret", "bob", "chainfs", 0600));
    ObjectReader reader = fixture.state.getObjectReader();

    assertThat(
            reader
                .listUploads(ALICE, ListUploadsRequest.newBuilder().setBucket(BUCKET).build())
                .getUploadsList())
        .isEmpty();
    assertThat(
            reader
                .listObjects(ALICE, ListObjectsRequest.newBuilder().setBucket(BUCKET).build())
                .getEntries(0)
                .hasObject())
        .isFalse();
    for (ChangeObjectRequest.Builder change :
        List.of(
            createChange(Change.ABORT_UPLOAD, "file").setUploadId(uploadId),
            createChange(Change.START_UPLOAD, "file"),
            createChange(Change.PUT_DIRECTORY, "directory/"),
            createChange(Change.DELETE_OBJECT, "secret"))) {
      fixture.assertRefused(wrapChange(change).setCaller(ALICE), ErrorCode.PERMISSION_DENIED);
    }
  }

  private static String createKey(Random random) {
    return random
        .ints(1 + random.nextInt(3), 0, NAMES.size())
        .mapToObj(NAMES::get)
        .collect(Collectors.joining("/", "", random.nextInt(5) == 0 ? "/" : ""));
  }

  private static String cutKey(Random random, String key) {
    return key.substring(
        0, key.offsetByCodePoints(0, random.nextInt(key.codePointCount(0, key.length()) + 1)));
  }

  private static ChangeObjectRequest.Builder createChange(Change change, String key) {
    return ChangeObjectRequest.newBuilder()
        .setChange(change)
        .setName(ObjectName.newBuilder().setBucket(BUCKET).setKey(key));
  }

  private static Command.Builder wrapChange(ChangeObjectRequest.Builder change) {
    return Command.newBuilder().setChangeObject(change);
  }

  private static Command.Builder createStagedFile(String key) {
    return Command.newBuilder()
        .setCreateStaged(Commands.createFile(BUCKET + "/" + key, true).getCreate());
  }

  /** Returns false if the key conflicts with a file or a directory. */
  private boolean tryPut(String key) {
    if (ObjectKeys.isDirectory(key)) {
      return !fixture.tryCommand(wrapChange(createChange(Change.PUT_DIRECTORY, key))).hasError();
    }
    CommandResult staged = fixture.tryCommand(createStagedFile(key));
    if (!staged.hasError()) {
      fixture.applyCommand(Commands.sealAndClose(staged.getWriter(), 1));
      fixture.applyCommand(
          wrapChange(
              createChange(Change.PUT_OBJECT, key).setHandle(staged.getWriter().getHandle())));
    }
    return !staged.hasError();
  }

  private ChangeObjectRequest.Builder stageFile(Change change, String key, long length) {
    OpenWriterResponse writer = fixture.applyCommand(createStagedFile(key)).getWriter();
    fixture.applyCommand(Commands.sealAndClose(writer, length));
    return createChange(change, key).setHandle(writer.getHandle());
  }

  private long startUpload(String key) {
    return fixture
        .applyCommand(wrapChange(createChange(Change.START_UPLOAD, key)))
        .getObject()
        .getFileId();
  }

  private long putPart(String key, long uploadId, int number, long length) {
    return fixture
        .applyCommand(
            wrapChange(
                stageFile(Change.PUT_PART, key, length)
                    .setUploadId(uploadId)
                    .setPartNumber(number)))
        .getObject()
        .getFileId();
  }

  private FileInfo getStatus(String key) throws ChainFsException {
    return fixture
        .state
        .getObjectReader()
        .getStatus(ADMIN, ObjectName.newBuilder().setBucket(BUCKET).setKey(key).build());
  }

  private List<String> listKeys(String prefix, String startAfter, boolean recursive, int limit)
      throws ChainFsException {
    ListObjectsRequest.Builder request =
        ListObjectsRequest.newBuilder()
            .setBucket(BUCKET)
            .setPrefix(prefix)
            .setStartAfter(startAfter)
            .setRecursive(recursive)
            .setLimit(limit);
    List<String> keys = new ArrayList<>();
    while (true) {
      ListDirectoryResponse page =
          fixture.state.getObjectReader().listObjects(ADMIN, request.build());
      page.getEntriesList().forEach(entry -> keys.add(entry.getPath()));
      if (!page.getHasMore()) {
        return keys;
      }
      assertThat(page.getEntriesList()).isNotEmpty();
      request.setStartAfter(keys.get(keys.size() - 1));
    }
  }
}
