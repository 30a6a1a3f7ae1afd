package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.util.concurrent.RejectedExecutionException;

/** Converts the failures of futures to the exceptions of the public API. */
public final class Errors {
  private Errors() {}

  public static ChainFsException createTerminationError(RejectedExecutionException cause) {
    return new ChainFsException(
        ErrorCode.INTERNAL,
        "the client's event loop has terminated, probably out of memory",
        cause);
  }

  /** Returns a new exception, so that its stack trace shows the caller. */
  public static ChainFsException createTypedException(Throwable error) {
    ChainFsException cause = ChainFsException.from(error);
    return switch (cause.getCode()) {
      case FILE_NOT_FOUND -> new PathNotFoundException(cause);
      case FILE_ALREADY_EXISTS -> new PathExistsException(cause);
      case PERMISSION_DENIED -> new PermissionDeniedException(cause);
      case QUOTA_EXCEEDED -> new QuotaExceededException(cause);
      case CURSOR_EXPIRED -> new CursorExpiredException(cause);
      case LEASE_HELD -> new LeaseHeldException(cause);
      case LEASE_LOST -> new LeaseLostException(cause);
      case UNAVAILABLE, TIMEOUT, OVERLOADED, INSUFFICIENT_NODES, BLOCK_UNAVAILABLE ->
          new UnavailableException(cause);
      default -> new ChainFsException(cause.getCode(), cause.toResponse().getMessage(), cause);
    };
  }
}
