package io.chainfs.mount;

import io.chainfs.mount.fuse.Attributes;
import java.util.concurrent.atomic.AtomicBoolean;

/** Tracks whether the kernel may cache pages of a file's earlier content. Thread-safe. */
final class CachedPages {
  private final AtomicBoolean present = new AtomicBoolean();

  /** Whether the last read of a page has found a writer that did not end. */
  volatile boolean writerActive;

  private long length = -1;
  private long truncationCount;

  /** Must precede the read of a page. It never waits, because an invalidation waits for it. */
  void recordRead() {
    present.set(true);
  }

  /** Runs {@code invalidation} if there are pages, and the content differs from the last call's. */
  synchronized void recordContent(Attributes attributes, Runnable invalidation) {
    if (attributes.length() != length || attributes.truncationCount() != truncationCount) {
      length = attributes.length();
      truncationCount = attributes.truncationCount();
      if (present.getAndSet(false)) {
        invalidation.run();
      }
    }
  }
}
