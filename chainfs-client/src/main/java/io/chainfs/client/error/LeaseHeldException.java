package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;

/** Another writer holds the file's lease, or the recovery of that lease has not finished. */
public final class LeaseHeldException extends ChainFsException {
  private static final long serialVersionUID = 1;

  LeaseHeldException(ChainFsException cause) {
    super(cause.getCode(), cause.toResponse().getMessage(), cause);
  }
}
