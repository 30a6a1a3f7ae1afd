package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.state.replay.SnapshotModel;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.WriterHandle;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random commands on a few names, in and around two roots, against {@link SnapshotModel}. */
class SnapshotPropertyTest {
  private static final List<String> ROOTS = List.of("/r", "/p/q");

  private final StateFixture fixture = new StateFixture();
  private final SnapshotModel model = new SnapshotModel();
  private Random random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void snapshotsNeverChangeAndLeakNothing(long seed) throws ChainFsException {
    random = new Random(seed);
    int comparedCount = 0;
    for (int step = 1; step <= 2500; step++) {
      fixture.timeMillis++;
      runRandomCommand();
      if (step % 25 == 0) {
        comparedCount += model.verifySnapshots(fixture.state);
      }
      if (step % 100 == 0) {
        fixture.reloadState();
      }
      if (seed % 4 == 0 && step % 1000 == 0) {
        List.copyOf(fixture.state.getOpenFiles().keySet()).forEach(this::recoverLease);
        fixture.restoreState((long) step << 35);
      }
    }
    assertThat(comparedCount).isGreaterThan(500);

    // Nothing but the snapshots remains.
    for (String parent : List.of("/r", "/p/q", "/x")) {
      for (String name : List.of("/a", "/b", "/c")) {
        tryCommand(Commands.deletePath(parent + name, true));
      }
    }
    while (!fixture.loadTable(Table.TRASH_INDEX).isEmpty()) {
      tryCommand(Commands.purgeTrash("/"));
    }
    List.copyOf(fixture.state.getOpenFiles().keySet()).forEach(this::recoverLease);
    fixture.finishReclaim();
    model.verifySnapshots(fixture.state);
    assertThat(fixture.state.getSummary().getSnapshotBytes())
        .isEqualTo(
            fixture.loadTable(Table.BLOCKS).stream().mapToLong(BlockRecord::getLength).sum());
    for (SnapshotRecord snapshot : fixture.loadTable(Table.SNAPSHOTS)) {
      tryCommand(
          SnapshotCommandsTest.deleteSnapshot(
              fixture.state.getPath(snapshot.getRootId()), snapshot.getName()));
      fixture.finishReclaim();
      model.verifySnapshots(fixture.state);
    }
    SnapshotModel.verifyNoLeaks(fixture.store);
    assertThat(fixture.loadTable(Table.BLOCKS)).isEmpty();
    assertThat(fixture.loadTable(Table.FILE_BLOCKS)).isEmpty();
  }

  private void runRandomCommand() {
    String path = choosePath();
    switch (random.nextInt(24)) {
      case 0, 1, 2, 3, 4 ->
          writeBlocks(tryCommand(Commands.createFile(path, random.nextBoolean())));
      case 5, 6, 7 -> writeBlocks(tryCommand(Commands.appendFile(path)));
      case 8 -> tryCommand(Commands.createDirectories(path));
      case 9, 10 -> tryCommand(Commands.renamePath(path, choosePath(), random.nextBoolean()));
      case 11 -> tryCommand(Commands.deletePath(path, true));
      case 12 -> tryCommand(Commands.moveToTrash(path));
      case 13 -> tryCommand(Commands.restoreFromTrash(path, 0, choosePath()));
      case 14 -> tryCommand(Commands.purgeTrash(path));
      case 15, 16 -> tryCommand(Commands.truncateFile(path, random.nextInt(5) * 2048L));
      case 17, 18 -> tryCommand(Commands.concatFiles(path, choosePath()));
      case 19 -> tryCommand(Commands.setAttributes(path, "owner", "group", random.nextInt(0777)));
      case 20 -> tryCommand(Commands.reclaimInodes());
      case 21 ->
          fixture.state.getOpenFiles().keySet().stream()
              .filter(id -> random.nextBoolean())
              .toList()
              .forEach(this::recoverLease);
      case 22 -> createSnapshot();
      default ->
          tryCommand(SnapshotCommandsTest.deleteSnapshot(choose(ROOTS), chooseSnapshotName()));
    }
  }

  /** Sometimes leaves the file open, with a committed block that may follow a full one. */
  private void writeBlocks(CommandResult opened) {
    if (opened.hasError()) {
      return;
    }
    OpenWriterResponse writer = opened.getWriter();
    WriterHandle handle = writer.getHandle();
    Pipeline pipeline = writer.getPipeline();
    int index = writer.getNextBlockIndex();
    long length = writer.getFile().getSealedLength();
    for (int count = choose(List.of(0, 0, 1, 2, 9)); count > 0; count--) {
      tryCommand(Commands.sealBlock(handle, index++, pipeline, Commands.BLOCK_SIZE));
      length += Commands.BLOCK_SIZE;
      pipeline = fixture.addBlock(handle, index);
    }
    if (random.nextInt(4) > 0) {
      tryCommand(Commands.sealBlock(handle, index, pipeline, 100));
      tryCommand(Commands.closeFile(handle, length + 100));
    } else if (random.nextBoolean()) {
      tryCommand(Commands.commitPipeline(handle, index, pipeline, 10));
    } else {
      tryCommand(Commands.commitPipeline(handle, index, pipeline, Commands.BLOCK_SIZE));
      tryCommand(
          Commands.commitPipeline(handle, index + 1, fixture.addBlock(handle, index + 1), 0));
    }
  }

  private void createSnapshot() {
    Command.Builder command =
        SnapshotCommandsTest.createSnapshot(choose(ROOTS), chooseSnapshotName());
    command.getCreateSnapshotBuilder().setStartBlockId(fixture.state.getSummary().getLastBlockId());
    for (OpenFile file : fixture.state.getOpenFiles().values()) {
      for (long blockId : file.getBlockIdsList()) {
        long length =
            Math.min(
                fixture.state.getBlock(blockId).getLength() + random.nextInt(50),
                Commands.BLOCK_SIZE);
        command.getCreateSnapshotBuilder().putOpenBlockLengths(blockId, length);
      }
    }
    tryCommand(command);
  }

  private void recoverLease(long fileId) {
    OpenFile file = fixture.state.getOpenFiles().get(fileId);
    WriterHandle.Builder handle =
        WriterHandle.newBuilder().setFileId(fileId).setLeaseEpoch(file.getLeaseEpoch());
    CommandResult started =
        tryCommand(
            Command.newBuilder()
                .setStartRecovery(StartRecoveryCommand.newBuilder().setHandle(handle)));
    if (started.hasOpenFile()) {
      tryCommand(
          Commands.finishRecovery(
              started.getOpenFile(),
              started.getOpenFile().getBlockIdsList().stream()
                  .map(fixture.state::getBlock)
                  .map(
                      block ->
                          RecoveredBlock.newBuilder()
                              .setBlockId(block.getBlockId())
                              .setLength(Math.min(block.getLength() + 50, Commands.BLOCK_SIZE))
                              .addAllReplicaIds(
                                  block.getReplicasList().stream()
                                      .map(ReplicaRecord::getReplicaId)
                                      .toList())
                              .build())
                  .toArray(RecoveredBlock[]::new)));
    }
  }

  private CommandResult tryCommand(Command.Builder command) {
    try {
      return model.applyCommand(fixture.state, command.build(), () -> fixture.tryCommand(command));
    } catch (ChainFsException e) {
      throw new AssertionError(e);
    }
  }

  private String choosePath() {
    StringBuilder path =
        new StringBuilder(choose(List.of("/r", "/r", "/r", "/r", "/r", "/p/q", "/x")));
    for (int depth = choose(List.of(1, 2, 2, 2, 2, 3)); depth > 0; depth--) {
      path.append(choose(List.of("/a", "/b", "/c")));
    }
    return path.toString();
  }

  private String chooseSnapshotName() {
    return "s" + random.nextInt(8);
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
