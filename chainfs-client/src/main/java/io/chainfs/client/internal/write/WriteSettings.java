package io.chainfs.client.internal.write;

import io.chainfs.config.Setting;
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
              "250ms",
              "The least time without an ack after which a writer probes its chain. It grows with the observed latency.")
          .withRange("10ms", "60s");

  public static final List<Setting<?>> ALL = List.of(WINDOW_SIZE, WRITE_TIMEOUT, ACK_TIMEOUT);

  private WriteSettings() {}
}
