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
              "15ms",
              "How long a silent member may delay a flush before the writer asks the leader for a new chain, or three typical flushes if that is longer. A change that copies the block waits at least 600 ms.")
          .withRange("10ms", "60s");

  // "copy" keeps a log at one block record per block size, and its flushed bytes on three machines
  // at every flush. It is not the default because each failure stalls the log for the copy of its
  // open block. Use it where a window with two copies is worse than that stall. See
  // journal/next-block-recovery.md.
  public static final Setting<String> LOG_RECOVERY =
      Setting.ofChoice(
          "client.write.log.recovery",
          "next-block",
          "Whether a log whose chain changes continues in a new block at once, or first copies its open block to the new member.",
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
  record Options(
      long windowBytes,
      Duration writeTimeout,
      Duration ackTimeout,
      boolean continuations,
      boolean fanOut) {
    Options(Settings settings) {
      this(
          settings.get(WINDOW_SIZE),
          settings.get(WRITE_TIMEOUT),
          settings.get(ACK_TIMEOUT),
          settings.get(LOG_RECOVERY).equals("next-block"),
          settings.get(FAN_OUT));
    }
  }

  private WriteSettings() {}
}
