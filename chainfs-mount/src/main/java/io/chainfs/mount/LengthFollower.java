package io.chainfs.mount;

import java.io.IOException;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the files that are open for reading. Kernel copies, asynchronous reads and cached pages
 * rely on the kernel's length without sending a request, so only this bounds how outdated they are.
 */
final class LengthFollower {
  static final long INTERVAL_MILLIS = 250;

  private static final Logger LOGGER = LoggerFactory.getLogger(LengthFollower.class);

  /** Bounds the load on the cluster. With more open files, they take turns. */
  private static final int MAX_POLLS_PER_INTERVAL = 100;

  /** Bounds the threads during an outage. */
  private static final int MAX_PENDING_POLLS = 256;

  private final OpenFiles files;
  private final KernelCache kernelCache;
  private final Executor executor;
  private final Set<Node> pendingNodes = ConcurrentHashMap.newKeySet();
  private long lastNodeId;

  LengthFollower(OpenFiles files, KernelCache kernelCache, Executor executor) {
    this.files = files;
    this.kernelCache = kernelCache;
    this.executor = executor;
  }

  /** Called by one thread, once per interval. */
  void pollFiles() {
    long startId = lastNodeId;
    files.listReadNodes().stream()
        .filter(node -> !pendingNodes.contains(node) && !hasLiveWriter(node))
        .sorted(
            Comparator.comparing((Node node) -> node.id <= startId)
                .thenComparingLong(node -> node.id))
        .limit(Math.min(MAX_POLLS_PER_INTERVAL, MAX_PENDING_POLLS - pendingNodes.size()))
        .forEachOrdered(
            node -> {
              lastNodeId = node.id;
              pendingNodes.add(node);
              executor.execute(() -> pollFile(node));
            });
  }

  /** The kernel raises the length with each local write. */
  private static boolean hasLiveWriter(Node node) {
    LeasedWriter writer = node.writer;
    return writer != null && writer.findLocalAttributes() != null;
  }

  private void pollFile(Node node) {
    try {
      kernelCache.readAttributes(node, null);
    } catch (IOException e) {
      LOGGER.debug("Polling the length of fileId={} failed: {}", node.id, e.getMessage());
    } finally {
      pendingNodes.remove(node);
    }
  }
}
