package io.chainfs.client;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;

/**
 * The state of a lease recovery.
 *
 * @param closed whether the recovery has closed the file
 * @param pendingReason what the recovery waits for, if the leader knows
 */
public record LeaseRecoveryStatus(boolean closed, String pendingReason) {
  /** Returns the error of a call that has waited {@code timeout} for this pending recovery. */
  public ChainFsException createTimeoutError(String path, Duration timeout) {
    return new ChainFsException(
        ErrorCode.TIMEOUT,
        "the lease recovery of %s is still pending after %d ms: %s"
            .formatted(path, timeout.toMillis(), pendingReason));
  }
}
