package io.chainfs.storage.disk;

import org.jspecify.annotations.Nullable;

/**
 * The path no longer leads to the directory that was locked: it is unmounted, emptied or
 * inaccessible. The failed operation may have had its effect.
 */
public final class DirectoryUnavailableException extends RetryableIoException {
  private static final long serialVersionUID = 1;

  public DirectoryUnavailableException(String directoryName, @Nullable Throwable cause) {
    super(
        "%s is unmounted, emptied or inaccessible%s"
            .formatted(directoryName, cause == null ? "" : " (" + cause + ")"),
        cause);
  }
}
