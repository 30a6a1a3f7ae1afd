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
              "How long a silent member may delay a flush before the writer asks the leader for a new chain, or three typical flushes if that is longer. Unless `client.write.log.recovery` is `next-block`, the member then has 500 ms to answer a probe. A change that copies the block waits at least 600 ms.")
          .withRange("10ms", "60s");

  // "next-block" shortens the stall after a lost member from the copy of a block to milliseconds.
  // It
  // is not the default because flushes then return while the block's earlier bytes are on fewer
  // than
  // three running machines, and its short probes replace healthy members. See
  // journal/bugs/unconfirmed-continuation.md.
  public static final Setting<String> LOG_RECOVERY =
      Setting.ofChoice(
          "client.write.log.recovery",
          "copy",
          "After a log loses a member, `copy` restores the third copy of its open block before a flush returns. `next-block` stalls for milliseconds instead: each byte is still acknowledged by three machines, but flushes continue while the old block is repaired, and a member that pauses briefly is replaced.",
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
      boolean survivorsSuffice,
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
