package io.chainfs.metadata.kv;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The threads of {@link KeyValueStore#prefetch}. They start on first use. */
final class PrefetchPool implements AutoCloseable {
  /** The queue depth that the disk sees. */
  private static final int THREAD_COUNT = 32;

  private final ExecutorService executor =
      Executors.newFixedThreadPool(THREAD_COUNT, new DefaultThreadFactory("prefetch", true));

  void runLookups(List<Runnable> lookups) {
    if (lookups.size() < 2) {
      return;
    }
    Queue<Runnable> queue = new ConcurrentLinkedQueue<>(lookups);
    CompletableFuture<?>[] workers =
        new CompletableFuture<?>[Math.min(THREAD_COUNT, lookups.size())];
    Arrays.setAll(workers, index -> CompletableFuture.runAsync(() -> drainQueue(queue), executor));
    // A failure is ignored here, because the caller repeats the read and handles it then.
    CompletableFuture.allOf(workers).exceptionally(error -> null).join();
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private static void drainQueue(Queue<Runnable> queue) {
    for (Runnable lookup = queue.poll(); lookup != null; lookup = queue.poll()) {
      lookup.run();
    }
  }
}
