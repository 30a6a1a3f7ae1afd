package io.chainfs.storage.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An open, write or rename lacked space or a file descriptor. The device is healthy and the
 * operation may be repeated. A sync never throws this exception.
 */
public final class ResourceExhaustedException extends IOException {
  private static final long serialVersionUID = 1;

  public ResourceExhaustedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
