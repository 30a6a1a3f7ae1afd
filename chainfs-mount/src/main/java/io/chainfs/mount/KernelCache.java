package io.chainfs.mount;

import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.FuseConnection;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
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
  private final PathResolver resolver;
  private final InodeRefresher refresher;
  private final boolean allowPageCache;
  private final AtomicBoolean refusalLogged = new AtomicBoolean();

  KernelCache(
      FuseConnection connection,
      NodeTable nodes,
      PathResolver resolver,
      InodeRefresher refresher,
      boolean allowPageCache) {
    this.connection = connection;
    this.nodes = nodes;
    this.resolver = resolver;
    this.refresher = refresher;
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

  /** Returns the attributes for the reply to a lookup, and adds a reference to their node. */
  Attributes lookUpEntry(Node parent, String name) throws IOException {
    Node aliased = parent.id == NodeTable.ROOT_ID ? refresher.findNode(name) : null;
    if (aliased != null) {
      nodes.addReference(aliased);
      return aliased.attributes.withLength(aliased.kernelLength.getPublishedLength());
    }
    long startNanos = System.nanoTime();
    Attributes attributes = resolver.lookUpEntry(parent, name);
    try {
      return publishLength(nodes.getNode(attributes.inodeNumber()), attributes, startNanos);
    } catch (IOException e) {
      nodes.removeReferences(attributes.inodeNumber(), 1);
      throw e;
    }
  }

  /** Returns the attributes for a reply. {@code writer} is that of the request's handle. */
  Attributes readAttributes(Node node, @Nullable LeasedWriter writer) throws IOException {
    // A log's lseek to its end must not wait for the metadata service, since its flush does not.
    if (writer != null && !writer.hasFailed()) {
      long startNanos = System.nanoTime();
      // The stored length may precede the truncation of the open.
      Attributes local = writer.addLocalChanges(node.attributes.withLength(0), /* leased= */ true);
      if (node.kernelLength.publishLocalLength(
          local.length(), startNanos, increased -> raiseLength(node, increased))) {
        return local;
      }
    }
    long startNanos = System.nanoTime();
    return publishLength(node, resolver.readAttributes(node), startNanos);
  }

  /**
   * Returns the attributes for a reply. The kernel ignores that reply's length if it has applied a
   * concurrent, possibly older one, and {@code lseek} and {@code sendfile} would use that.
   *
   * @param startNanos a time before {@code attributes} were read
   */
  private Attributes publishLength(Node node, Attributes attributes, long startNanos)
      throws IOException {
    if (attributes.directory()) {
      return attributes;
    }
    while (true) {
      OptionalLong length =
          node.kernelLength.publishLength(
              attributes.length(), startNanos, increased -> raiseLength(node, increased));
      if (length.isPresent()) {
        return attributes.withLength(length.getAsLong());
      }
      startNanos = System.nanoTime();
      attributes = resolver.readAttributes(node);
    }
  }

  /**
   * Must follow {@link #readAttributes} in a request of {@code lseek}, which returns the kernel's
   * length instead of the reply's. Its caller holds the inode's lock, which excludes local changes.
   */
  void refreshLength(Node node) throws IOException {
    OptionalLong version = node.kernelLength.findUnrefreshedVersion();
    if (version.isPresent()) {
      refresher.refreshInode(node);
      node.kernelLength.recordRefresh(version.getAsLong());
    }
  }

  private void raiseLength(Node node, long length) {
    if (!allowPageCache) {
      connection.raiseLength(node.id, length);
    } else if (node.writer == null) {
      // The kernel removes a padded page only if it takes the new length from a reply.
      node.kernelLength.requireRefresh();
    }
  }
}
