package io.chainfs.metadata.leader.runtime;

import io.chainfs.metadata.kv.StoreSnapshot;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.service.context.JobContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.HostCache;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The clock, timers and callbacks of one leadership on one loop. Nothing runs after its end. */
public class JobRuntime {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final int REPLICAS_PER_SEARCH_PAGE = 512;

  private final JobContext context;
  private final EventLoop loop;
  private final LeaderMetrics metrics;
  private final LeaderClock clock;

  JobRuntime(JobContext context, LeaderMetrics metrics, LeaderClock clock) {
    this.context = context;
    this.metrics = metrics;
    this.clock = clock;
    loop = context.getEventLoop();
  }

  public JobContext getContext() {
    return context;
  }

  public ReplicaView getView() {
    return context.getView();
  }

  public HostCache getHostCache() {
    return context.getRpcClient().getHostCache();
  }

  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  public long getTimeMillis() {
    return clock.getTimeMillis();
  }

  public EventLoop.Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> runUnlessClosed(task));
  }

  public void schedulePeriodic(Duration interval, Runnable task) {
    schedule(
        interval,
        () -> {
          schedulePeriodic(interval, task);
          task.run();
        });
  }

  /** Runs the task later, never inside this call. */
  public void execute(Runnable task) {
    loop.execute(() -> runUnlessClosed(task));
  }

  /** Runs a handler as its own task, so that it is not reentrant and no future hides its bugs. */
  public <T> void handleResult(
      CompletableFuture<T> future,
      Consumer<T> resultHandler,
      Consumer<ChainFsException> errorHandler) {
    future.whenComplete(
        (result, error) ->
            execute(
                () -> {
                  if (error == null) {
                    resultHandler.accept(result);
                  } else {
                    errorHandler.accept(ChainFsException.from(error));
                  }
                }));
  }

  /** Runs the task after the future succeeds or fails. */
  public void runAfter(CompletableFuture<?> future, Runnable task) {
    future.whenComplete((result, error) -> execute(task));
  }

  public CompletableFuture<CommandResult> propose(
      Command.Builder command, RequestClass requestClass) {
    return context.propose(command.build(), requestClass);
  }

  /**
   * Completes once the blocks are in memory. Background jobs call it before they read a page of
   * blocks, so that the event loop never waits for the disk on their behalf.
   */
  public CompletableFuture<Void> loadBlocks(List<Long> blockIds) {
    CompletableFuture<Void> loaded = new CompletableFuture<>();
    // After a failure, the event loop repeats the read and handles the error.
    runAfter(getView().loadBlocks(blockIds), () -> loaded.complete(null));
    return loaded;
  }

  /** Like {@link #loadBlocks} for a page of {@link ReplicaView#listReplicas}. */
  public CompletableFuture<Void> loadBlocksOfNode(
      long storageId, long startAfterReplicaId, int limit) {
    return loadBlocks(
        getView().listReplicas(storageId, startAfterReplicaId, limit).stream()
            .map(IndexedReplica::blockId)
            .toList());
  }

  /** Passes the node's replicas to {@code search} in loaded pages, until it has a result. */
  public <T> CompletableFuture<Optional<T>> searchReplicas(
      long storageId,
      long startAfterReplicaId,
      Function<List<IndexedReplica>, CompletableFuture<Optional<T>>> search) {
    return loadBlocksOfNode(storageId, startAfterReplicaId, REPLICAS_PER_SEARCH_PAGE)
        .thenCompose(
            loaded -> {
              List<IndexedReplica> page =
                  getView().listReplicas(storageId, startAfterReplicaId, REPLICAS_PER_SEARCH_PAGE);
              return search
                  .apply(page)
                  .thenCompose(
                      result ->
                          result.isPresent() || page.size() < REPLICAS_PER_SEARCH_PAGE
                              ? CompletableFuture.completedFuture(result)
                              : searchReplicas(
                                  storageId, page.get(page.size() - 1).replicaId(), search));
            });
  }

  public void shuffle(List<?> elements) {
    Collections.shuffle(elements, new Random(getRandom().nextLong()));
  }

  public void countEvent(LeaderEvent event) {
    countEvents(event, 1);
  }

  public void countEvents(LeaderEvent event, int eventCount) {
    metrics.countEvents(event, eventCount);
  }

  void runUnlessClosed(Runnable task) {
    try {
      if (!clock.isStopped()) {
        task.run();
      }
    } catch (StoreSnapshot.ExpiredException e) {
      // The leadership has ended during the task.
    }
  }
}
