package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import io.chainfs.metadata.kv.StoreSnapshot;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
  private final StateFixture fixture = new StateFixture();
  private final Set<Key> prefetchedKeys = new TreeSet<>();
  private final Set<Key> readKeys = new TreeSet<>();

  private int backgroundKeyCount;

  @Test
  void onlyUncachedBlocksAreLoadedInTheBackground() {
    fixture.applyCommand(Commands.createDirectories("/a"));
    OpenWriterResponse writer = fixture.createFile("/a/file");
    fixture.applyCommand(Commands.sealBlock(writer.getHandle(), 0, writer.getPipeline(), 10));
    Pipeline second = fixture.addBlock(writer.getHandle(), 1);
    fixture.applyCommand(Commands.sealBlock(writer.getHandle(), 1, second, 10));
    reloadWithFileCount(50_000_000);

    fixture.state.getBlock(second.getBlockId());
    readKeys.clear();

    fixture.state.loadBlocks(List.of(writer.getPipeline().getBlockId(), second.getBlockId()));

    assertThat(backgroundKeyCount).isEqualTo(1);
    assertThat(readKeys).isEmpty();
  }

  /** Even a hit changes the cache, which is not thread-safe. */
  @Test
  void parallelQueriesBypassTheCache() {
    long blockId = fixture.createClosedFile("/file", 10).getBlockId();
    reloadWithFileCount(50_000_000);
    Runnable query = () -> fixture.state.getBlock(blockId);

    fixture.state.getPrefetcher().runQueries(List.of(query));
    query.run();
    assertThat(readKeys).containsExactly(Table.BLOCKS.createKey(blockId));

    prefetchedKeys.clear();
    fixture.state.getPrefetcher().runQueries(List.of(query));
    assertThat(prefetchedKeys).isEqualTo(readKeys);
  }

  @Test
  void entryPrefetchesItsPathsAndBlocks() {
    long blockId = fixture.createClosedFile("/file", 10).getBlockId();
    reloadWithFileCount(50_000_000);

    fixture.applyCommand(Commands.renamePath("/file", "/renamed", false));
    fixture.applyCommand(Commands.updateBlock(BlockUpdate.newBuilder().setBlockId(blockId)));

    assertThat(prefetchedKeys)
        .contains(
            DirectoryEntry.createKey(Namespace.ROOT_ID, "file"),
            DirectoryEntry.createKey(Namespace.ROOT_ID, "renamed"),
            Table.BLOCKS.createKey(blockId));
  }

  @Test
  void invalidPathIsRefusedByTheCommand() {
    reloadWithFileCount(50_000_000);

    fixture.assertRefused(Commands.deletePath("/a/../b", false), ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void smallStateIsNotPrefetched() {
    reloadWithFileCount(1000);

    fixture.createFile("/file");

    assertThat(prefetchedKeys).isEmpty();
  }

  private void reloadWithFileCount(long fileCount) {
    RecordStore records = new RecordStore(fixture.store, 0);
    records.put(
        Table.SUMMARY,
        Table.SUMMARY.prefix(),
        fixture.state.getSummary().toBuilder().setFileCount(fileCount).build());
    records.flush(fixture.store, fixture.state.getAppliedIndex());
    fixture.state = new MetadataState(new RecordingStore(), 64);
    readKeys.clear();
  }

  private final class RecordingStore implements KeyValueStore {
    @Override
    public CompletableFuture<Void> loadKeys(List<byte[]> keys) {
      backgroundKeyCount += keys.size();
      return CompletableFuture.completedFuture(null);
    }

    private Set<Key> recordedKeys = readKeys;

    @Override
    public void prefetch(List<Runnable> lookups) {
      recordedKeys = prefetchedKeys;
      lookups.forEach(Runnable::run);
      recordedKeys = readKeys;
    }

    @Override
    public byte[] get(byte[] key) {
      recordedKeys.add(new Key(key));
      return fixture.store.get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
      recordedKeys.add(new Key(startKey));
      fixture.store.scan(startKey, endKey, visitor);
    }

    @Override
    public StoreSnapshot createSnapshot() {
      return fixture.store.createSnapshot();
    }

    @Override
    public void write(List<Mutation> mutations, long appliedIndex) {
      fixture.store.write(mutations, appliedIndex);
    }

    @Override
    public long getAppliedIndex() {
      return fixture.store.getAppliedIndex();
    }
  }
}
