package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;

/** The path does not exist, or the file was deleted while it was read. */
public final class PathNotFoundException extends ChainFsException {
  private static final long serialVersionUID = 1;

  PathNotFoundException(ChainFsException cause) {
    super(cause.getCode(), cause.toResponse().getMessage(), cause);
  }
}
