package io.chainfs.client;

/**
 * Where a {@link DirectoryFollower} continues a file.
 *
 * @param truncationCount that of the delivered bytes; without it, a truncate goes unnoticed if the
 *     file has since grown to {@code offset} again
 * @param closed the file ended at {@code offset}, and was closed, at the follower's cursor
 */
public record LogPosition(long offset, long truncationCount, boolean closed) {
  public static final long UNKNOWN_TRUNCATION_COUNT = -1;

  public LogPosition {
    if (offset < 0) {
      throw new IllegalArgumentException("offset=%d must not be negative".formatted(offset));
    }
  }

  public LogPosition(long offset) {
    this(offset, UNKNOWN_TRUNCATION_COUNT, false);
  }
}
