package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;

/** The servers that a call needs did not answer in time. A mutation may have been applied. */
public final class UnavailableException extends ChainFsException {
  private static final long serialVersionUID = 1;

  UnavailableException(ChainFsException cause) {
    super(cause.getCode(), cause.toResponse().getMessage(), cause);
  }
}
