package io.chainfs.metadata.service.queue;

import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.protocol.ChainFsException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The waiting reads of one leadership. A confirmed leader's applied state contains every answered
 * mutation, because a mutation is answered only after it is applied.
 */
public final class ReadBarriers {
  private final ServiceDependencies dependencies;
  private final Map<RequestClass, PendingFutures> waitingReads = new EnumMap<>(RequestClass.class);

  /** Confirmed reads that are expensive. One runs per task, so that other work can interleave. */
  private final Queue<CompletableFuture<Void>> deferredReads = new ArrayDeque<>();

  private boolean releaseScheduled;

  public ReadBarriers(ServiceDependencies dependencies) {
    this.dependencies = dependencies;
  }

  public CompletableFuture<Void> awaitBarrier(RequestClass requestClass) {
    PendingFutures reads =
        waitingReads.computeIfAbsent(requestClass, unused -> new PendingFutures());
    if (reads.getCount() >= requestClass.queueCapacity) {
      return dependencies.metrics().rejectRequest(requestClass);
    }
    CompletableFuture<Void> barrier = new CompletableFuture<>();
    reads.add(barrier);
    dependencies
        .log()
        .confirmLeadership()
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                barrier.completeExceptionally(dependencies.createNotLeaderError());
              } else if (requestClass.isExpensive()) {
                deferredReads.add(barrier);
                scheduleRelease();
              } else {
                barrier.complete(null);
              }
            });
    return barrier;
  }

  public void failReads(ChainFsException error) {
    deferredReads.clear();
    waitingReads.values().forEach(reads -> reads.failAll(error));
  }

  private void scheduleRelease() {
    if (!releaseScheduled && !deferredReads.isEmpty()) {
      releaseScheduled = true;
      dependencies.network().getEventLoop().schedule(Duration.ZERO, this::releaseDeferredRead);
    }
  }

  private void releaseDeferredRead() {
    releaseScheduled = false;
    CompletableFuture<Void> barrier = deferredReads.poll();
    if (barrier != null) {
      barrier.complete(null);
    }
    scheduleRelease();
  }
}
