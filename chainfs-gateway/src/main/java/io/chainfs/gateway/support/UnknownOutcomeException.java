package io.chainfs.gateway.support;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;

/** A change has failed without being refused, so it may have been applied, or may still be. */
public final class UnknownOutcomeException extends ChainFsException {
  private static final long serialVersionUID = 1;

  private UnknownOutcomeException(ErrorCode code, IOException cause) {
    super(code, "the change may have been applied, or may still be: " + cause.getMessage(), cause);
  }

  /** Runs the step of a request that makes its change visible. */
  public static void commitChange(HttpExchange exchange, Tasks.Action change) throws IOException {
    try {
      exchange.getSocket().runWhileConnected(change);
    } catch (IOException e) {
      ErrorCode code = RemoteError.selectCode(e);
      throw switch (code) {
        case UNAVAILABLE, TIMEOUT, INTERNAL -> new UnknownOutcomeException(code, e);
        default -> e;
      };
    }
  }
}
