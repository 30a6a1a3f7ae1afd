package io.chainfs.client.internal.write;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The failures of a block's pipelines since its last progress. */
final class FailureHistory {
  private static final int IMMEDIATE_RETRY_COUNT = 3;
  private static final int MAX_BACKOFF_MILLIS = 1000;

  /** If every attempt is corrupted for this long, the writer's own host is probably faulty. */
  private static final Duration CORRUPTION_TIMEOUT = Duration.ofSeconds(20);

  private static final int MIN_CORRUPT_ATTEMPT_COUNT = 10;
  private static final Set<ErrorCode> FATAL_ERRORS =
      EnumSet.of(
          ErrorCode.LEASE_LOST,
          ErrorCode.FILE_NOT_FOUND,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.LIMIT_EXCEEDED);

  private final EventLoop loop;
  private @Nullable ChainFsException lastError;
  private int failureCount;

  /** Whether bytes needed the block when its latest allocation was requested. */
  private boolean requestedOnDemand;

  private int corruptAttemptCount;
  private long corruptionStartNanos;

  FailureHistory(EventLoop loop) {
    this.loop = loop;
  }

  void addFailure(ChainFsException error) {
    lastError = error;
    failureCount++;
    if (error.getCode() != ErrorCode.CHECKSUM_MISMATCH) {
      corruptAttemptCount = 0;
    } else if (corruptAttemptCount++ == 0) {
      corruptionStartNanos = loop.nanoTime();
    }
  }

  void clear() {
    lastError = null;
    failureCount = 0;
    corruptAttemptCount = 0;
  }

  @Nullable ChainFsException getLastError() {
    return lastError;
  }

  String describeLastError() {
    return lastError == null ? "" : lastError.toResponse().getMessage();
  }

  /** A quota's refusal describes only the moment of its request. */
  void recordRequest(boolean blockNeeded) {
    requestedOnDemand = blockNeeded;
    if (blockNeeded && hasQuotaError()) {
      clear();
    }
  }

  boolean hasMaxBackoff() {
    return getBackoffMillis() == MAX_BACKOFF_MILLIS;
  }

  boolean hasQuotaError() {
    return lastError != null && lastError.getCode() == ErrorCode.QUOTA_EXCEEDED;
  }

  /** Returns the error that ends the writer, if any. */
  @Nullable ChainFsException findFatalError() {
    boolean fatal =
        lastError != null
            && (FATAL_ERRORS.contains(lastError.getCode())
                || (requestedOnDemand && hasQuotaError())
                || (corruptAttemptCount >= MIN_CORRUPT_ATTEMPT_COUNT
                    && loop.nanoTime() - corruptionStartNanos >= CORRUPTION_TIMEOUT.toNanos()));
    return fatal ? lastError : null;
  }

  /**
   * Also lengthens the timeout of the next attempt, so that one succeeds if every chain is slow.
   */
  int getBackoffMillis() {
    int exponent = Math.min(10, failureCount - IMMEDIATE_RETRY_COUNT);
    return exponent <= 0 ? 0 : Math.min(MAX_BACKOFF_MILLIS, 10 << exponent);
  }
}
