package io.chainfs.storage.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An operation lacked space, an inode or a file descriptor. The device is healthy and the operation
 * may be repeated. If it was a sync, the writes since the previous sync must be repeated too.
 */
public final class ResourceExhaustedException extends IOException {
  private static final long serialVersionUID = 1;

  public ResourceExhaustedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
