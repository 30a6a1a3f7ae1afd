package io.chainfs.mount;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The errors that have discarded accepted bytes of one file. As in Linux, the last one is reported
 * once to the {@code fsync} of each descriptor that was open at the time, or that was opened before
 * any {@code fsync} had reported it. Thread-safe.
 */
final class WriteErrors {
  /** The view of one open file. */
  final class Cursor {
    private long seenCount = reportedCount;

    /** Returns the last error, unless this cursor has returned it before. */
    @Nullable IOException takeError() {
      synchronized (WriteErrors.this) {
        if (seenCount == errorCount) {
          return null;
        }
        seenCount = errorCount;
        reportedCount = errorCount;
        return lastError;
      }
    }
  }

  private long errorCount;
  private long reportedCount;
  private @Nullable IOException lastError;

  synchronized Cursor createCursor() {
    return new Cursor();
  }

  /** {@code reported} means that only the failing write has lost bytes, as with {@code O_SYNC}. */
  synchronized void recordError(IOException error, boolean reported) {
    if (reported && !hasUnreportedError()) {
      reportedCount++;
    }
    lastError = error;
    errorCount++;
  }

  synchronized boolean hasUnreportedError() {
    return reportedCount != errorCount;
  }
}
