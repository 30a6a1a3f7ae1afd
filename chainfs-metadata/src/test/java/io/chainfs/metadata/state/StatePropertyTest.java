package io.chainfs.metadata.state;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_INVALID;
import static io.chainfs.metadata.message.ReplicaState.REPLICA_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.AddRecoveryTargetsCommand;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.namespace.UsageTable;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.UsageInfo;
import io.chainfs.protocol.message.WriterHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories, checked against a model, against the indexes' invariants and against replay.
 */
class StatePropertyTest {
  private StateFixture fixture = new StateFixture();
  private final NamespaceModel model = new NamespaceModel();
  private Random random;

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void randomHistoryMatchesModelAndReplaysIdentically(long seed) throws ChainFsException {
    random = new Random(seed);
    for (int step = 0; step < 1000; step++) {
      switch (random.nextInt(5)) {
        case 0, 1 -> changeNamespace();
        case 2, 3 -> advanceWriter();
        default -> changeReplicas();
      }
      if (step % 20 == 0) {
        assertThat(listTree("")).isEqualTo(model.entries);
        assertIndexesMatchBlocks();
        assertReservationsMatchOpenBlocks();
      }
    }
    assertReplayMatches();
    assertDeleteFreesEverything();
  }

  /** Starts with entries of format version 1, which are counted while the history continues. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void usageMatchesModelAcrossUpgradeEditsAndTrash(long seed) throws ChainFsException {
    random = new Random(seed);
    fixture = new StateFixture(1);
    for (int step = 0; step < 1000; step++) {
      if (step == 200) {
        for (int index = 0; index < 3 * UsageTable.SCAN_STEP_SIZE; index += 100) {
          String path = choosePath() + "/filler-" + index + "/x".repeat(seed % 4 == 0 ? 100 : 0);
          assertOutcome(Commands.createDirectories(path), model.createDirectories(path));
        }
        fixture.formatVersion = MetadataState.FORMAT_VERSION;
      }
      if (step >= 200 && random.nextInt(3) == 0) {
        editFilesOrTrash();
      } else if (random.nextInt(3) == 0) {
        changeNamespace();
      } else {
        advanceWriter();
      }
      if (step > 200 && step % 25 == 0) {
        fixture.applyCommand(Command.newBuilder().setCountUsage(Empty.getDefaultInstance()));
        fixture.reloadState();
      }
      if (step >= 300 && step % 100 == 0) {
        assertThat(listTree("")).isEqualTo(model.entries);
        assertUsageAndExtentsMatchModel();
      }
    }
    fixture.applyCommand(Commands.purgeTrash("/"));
    assertDeleteFreesEverything();
  }

  private void editFilesOrTrash() {
    List<String> files = model.entries.keySet().stream().filter(model::isClosedFile).toList();
    String path = choosePath();
    String file = files.isEmpty() ? path : chooseElement(files);
    switch (random.nextInt(8)) {
      case 0 -> {
        long length = random.nextInt(40);
        assertOutcome(Commands.truncateFile(file, length), model.truncateFile(file, length));
      }
      case 1, 2 -> {
        String source = files.size() < 2 ? path : chooseElement(files);
        assertOutcome(Commands.concatFiles(file, source), model.concatFiles(file, source));
      }
      case 3 -> assertOutcome(Commands.appendFile(file), model.appendFile(file));
      case 4 -> assertOutcome(Commands.moveToTrash(path), model.moveToTrash(path));
      case 5, 6 -> {
        String deleted = model.trash.isEmpty() ? path : chooseElement(model.trash).firstKey();
        assertOutcome(
            Commands.restoreFromTrash(deleted, 0, deleted), model.restoreFromTrash(deleted));
      }
      default -> {
        fixture.applyCommand(Commands.purgeTrash(path));
        model.purgeTrash(path);
      }
    }
  }

  private void assertUsageAndExtentsMatchModel() throws ChainFsException {
    List<String> paths = new ArrayList<>(List.of(""));
    model.entries.keySet().stream().filter(path -> !path.endsWith("x")).forEach(paths::add);
    for (String path : paths) {
      List<NamespaceModel.Entry> subtree = new ArrayList<>(model.getDescendants(path).values());
      NamespaceModel.Entry entry =
          model.entries.getOrDefault(path, new NamespaceModel.Entry(true, false, 0));
      subtree.add(entry);
      long directoryCount = subtree.stream().filter(NamespaceModel.Entry::directory).count();
      assertThat(
              fixture
                  .state
                  .getUsageReader()
                  .reportUsage(
                      StateFixture.ADMIN, GetUsageRequest.newBuilder().setPath(path + "/").build())
                  .info())
          .as(path)
          .extracting(
              UsageInfo::getSealedLength, UsageInfo::getFileCount, UsageInfo::getDirectoryCount)
          .containsExactly(
              subtree.stream().mapToLong(NamespaceModel.Entry::length).sum(),
              subtree.size() - directoryCount,
              directoryCount);
      if (model.isClosedFile(path)) {
        long offset = 0;
        for (LocatedBlock block : fixture.locateBlocks(path).getBlocksList()) {
          assertThat(block.getFileOffset()).isEqualTo(offset);
          offset += block.getLength();
          assertThat(
                  fixture
                      .locateBlocks(
                          StateFixture.ADMIN,
                          LocateBlocksRequest.newBuilder().setPath(path).setOffset(offset - 1))
                      .getBlocks(0))
              .isEqualTo(block);
        }
        assertThat(offset).isEqualTo(entry.length());
      }
    }
  }

  private void changeNamespace() {
    String path = choosePath();
    boolean force = random.nextBoolean();
    switch (random.nextInt(9)) {
      case 0, 1, 2 ->
          assertOutcome(Commands.createFile(path, force), model.createFile(path, force));
      case 3 -> assertOutcome(Commands.appendFile(path), model.appendFile(path));
      case 4 -> assertOutcome(Commands.createDirectories(path), model.createDirectories(path));
      case 5 -> assertOutcome(Commands.deletePath(path, force), model.deletePath(path, force));
      case 6 -> fixture.applyCommand(Commands.reclaimInodes());
      default -> {
        String destination = choosePath();
        assertOutcome(
            Commands.renamePath(path, destination, force),
            model.renamePath(path, destination, force));
      }
    }
  }

  private void advanceWriter() throws ChainFsException {
    if (fixture.state.getOpenFiles().isEmpty()) {
      return;
    }
    OpenFile file = chooseElement(List.copyOf(fixture.state.getOpenFiles().values()));
    String path = fixture.state.getPath(file.getFileId());
    if (path == null || path.startsWith("/.trash-")) {
      return;
    }
    WriterHandle handle =
        WriterHandle.newBuilder()
            .setFileId(file.getFileId())
            .setLeaseEpoch(file.getLeaseEpoch())
            .build();
    if (file.getRecoveryStamp() != 0) {
      finishRecovery(file, path);
    } else if (random.nextInt(10) == 0) {
      model.extendFile(
          path, 0, fixture.applyCommand(Commands.startRecovery(path, 0)).hasOpenFile());
    } else if (file.getBlockIdsCount() == 0 || random.nextInt(10) == 0) {
      fixture.addBlock(
          handle, fixture.state.listFileBlocks(StateFixture.ADMIN, path, 0, 0, 1000).size());
    } else {
      advanceBlock(handle, path, fixture.state.getBlock(file.getBlockIds(0)));
    }
  }

  private void advanceBlock(WriterHandle handle, String path, BlockRecord block) {
    if (block.getPendingStamp() == 0 || random.nextInt(4) == 0) {
      List<Long> chain =
          random.longs(1, StateFixture.STORAGE_NODE_COUNT + 1).distinct().limit(3).boxed().toList();
      assertOutcome(
          Commands.allocatePipeline(handle, block.getBlockIndex(), block.getLength(), chain),
          block.getLength() == 0 || !Blocks.getValidReplicas(block).isEmpty());
      return;
    }
    Pipeline pipeline = Pipeline.newBuilder().setStamp(block.getPendingStamp()).build();
    long length = block.getLength() + 1 + random.nextInt(20);
    boolean intact =
        block.getReplicasList().stream()
            .noneMatch(
                replica ->
                    replica.getState() == REPLICA_INVALID
                        && block.getPendingReplicaIdsList().contains(replica.getReplicaId()));
    if (random.nextBoolean()) {
      assertOutcome(
          Commands.commitPipeline(handle, block.getBlockIndex(), pipeline, length), intact);
    } else {
      assertOutcome(Commands.sealBlock(handle, block.getBlockIndex(), pipeline, length), intact);
      model.extendFile(path, intact ? length : 0, true);
    }
  }

  private void finishRecovery(OpenFile file, String path) {
    BlockRecord block =
        fixture
            .applyCommand(
                Command.newBuilder()
                    .setAddRecoveryTargets(
                        AddRecoveryTargetsCommand.newBuilder()
                            .setFileId(file.getFileId())
                            .setRecoveryStamp(file.getRecoveryStamp())
                            .setBlockId(file.getBlockIds(0))
                            .addAllStorageIds(Commands.FIRST_CHAIN)))
            .getBlock();
    RecoveredBlock.Builder recovered =
        RecoveredBlock.newBuilder()
            .setBlockId(block.getBlockId())
            .setLength(block.getLength() + random.nextInt(3));
    block.getReplicasList().stream()
        .filter(replica -> replica.getState() != REPLICA_INVALID)
        .limit(3)
        .forEach(replica -> recovered.addReplicaIds(replica.getReplicaId()));
    fixture.applyCommand(Commands.finishRecovery(file, recovered.build()));
    model.extendFile(path, recovered.getLength(), false);
  }

  private void changeReplicas() {
    long storageId = chooseStorageId();
    List<IndexedReplica> replicas = fixture.state.listReplicas(storageId, 0, 1000);
    if (replicas.isEmpty()) {
      return;
    }
    IndexedReplica replica = chooseElement(replicas);
    BlockUpdate.Builder update = BlockUpdate.newBuilder().setBlockId(replica.blockId());
    fixture.applyCommand(
        switch (random.nextInt(6)) {
          case 0 ->
              Commands.invalidateReplica(
                  ReplicaLocation.newBuilder()
                      .setStorageId(storageId)
                      .setReplicaId(replica.replicaId())
                      .build());
          case 1 -> Commands.updateBlock(update.addTargetStorageIds(chooseStorageId()), storageId);
          case 2 ->
              Commands.updateBlock(
                  update.addCompletedReplicaIds(replica.replicaId()), chooseStorageId());
          case 3 -> Commands.updateBlock(update.addAbandonedReplicaIds(replica.replicaId()));
          case 4 ->
              Commands.acknowledgeDeletions(
                  storageId, fixture.state.listDeletions(storageId, 5).endPosition());
          default ->
              Commands.registerNode(
                  storageId,
                  random.nextLong(),
                  random.nextInt(10) == 0 ? 0 : StateFixture.INITIAL_SEQUENCE);
        });
  }

  private void assertReservationsMatchOpenBlocks() throws ChainFsException {
    for (String path : model.entries.keySet()) {
      long expectedBytes =
          fixture.loadTable(Table.BLOCKS).stream()
              .filter(
                  block -> (fixture.state.getPath(block.getFileId()) + "/").startsWith(path + "/"))
              .mapToLong(BlockRecord::getCapacity)
              .sum();
      assertThat(fixture.getUsage(path).getReservedBytes()).as(path).isEqualTo(expectedBytes);
    }
  }

  private void assertIndexesMatchBlocks() {
    MetadataState state = fixture.state;
    List<BlockRecord> blocks = fixture.loadTable(Table.BLOCKS);
    assertThat(state.getSummary().getBlockCount()).isEqualTo(blocks.size());
    for (NodeRecord node : state.getNodes()) {
      long storageId = node.getStorageId();
      List<IndexedReplica> expected =
          blocks.stream()
              .flatMap(
                  block ->
                      block.getReplicasList().stream()
                          .filter(replica -> replica.getStorageId() == storageId)
                          .map(
                              replica ->
                                  new IndexedReplica(
                                      replica.getReplicaId(),
                                      block.getBlockId(),
                                      block.getSealed() && replica.getState() == REPLICA_VALID
                                          ? block.getLength()
                                          : 0)))
              .toList();
      List<Long> deletedIds = fixture.listDeletions(storageId);
      assertThat(state.listReplicas(storageId, 0, Integer.MAX_VALUE))
          .containsExactlyInAnyOrderElementsOf(expected)
          .noneMatch(replica -> deletedIds.contains(replica.replicaId()));
      assertThat(state.getReplicaCount(storageId)).isEqualTo(expected.size());
    }
    for (int priority : List.of(0, 1, 2)) {
      long startAfterBlockId =
          random.nextBoolean() ? 0 : random.nextLong(state.getSummary().getLastBlockId() + 1);
      int limit = 1 + random.nextInt(4);
      assertThat(state.listRepairs(priority, startAfterBlockId, limit))
          .isEqualTo(
              blocks.stream()
                  .filter(
                      block ->
                          block.hasRepairPriority()
                              && block.getRepairPriority() == priority
                              && block.getBlockId() > startAfterBlockId)
                  .map(BlockRecord::getBlockId)
                  .limit(limit)
                  .toList());
    }
    assertThat(state.getRepairBacklog())
        .isEqualTo(blocks.stream().filter(BlockRecord::hasRepairPriority).count());
    assertThat(blocks)
        .filteredOn(block -> block.getSealed() && Blocks.getValidReplicas(block).size() < 3)
        .allMatch(BlockRecord::hasRepairPriority);
  }

  /** Batching, cache size and restarts must not affect results or stored bytes. */
  private void assertReplayMatches() {
    InMemoryKeyValueStore store = new InMemoryKeyValueStore();
    List<Command> commands = fixture.appliedCommands;
    List<CommandResult> results = new ArrayList<>();
    while (results.size() < commands.size()) {
      int end = Math.min(commands.size(), results.size() + 1 + random.nextInt(100));
      LogEntry entry = StateFixture.createEntry(commands.subList(results.size(), end)).build();
      results.addAll(
          new MetadataState(store, random.nextInt(8))
              .applyEntry(end, entry, StateFixture.NO_LISTENER));
    }
    assertThat(results).isEqualTo(fixture.results);
    assertThat(store.hasSameEntries(fixture.store)).isTrue();
  }

  private void assertDeleteFreesEverything() {
    for (String path : List.of("/a", "/b", "/c")) {
      assertOutcome(Commands.deletePath(path, true), model.deletePath(path, true));
    }
    fixture.finishReclaim();
    for (Table<?> table :
        List.of(
            Table.INODE_LINKS,
            Table.FILE_BLOCKS,
            Table.BLOCK_OFFSETS,
            Table.CONCATS,
            Table.OPEN_FILES,
            Table.BLOCKS,
            Table.REPLICAS,
            Table.REPAIRS,
            Table.RECLAIM_TASKS)) {
      assertThat(fixture.loadTable(table)).isEmpty();
    }
    assertThat(fixture.loadTable(Table.TRASH_INDEX)).isEmpty();
    assertThat(fixture.loadTable(Table.USAGE))
        .extracting(UsageRecord::getSealedLength)
        .containsExactly(0L);
    assertThat(fixture.loadTable(Table.DIRECTORY_ENTRIES))
        .extracting(Inode::getChildCount)
        .containsExactly(0L);
    StateSummary summary = fixture.state.getSummary();
    assertThat(
            List.of(summary.getFileCount(), summary.getDirectoryCount(), summary.getBlockCount()))
        .containsOnly(0L);
    long deletionCount =
        fixture.state.getNodes().stream()
            .mapToLong(
                node ->
                    fixture
                        .state
                        .listDeletions(node.getStorageId(), Integer.MAX_VALUE)
                        .endPosition())
            .sum();
    assertThat(deletionCount)
        .as("every issued replica is deleted once")
        .isEqualTo(summary.getLastReplicaId());
  }

  private Map<String, NamespaceModel.Entry> listTree(String directory) throws ChainFsException {
    Map<String, NamespaceModel.Entry> entries = new TreeMap<>();
    ListDirectoryRequest.Builder request =
        ListDirectoryRequest.newBuilder().setPath(directory + "/").setLimit(2);
    ListDirectoryResponse page;
    do {
      page = fixture.state.getReader().listDirectory(StateFixture.ADMIN, request.build());
      for (FileInfo child : page.getEntriesList()) {
        String path = directory + "/" + child.getPath();
        entries.put(
            path,
            new NamespaceModel.Entry(
                child.getDirectory(), child.getOpen(), child.getSealedLength()));
        if (child.getDirectory()) {
          entries.putAll(listTree(path));
        }
        request.setStartAfter(child.getPath());
      }
    } while (page.getHasMore());
    return entries;
  }

  private void assertOutcome(Command.Builder command, boolean expectedSuccess) {
    CommandResult result = fixture.tryCommand(command);
    assertThat(!result.hasError())
        .as(() -> command.build() + " returned " + result)
        .isEqualTo(expectedSuccess);
  }

  private String choosePath() {
    StringBuilder path = new StringBuilder();
    for (int depth = random.nextInt(3); depth >= 0; depth--) {
      path.append(chooseElement(List.of("/a", "/b", "/c")));
    }
    return path.toString();
  }

  private long chooseStorageId() {
    return random.nextLong(1, StateFixture.STORAGE_NODE_COUNT + 1);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
