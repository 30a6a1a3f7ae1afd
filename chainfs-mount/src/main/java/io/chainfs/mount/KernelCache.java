package io.chainfs.mount;

import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.FuseConnection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Controls what the kernel caches in spite of direct I/O: a file's pages and its length.
 * Thread-safe. See journal/mount.md.
 */
final class KernelCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(KernelCache.class);

  private final FuseConnection connection;
  private final NodeTable nodes;
  private final boolean allowPageCache;
  private final AtomicBoolean refusalLogged = new AtomicBoolean();

  KernelCache(FuseConnection connection, NodeTable nodes, boolean allowPageCache) {
    this.connection = connection;
    this.nodes = nodes;
    this.allowPageCache = allowPageCache;
  }

  /**
   * Returns whether to answer a read for the page cache. A cached page outlives a remote rewrite,
   * and the last one is padded with zeros that a greater length exposes.
   */
  boolean admitPageRead(long nodeId) {
    if (!allowPageCache && !refusalLogged.getAndSet(true)) {
      LOGGER.info(
          "Refused to read fileId={} into the page cache; further refusals are not logged. Programs"
              + " that map or execute files, or that require sendfile, need --allow-page-cache",
          nodeId);
    }
    return allowPageCache;
  }

  /**
   * Must precede a reply with {@code attributes}. The kernel ignores that reply's length if it has
   * applied a concurrent, possibly older one, and {@code lseek} and {@code sendfile} would use
   * that.
   *
   * @param startNanos a time before {@code attributes} were read
   */
  void publishLength(Attributes attributes, long startNanos) {
    // The kernel removes a padded page only if it takes the new length from a reply.
    if (allowPageCache || attributes.directory()) {
      return;
    }
    Node node = nodes.findNode(attributes.inodeNumber());
    if (node != null) {
      synchronized (node) {
        if (startNanos - node.truncationNanos > 0) {
          if (attributes.length() > 0 && attributes.length() != node.publishedLength) {
            connection.raiseLength(node.id, attributes.length());
          }
          node.publishedLength = attributes.length();
        }
      }
    }
  }

  /** Must precede the reply to a truncation, so that no earlier length is published after it. */
  void recordTruncation(Node node) {
    synchronized (node) {
      node.truncationNanos = System.nanoTime();
      node.publishedLength = 0;
    }
  }
}
