package io.chainfs.client;

import io.chainfs.client.error.Errors;
import io.chainfs.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;

/**
 * Follows every file of a tree, new and rotated ones included, without a thread per file. Each
 * file's bytes arrive in order and once; different files are not ordered. It reads at most 8 MiB
 * ahead, and continues across outages and expired cursors. It allows one poll at a time, and an
 * interrupted or canceled poll consumes nothing.
 */
public final class DirectoryFollower implements Closeable {
  private final EventLoop loop;
  private final UpdateQueue queue;
  private final LogTreeTracker tracker;
  private final PollGate gate = new PollGate("follower");

  DirectoryFollower(AsyncClient client, String path, DirectoryPosition position) {
    loop = client.getEventLoop();
    queue = new UpdateQueue(loop);
    tracker = new LogTreeTracker(client.createScope(), queue, path, position);
    loop.execute(tracker::startTracking);
  }

  /**
   * Returns all queued updates as soon as there is one, or none after {@code timeout}. Fails for
   * good once the client is closed or the directory is no longer listable for its user.
   */
  public List<LogUpdate> poll(Duration timeout) throws IOException {
    return PollGate.awaitPoll(loop, () -> pollAsync(timeout));
  }

  /** Like {@link #poll}. The future completes on a shared event loop. */
  public CompletableFuture<List<LogUpdate>> pollAsync(Duration timeout) {
    CompletableFuture<List<LogUpdate>> result = gate.startPoll();
    try {
      loop.execute(() -> queue.startPoll(result, LoopCalls.clampTimeout(timeout)));
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(Errors.createTerminationError(e));
    }
    return result;
  }

  /** Fails a pending poll. Never blocks. */
  @Override
  public void close() {
    gate.close();
    loop.execute(tracker::stopTracking);
  }
}
