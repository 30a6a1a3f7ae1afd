package io.chainfs.gateway.support;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Joins blocking client calls and asynchronous transfers. */
public final class Tasks {
  /** Blocks, and then may continue asynchronously. */
  public interface Starter {
    CompletableFuture<?> start() throws IOException;
  }

  /** Blocks until it is complete. */
  public interface Action {
    void run() throws IOException;
  }

  private Tasks() {}

  public static CompletableFuture<Void> startAsync(Starter starter, Executor executor) {
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                return starter.start();
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            executor)
        .thenCompose(result -> result.thenRun(() -> {}));
  }

  /**
   * Runs {@code lastAction} if {@code transfer} succeeds, and closes {@code resource} in any case.
   */
  public static CompletableFuture<Void> finishAsync(
      CompletableFuture<?> transfer, Action lastAction, Closeable resource, Executor executor) {
    return transfer.handleAsync(
        (result, error) -> {
          try (resource) {
            transfer.join();
            lastAction.run();
            return null;
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }
}
