package io.chainfs.metadata.service.namespace;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Holds calls until a future completes, and then runs a bounded number at once until none is left.
 * Planning thousands in one task would delay heartbeats and pings for seconds, and their commands
 * would precede every commit. See journal/cluster-restart.md.
 */
final class HeldCalls {
  static final int MAX_RUNNING_COUNT = 512;

  private final Queue<CompletableFuture<Void>> permits = new ArrayDeque<>();
  private int runningCount;
  private boolean released;
  private boolean starting;

  HeldCalls(CompletableFuture<Void> release) {
    release.thenRun(
        () -> {
          released = true;
          startCalls();
        });
  }

  <R> CompletableFuture<R> runCall(Supplier<CompletableFuture<R>> call) {
    if (released && permits.isEmpty()) {
      return call.get();
    }
    CompletableFuture<Void> permit = new CompletableFuture<>();
    permits.add(permit);
    CompletableFuture<R> result = permit.thenCompose(granted -> call.get());
    result.whenComplete(
        (response, error) -> {
          runningCount--;
          startCalls();
        });
    return result;
  }

  private void startCalls() {
    if (starting) {
      return;
    }
    starting = true;
    while (runningCount < MAX_RUNNING_COUNT && !permits.isEmpty()) {
      runningCount++;
      permits.remove().complete(null);
    }
    starting = false;
  }
}
