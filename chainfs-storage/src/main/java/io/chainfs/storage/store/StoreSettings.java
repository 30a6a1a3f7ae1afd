package io.chainfs.storage.store;

import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import java.time.Duration;
import java.util.List;

/** Configuration keys of the replica store. */
public final class StoreSettings {
  public static final Setting<List<String>> DATA_DIRECTORIES =
      Setting.ofPathList(
          "storage.data.directories", "", "Directories for replica files, one per disk.");

  public static final Setting<List<String>> REMOVED_VOLUMES =
      Setting.ofList(
          "storage.removed.volumes",
          "",
          "Has no effect. Run 'chainfs admin accept-directories' to give up a data directory.");

  public static final Setting<String> JOURNAL_DIRECTORY =
      Setting.ofPath(
          "storage.journal.directory",
          "",
          "Directory for the journal, preferably on an SSD. Empty selects the first data directory.");

  public static final Setting<Long> JOURNAL_SIZE =
      Setting.ofSize(
              "storage.journal.size",
              "256MiB",
              "Preallocated size of the journal, which grows when logs need more.")
          .withRange("64KiB", "16GiB");

  public static final Setting<Long> JOURNAL_MAX_SIZE =
      Setting.ofSize(
              "storage.journal.max.size",
              "16GiB",
              "Size of the journal at which flushes wait for its oldest bytes to move to replica files.")
          .withRange("64KiB", "1024GiB");

  public static final Setting<Long> JOURNAL_MIN_SEGMENT_SIZE =
      Setting.ofSize(
              "storage.journal.min.segment.size",
              "0B",
              "Least size of a segment, for small journals on a shared disk. Each shard may then take 16 segments, whatever the other sizes are.")
          .withRange("0B", "16MiB");

  public static final Setting<Long> CACHE_SIZE =
      Setting.ofSize(
              "storage.cache.size",
              "2GiB",
              "Most memory for the recent bytes of logs, which serves their readers and defers their rewrite. This and the three buffer sizes are reduced together to fit the direct memory.")
          .withRange("64KiB", "1024GiB");

  public static final Setting<Duration> REWRITE_DELAY =
      Setting.ofDuration(
              "storage.rewrite.delay",
              "300s",
              "Longest time for which a sealed replica stays in the journal before it moves to its file.")
          .withRange("1ms", "8760h");

  public static final Setting<Long> BUFFER_SIZE =
      Setting.ofSize(
              "storage.buffer.size",
              "64MiB",
              "Memory for bulk bytes that await their file write, divided among data directories and shards. Each part has at least 8MiB, or all of a smaller buffer.")
          .withRange("64KiB", "16GiB");

  public static final Setting<Integer> DISK_THREADS =
      Setting.ofInt(
              "storage.disk.threads",
              "4",
              "Maximum number of write threads, and of read threads, per data directory.")
          .withRange("1", "64");

  public static final Setting<Boolean> CACHE_BYPASS =
      Setting.ofBoolean(
          "storage.cache.bypass",
          "true",
          "Whether logs, and the bulk writes and first large reads beside them, bypass the page cache.");

  public static final Setting<Long> RESERVED_SIZE =
      Setting.ofSize(
          "storage.reserved.size",
          "512MiB",
          "Free space per data directory below which writes are refused.");

  public static final Setting<Long> SCRUB_RATE =
      Setting.ofSize(
              "storage.scrub.rate", "16MiB", "Least bytes that the scrubber verifies per second.")
          .withRange("4KiB", "16GiB")
          .asReloadable();

  public static final Setting<Duration> SCRUB_PERIOD =
      Setting.ofDuration(
              "storage.scrub.period",
              "240h",
              "Time in which the scrubber reads every replica, if that needs more than storage.scrub.rate.")
          .withRange("1s", "8760h");

  public static final Setting<Duration> SCRUB_DELAY =
      Setting.ofDuration("storage.scrub.delay", "600s", "Delay before each pass of the scrubber.")
          .withRange("10ms", "8760h");

  public static final List<Setting<?>> ALL =
      List.of(
          DATA_DIRECTORIES,
          REMOVED_VOLUMES,
          JOURNAL_DIRECTORY,
          JOURNAL_SIZE,
          JOURNAL_MAX_SIZE,
          JOURNAL_MIN_SEGMENT_SIZE,
          CACHE_SIZE,
          REWRITE_DELAY,
          BUFFER_SIZE,
          DISK_THREADS,
          CACHE_BYPASS,
          RESERVED_SIZE,
          SCRUB_RATE,
          SCRUB_PERIOD,
          SCRUB_DELAY);

  /** Keeps the writes of one bulk stream running, however many partitions share the buffer. */
  private static final long MIN_PARTITION_BUFFER_BYTES = 8 << 20;

  private static final long MIN_LARGE_BATCH_CACHE_BYTES = 32 << 20;

  private StoreSettings() {}

  /** Returns the part of {@link #BUFFER_SIZE} for one shard and data directory. */
  public static long getPartitionBufferBytes(Settings settings, int partitionCount) {
    long bufferBytes = settings.get(BUFFER_SIZE);
    return Math.max(
        bufferBytes / partitionCount, Math.min(bufferBytes, MIN_PARTITION_BUFFER_BYTES));
  }

  /** A node whose cache had to shrink this far has no memory for large journal batches. */
  public static boolean allowsLargeBatches(Settings settings, int shardCount) {
    return settings.get(CACHE_SIZE) / shardCount >= MIN_LARGE_BATCH_CACHE_BYTES;
  }

  /** Returns the journal's directory, or an empty string if no directory is set. */
  static String getJournalDirectory(Settings settings) {
    String directory = settings.get(JOURNAL_DIRECTORY);
    return directory.isEmpty()
        ? settings.get(DATA_DIRECTORIES).stream().findFirst().orElse("")
        : directory;
  }
}
