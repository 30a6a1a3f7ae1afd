package io.chainfs.metadata.service;

import io.chainfs.metadata.state.Prefetcher;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Releases the confirmed queries on a large state in prefetched batches. One batch runs per task,
 * so that pipeline recovery never waits for the cache misses of all queued queries.
 */
final class QueryBatcher {
  private static final int BATCH_SIZE = 64;

  private record Read(Runnable lookup, CompletableFuture<Void> released) {}

  private final LeadershipContext context;
  private final Prefetcher prefetcher;
  private final Queue<Read> queue = new ArrayDeque<>();
  private boolean batchScheduled;

  QueryBatcher(LeadershipContext context, Prefetcher prefetcher) {
    this.context = context;
    this.prefetcher = prefetcher;
  }

  /**
   * Completes after a read barrier and the prefetch of {@code lookup}. It may never complete once
   * the leadership has ended, which fails the client's call.
   */
  CompletableFuture<Void> awaitRead(Runnable lookup) {
    if (queue.size() >= RequestClass.NAMESPACE.queueCapacity) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.OVERLOADED, queue.size() + " queries wait for the metadata disk"));
    }
    CompletableFuture<Void> barrier = context.awaitReadBarrier(RequestClass.NAMESPACE);
    return prefetcher.isEnabled() ? barrier.thenCompose(confirmed -> enqueueRead(lookup)) : barrier;
  }

  private CompletableFuture<Void> enqueueRead(Runnable lookup) {
    Read read = new Read(lookup, new CompletableFuture<>());
    queue.add(read);
    scheduleBatch();
    return read.released();
  }

  private void scheduleBatch() {
    if (!batchScheduled && !queue.isEmpty()) {
      batchScheduled = true;
      context.getEventLoop().schedule(Duration.ZERO, this::releaseBatch);
    }
  }

  private void releaseBatch() {
    batchScheduled = false;
    if (context.isClosed()) {
      return;
    }
    List<Read> batch = new ArrayList<>();
    while (batch.size() < BATCH_SIZE && !queue.isEmpty()) {
      batch.add(queue.remove());
    }
    prefetcher.runLookups(batch.stream().map(Read::lookup).toList());
    batch.forEach(read -> read.released().complete(null));
    scheduleBatch();
  }
}
