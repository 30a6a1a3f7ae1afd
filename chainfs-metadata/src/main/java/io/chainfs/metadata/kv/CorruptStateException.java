package io.chainfs.metadata.kv;

import java.io.IOException;

/** A member's log or snapshot is damaged, as opposed to temporarily unreadable. */
public final class CorruptStateException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptStateException(String message) {
    super(message);
  }
}
