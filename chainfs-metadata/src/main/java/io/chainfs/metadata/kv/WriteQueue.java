package io.chainfs.metadata.kv;

import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches in order on its own thread, and holds their mutations for readers until then. One
 * thread adds batches; the other methods are thread-safe.
 */
final class WriteQueue implements AutoCloseable {
  private static final int MAX_QUEUED_BATCHES = 32;

  interface Writer {
    void writeBatch(List<Mutation> mutations) throws IOException;
  }

  private final Writer writer;
  private final Consumer<IOException> errorHandler;
  private final Map<ByteBuffer, Mutation> queuedMutations = new ConcurrentHashMap<>(4096);
  private final Semaphore permits = new Semaphore(MAX_QUEUED_BATCHES);
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "metadata-store-writer");
            thread.setDaemon(true);
            return thread;
          });
  private volatile CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private volatile @Nullable IOException error;

  WriteQueue(Writer writer, Consumer<IOException> errorHandler) {
    this.writer = writer;
    this.errorHandler = errorHandler;
  }

  /** Blocks while the queue is full. */
  void addBatch(List<Mutation> mutations) throws IOException {
    checkError();
    permits.acquireUninterruptibly();
    for (Mutation mutation : mutations) {
      queuedMutations.put(ByteBuffer.wrap(mutation.key()), mutation);
    }
    lastWrite = CompletableFuture.runAsync(() -> writeBatch(mutations), executor);
  }

  /** Runs {@code task} between the batches that were added before this call and the later ones. */
  <T> CompletableFuture<T> runBetweenBatches(Supplier<T> task) {
    return lastWrite.isDone()
        ? CompletableFuture.completedFuture(task.get())
        : CompletableFuture.supplyAsync(task, executor);
  }

  /** Returns null if every mutation of the key has been written. */
  @Nullable Mutation findMutation(byte[] key) {
    return queuedMutations.get(ByteBuffer.wrap(key));
  }

  /** Waits for the batches that were added before this call. */
  void awaitWrites() throws IOException {
    lastWrite.join();
    checkError();
  }

  /** Waits like {@link #awaitWrites}, and forgets a failure and the batches that it left. */
  void reset() {
    lastWrite.join();
    queuedMutations.clear();
    error = null;
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void checkError() throws IOException {
    IOException current = error;
    if (current != null) {
      throw current;
    }
  }

  /** No batch follows a failed one, because the store must hold a prefix of the log. */
  private void writeBatch(List<Mutation> mutations) {
    try {
      if (error == null) {
        writer.writeBatch(mutations);
        for (Mutation mutation : mutations) {
          queuedMutations.remove(ByteBuffer.wrap(mutation.key()), mutation);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      IOException cause = e instanceof IOException failure ? failure : new IOException(e);
      error = cause;
      errorHandler.accept(cause);
    } finally {
      permits.release();
    }
  }
}
