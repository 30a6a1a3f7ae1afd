package io.chainfs.client.internal.read;

import io.chainfs.config.Setting;
import java.time.Duration;
import java.util.List;

/** Configuration keys of the read path. */
public final class ReadSettings {
  public static final Setting<Duration> READ_TIMEOUT =
      Setting.ofDuration(
              "client.read.timeout",
              "60s",
              "How long a reader retries a block without a usable replica before it fails.")
          .withRange("100ms", "24h");
  public static final Setting<Long> READ_AHEAD_SIZE =
      Setting.ofSize(
              "client.read.ahead.size",
              "64MiB",
              "The most bytes that one input stream requests ahead of its position.")
          .withRange("64KiB", "256MiB");

  public static final List<Setting<?>> ALL = List.of(READ_TIMEOUT, READ_AHEAD_SIZE);

  private ReadSettings() {}
}
