package io.chainfs.client.internal.write;

import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Attributes the time of one pipeline recovery to its phases. */
final class RecoveryTimeline {
  enum Phase {
    DETECTION,
    /** Not reported, because no write waits for the block. */
    DEFERRED,
    STAMP,
    COPY,
    COMMIT,
    RESEND
  }

  private final Pipeline oldPipeline;
  private final String blamedAddress;
  private final String cause;
  private final boolean planned;
  private final Map<Phase, Long> phaseNanos = new EnumMap<>(Phase.class);
  private Phase phase = Phase.DETECTION;
  private long phaseStartNanos;
  private int attemptCount;

  RecoveryTimeline(
      Pipeline oldPipeline,
      List<ReplicaLocation> blamedMembers,
      String cause,
      boolean planned,
      long startNanos) {
    this.oldPipeline = oldPipeline;
    this.blamedAddress = blamedMembers.isEmpty() ? "" : blamedMembers.get(0).getAddress();
    this.cause = cause;
    this.planned = planned;
    phaseStartNanos = startNanos;
  }

  void enterPhase(Phase nextPhase, long nowNanos) {
    phaseNanos.merge(phase, nowNanos - phaseStartNanos, Long::sum);
    phase = nextPhase;
    phaseStartNanos = nowNanos;
    if (nextPhase == Phase.COPY) {
      attemptCount++;
    }
  }

  PipelineRecovery finish(long newStamp, long nowNanos) {
    enterPhase(Phase.RESEND, nowNanos);
    return new PipelineRecovery(
        oldPipeline.getBlockId(),
        oldPipeline.getStamp(),
        newStamp,
        blamedAddress,
        cause,
        planned,
        attemptCount,
        getDuration(Phase.DETECTION),
        getDuration(Phase.STAMP),
        getDuration(Phase.COPY),
        getDuration(Phase.COMMIT),
        getDuration(Phase.RESEND));
  }

  private Duration getDuration(Phase measuredPhase) {
    return Duration.ofNanos(phaseNanos.getOrDefault(measuredPhase, 0L));
  }
}
