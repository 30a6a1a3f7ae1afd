package io.chainfs.metadata.service.runtime;

import io.chainfs.config.Setting;
import io.chainfs.protocol.Limits;
import java.time.Duration;
import java.util.List;

/** The configuration keys of the metadata service's front end and state. */
public final class ServiceSettings {
  public static final Setting<Long> BLOCK_SIZE =
      Setting.ofSize("block.size", "128MiB", "Block size of files that do not request one.")
          .withRange(Long.toString(Limits.MIN_BLOCK_BYTES), Long.toString(Limits.MAX_BLOCK_BYTES));
  public static final Setting<Integer> CACHE_RECORDS =
      Setting.ofInt(
              "metadata.cache.records",
              "250000",
              "Decoded metadata records that are cached on the heap.")
          .withRange("0", "50000000");

  public static final Setting<Duration> TRASH_RETENTION =
      Setting.ofRetention(
              "trash.retention",
              "24h",
              "How long the trash keeps an entry. With 0s, deletions are immediate.")
          .withRange("0s", "3650d");
  public static final Setting<Duration> WATCH_RETENTION =
      Setting.ofDuration("watch.retention", "7d", "How long events are stored for watches.")
          .withRange("1s", "3650d");

  public static final Setting<Long> WATCH_RETENTION_SIZE =
      Setting.ofSize(
              "watch.retention.size",
              "256MiB",
              "The size of the stored events, beyond which the oldest expire.")
          .withRange("4KiB", "1TiB");

  public static final Setting<Duration> UPLOAD_RETENTION =
      Setting.ofDuration(
              "upload.retention", "7d", "The age at which an S3 multipart upload is aborted.")
          .withRange("1s", "3650d");

  public static final Setting<Duration> EXPIRY_INTERVAL =
      Setting.ofDuration(
              "expiry.interval",
              "10s",
              "The delay between searches for expired files, trash entries and events.")
          .withRange("100ms", "30s");

  public static final List<Setting<?>> ALL =
      List.of(
          BLOCK_SIZE,
          TRASH_RETENTION,
          WATCH_RETENTION,
          WATCH_RETENTION_SIZE,
          UPLOAD_RETENTION,
          EXPIRY_INTERVAL,
          CACHE_RECORDS);

  private ServiceSettings() {}
}
