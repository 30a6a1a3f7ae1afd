package io.chainfs.metadata.service.queue;

import io.chainfs.protocol.ChainFsException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tracks futures until they complete, in insertion order. */
public final class PendingFutures {
  private final Map<Long, CompletableFuture<?>> futures = new LinkedHashMap<>();
  private long nextId;

  public void add(CompletableFuture<?> future) {
    long id = nextId++;
    futures.put(id, future);
    future.whenComplete((value, error) -> futures.remove(id));
  }

  int getCount() {
    return futures.size();
  }

  public void failAll(ChainFsException error) {
    List.copyOf(futures.values()).forEach(future -> future.completeExceptionally(error));
  }
}
