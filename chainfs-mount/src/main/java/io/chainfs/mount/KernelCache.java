package io.chainfs.mount;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.mount.fuse.FuseConnection;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Controls what the kernel caches in spite of direct I/O: entries, and a file's pages and length.
 * Thread-safe. See journal/mount.md.
 */
final class KernelCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(KernelCache.class);

  /** A lease ends after its writer's {@code close} has returned. */
  private static final long RELEASE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final long RELEASE_POLL_NANOS = MILLISECONDS.toNanos(10);

  /** Ends a deadlock with a caller that holds the lock of the entry's parent. */
  private static final long INVALIDATION_TIMEOUT_SECONDS = 1;

  /** A node takes about 600 bytes of the heap. */
  private static final int MAX_NODE_COUNT =
      (int) Math.min(1 << 20, Runtime.getRuntime().maxMemory() / 4096);

  private final FuseConnection connection;
  private final NodeTable nodes;
  private final PathResolver resolver;
  private final InodeRefresher refresher;
  private final DeletionGuard guard;
  private final Executor executor;
  private final boolean allowPageCache;
  private final AtomicBoolean refusalLogged = new AtomicBoolean();

  KernelCache(
      FuseConnection connection,
      NodeTable nodes,
      PathResolver resolver,
      InodeRefresher refresher,
      DeletionGuard guard,
      Executor executor,
      boolean allowPageCache) {
    this.guard = guard;
    this.executor = executor;
    this.connection = connection;
    this.nodes = nodes;
    this.resolver = resolver;
    this.refresher = refresher;
    this.allowPageCache = allowPageCache;
  }

  /**
   * Returns whether to answer a read for the page cache. A cached page outlives a remote rewrite,
   * and the last one is padded with zeros that a greater length exposes. So a file with a writer
   * gets none.
   */
  boolean admitPageRead(Node node, ContentReader reader) throws IOException {
    if (!allowPageCache && !refusalLogged.getAndSet(true)) {
      LOGGER.info(
          "Refused to read fileId={} into the page cache; further refusals are not logged. Programs"
              + " that map or execute files, or that require sendfile, need --allow-page-cache",
          node.id);
    }
    if (!allowPageCache) {
      return false;
    }
    CachedPages pages = node.cachedPages;
    pages.recordRead();
    long deadline = System.nanoTime() + (pages.writerActive ? 0 : RELEASE_TIMEOUT_NANOS);
    while (reader.hasWriter()) {
      if (System.nanoTime() - deadline >= 0) {
        pages.writerActive = true;
        return false;
      }
      LockSupport.parkNanos(RELEASE_POLL_NANOS);
    }
    pages.writerActive = false;
    return true;
  }

  /**
   * Makes the kernel forget nodes while they exceed their share of the heap. Blocks. Directories
   * are only pruned, because the invalidation of one that is in use would fail {@code getcwd}.
   */
  void evictNodes() {
    List<Long> directoryIds = new ArrayList<>();
    for (Node node : nodes.listExcessNodes(MAX_NODE_COUNT)) {
      if (!node.attributes.directory()) {
        Node.Location location = requireNonNull(node.location);
        connection.invalidateEntry(location.parent().id, location.name());
      } else if (node.id != InodeRefresher.DIRECTORY_ID) {
        directoryIds.add(node.id);
      }
    }
    connection.pruneNodes(directoryIds);
  }

  /** Returns the attributes for the reply to a lookup, and adds a reference to their node. */
  Attributes lookUpEntry(Node parent, String name) throws IOException {
    long startNanos = System.nanoTime();
    if (refresher.isHiddenDirectory(parent, name)) {
      Instant time = Instant.EPOCH;
      Attributes directory =
          new Attributes(InodeRefresher.DIRECTORY_ID, true, 0, 0, 0700, false, time, time, time);
      return nodes.registerEntry(new Node.Location(parent, name), directory, startNanos).attributes;
    }
    if (parent.id == InodeRefresher.DIRECTORY_ID) {
      Node aliased = refresher.findNode(name);
      if (aliased == null) {
        throw new ErrnoException(Errno.ENOENT, "no such alias");
      }
      nodes.addReference(aliased);
      return aliased.attributes.withLength(aliased.kernelLength.getPublishedLength());
    }
    PathResolver.Entry entry = resolver.lookUpEntry(parent, name);
    Attributes attributes = entry.attributes();
    if (entry.formerLocation() != null) {
      guard.recordFailedMove(attributes.inodeNumber());
      dropMovedDirectory(entry.formerLocation());
    }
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
    long localNanos = System.nanoTime();
    Attributes local = writer == null ? null : writer.findLocalAttributes();
    if (local != null
        && node.kernelLength.publishLocalLength(
            local.length(), localNanos, increased -> connection.raiseLength(node.id, increased))) {
      return local;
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
      invalidateChangedPages(node, attributes);
      OptionalLong length =
          node.kernelLength.publishLength(
              attributes.length(),
              startNanos,
              increased -> connection.raiseLength(node.id, increased));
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

  /**
   * Must precede the reply to an open for writing, which has no length. The kernel's is from before
   * the lease, and it truncates the file to that after a failed asynchronous write.
   */
  void publishLeasedLength(LeasedWriter writer) throws IOException {
    Node node = writer.node;
    long previousLength = node.kernelLength.getPublishedLength();
    long length = writer.getLength();
    publishLength(node, node.attributes.withLength(length), System.nanoTime());
    if (length < previousLength) {
      refreshLength(node);
    }
  }

  /** Must precede anything that gives the kernel the length in {@code attributes}. */
  void invalidateChangedPages(Node node, Attributes attributes) {
    if (allowPageCache) {
      node.cachedPages.recordContent(attributes, () -> connection.invalidatePages(node.id));
    }
  }

  /**
   * A directory has one entry in the kernel, which fails the lookup with {@code ESTALE} unless it
   * gets the locks for moving that entry at once. So the former entry is dropped first.
   */
  private void dropMovedDirectory(Node.Location former) {
    try {
      if (resolver.hasKnownEntry(former)) {
        return;
      }
    } catch (IOException e) {
      LOGGER.debug("The former name={} is unavailable: {}", former.name(), e.getMessage());
    }
    CompletableFuture.runAsync(
            () -> connection.invalidateEntry(former.parent().id, former.name()), executor)
        .completeOnTimeout(null, INVALIDATION_TIMEOUT_SECONDS, SECONDS)
        .join();
  }
}
