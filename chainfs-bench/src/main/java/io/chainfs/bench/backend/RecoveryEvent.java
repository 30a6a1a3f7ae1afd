package io.chainfs.bench.backend;

import java.io.Serializable;
import java.time.Duration;
import java.util.List;

/**
 * One completed pipeline recovery.
 *
 * @param endNanos the {@link System#nanoTime} of the writer's process
 * @param planned true if the blamed member still worked: it was evicted or drained
 * @param phases the durations of the phases in {@link #PHASE_NAMES}
 */
public record RecoveryEvent(
    long blockId,
    long endNanos,
    String blamedAddress,
    String cause,
    boolean planned,
    int attemptCount,
    List<Duration> phases)
    implements Serializable {
  public static final List<String> PHASE_NAMES =
      List.of("detection", "stamp", "copy", "commit", "resend");

  public Duration getTotalDuration() {
    return phases.stream().reduce(Duration.ZERO, Duration::plus);
  }
}
