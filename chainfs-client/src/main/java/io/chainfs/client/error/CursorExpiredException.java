package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;

/** The events after a watch cursor are no longer stored, or it is from before a restore. */
public final class CursorExpiredException extends ChainFsException {
  private static final long serialVersionUID = 1;

  CursorExpiredException(ChainFsException cause) {
    super(cause.getCode(), cause.toResponse().getMessage(), cause);
  }
}
