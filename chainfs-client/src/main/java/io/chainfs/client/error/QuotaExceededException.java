package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;

/** The operation would take a directory beyond its byte or entry quota. */
public final class QuotaExceededException extends ChainFsException {
  private static final long serialVersionUID = 1;

  QuotaExceededException(ChainFsException cause) {
    super(cause.getCode(), cause.toResponse().getMessage(), cause);
  }
}
