package io.chainfs.metadata.state.query;

import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.command.CommandPolicy;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads in parallel the records that the event loop is about to read one by one, so that their
 * cache misses overlap. The event loop waits meanwhile, so the state does not change.
 */
public final class Prefetcher {
  /** About 150 MB, which the store's cache holds. */
  private static final long MAX_CACHED_OBJECT_COUNT = 1_500_000;

  private static final int MAX_BLOCKS_PER_FILE = 16;

  private final Tables tables;

  public Prefetcher(Tables tables) {
    this.tables = tables;
  }

  /** Returns whether the state is large enough for cache misses to outweigh the extra reads. */
  public boolean isEnabled() {
    return isLarge(tables.counters.getSummary());
  }

  private static boolean isLarge(StateSummary summary) {
    return summary.getFileCount() + summary.getDirectoryCount() + summary.getBlockCount()
        > MAX_CACHED_OBJECT_COUNT;
  }

  /** Runs some or all of {@code queries}, which only call {@link NamespaceReader}, and waits. */
  public void runQueries(List<Runnable> queries) {
    tables.records.readInParallel(queries);
  }

  public static CompletableFuture<Void> loadBlocks(
      RecordStore records, StateSummary summary, List<Long> blockIds) {
    return isLarge(summary)
        ? records.loadKeys(blockIds.stream().map(Table.BLOCKS::createKey).toList())
        : CompletableFuture.completedFuture(null);
  }

  /** Followers need this as much as the leader, because they apply the same commands. */
  public void prefetchEntry(LogEntry entry) {
    if (!isEnabled()) {
      return;
    }
    List<Runnable> lookups = new ArrayList<>();
    for (Command command : entry.getCommandsList()) {
      for (String path : CommandPolicy.of(command).paths()) {
        lookups.add(() -> readFile(path, command.hasDelete() ? MAX_BLOCKS_PER_FILE : 0));
      }
      for (BlockUpdate update : command.getUpdateBlocks().getUpdatesList()) {
        addBlockLookup(lookups, update.getBlockId());
      }
    }
    tables.records.loadInParallel(lookups);
  }

  private void addBlockLookup(List<Runnable> lookups, long blockId) {
    if (!tables.records.isCached(Table.BLOCKS.createKey(blockId))) {
      lookups.add(() -> tables.blocks.findBlock(blockId));
    }
  }

  private void readFile(String path, int blockCount) {
    ResolvedPath resolved;
    try {
      resolved = tables.namespace.resolvePath(Caller.getDefaultInstance(), path);
    } catch (ChainFsException e) {
      return; // The command itself reports the error.
    }
    tables.fileBlocks.listExtents(resolved.getLastEntry().inode(), 0, blockCount);
  }
}
