package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;

/**
 * The stream was aborted, or its file was recovered or deleted. Only a permanent deletion destroys
 * flushed bytes.
 */
public final class LeaseLostException extends ChainFsException {
  private static final long serialVersionUID = 1;

  LeaseLostException(ChainFsException cause) {
    super(cause.getCode(), cause.toResponse().getMessage(), cause);
  }
}
