package io.chainfs.client.internal.write;

import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/** Attributes the time of one pipeline recovery to its phases. */
public final class PipelineRecoveryTimeline {
  public enum Phase {
    DETECTION,
    /** Not reported, because no write waits for the block. */
    DEFERRED,
    STAMP,
    COPY,
    COMMIT,
    RESEND
  }

  private final ChainFault fault;
  private final Map<Phase, Long> phaseNanos = new EnumMap<>(Phase.class);
  private Phase phase = Phase.DETECTION;
  private long phaseStartNanos;
  private int attemptCount;

  PipelineRecoveryTimeline(ChainFault fault, long startNanos) {
    this.fault = fault;
    phaseStartNanos = startNanos;
  }

  void enterPhase(Phase nextPhase, long nowNanos) {
    phaseNanos.merge(phase, nowNanos - phaseStartNanos, Long::sum);
    phase = nextPhase;
    phaseStartNanos = nowNanos;
  }

  void startAttempt(long nowNanos) {
    enterPhase(Phase.COPY, nowNanos);
    attemptCount++;
  }

  /** Returns nothing if the old chain was kept. */
  Optional<RecoveryReport> finish(Pipeline newPipeline, long nowNanos) {
    if (attemptCount == 0) {
      return Optional.empty();
    }
    enterPhase(Phase.RESEND, nowNanos);
    return Optional.of(
        new RecoveryReport(
            fault.pipeline(),
            newPipeline,
            fault.listMembers().stream().findFirst().map(ReplicaLocation::getAddress).orElse(""),
            fault.describeCause(),
            fault.isPlanned(),
            attemptCount,
            phaseNanos));
  }
}
