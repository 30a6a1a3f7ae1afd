package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ChangeObjectRequest.Change;
import io.chainfs.protocol.message.DiscardRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ObjectName;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.UsageInfo;
import io.chainfs.protocol.message.WriterHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Mixes S3's commands with those of the other interfaces. A command that fails after its first
 * write throws, and would stop every member.
 */
class ObjectPropertyTest {
  private static final List<String> SNAPSHOT_ROOTS = List.of("/bucket", "/bucket/a", "/bucket/a/b");
  private static final List<Caller> CALLERS =
      List.of(
          StateFixture.ADMIN,
          StateFixture.ADMIN,
          Caller.newBuilder().setUser("alice").setRestricted(true).build());

  @Property(tries = 150, seed = "1")
  void commandsApplyOrRefuseAndLeakNothing(@ForAll long seed) throws ChainFsException {
    Scenario scenario = new Scenario(new Random(seed));
    for (int step = 0; step < 300; step++) {
      scenario.applyStep();
    }
    scenario.deleteEverything();
    assertThat(scenario.fixture.state.getSummary())
        .extracting(
            StateSummary::getBlockCount,
            StateSummary::getFileCount,
            StateSummary::getDirectoryCount)
        .containsOnly(0L);
    assertThat(scenario.fixture.getUsage("/"))
        .extracting(UsageInfo::getReservedBytes, UsageInfo::getSealedLength)
        .containsOnly(0L);
    assertThat(scenario.fixture.loadTable(Table.USAGE))
        .allMatch(usage -> usage.getUploadEntryCount() == 0);
  }

  private static final class Scenario {
    final StateFixture fixture = new StateFixture();
    private final Random random;
    private final List<ChangeObjectRequest> stagedChanges = new ArrayList<>();
    private final List<ChangeObjectRequest.Builder> completions = new ArrayList<>();

    Scenario(Random random) {
      this.random = random;
    }

    void applyStep() throws ChainFsException {
      String key = createKey();
      String path = "/bucket/" + key;
      switch (random.nextInt(20)) {
        case 0, 1, 2 -> stageFile(createChange(Change.PUT_OBJECT, key), random.nextInt(4) == 0);
        case 3, 4, 5, 6 -> publishFile();
        case 7 -> tryChange(createChange(Change.PUT_DIRECTORY, key + "/"));
        case 8, 9, 10 ->
            tryChange(
                createChange(Change.DELETE_OBJECT, key + (random.nextInt(3) == 0 ? "/" : "")));
        case 11 -> startUpload(key);
        case 12, 13, 14 -> continueUpload();
        case 15 -> tryCommand(Commands.createDirectories("/bucket"));
        case 16 -> {
          long reservedBytes = fixture.getUsage("/").getReservedBytes();
          fixture.reloadState();
          assertThat(fixture.getUsage("/").getReservedBytes()).isEqualTo(reservedBytes);
        }
        default -> {
          String root = pickElement(SNAPSHOT_ROOTS);
          tryCommand(
              pickElement(
                  List.of(
                      Commands.createFile(path),
                      Commands.createDirectories(path),
                      Commands.renamePath(path, "/bucket/" + createKey(), true),
                      Commands.deletePath(random.nextInt(8) == 0 ? "/bucket" : path, true),
                      Commands.moveToTrash(path),
                      Commands.setQuota(root, random.nextInt(20_000), random.nextInt(20)),
                      Commands.setAttributes(
                          root, "alice", "chainfs", random.nextBoolean() ? 01777 : 0755),
                      SnapshotCommandsTest.createSnapshot(root, "name"),
                      SnapshotCommandsTest.deleteSnapshot(root, "name"),
                      Commands.reclaimInodes())));
        }
      }
    }

    void deleteEverything() {
      // Without a committed pipeline, a recovery closes the file at once.
      for (OpenFile file : List.copyOf(fixture.state.getOpenFiles().values())) {
        WriterHandle handle =
            WriterHandle.newBuilder()
                .setFileId(file.getFileId())
                .setLeaseEpoch(file.getLeaseEpoch())
                .build();
        fixture.tryCommand(
            Command.newBuilder()
                .setStartRecovery(StartRecoveryCommand.newBuilder().setHandle(handle)));
      }
      deleteSnapshots("/bucket");
      fixture.tryCommand(Commands.deletePath("/bucket", true));
      fixture.applyCommand(Commands.purgeTrash("/"));
      fixture.applyCommand(Command.newBuilder().setExpireUploads(0));
      fixture.finishReclaim();
    }

    /** A rename may have moved a snapshot's root. */
    private void deleteSnapshots(String path) {
      fixture.tryCommand(SnapshotCommandsTest.deleteSnapshot(path, "name"));
      fixture.finishReclaim();
      try {
        ListDirectoryRequest request = ListDirectoryRequest.newBuilder().setPath(path).build();
        fixture
            .state
            .getReader()
            .listDirectory(StateFixture.ADMIN, request)
            .getEntriesList()
            .forEach(entry -> deleteSnapshots(path + "/" + entry.getPath()));
      } catch (ChainFsException e) {
        assertThat(e.getCode()).isIn(ErrorCode.FILE_NOT_FOUND, ErrorCode.NOT_A_DIRECTORY);
      }
    }

    private void stageFile(ChangeObjectRequest.Builder change, boolean append) {
      String path = ObjectKeys.getPath(change.getName());
      CommandResult result =
          tryCommand(
              append
                  ? Command.newBuilder().setAppendStaged(Commands.appendFile(path).getAppend())
                  : Command.newBuilder()
                      .setCreateStaged(Commands.createFile(path, true).getCreate()));
      OpenWriterResponse writer = result.getWriter();
      if (writer.hasPipeline()) {
        fixture.applyCommand(
            Commands.sealAndClose(writer, Math.min(100, writer.getPipeline().getCapacity())));
        stagedChanges.add(change.setHandle(writer.getHandle()).build());
      }
    }

    private void publishFile() {
      if (stagedChanges.isEmpty()) {
        return;
      }
      ChangeObjectRequest change = stagedChanges.remove(random.nextInt(stagedChanges.size()));
      CommandResult result = tryChange(change.toBuilder());
      if (result.hasError()) {
        fixture.tryCommand(
            Command.newBuilder()
                .setDiscard(DiscardRequest.newBuilder().setHandle(change.getHandle())));
        return;
      }
      for (ChangeObjectRequest.Builder completion : completions) {
        if (completion.getUploadId() == change.getUploadId()
            && completion.getPartsCount() < change.getPartNumber()) {
          completion
              .addPartsBuilder()
              .setPartNumber(change.getPartNumber())
              .setFileId(result.getObject().getFileId());
        }
      }
    }

    private void startUpload(String key) {
      CommandResult result = tryChange(createChange(Change.START_UPLOAD, key));
      if (!result.hasError()) {
        completions.add(
            createChange(Change.COMPLETE_UPLOAD, key)
                .setUploadId(result.getObject().getFileId())
                .setBlockSize(Commands.BLOCK_SIZE));
      }
    }

    private void continueUpload() {
      if (completions.isEmpty()) {
        return;
      }
      int index = random.nextInt(completions.size());
      ChangeObjectRequest.Builder completion = completions.get(index);
      if (completion.getPartsCount() == 0 || random.nextBoolean()) {
        stageFile(
            completion.clone().setChange(Change.PUT_PART).setPartNumber(1 + random.nextInt(3)),
            false);
      } else if (!tryChange(
              completion
                  .clone()
                  .setChange(random.nextInt(4) == 0 ? Change.ABORT_UPLOAD : Change.COMPLETE_UPLOAD))
          .hasError()) {
        completions.remove(index);
      }
    }

    private String createKey() {
      return random
          .ints(1 + random.nextInt(3), 0, 2)
          .mapToObj(index -> index == 0 ? "a" : "b")
          .collect(Collectors.joining("/"));
    }

    private static ChangeObjectRequest.Builder createChange(Change change, String key) {
      return ChangeObjectRequest.newBuilder()
          .setChange(change)
          .setName(ObjectName.newBuilder().setBucket("/bucket").setKey(key));
    }

    private CommandResult tryChange(ChangeObjectRequest.Builder change) {
      return tryCommand(Command.newBuilder().setChangeObject(change));
    }

    private CommandResult tryCommand(Command.Builder command) {
      return fixture.tryCommand(command.setCaller(pickElement(CALLERS)));
    }

    private <T> T pickElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
