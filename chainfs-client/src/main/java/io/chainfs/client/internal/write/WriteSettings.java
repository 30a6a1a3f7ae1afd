package io.chainfs.client.internal.write;

import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import java.time.Duration;
import java.util.List;

/** Configuration keys of the write path. */
public final class WriteSettings {
  public static final Setting<Long> WINDOW_SIZE =
      Setting.ofSize(
              "client.write.window.size",
              "32MiB",
              "Unacked bytes of one output stream, above which write blocks.")
          .withRange("64KiB", "1GiB");
  public static final Setting<Duration> WRITE_TIMEOUT =
      Setting.ofDuration(
              "client.write.timeout",
              "300s",
              "How long an output stream waits without progress, for example for three machines, before it fails.")
          .withRange("1s", "24h");
  public static final Setting<Duration> ACK_TIMEOUT =
      Setting.ofDuration(
              "client.write.ack.timeout",
              "100ms",
              "The least time without an ack after which a writer prepares to replace a silent or stalled member. It grows with the observed latency.")
          .withRange("10ms", "60s");

  public static final Setting<Long> LOG_BLOCK_SIZE =
      Setting.ofSize(
              "client.write.log.block.size",
              "8MiB",
              "The length at which a frequently flushed stream ends a block, if the file's block size is larger. A recovery copies one block.")
          .withRange("4KiB", "1GiB");

  // Fan-out saves two of a flush's three round trips. It is off because it triples a client's
  // traffic and connections, and makes followers write to metadata; turn it on where round trips
  // take a millisecond or more. See journal/fan-out.md.
  public static final Setting<Boolean> FAN_OUT =
      Setting.ofBoolean(
          "client.write.fan.out",
          "false",
          "Sends a log's packets to all three members instead of along the chain, for networks with long round trips.");

  public static final List<Setting<?>> ALL =
      List.of(WINDOW_SIZE, WRITE_TIMEOUT, ACK_TIMEOUT, LOG_BLOCK_SIZE, FAN_OUT);

  /** The parsed values. */
  record Options(long windowBytes, Duration writeTimeout, long logBlockBytes, boolean fanOut) {
    Options(Settings settings) {
      this(
          settings.get(WINDOW_SIZE),
          settings.get(WRITE_TIMEOUT),
          settings.get(LOG_BLOCK_SIZE),
          settings.get(FAN_OUT));
    }
  }

  private WriteSettings() {}
}
