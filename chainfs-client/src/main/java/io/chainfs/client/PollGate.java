package io.chainfs.client;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Admits one poll at a time, and fails it when its owner is closed. Thread-safe. */
final class PollGate {
  private final String ownerName;
  private CompletableFuture<?> lastPoll = CompletableFuture.completedFuture(null);
  private boolean closed;

  PollGate(String ownerName) {
    this.ownerName = ownerName;
  }

  /** Waits for a poll. An interrupt cancels it, unless it has already consumed its result. */
  static <T> T awaitPoll(EventLoop loop, Supplier<CompletableFuture<T>> starter)
      throws IOException {
    LoopCalls.checkMayBlock(loop);
    CompletableFuture<T> poll = starter.get();
    try {
      return LoopCalls.await(loop, poll);
    } catch (InterruptedIOException e) {
      if (poll.cancel(false) || poll.isCompletedExceptionally()) {
        throw e;
      }
      return poll.join();
    }
  }

  /** Returns the future of a new poll, which has already failed if the owner is closed. */
  synchronized <T> CompletableFuture<T> startPoll() {
    if (!lastPoll.isDone()) {
      throw new IllegalStateException("the previous poll of this " + ownerName + " is pending");
    }
    CompletableFuture<T> poll =
        closed ? CompletableFuture.failedFuture(createClosedError()) : new CompletableFuture<>();
    lastPoll = poll;
    return poll;
  }

  void close() {
    CompletableFuture<?> poll;
    synchronized (this) {
      closed = true;
      poll = lastPoll;
    }
    poll.completeExceptionally(createClosedError());
  }

  private ChainFsException createClosedError() {
    return new ChainFsException(ErrorCode.INVALID_ARGUMENT, "the " + ownerName + " is closed");
  }
}
