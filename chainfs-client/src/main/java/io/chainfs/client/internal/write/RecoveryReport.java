package io.chainfs.client.internal.write;

import io.chainfs.client.internal.write.PipelineRecoveryTimeline.Phase;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import java.util.Map;

/** A completed change of a chain, which the API presents as a {@code PipelineRecovery}. */
public record RecoveryReport(
    Pipeline oldPipeline,
    Pipeline newPipeline,
    String blamedAddress,
    String cause,
    boolean planned,
    int attemptCount,
    Map<Phase, Long> phaseNanos) {
  public Duration getDuration(Phase phase) {
    return Duration.ofNanos(phaseNanos.getOrDefault(phase, 0L));
  }
}
