package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.UsageInfo;
import io.chainfs.protocol.message.WriterHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A state machine with registered nodes that applies one command per entry. */
final class StateFixture {
  static final int STORAGE_NODE_COUNT = 6;
  static final long INITIAL_SEQUENCE = 100;
  static final Caller ADMIN = Caller.getDefaultInstance();
  static final StateListener NO_LISTENER = new StateListener() {};

  final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  final List<Command> appliedCommands = new ArrayList<>();
  final List<CommandResult> results = new ArrayList<>();
  MetadataState state = new MetadataState(store, 64);
  int formatVersion;
  long timeMillis = 1000;

  StateFixture() {
    this(MetadataState.FORMAT_VERSION);
  }

  StateFixture(int formatVersion) {
    this.formatVersion = formatVersion;
    for (int storageId = 1; storageId <= STORAGE_NODE_COUNT; storageId++) {
      applyCommand(Commands.registerNode(storageId, 1, INITIAL_SEQUENCE));
    }
  }

  static LogEntry.Builder createEntry(List<Command> commands) {
    return LogEntry.newBuilder()
        .setFormatVersion(MetadataState.FORMAT_VERSION)
        .setTimeMillis(1000)
        .addAllCommands(commands);
  }

  CommandResult tryCommand(Command.Builder builder) {
    Command command = builder.build();
    CommandResult result =
        state
            .applyEntry(
                state.getAppliedIndex() + 1,
                createEntry(List.of(command))
                    .setFormatVersion(formatVersion)
                    .setTimeMillis(timeMillis)
                    .build(),
                NO_LISTENER)
            .get(0);
    appliedCommands.add(command);
    results.add(result);
    return result;
  }

  CommandResult applyCommand(Command.Builder command) {
    CommandResult result = tryCommand(command);
    assertThat(result.hasError()).as(result.getError().getMessage()).isFalse();
    return result;
  }

  /** Also asserts that a command without a call ID leaves the store unchanged. */
  void assertRefused(Command.Builder command, ErrorCode expectedCode) {
    InMemoryKeyValueStore snapshot = new InMemoryKeyValueStore();
    snapshot.installSnapshot(store);
    assertThat(tryCommand(command).getError().getCode()).isEqualTo(expectedCode);
    assertThat(command.hasCall() || store.hasSameEntries(snapshot)).isTrue();
  }

  void advanceClock(Duration duration) {
    state.applyEntry(
        state.getAppliedIndex() + 1,
        createEntry(List.of())
            .setFormatVersion(formatVersion)
            .setTimeMillis(timeMillis)
            .setElapsedMillis(duration.toMillis())
            .build(),
        NO_LISTENER);
  }

  /** Restores the store from itself, and registers every node again. */
  void restoreState(long floor) {
    RestorePreparation.prepareStore(
        store,
        floor,
        floor,
        List.of(),
        /* sourceOutdated= */ false,
        ByteString.copyFromUtf8("key"),
        1000);
    reloadState();
    for (int storageId = 1; storageId <= STORAGE_NODE_COUNT; storageId++) {
      applyCommand(Commands.registerNode(storageId, 1, INITIAL_SEQUENCE));
    }
  }

  void reloadState() {
    state = new MetadataState(store, 64);
  }

  OpenWriterResponse createFile(String path) {
    return applyCommand(Commands.createFile(path)).getWriter();
  }

  /** Returns the writer of a file whose first pipeline is committed at {@code length}. */
  OpenWriterResponse createCommittedFile(String path, long length) {
    OpenWriterResponse writer = createFile(path);
    applyCommand(Commands.commitPipeline(writer.getHandle(), 0, writer.getPipeline(), length));
    return writer;
  }

  Pipeline createClosedFile(String path, long length) {
    OpenWriterResponse writer = createFile(path);
    applyCommand(Commands.sealAndClose(writer, length));
    return writer.getPipeline();
  }

  Pipeline addBlock(WriterHandle handle, int blockIndex) {
    return applyCommand(Commands.allocatePipeline(handle, blockIndex, 0, Commands.FIRST_CHAIN))
        .getPipeline();
  }

  LocateBlocksResponse locateBlocks(Caller caller, LocateBlocksRequest.Builder request)
      throws ChainFsException {
    return state
        .getBlockReader()
        .findBlocks(caller, request.build())
        .createResponse(storageId -> false, blockId -> ByteString.EMPTY);
  }

  LocateBlocksResponse locateBlocks(String path) throws ChainFsException {
    return locateBlocks(ADMIN, LocateBlocksRequest.newBuilder().setPath(path));
  }

  UsageInfo getUsage(String path) throws ChainFsException {
    return state
        .getUsageReader()
        .reportUsage(ADMIN, GetUsageRequest.newBuilder().setPath(path).build())
        .info();
  }

  List<Long> listDeletions(long storageId) {
    return state.listDeletions(storageId, Integer.MAX_VALUE).replicaIds();
  }

  void finishReclaim() {
    while (state.hasReclaimWork()) {
      applyCommand(Commands.reclaimInodes());
    }
  }

  <M extends MessageLite> List<M> loadTable(Table<M> table) {
    return new RecordStore(store, 0).loadTable(table);
  }
}
