package io.chainfs.mount.fuse;

import java.io.IOException;

/** Fails a system call with a specific error number. */
public final class ErrnoException extends IOException {
  private static final long serialVersionUID = 1;

  private final Errno errno;

  public ErrnoException(Errno errno, String message) {
    super(message);
    this.errno = errno;
  }

  public Errno getErrno() {
    return errno;
  }
}
