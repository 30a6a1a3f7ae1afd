package io.chainfs.mount;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.chainfs.mount.fuse.FuseConnection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Removes the pages that the kernel caches in spite of direct I/O: those of private mappings, and
 * since Linux 6.5 those of {@code sendfile}, {@code splice} and {@code copy_file_range}. Their
 * content can be replaced, and the last one is padded with zeros that a greater length would
 * expose. Thread-safe. See journal/mount.md.
 */
final class PageCache {
  /** Lets the caller use its pages, and ends well before a truncation can return. */
  private static final long PAGE_LIFETIME_MILLIS = 2;

  /** A read for the page cache, from its request to the removal of its pages. */
  static final class Fill {
    private final long nodeId;
    private final long offset;
    private final int size;
    private final CompletableFuture<Void> answered = new CompletableFuture<>();
    private final CompletableFuture<Void> removed = new CompletableFuture<>();

    private Fill(long nodeId, long offset, int size) {
      this.nodeId = nodeId;
      this.offset = offset;
      this.size = size;
    }

    private boolean overlaps(Fill other) {
      return offset < other.offset + other.size && other.offset < offset + size;
    }
  }

  private final FuseConnection connection;
  private final Map<Long, Set<Fill>> fillsByNodeId = new ConcurrentHashMap<>();
  private final Executor executor =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "page-cache");
            thread.setDaemon(true);
            return thread;
          });

  PageCache(FuseConnection connection) {
    this.connection = connection;
  }

  /** Must precede the read, so that a fill that a barrier misses sees the barrier's length. */
  Fill startFill(long nodeId, long offset, int size) {
    Fill fill = new Fill(nodeId, offset, size);
    fillsByNodeId.compute(
        nodeId,
        (id, fills) -> {
          Set<Fill> updated = fills == null ? ConcurrentHashMap.newKeySet() : fills;
          updated.add(fill);
          return updated;
        });
    return fill;
  }

  /** Must follow the read, also a failed one. */
  void finishFill(Fill fill) {
    fill.answered.complete(null);
    CompletableFuture.delayedExecutor(PAGE_LIFETIME_MILLIS, MILLISECONDS, executor)
        .execute(() -> removePages(fill));
  }

  /**
   * The barrier before each reply that tells the kernel a length: returns once the node has no page
   * that was read before this call.
   */
  void awaitRemoval(long nodeId, Runnable beforeBlocking) {
    if (fillsByNodeId.containsKey(nodeId)) {
      beforeBlocking.run();
      awaitFills(nodeId, fill -> true, fill -> fill.removed);
    }
  }

  private void removePages(Fill fill) {
    try {
      // The kernel would wait for such a read uninterruptibly, which delays the end after a kill.
      awaitFills(fill.nodeId, fill::overlaps, other -> other.answered);
      connection.invalidatePages(fill.nodeId, fill.offset, fill.size);
    } finally {
      fillsByNodeId.computeIfPresent(
          fill.nodeId, (id, fills) -> fills.remove(fill) && fills.isEmpty() ? null : fills);
      fill.removed.complete(null);
    }
  }

  private void awaitFills(
      long nodeId, Predicate<Fill> filter, Function<Fill, CompletableFuture<Void>> stage) {
    fillsByNodeId.getOrDefault(nodeId, Set.of()).stream()
        .filter(filter)
        .map(stage)
        .toList()
        .forEach(CompletableFuture::join);
  }
}
