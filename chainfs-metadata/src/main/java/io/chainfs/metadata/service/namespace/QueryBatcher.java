package io.chainfs.metadata.service.namespace;

import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.query.Prefetcher;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries after a read barrier, and on a large state in parallel batches. One batch runs per
 * task, so that pipeline recovery never waits for the cache misses of all queued queries.
 */
final class QueryBatcher {
  private static final int BATCH_SIZE = 64;

  /** The outcome is computed on any thread, and delivered on the event loop. */
  private static final class Read<R> implements Runnable {
    private final Supplier<CompletableFuture<R>> query;
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private @Nullable CompletableFuture<R> outcome;

    Read(Supplier<CompletableFuture<R>> query) {
      this.query = query;
    }

    @Override
    public void run() {
      outcome = query.get();
    }

    CompletableFuture<R> awaitOutcome() {
      return released.thenCompose(unused -> outcome == null ? query.get() : outcome);
    }
  }

  private final ServingLoopContext context;
  private final Prefetcher prefetcher;
  private final Queue<Read<?>> queue = new ArrayDeque<>();
  private boolean batchScheduled;

  QueryBatcher(ServingLoopContext context, Prefetcher prefetcher) {
    this.context = context;
    this.prefetcher = prefetcher;
  }

  /**
   * {@code query} only reads the state and returns a completed future. The result may never
   * complete once the leadership has ended, which fails the client's call.
   */
  <R> CompletableFuture<R> submitQuery(Supplier<CompletableFuture<R>> query) {
    if (queue.size() >= RequestClass.NAMESPACE.queueCapacity) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.OVERLOADED, queue.size() + " queries wait for the metadata disk"));
    }
    CompletableFuture<Void> barrier = context.awaitReadBarrier(RequestClass.NAMESPACE);
    return barrier.thenCompose(
        confirmed -> prefetcher.isEnabled() ? enqueueRead(new Read<>(query)) : query.get());
  }

  private <R> CompletableFuture<R> enqueueRead(Read<R> read) {
    queue.add(read);
    scheduleBatch();
    return read.awaitOutcome();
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
    List<Read<?>> batch = new ArrayList<>();
    while (batch.size() < BATCH_SIZE && !queue.isEmpty()) {
      batch.add(queue.remove());
    }
    prefetcher.runQueries(List.copyOf(batch));
    batch.forEach(read -> read.released.complete(null));
    scheduleBatch();
  }
}
