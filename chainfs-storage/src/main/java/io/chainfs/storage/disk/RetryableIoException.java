package io.chainfs.storage.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An error that says nothing against the device or the stored bytes, so the operation may be
 * repeated. If it was a sync, the writes since the previous sync must be repeated too.
 */
public abstract class RetryableIoException extends IOException {
  private static final long serialVersionUID = 1;

  RetryableIoException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
