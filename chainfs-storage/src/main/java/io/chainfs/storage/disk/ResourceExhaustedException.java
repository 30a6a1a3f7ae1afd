package io.chainfs.storage.disk;

import org.jspecify.annotations.Nullable;

/** An operation lacked space, an inode or a file descriptor. */
public final class ResourceExhaustedException extends RetryableIoException {
  private static final long serialVersionUID = 1;

  public ResourceExhaustedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
