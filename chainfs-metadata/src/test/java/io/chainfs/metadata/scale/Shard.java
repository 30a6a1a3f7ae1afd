package io.chainfs.metadata.scale;

import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.kv.StoreSnapshot;
import io.chainfs.metadata.message.AllocatePipelineCommand;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.CreateCommand;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.WriterHandle;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a range of the files through a private state machine, whose store overlays the nodes and
 * directories that all shards share. Shards issue disjoint identifiers, so they run in parallel.
 */
final class Shard implements KeyValueStore {
  private static final long START_TIME_MILLIS = 1_700_000_000_000L;
  private static final long MILLIS_PER_FILE = 631;
  private static final Caller CALLER = Caller.newBuilder().setUser("ingest").build();
  private static final StateListener NO_LISTENER = new StateListener() {};

  private final Dataset dataset;
  private final KeyValueStore base;
  private final Map<ByteBuffer, Mutation> rows = new LinkedHashMap<>();

  private Shard(Dataset dataset, KeyValueStore base) {
    this.dataset = dataset;
    this.base = base;
  }

  /** Returns the rows that differ from {@code base}. */
  static Collection<Mutation> generateRows(Dataset dataset, KeyValueStore base, int shardIndex) {
    Shard shard = new Shard(dataset, base);
    RecordStore records = new RecordStore(shard, 0);
    Counters counters = new Counters(records);
    counters.recordRestore(Dataset.getIdentifierFloor(shardIndex));
    counters.storeSummary();
    records.flush(shard, counters.getRestoreFloor());
    MetadataState state = new MetadataState(shard, 4096);
    int startIndex = shardIndex * Dataset.FILES_PER_SHARD;
    int endIndex = Math.min(dataset.getFileCount(), startIndex + Dataset.FILES_PER_SHARD);
    for (int fileIndex = startIndex; fileIndex < endIndex; fileIndex++) {
      shard.writeFile(state, fileIndex);
    }
    return shard.rows.values();
  }

  static CommandResult applyCommand(MetadataState state, int fileIndex, Command.Builder command) {
    LogEntry entry =
        LogEntry.newBuilder()
            .setFormatVersion(MetadataState.FORMAT_VERSION)
            .setTimeMillis(START_TIME_MILLIS + fileIndex * MILLIS_PER_FILE)
            .addCommands(command.setCaller(CALLER))
            .build();
    CommandResult result = state.applyEntry(state.getAppliedIndex() + 1, entry, NO_LISTENER).get(0);
    if (result.hasError()) {
      throw new IllegalStateException(command + " failed: " + result.getError());
    }
    return result;
  }

  @Override
  public byte[] get(byte[] key) {
    Mutation row = rows.get(ByteBuffer.wrap(key));
    return row == null ? base.get(key) : row.value();
  }

  /** Only the constructor of the state machine scans, for nodes and open files. */
  @Override
  public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
    base.scan(startKey, endKey, visitor);
  }

  @Override
  public StoreSnapshot createSnapshot() {
    throw new UnsupportedOperationException("a shard has no leader");
  }

  @Override
  public void write(List<Mutation> mutations, long appliedIndex) {
    for (Mutation mutation : mutations) {
      if (mutation.value() == null) {
        rows.remove(ByteBuffer.wrap(mutation.key()));
      } else {
        rows.put(ByteBuffer.wrap(mutation.key()), mutation);
      }
    }
  }

  @Override
  public long getAppliedIndex() {
    return 0;
  }

  private void writeFile(MetadataState state, int fileIndex) {
    int firstBlockIndex = fileIndex * Dataset.BLOCKS_PER_FILE;
    CreateCommand.Builder create =
        CreateCommand.newBuilder()
            .setRequest(
                CreateRequest.newBuilder()
                    .setPath(dataset.getPath(fileIndex))
                    .setBlockSize(Dataset.BLOCK_BYTES))
            .addAllStorageIds(dataset.getChain(firstBlockIndex));
    OpenWriterResponse writer =
        applyCommand(state, fileIndex, Command.newBuilder().setCreate(create)).getWriter();
    long fileLength = 0;
    for (int index = 0; index < Dataset.BLOCKS_PER_FILE; index++) {
      Pipeline pipeline =
          index == 0
              ? writer.getPipeline()
              : allocatePipeline(state, fileIndex, writer.getHandle(), index);
      checkIdentifiers(pipeline, firstBlockIndex + index);
      long length = Dataset.getBlockLength(firstBlockIndex + index);
      fileLength += length;
      CommitRequest.Builder commit =
          CommitRequest.newBuilder()
              .setHandle(writer.getHandle())
              .setBlock(
                  BlockCommit.newBuilder()
                      .setBlockIndex(index)
                      .setStamp(pipeline.getStamp())
                      .setLength(length)
                      .setSeal(true))
              .setCloseFile(index == Dataset.BLOCKS_PER_FILE - 1)
              .setFileLength(fileLength);
      applyCommand(state, fileIndex, Command.newBuilder().setCommit(commit));
    }
  }

  private Pipeline allocatePipeline(
      MetadataState state, int fileIndex, WriterHandle handle, int index) {
    AllocatePipelineCommand.Builder allocate =
        AllocatePipelineCommand.newBuilder()
            .setRequest(AllocatePipelineRequest.newBuilder().setHandle(handle).setBlockIndex(index))
            .addAllStorageIds(dataset.getChain(fileIndex * Dataset.BLOCKS_PER_FILE + index));
    return applyCommand(state, fileIndex, Command.newBuilder().setAllocatePipeline(allocate))
        .getPipeline();
  }

  private static void checkIdentifiers(Pipeline pipeline, int blockIndex) {
    ReplicaReport expected = Dataset.describeReplica(blockIndex * Limits.REPLICA_COUNT);
    if (pipeline.getBlockId() != expected.getBlockId()
        || pipeline.getMembers(0).getReplicaId() != expected.getReplicaId()) {
      throw new IllegalStateException("expected the head " + expected + " in " + pipeline);
    }
  }
}
