package io.chainfs.storage.replica;

import io.chainfs.config.Setting;
import java.time.Duration;
import java.util.List;

/** Configuration keys of the replica store. */
public final class StoreSettings {
  public static final Setting<List<String>> DATA_DIRECTORIES =
      Setting.ofList(
          "storage.data.directories", "", "Directories for replica files, one per disk.");

  public static final Setting<List<String>> REMOVED_VOLUMES =
      Setting.ofList(
          "storage.removed.volumes",
          "",
          "Volume IDs of data directories that are permanently gone. A refused start prints them.");

  public static final Setting<String> JOURNAL_DIRECTORY =
      Setting.ofString(
          "storage.journal.directory",
          "",
          "Directory for the journal, preferably on an SSD. Empty selects the first data directory.");

  public static final Setting<Long> JOURNAL_SIZE =
      Setting.ofSize(
              "storage.journal.size",
              "256MiB",
              "Preallocated size of the journal. A larger journal needs fewer replica file syncs.")
          .withRange("64KiB", "16GiB");

  public static final Setting<Long> BUFFER_SIZE =
      Setting.ofSize(
              "storage.buffer.size",
              "128MiB",
              "Memory for journaled bytes that await write-back. Bulk writes may use half as much"
                  + " in addition.")
          .withRange("64KiB", "16GiB");

  public static final Setting<Integer> DISK_THREADS =
      Setting.ofInt(
              "storage.disk.threads",
              "4",
              "Maximum number of write threads, and of read threads, per data directory.")
          .withRange("1", "64");

  /**
   * Lower this if several nodes share a device, as the local launcher does: with 12 such nodes it
   * halves flush latency beside bulk writers, which lose half of their rate. It is off by default
   * because one node alone queues at most two short writes. See journal/bulk-streams.md.
   */
  public static final Setting<Integer> BULK_DISK_PERCENT =
      Setting.ofInt(
              "storage.bulk.disk.percent",
              "100",
              "Share of a data disk's time that bulk writes may take while flushes are frequent."
                  + " Lower it if several nodes share a device.")
          .withRange("1", "100");

  public static final Setting<Boolean> CACHE_BYPASS =
      Setting.ofBoolean(
          "storage.cache.bypass",
          "true",
          "Whether logs, and bulk writes beside them, bypass the page cache. Their first read, as by a recovery copy, then needs the disk.");

  public static final Setting<Long> RESERVED_SIZE =
      Setting.ofSize(
          "storage.reserved.size",
          "512MiB",
          "Free space per data directory below which writes are refused.");

  public static final Setting<Long> SCRUB_RATE =
      Setting.ofSize("storage.scrub.rate", "16MiB", "Bytes that the scrubber verifies per second.")
          .withRange("4KiB", "16GiB")
          .asReloadable();

  public static final Setting<Duration> SCRUB_DELAY =
      Setting.ofDuration("storage.scrub.delay", "600s", "Delay before each pass of the scrubber.")
          .withRange("10ms", "8760h");

  public static final List<Setting<?>> ALL =
      List.of(
          DATA_DIRECTORIES,
          REMOVED_VOLUMES,
          JOURNAL_DIRECTORY,
          JOURNAL_SIZE,
          BUFFER_SIZE,
          DISK_THREADS,
          BULK_DISK_PERCENT,
          CACHE_BYPASS,
          RESERVED_SIZE,
          SCRUB_RATE,
          SCRUB_DELAY);

  private StoreSettings() {}
}
