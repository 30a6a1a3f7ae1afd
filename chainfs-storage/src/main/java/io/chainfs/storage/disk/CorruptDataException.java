package io.chainfs.storage.disk;

import java.io.IOException;

/** Stored bytes were read successfully, but fail their checksum or violate their format. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
