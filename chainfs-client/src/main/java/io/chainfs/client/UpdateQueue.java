package io.chainfs.client;

import io.chainfs.client.error.Errors;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The undelivered updates of a {@link DirectoryFollower}. Confined to one event loop. */
final class UpdateQueue {
  private static final long MAX_BYTES = 8 << 20;
  private static final int UPDATE_OVERHEAD_BYTES = 256;

  /** Counts the queued updates, and the reads in flight. */
  final LoopSemaphore memory;

  private final EventLoop loop;
  private List<LogUpdate> updates = new ArrayList<>();
  private long byteCount;
  private CompletableFuture<List<LogUpdate>> poll = CompletableFuture.completedFuture(List.of());
  private @Nullable Throwable failure;

  UpdateQueue(EventLoop loop) {
    this.loop = loop;
    memory = new LoopSemaphore(loop, MAX_BYTES);
  }

  void addUpdate(LogUpdate update) {
    // The later task also delivers what the loop's current batch of responses adds.
    if (updates.isEmpty() && !poll.isDone()) {
      loop.execute(this::deliverUpdates);
    }
    updates.add(update);
    int updateBytes = UPDATE_OVERHEAD_BYTES + update.data().capacity();
    byteCount += updateBytes;
    memory.forcePermits(updateBytes);
  }

  void startPoll(CompletableFuture<List<LogUpdate>> result, Duration timeout) {
    poll = result;
    deliverUpdates();
    if (!result.isDone()) {
      EventLoop.Timer timer = loop.schedule(timeout, () -> result.complete(List.of()));
      result.whenCompleteAsync((delivered, error) -> timer.cancel(), loop);
    }
  }

  /** Fails the polls that follow the queued updates. */
  void failPolls(Throwable error) {
    failure = error;
    deliverUpdates();
  }

  private void deliverUpdates() {
    if (updates.isEmpty()) {
      if (failure != null) {
        poll.completeExceptionally(Errors.createTypedException(failure));
      }
    } else if (poll.complete(updates)) {
      updates = new ArrayList<>();
      memory.releasePermits(byteCount);
      byteCount = 0;
    }
  }
}
