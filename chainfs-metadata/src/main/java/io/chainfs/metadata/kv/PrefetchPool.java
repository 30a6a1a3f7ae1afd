package io.chainfs.metadata.kv;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of {@link KeyValueStore#prefetch}. They start on first use. */
final class PrefetchPool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PrefetchPool.class);

  /** The queue depth that the disk sees. */
  private static final int THREAD_COUNT = 32;

  /** Fewer, so that background reads leave the disk to those that a client awaits. */
  private static final int BACKGROUND_THREAD_COUNT = 8;

  private final ExecutorService executor =
      Executors.newFixedThreadPool(THREAD_COUNT, new DefaultThreadFactory("prefetch", true));

  private final ExecutorService backgroundExecutor =
      Executors.newFixedThreadPool(
          BACKGROUND_THREAD_COUNT, new DefaultThreadFactory("background-read", true));

  CompletableFuture<Void> startLookups(List<Runnable> lookups) {
    return CompletableFuture.allOf(
        lookups.stream()
            .map(lookup -> CompletableFuture.runAsync(lookup, backgroundExecutor))
            .toArray(CompletableFuture<?>[]::new));
  }

  void runLookups(List<Runnable> lookups) {
    if (lookups.size() > 1) {
      Batch batch = new Batch(lookups);
      batch.run();
      batch.finished.join();
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    backgroundExecutor.shutdown();
  }

  /**
   * Waking a thread costs as much as a cached lookup. So each worker starts only two more, and only
   * while lookups remain: cached batches use few threads, and disk reads soon use all.
   */
  private final class Batch implements Runnable {
    private final Queue<Runnable> queue;
    private final AtomicInteger unstartedWorkerCount;
    private final AtomicInteger unfinishedCount;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();

    Batch(List<Runnable> lookups) {
      queue = new ConcurrentLinkedQueue<>(lookups);
      unfinishedCount = new AtomicInteger(lookups.size());
      unstartedWorkerCount = new AtomicInteger(Math.min(THREAD_COUNT, lookups.size() - 1));
    }

    @Override
    public void run() {
      startWorker();
      startWorker();
      for (Runnable lookup = queue.poll(); lookup != null; lookup = queue.poll()) {
        try {
          lookup.run();
        } catch (RuntimeException | Error e) {
          LOG.debug("A lookup failed; the event loop repeats it and handles the error", e);
        } finally {
          if (unfinishedCount.decrementAndGet() == 0) {
            finished.complete(null);
          }
        }
      }
    }

    private void startWorker() {
      if (!queue.isEmpty() && unstartedWorkerCount.getAndDecrement() > 0) {
        executor.execute(this);
      }
    }
  }
}
