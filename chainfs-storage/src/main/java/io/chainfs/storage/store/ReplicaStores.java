package io.chainfs.storage.store;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.ConfiguredMounts;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.LocalDisk;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.volume.VolumeMarker;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Opens the stores of a node, formatting empty directories. Any thread may call these methods. */
public final class ReplicaStores {
  private static final int MAX_RETAINED_FILE_COUNT = 1024;

  private ReplicaStores() {}

  /** Returns the number of shards in the configured journal, or 0 if it is new or unreadable. */
  public static int countLocalShards(Settings settings) {
    String[] names = new File(StoreSettings.getJournalDirectory(settings)).list();
    return names == null
        ? 0
        : 1 + Stream.of(names).mapToInt(LogLayout::parseShardIndex).max().orElse(-1);
  }

  /** Like {@link #openShards}, on the configured directories of the local file system. */
  public static CompletableFuture<List<ReplicaStore>> openLocalShards(
      int shardCountIfNew,
      IntFunction<EventLoop> loops,
      ByteBufAllocator allocator,
      Settings settings,
      MeterRegistry meters) {
    List<String> dataDirectories = settings.get(StoreSettings.DATA_DIRECTORIES);
    String journalDirectory = StoreSettings.getJournalDirectory(settings);
    try {
      checkNewDirectories(journalDirectory, dataDirectories);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(ChainFsException.from(e));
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
    // The smallest nodes save two threads. Elsewhere, preparing a segment never waits for a file
    // write.
    boolean sharesThreads = threadCount == 1 && dataDirectories.equals(List.of(journalDirectory));
    Disk journalDisk =
        sharesThreads ? dataDisks.get(0) : new LocalDisk(Path.of(journalDirectory), threadCount, 1);
    return openShards(shardCountIfNew, loops, allocator, journalDisk, dataDisks, settings, meters);
  }

  /** The leader accepts a new directory without an operator, and its mount would hide replicas. */
  private static void checkNewDirectories(String journalDirectory, List<String> dataDirectories)
      throws IOException {
    ConfiguredMounts mounts = ConfiguredMounts.read();
    for (String name :
        Stream.concat(Stream.of(journalDirectory), dataDirectories.stream()).toList()) {
      Path directory = Path.of(name);
      boolean formatted =
          Files.exists(directory.resolve(VolumeMarker.NAME))
              || Files.exists(directory.resolve(LogLayout.getCheckpointName(0)));
      Optional<String> mountPoint =
          formatted ? Optional.empty() : mounts.findMissingMount(directory);
      if (mountPoint.isPresent()) {
        throw new ChainFsException(
            ErrorCode.DISK_FAILED,
            "directory %s is empty, and nothing is mounted at %s, which /etc/fstab lists; mount that disk"
                .formatted(name, mountPoint.get()));
      }
    }
  }

  /**
   * Opens one store for each shard. The future completes on the loop of shard 0. The last store to
   * close also closes the disks, and so does a failure to open.
   *
   * @param shardCountIfNew applies if the node is formatted or migrated now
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
    if (dataDisks.isEmpty()) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.INVALID_ARGUMENT,
              "storage.data.directories must name at least one directory"));
    }
    Objects.checkIndex(shardCountIfNew - 1, Shards.MAX_SHARD_COUNT);
    EventLoop loop = loops.apply(0);
    StoreEnvironment environment =
        new StoreEnvironment(allocator, journalDisk, List.copyOf(dataDisks), settings, meters);
    CompletableFuture<List<ReplicaStore>> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          new StoreRecovery(environment, loop, loops, shardCountIfNew)
              .openStores()
              .whenComplete(
                  (stores, error) -> {
                    if (error == null) {
                      result.complete(stores);
                    } else {
                      result.completeExceptionally(ChainFsException.from(error));
                    }
                  });
        });
    return result;
  }
}
