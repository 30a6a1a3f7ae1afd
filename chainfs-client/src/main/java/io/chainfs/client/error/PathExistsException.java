package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;

/** The path to create or to rename to already exists. */
public final class PathExistsException extends ChainFsException {
  private static final long serialVersionUID = 1;

  PathExistsException(ChainFsException cause) {
    super(cause.getCode(), cause.toResponse().getMessage(), cause);
  }
}
