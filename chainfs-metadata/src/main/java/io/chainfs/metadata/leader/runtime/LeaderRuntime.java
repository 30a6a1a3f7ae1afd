package io.chainfs.metadata.leader.runtime;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.service.LeaderContext;
import io.chainfs.metadata.service.RequestClass;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The clock, timers and callbacks of one leadership. Nothing runs after {@link #close}. */
public final class LeaderRuntime {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final long MAX_TICK_NANOS = 2 * TICK_INTERVAL.toNanos();

  private final LeaderContext context;
  private final EventLoop loop;
  private final LeaderMetrics metrics;
  private final Map<LeaderEvent, Long> eventCounts = new EnumMap<>(LeaderEvent.class);
  private long lastTickNanos;
  private long activeNanos;
  private boolean closed;

  public LeaderRuntime(LeaderContext context, LeaderMetrics metrics) {
    this.context = context;
    this.metrics = metrics;
    loop = context.getEventLoop();
    lastTickNanos = loop.nanoTime();
    schedulePeriodic(TICK_INTERVAL, this::advanceClock);
  }

  public LeaderContext getContext() {
    return context;
  }

  public StateView getView() {
    return context.getView();
  }

  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  /**
   * Returns the time for which this leader has been running. The clock stops while the process is
   * paused, so a pause expires no lease and no heartbeat deadline.
   */
  public long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(getActiveNanos(loop.nanoTime()));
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

  /** Like {@link #loadBlocks} for a page of {@link StateView#listReplicas}. */
  public CompletableFuture<Void> loadBlocksOfNode(
      long storageId, long startAfterReplicaId, int limit) {
    return loadBlocks(
        getView().listReplicas(storageId, startAfterReplicaId, limit).stream()
            .map(StateView.IndexedReplica::blockId)
            .toList());
  }

  public void shuffle(List<?> elements) {
    Collections.shuffle(elements, new Random(getRandom().nextLong()));
  }

  public void countEvent(LeaderEvent event) {
    countEvents(event, 1);
  }

  public void countEvents(LeaderEvent event, int eventCount) {
    eventCounts.merge(event, (long) eventCount, Long::sum);
    metrics.countEvents(event, eventCount);
  }

  /** Returns the count since this leader was elected. */
  public long getEventCount(LeaderEvent event) {
    return eventCounts.getOrDefault(event, 0L);
  }

  public void close() {
    closed = true;
    metrics.removeGauges();
  }

  private void runUnlessClosed(Runnable task) {
    if (!closed) {
      task.run();
    }
  }

  private long getActiveNanos(long nowNanos) {
    return activeNanos + Math.min(nowNanos - lastTickNanos, MAX_TICK_NANOS);
  }

  private void advanceClock() {
    long nowNanos = loop.nanoTime();
    activeNanos = getActiveNanos(nowNanos);
    lastTickNanos = nowNanos;
  }
}
