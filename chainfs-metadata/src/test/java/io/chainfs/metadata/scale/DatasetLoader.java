package io.chainfs.metadata.scale;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.CheckpointFiles;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import io.chainfs.metadata.kv.TableFileLoader;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.Int64Record;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.server.MetadataServer;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/**
 * Formats a member whose first snapshot holds a {@link Dataset}. The content is deterministic, so
 * every member of a group runs this with the same file count.
 */
public final class DatasetLoader {
  /** Groups the rows that several shards write: the summary, row counts and directories. */
  private static final ByteBuffer SHARED_RANGE = ByteBuffer.allocate(0);

  private final Dataset dataset;
  private final KeyValueStore base = new InMemoryKeyValueStore();
  private final Map<ByteBuffer, byte[]> sharedRows = new HashMap<>();
  private final Map<ByteBuffer, TableFileLoader.Range> ranges = new TreeMap<>();

  private DatasetLoader(Dataset dataset) {
    this.dataset = dataset;
  }

  public static void main(String[] arguments) throws IOException, RocksDBException {
    if (arguments.length != 3) {
      System.err.println(
          "Usage: DatasetLoader FILE_COUNT NODE_HOST:FIRST_PORT METADATA_CONFIG_FILE");
      System.exit(2);
    }
    formatMember(
        new Dataset(Integer.parseInt(arguments[0]), arguments[1]),
        Settings.load(Path.of(arguments[2]), Map.of()));
  }

  static void formatMember(Dataset dataset, Settings settings)
      throws IOException, RocksDBException {
    MetadataServer.format(settings);
    Path directory = Path.of(settings.get(GroupSettings.DIRECTORY));
    try (TableFileLoader tableFiles = new TableFileLoader(directory)) {
      tableFiles.ingestFiles(
          findSnapshot(directory), new DatasetLoader(dataset).writeShards(tableFiles));
    }
    Snapshot empty = Snapshot.read(findSnapshot(directory));
    new Snapshot(
            empty.directory(),
            empty.manifest().toBuilder()
                .clearFiles()
                .addAllFiles(CheckpointFiles.describeCheckpoint(empty.directory()))
                .build())
        .writeManifest();
  }

  static Path findSnapshot(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.toAbsolutePath())) {
      return paths.filter(path -> path.getParent().endsWith("snapshots")).findAny().orElseThrow();
    }
  }

  /** Returns the shared rows, which are in no table file. */
  private List<Mutation> writeShards(TableFileLoader tableFiles) throws IOException {
    createNodesAndDirectories();
    int shardCount = 1 + (dataset.getFileCount() - 1) / Dataset.FILES_PER_SHARD;
    int batchSize = 4 * Runtime.getRuntime().availableProcessors();
    for (int startIndex = 0; startIndex < shardCount; startIndex += batchSize) {
      List<Map<ByteBuffer, List<Mutation>>> shards =
          IntStream.range(startIndex, Math.min(shardCount, startIndex + batchSize))
              .parallel()
              .mapToObj(this::generateRanges)
              .toList();
      for (Map<ByteBuffer, List<Mutation>> shard : shards) {
        for (Mutation row : shard.remove(SHARED_RANGE)) {
          ByteBuffer key = ByteBuffer.wrap(row.key());
          sharedRows.put(
              key, mergeRow(sharedRows.getOrDefault(key, new byte[0]), row).toByteArray());
        }
        for (ByteBuffer prefix : shard.keySet()) {
          ranges.computeIfAbsent(prefix, unused -> tableFiles.createRange());
        }
      }
      ForkJoinTask.invokeAll(
          ranges.keySet().stream()
              .map(prefix -> ForkJoinTask.adapt(() -> appendRange(prefix, shards)))
              .toList());
      System.err.printf("%d of %d shards%n", startIndex + shards.size(), shardCount);
    }
    return sharedRows.entrySet().stream()
        .map(row -> new Mutation(row.getKey().array(), row.getValue()))
        .toList();
  }

  private void appendRange(ByteBuffer prefix, List<Map<ByteBuffer, List<Mutation>>> shards) {
    for (Map<ByteBuffer, List<Mutation>> shard : shards) {
      if (shard.containsKey(prefix)) {
        ranges.get(prefix).appendRows(shard.get(prefix));
      }
    }
  }

  private void createNodesAndDirectories() {
    MetadataState state = new MetadataState(base, 4096);
    for (int nodeIndex = 0; nodeIndex < Dataset.STORAGE_NODE_COUNT; nodeIndex++) {
      Shard.applyCommand(
          state, 0, Command.newBuilder().setRegisterNode(dataset.createRegistration(nodeIndex, 1)));
    }
    for (String path : dataset.listDirectories()) {
      Shard.applyCommand(
          state,
          0,
          Command.newBuilder()
              .setCreateDirectories(CreateDirectoriesRequest.newBuilder().setPath(path)));
    }
    base.scan(
        new byte[] {0},
        new byte[] {-1},
        (key, value) -> {
          sharedRows.put(ByteBuffer.wrap(key), value);
          return true;
        });
  }

  private Map<ByteBuffer, List<Mutation>> generateRanges(int shardIndex) {
    Map<ByteBuffer, List<Mutation>> rowsByPrefix = new HashMap<>();
    for (Mutation row : Shard.generateRows(dataset, base, shardIndex)) {
      // The shards' events have equal positions, and a cluster of this size has expired them.
      if (row.key()[0] == 'e' || (row.key()[0] == 'Q' && row.key()[2] == 'e')) {
        continue;
      }
      rowsByPrefix.computeIfAbsent(getRangePrefix(row.key()), unused -> new ArrayList<>()).add(row);
    }
    for (List<Mutation> rows : rowsByPrefix.values()) {
      rows.sort(Comparator.comparing(Mutation::key, Arrays::compareUnsigned));
    }
    return rowsByPrefix;
  }

  /** Keys ascend from shard to shard within a table, and in table R within a storage ID. */
  private ByteBuffer getRangePrefix(byte[] key) {
    if (key[0] == 'R') {
      return ByteBuffer.wrap(key, 0, 2 + key[1]);
    }
    return key[0] == 'U' || key[0] == 'A' || sharedRows.containsKey(ByteBuffer.wrap(key))
        ? SHARED_RANGE
        : ByteBuffer.wrap(key, 0, 1);
  }

  /** Adds the counts of the earlier shards to a row of the next shard. */
  private static MessageLite mergeRow(byte[] previous, Mutation row)
      throws InvalidProtocolBufferException {
    return switch (row.key()[0]) {
      case 'S' -> {
        StateSummary total = StateSummary.parseFrom(previous);
        StateSummary summary = StateSummary.parseFrom(row.value());
        yield summary.toBuilder()
            .setFileCount(total.getFileCount() + summary.getFileCount())
            .setBlockCount(total.getBlockCount() + summary.getBlockCount())
            .build();
      }
      case 'D' -> {
        Inode directory = Inode.parseFrom(row.value());
        yield directory.toBuilder()
            .setChildCount(Inode.parseFrom(previous).getChildCount() + directory.getChildCount())
            .build();
      }
      case 'A' -> {
        UsageRecord total = UsageRecord.parseFrom(previous);
        UsageRecord usage = UsageRecord.parseFrom(row.value());
        yield usage.toBuilder()
            .setFileCount(total.getFileCount() + usage.getFileCount())
            .setSealedLength(total.getSealedLength() + usage.getSealedLength())
            .setMaxDepth(Math.max(total.getMaxDepth(), usage.getMaxDepth()))
            .setMaxPathBytes(Math.max(total.getMaxPathBytes(), usage.getMaxPathBytes()))
            .build();
      }
      case 'U' ->
          Int64Record.newBuilder()
              .setValue(
                  Int64Record.parseFrom(previous).getValue()
                      + Int64Record.parseFrom(row.value()).getValue())
              .build();
      default -> throw new IllegalStateException("cannot merge table " + (char) row.key()[0]);
    };
  }
}
