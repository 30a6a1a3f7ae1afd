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
              "6ms",
              "How long a silent member may delay a flush before the writer asks the leader for a new chain, or three typical flushes if that is longer. The leader grants it if the member does not answer a probe either.")
          .withRange("5ms", "60s");

  /** Stays accepted, because the configuration files of 0.4.0 may set it. */
  public static final Setting<String> LOG_RECOVERY =
      Setting.ofChoice(
          "client.write.log.recovery",
          "copy",
          "Has no effect. With either value, a chain change restores the third copy of the open block before a flush returns.",
          List.of("next-block", "copy"));

  // Fan-out saves two of a flush's three round trips. It is off because it triples a client's
  // traffic and connections, and makes followers write to metadata; turn it on where round trips
  // take a millisecond or more. See journal/fan-out.md.
  public static final Setting<Boolean> FAN_OUT =
      Setting.ofBoolean(
          "client.write.fan.out",
          "false",
          "Sends a log's packets to all three members instead of along the chain, for networks with long round trips.");

  public static final List<Setting<?>> ALL =
      List.of(WINDOW_SIZE, WRITE_TIMEOUT, ACK_TIMEOUT, LOG_RECOVERY, FAN_OUT);

  /** The parsed values. */
  record Options(long windowBytes, Duration writeTimeout, Duration ackTimeout, boolean fanOut) {

    Options(Settings settings) {
      this(
          settings.get(WINDOW_SIZE),
          settings.get(WRITE_TIMEOUT),
          settings.get(ACK_TIMEOUT),
          settings.get(FAN_OUT));
    }
  }

  private WriteSettings() {}
}
