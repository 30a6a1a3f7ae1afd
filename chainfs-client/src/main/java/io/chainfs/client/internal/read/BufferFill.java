package io.chainfs.client.internal.read;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The future of an asynchronous read. Whoever ends it waits for a copy in progress, so that the
 * application's buffer never changes afterward.
 */
public final class BufferFill<T> extends CompletableFuture<T> {
  private final Object copyLock = new Object();
  private boolean ended;
  private @Nullable Future<?> source;

  /** Runs {@code copy} and returns true, unless the future has ended. */
  public boolean tryCopy(Runnable copy) {
    synchronized (copyLock) {
      if (!ended) {
        copy.run();
      }
      return !ended;
    }
  }

  /** Starts a read that fills the buffer and that ends before this future does. */
  public void startSource(
      Supplier<CompletableFuture<Void>> read,
      Supplier<T> result,
      UnaryOperator<Throwable> errorTranslator) {
    CompletableFuture<Void> started;
    synchronized (copyLock) {
      if (ended) {
        return;
      }
      started = read.get();
      source = started;
    }
    started.whenComplete(
        (filled, error) -> {
          if (error == null) {
            complete(result.get());
          } else if (!started.isCancelled()) {
            completeExceptionally(errorTranslator.apply(error));
          }
        });
  }

  @Override
  public boolean complete(@Nullable T value) {
    stopCopies();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    stopCopies();
    return super.completeExceptionally(error);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    stopCopies();
    return super.cancel(mayInterruptIfRunning);
  }

  private void stopCopies() {
    synchronized (copyLock) {
      ended = true;
    }
    if (source != null) {
      source.cancel(false);
    }
  }
}
