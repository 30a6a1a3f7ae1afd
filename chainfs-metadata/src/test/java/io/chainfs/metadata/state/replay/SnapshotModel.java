package io.chainfs.metadata.state.replay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.CreateSnapshotCommand;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.query.SnapshotListing;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.UsageInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The reference model of snapshots: a full copy of the live tree, taken before each creation. Every
 * query of a snapshot must give that copy, whatever has happened since.
 */
public final class SnapshotModel {
  private static final Caller ADMIN = Caller.getDefaultInstance();

  private record Extent(long blockId, long length) {}

  /** {@code attributes} has no path and no ID, and {@code usage} only the three totals. */
  private record Entry(FileInfo attributes, List<Extent> extents, List<Long> usage) {}

  private record Name(long rootId, String name) {}

  /** The entries of each snapshot, by their paths relative to it. */
  private final Map<Name, Map<String, Entry>> copies = new LinkedHashMap<>();

  /** Applies an entry with one command through {@code applier}, and follows its effect. */
  public CommandResult applyCommand(
      MetadataState state, Command command, Supplier<CommandResult> applier)
      throws ChainFsException {
    Name name = null;
    Map<String, Entry> copy = new TreeMap<>();
    if (command.hasCreateSnapshot()) {
      CreateSnapshotCommand create = command.getCreateSnapshot();
      try {
        FileInfo root = state.getReader().getStatus(ADMIN, create.getPath());
        name = new Name(root.getFileId(), create.getName());
        copyTree(state, root, root.getPath(), "", create.getOpenBlockLengthsMap(), copy);
      } catch (ChainFsException e) {
        name = null; // The command fails too.
      }
    }
    long previousId = state.getSummary().getLastSnapshotId();
    CommandResult result = applier.get();
    if (state.getSummary().getLastSnapshotId() != previousId) {
      long timeMillis = getCreationTimeMillis(state, command.getCreateSnapshot());
      copy.replaceAll((path, entry) -> setTimeOfOpenFile(entry, timeMillis));
      assertThat(copies.put(requireNonNull(name), copy)).isNull();
    }
    if (command.hasDeleteSnapshot() || command.getCreateSnapshot().hasScheduledTimeMillis()) {
      copies
          .keySet()
          .removeIf(
              each -> !state.getReader().getSnapshots().hasSnapshot(each.rootId(), each.name()));
    }
    assertThat(state.getSummary().getSnapshotCount()).isEqualTo(copies.size());
    return result;
  }

  private static long getCreationTimeMillis(MetadataState state, CreateSnapshotCommand create)
      throws ChainFsException {
    return state
        .getReader()
        .getSnapshots()
        .listSnapshots(ADMIN, create.getPath())
        .getSnapshotsList()
        .stream()
        .filter(snapshot -> snapshot.getName().equals(create.getName()))
        .findAny()
        .orElseThrow()
        .getCreationTimeMillis();
  }

  private static Entry setTimeOfOpenFile(Entry entry, long timeMillis) {
    FileInfo attributes = entry.attributes();
    return attributes.getHasOpenExtents()
        ? new Entry(
            attributes.toBuilder().setModificationTimeMillis(timeMillis).build(),
            entry.extents(),
            entry.usage())
        : entry;
  }

  /** Returns the number of compared entries. */
  public int verifySnapshots(MetadataState state) throws ChainFsException {
    Set<Long> fileIds = new HashSet<>();
    for (Map.Entry<Name, Map<String, Entry>> snapshot : copies.entrySet()) {
      String path =
          state.getPath(snapshot.getKey().rootId()) + "/.snapshot/" + snapshot.getKey().name();
      Map<String, Entry> actual = new TreeMap<>();
      readTree(state, state.getReader().getStatus(ADMIN, path), path, "", fileIds, actual);
      assertThat(actual).as(path).isEqualTo(snapshot.getValue());
    }
    return fileIds.size();
  }

  /** Requires that every snapshot is deleted and reclaimed. */
  public static void verifyNoLeaks(KeyValueStore store) {
    RecordStore records = new RecordStore(store, 0);
    for (Table<?> table :
        List.of(
            Table.SNAPSHOTS,
            Table.SNAPSHOT_ROOTS,
            Table.SNAPSHOT_ITEMS,
            Table.SAVED_ENTRIES,
            Table.SAVED_EXTENTS,
            Table.SAVED_USAGE,
            Table.DEFERRED_DELETIONS)) {
      assertThat(records.loadTable(table)).as("table %s", table.prefix()).isEmpty();
    }
    assertThat(records.loadTable(Table.BLOCKS)).noneMatch(block -> block.getSnapshotRootId() != 0);
    assertThat(records.loadTable(Table.SUMMARY))
        .allMatch(summary -> summary.getSnapshotBytes() == 0);
  }

  private static Entry copyTree(
      MetadataState state,
      FileInfo file,
      String path,
      String relativePath,
      Map<Long, Long> openLengths,
      Map<String, Entry> copy)
      throws ChainFsException {
    List<Extent> extents = new ArrayList<>();
    long[] usage = {0, file.getDirectory() ? 0 : 1, file.getDirectory() ? 1 : 0};
    if (file.getDirectory()) {
      ListDirectoryResponse page =
          state
              .getReader()
              .listDirectory(ADMIN, ListDirectoryRequest.newBuilder().setPath(path).build());
      assertThat(page.getHasMore()).isFalse();
      for (FileInfo child : page.getEntriesList()) {
        String suffix = "/" + child.getPath();
        Entry entry =
            copyTree(state, child, path + suffix, relativePath + suffix, openLengths, copy);
        Arrays.setAll(usage, index -> usage[index] + entry.usage().get(index));
      }
    } else {
      for (LocatedBlock block :
          locateBlocks(state, LocateBlocksRequest.newBuilder().setPath(path)).getBlocksList()) {
        long length =
            block.getSealed()
                ? block.getLength()
                : openLengths.getOrDefault(block.getBlockId(), 0L);
        if (length > 0 && block.getFileOffset() == usage[0]) {
          extents.add(new Extent(BlockIds.getOriginalId(block.getBlockId()), length));
          usage[0] += length;
        }
      }
    }
    FileInfo.Builder closed =
        file.toBuilder()
            .clearOpen()
            .clearSuspended()
            .setHasOpenExtents(!file.getDirectory() && usage[0] > file.getSealedLength())
            .setSealedLength(file.getDirectory() ? 0 : usage[0]);
    Entry entry =
        new Entry(getAttributes(closed.build()), extents, Arrays.stream(usage).boxed().toList());
    copy.put(relativePath, entry);
    return entry;
  }

  /** Uses pages of two, and locates the blocks by file ID as a reader does. */
  private static void readTree(
      MetadataState state,
      FileInfo file,
      String path,
      String relativePath,
      Set<Long> fileIds,
      Map<String, Entry> entries)
      throws ChainFsException {
    assertThat(fileIds.add(file.getFileId())).as("%s has a new ID", path).isTrue();
    assertThat(file.getFileId()).isBetween(state.getSummary().getLastFileId() + 1, 1L << 53);
    assertThat(state.getReader().getStatus(ADMIN, path).toBuilder().clearPath().build())
        .isEqualTo(file.toBuilder().clearPath().build());
    ListDirectoryRequest.Builder request =
        ListDirectoryRequest.newBuilder().setPath(path).setLimit(2);
    for (boolean hasMore = file.getDirectory(); hasMore; ) {
      SnapshotListing listing =
          state.getReader().getSnapshots().startListing(ADMIN, request.build());
      ListDirectoryResponse page = null;
      while (page == null) {
        page = listing.runStep();
      }
      assertThat(page.getDirectoryId()).isEqualTo(file.getFileId());
      for (FileInfo child : page.getEntriesList()) {
        String suffix = "/" + child.getPath();
        readTree(state, child, path + suffix, relativePath + suffix, fileIds, entries);
        request.setStartAfter(child.getPath());
      }
      hasMore = page.getHasMore();
    }
    List<Extent> extents = new ArrayList<>();
    LocateBlocksRequest.Builder locate =
        LocateBlocksRequest.newBuilder().setFileId(file.getFileId()).setLimit(2);
    for (boolean hasMore = !file.getDirectory(); hasMore; ) {
      LocateBlocksResponse page = locateBlocks(state, locate);
      assertThat(page.getFile().getPath()).isEqualTo(path.replace("//", "/"));
      for (LocatedBlock block : page.getBlocksList()) {
        assertThat(block.getSealed()).isTrue();
        assertThat(block.getFileOffset()).isEqualTo(locate.getOffset());
        extents.add(new Extent(BlockIds.getOriginalId(block.getBlockId()), block.getLength()));
        locate.setOffset(block.getFileOffset() + block.getLength());
      }
      hasMore = page.getHasMore();
    }
    UsageInfo usage =
        state
            .getUsageReader()
            .reportUsage(ADMIN, GetUsageRequest.newBuilder().setPath(path).build())
            .info();
    entries.put(
        relativePath,
        new Entry(
            getAttributes(file),
            extents,
            List.of(usage.getSealedLength(), usage.getFileCount(), usage.getDirectoryCount())));
  }

  /** A restore raises every truncation count. */
  private static FileInfo getAttributes(FileInfo file) {
    return file.toBuilder()
        .clearPath()
        .clearFileId()
        .clearLiveFileId()
        .clearTruncationCount()
        .build();
  }

  private static LocateBlocksResponse locateBlocks(
      MetadataState state, LocateBlocksRequest.Builder request) throws ChainFsException {
    return state
        .getBlockReader()
        .findBlocks(ADMIN, request.build())
        .createResponse(storageId -> false, block -> ByteString.EMPTY);
  }
}
