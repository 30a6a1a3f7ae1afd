package io.chainfs.metadata.state;

import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.LocateBlocksRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads in parallel the records that the event loop is about to read one by one, so that their
 * cache misses overlap. The results are discarded, so a prefetch affects only the store's cache.
 */
public final class Prefetcher {
  /** About 150 MB, which the store's cache holds. */
  private static final long MAX_CACHED_OBJECT_COUNT = 1_500_000;

  private static final int MAX_BLOCKS_PER_FILE = 16;

  private final KeyValueStore store;
  private final Tables tables;

  /** Has no cache and no buffered writes, so several threads may read through it. */
  private final RecordStore records;

  private final Namespace namespace;

  Prefetcher(KeyValueStore store, Tables tables) {
    this.store = store;
    this.tables = tables;
    records = new RecordStore(store, 0);
    namespace = new Namespace(records);
  }

  /** Returns whether the state is large enough for cache misses to outweigh the extra reads. */
  public boolean isEnabled() {
    StateSummary summary = tables.counters.getSummary();
    return summary.getFileCount() + summary.getDirectoryCount() + summary.getBlockCount()
        > MAX_CACHED_OBJECT_COUNT;
  }

  /** Blocks until the lookups, which may call only the {@code read} methods, have finished. */
  public void runLookups(List<Runnable> lookups) {
    store.prefetch(lookups);
  }

  public void readPath(String path) {
    readFile(LocateBlocksRequest.newBuilder().setPath(path).setOffset(Long.MAX_VALUE).build());
  }

  /** Reads a file's inode and its first sealed blocks from the requested offset on. */
  public void readFile(LocateBlocksRequest request) {
    Caller caller = Caller.getDefaultInstance();
    ResolvedPath resolved;
    try {
      resolved =
          request.getFileId() == 0
              ? namespace.resolvePath(caller, request.getPath())
              : namespace.resolveFileId(caller, request.getFileId());
    } catch (ChainFsException e) {
      return; // The operation itself reports the error.
    }
    Inode file = resolved.getLastEntry().inode();
    if (request.getOffset() >= 0 && request.getOffset() < file.getSealedLength()) {
      readBlock(file.getFirstBlockId());
      FileBlockIndex.scanBlockIds(records, file, request.getOffset(), MAX_BLOCKS_PER_FILE)
          .forEach(row -> readBlock(row.value().getValue()));
    }
  }

  void prefetchBlocks(List<Long> blockIds) {
    if (isEnabled()) {
      List<Runnable> lookups = new ArrayList<>();
      blockIds.forEach(blockId -> addBlockLookup(lookups, blockId));
      runLookups(lookups);
    }
  }

  /** Followers need this as much as the leader, because they apply the same commands. */
  void prefetchEntry(LogEntry entry) {
    if (!isEnabled()) {
      return;
    }
    List<Runnable> lookups = new ArrayList<>();
    for (Command command : entry.getCommandsList()) {
      for (String path : listPaths(command)) {
        LocateBlocksRequest request = LocateBlocksRequest.newBuilder().setPath(path).build();
        lookups.add(command.hasDelete() ? () -> readFile(request) : () -> readPath(path));
      }
      for (BlockUpdate update : command.getUpdateBlocks().getUpdatesList()) {
        addBlockLookup(lookups, update.getBlockId());
      }
    }
    runLookups(lookups);
  }

  private static List<String> listPaths(Command command) {
    return switch (command.getOperationCase()) {
      case CREATE -> List.of(command.getCreate().getRequest().getPath());
      case APPEND -> List.of(command.getAppend().getPath());
      case CREATE_DIRECTORIES -> List.of(command.getCreateDirectories().getPath());
      case RENAME -> List.of(command.getRename().getSource(), command.getRename().getDestination());
      case DELETE -> List.of(command.getDelete().getPath());
      case SET_ATTRIBUTES -> List.of(command.getSetAttributes().getPath());
      default -> List.of();
    };
  }

  private void addBlockLookup(List<Runnable> lookups, long blockId) {
    if (!tables.records.isCached(Table.BLOCKS.createKey(blockId))) {
      lookups.add(() -> readBlock(blockId));
    }
  }

  private void readBlock(long blockId) {
    store.get(Table.BLOCKS.createKey(blockId).getBytes());
  }
}
