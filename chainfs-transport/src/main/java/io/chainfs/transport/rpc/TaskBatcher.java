package io.chainfs.transport.rpc;

import io.chainfs.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Passes tasks from one event loop to another in order, with one wake-up for each batch. */
final class TaskBatcher implements Executor {
  private final EventLoop sourceLoop;
  private final EventLoop targetLoop;
  private List<Runnable> tasks = new ArrayList<>();

  TaskBatcher(EventLoop sourceLoop, EventLoop targetLoop) {
    this.sourceLoop = sourceLoop;
    this.targetLoop = targetLoop;
  }

  /** Runs on the source loop. The task must not throw. */
  @Override
  public void execute(Runnable task) {
    if (tasks.isEmpty()) {
      sourceLoop.executeAfterBatch(this::submitBatch);
    }
    tasks.add(task);
  }

  private void submitBatch() {
    List<Runnable> batch = tasks;
    tasks = new ArrayList<>();
    try {
      targetLoop.execute(() -> batch.forEach(Runnable::run));
    } catch (RejectedExecutionException e) {
      // The process is shutting down, which closes the connections of these calls.
    }
  }
}
