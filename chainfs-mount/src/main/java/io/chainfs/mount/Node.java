package io.chainfs.mount;

import io.chainfs.client.FileHandle;
import io.chainfs.mount.fuse.Attributes;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** A file or directory that the kernel knows. Its file ID identifies it, and its path is a hint. */
final class Node {
  /** Where this mount has last seen a node. */
  record Location(Node parent, String name) {}

  final long id;

  /** Orders the changes of the node's lease, name and attributes. Writes do not take it. */
  final ReentrantLock lock = new ReentrantLock();

  /** Increases when the content may have been replaced, so that readers check for a truncation. */
  final AtomicLong contentVersion = new AtomicLong();

  final KernelLength kernelLength;
  final CachedPages cachedPages = new CachedPages();
  final WriteErrors writeErrors = new WriteErrors();

  /** The count of the file's handles. */
  final AtomicInteger openCount = new AtomicInteger();

  /** Null for the root. */
  volatile @Nullable Location location;

  /** When {@link #location} was last known to be right. Guarded by {@link NodeTable}. */
  long locationNanos;

  /** When a writer of this mount last ended. */
  volatile long closeNanos;

  /** The signed handle of a reader or a lookup, which also reaches the file in the trash. */
  volatile @Nullable FileHandle readerHandle;

  /** The most recent attributes in the cluster, for a file that has lost its path. */
  volatile Attributes attributes;

  /** The holder of the lease on this mount. Changes under {@link #lock}. */
  volatile @Nullable LeasedWriter writer;

  /** The kernel's lookups, plus one for each unfinished writer. Guarded by {@link NodeTable}. */
  long referenceCount;

  /** The greatest length of the present content that this mount has seen, or -1. */
  private long seenLength = -1;

  private Instant seenModificationTime = Instant.MIN;
  private Instant growthTime = Instant.MIN;

  Node(long id, Attributes attributes) {
    this.id = id;
    this.attributes = attributes;
    kernelLength = new KernelLength(attributes.length(), System.nanoTime());
    closeNanos = System.nanoTime() - Long.MAX_VALUE / 2;
    locationNanos = closeNanos;
  }

  /** Returns whether only the file's open blocks can tell if its writer has flushed. */
  synchronized boolean isNewVersion(Attributes stored) {
    return seenLength < 0 || !stored.modificationTime().equals(seenModificationTime);
  }

  /**
   * A flush does not reach the metadata, so the modification time of an open file is the time at
   * which this mount first saw its length.
   *
   * @param flushed for a {@linkplain #isNewVersion new version}: whether its open blocks have bytes
   */
  synchronized Attributes addGrowthTime(Attributes stored, boolean open, boolean flushed) {
    boolean newVersion = isNewVersion(stored);
    boolean grown = stored.length() > seenLength;
    if (open && grown && (flushed || !newVersion)) {
      growthTime = Instant.ofEpochMilli(System.currentTimeMillis());
    } else if (!open || newVersion) {
      growthTime = Instant.MIN;
    }
    seenLength = newVersion || grown ? stored.length() : seenLength;
    seenModificationTime = stored.modificationTime();
    return stored.addModification(growthTime);
  }

  void updateAttributes(Attributes current) {
    if (!current.modificationTime().equals(attributes.modificationTime())
        || current.truncationCount() != attributes.truncationCount()) {
      contentVersion.incrementAndGet();
    }
    attributes = current;
  }
}
