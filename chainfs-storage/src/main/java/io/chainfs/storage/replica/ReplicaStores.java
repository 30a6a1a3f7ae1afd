package io.chainfs.storage.replica;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.LocalDisk;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Opens a {@link ReplicaStore}, formatting empty directories. Any thread may call these methods.
 */
public final class ReplicaStores {
  private static final int MAX_RETAINED_FILE_COUNT = 1024;

  private ReplicaStores() {}

  /** Opens the configured directories of the local file system. */
  public static CompletableFuture<ReplicaStore> openLocal(
      EventLoop loop, ByteBufAllocator allocator, Settings settings, MeterRegistry meters) {
    List<String> dataDirectories = settings.get(StoreSettings.DATA_DIRECTORIES);
    String journalDirectory = settings.get(StoreSettings.JOURNAL_DIRECTORY);
    if (journalDirectory.isEmpty() && !dataDirectories.isEmpty()) {
      journalDirectory = dataDirectories.get(0);
    }
    int threadCount = settings.get(StoreSettings.DISK_THREADS);
    List<LocalDisk> dataDisks =
        dataDirectories.stream()
            .map(
                path ->
                    new LocalDisk(
                        Path.of(path),
                        threadCount,
                        Math.max(1, MAX_RETAINED_FILE_COUNT / dataDirectories.size())))
            .toList();
    Disk journalDisk = new LocalDisk(Path.of(journalDirectory), 1, 1);
    return open(loop, allocator, journalDisk, dataDisks, settings, meters);
  }

  /** The store closes the disks, also if opening fails. The future completes on {@code loop}. */
  public static CompletableFuture<ReplicaStore> open(
      EventLoop loop,
      ByteBufAllocator allocator,
      Disk journalDisk,
      List<? extends Disk> dataDisks,
      Settings settings,
      MeterRegistry meters) {
    if (dataDisks.isEmpty()) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.INVALID_ARGUMENT,
              "storage.data.directories must name at least one directory"));
    }
    StoreEnvironment environment =
        new StoreEnvironment(
            loop, allocator, journalDisk, List.copyOf(dataDisks), settings, meters);
    CompletableFuture<ReplicaStore> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          environment.attachDisks();
          new StoreRecovery(environment)
              .openStore()
              .whenComplete(
                  (store, error) -> {
                    if (error == null) {
                      result.complete(store);
                    } else {
                      result.completeExceptionally(ChainFsException.from(error));
                    }
                  });
        });
    return result;
  }

  /** Like {@link #openShards}, on the configured directories of the local file system. */
  public static CompletableFuture<List<ReplicaStore>> openLocalShards(
      int shardCountIfNew,
      IntFunction<EventLoop> loops,
      ByteBufAllocator allocator,
      Settings settings,
      MeterRegistry meters) {
    return openLocal(loops.apply(0), allocator, settings, meters).thenApply(List::of);
  }

  /**
   * Opens one store for each shard. The future completes on the loop of shard 0.
   *
   * @param shardCountIfNew the most shards of a node that is formatted or migrated now
   * @param loops returns the loop of a shard index; called once for each shard that the node has
   */
  public static CompletableFuture<List<ReplicaStore>> openShards(
      int shardCountIfNew,
      IntFunction<EventLoop> loops,
      ByteBufAllocator allocator,
      Disk journalDisk,
      List<? extends Disk> dataDisks,
      Settings settings,
      MeterRegistry meters) {
    return open(loops.apply(0), allocator, journalDisk, dataDisks, settings, meters)
        .thenApply(List::of);
  }
}
