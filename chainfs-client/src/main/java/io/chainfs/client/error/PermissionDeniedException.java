package io.chainfs.client.error;

import io.chainfs.protocol.ChainFsException;

/** The client's identity lacks a permission, or its certificate was refused. */
public final class PermissionDeniedException extends ChainFsException {
  private static final long serialVersionUID = 1;

  PermissionDeniedException(ChainFsException cause) {
    super(cause.getCode(), cause.toResponse().getMessage(), cause);
  }
}
