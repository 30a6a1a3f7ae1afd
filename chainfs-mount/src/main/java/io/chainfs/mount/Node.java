package io.chainfs.mount;

import io.chainfs.mount.fuse.Attributes;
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

  /** Null for the root. */
  volatile @Nullable Location location;

  /** The most recent attributes in the cluster, for a file that has lost its path. */
  volatile Attributes attributes;

  /** The holder of the lease on this mount. Changes under {@link #lock}. */
  volatile @Nullable LeasedWriter writer;

  /** The kernel's lookups, plus one for each unfinished writer. Guarded by {@link NodeTable}. */
  long referenceCount;

  Node(long id, Attributes attributes) {
    this.id = id;
    this.attributes = attributes;
  }

  void updateAttributes(Attributes current) {
    if (!current.modificationTime().equals(attributes.modificationTime())) {
      contentVersion.incrementAndGet();
    }
    attributes = current;
  }
}
