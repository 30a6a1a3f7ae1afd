package io.chainfs.client;

import java.time.Duration;

/**
 * A completed change of a chain. Each duration is summed over all attempts.
 *
 * @param continued always false, because only clients up to 0.4.0 continue a file in a new block
 * @param blamedAddress the first member that was replaced, or empty if none was at fault
 * @param planned whether a member asked to leave, so that the old chain ran until {@code copy}
 * @param detection from the last progress to the error or the first suspicion
 * @param stamp waiting for the new stamp and members
 * @param copy opening the new chain, resending, and any copy to the replacement
 * @param commit committing the pipeline
 * @param resend from the commit to the first new ack
 */
public record PipelineRecovery(
    long blockId,
    long oldStamp,
    long newStamp,
    String blamedAddress,
    String cause,
    boolean planned,
    boolean continued,
    int attemptCount,
    Duration detection,
    Duration stamp,
    Duration copy,
    Duration commit,
    Duration resend) {}
