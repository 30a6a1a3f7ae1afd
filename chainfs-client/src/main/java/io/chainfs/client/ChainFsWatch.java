package io.chainfs.client;

import io.chainfs.client.error.Errors;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The changes at and below one path, in commit order, each once. It allows one poll at a time. A
 * poll that fails, is interrupted or is canceled consumes no event, so it can be repeated.
 */
public final class ChainFsWatch implements Closeable {
  /** A poll advances the cursor only if its caller has not completed or canceled it first. */
  private static final class Poll {
    final String startCursor;
    final CompletableFuture<List<WatchEvent>> result;
    volatile String endCursor = "";
    volatile @Nullable List<WatchEvent> events;

    Poll(String startCursor, CompletableFuture<List<WatchEvent>> result) {
      this.startCursor = startCursor;
      this.result = result;
    }

    void deliverEvents(WatchResponse response) {
      endCursor = response.getCursor();
      events = response.getEventsList().stream().map(WatchEvent::convertEvent).toList();
      result.complete(events);
    }

    @SuppressWarnings("ReferenceEquality")
    String getCursor() {
      return result.isDone() && !result.isCompletedExceptionally() && result.join() == events
          ? endCursor
          : startCursor;
    }
  }

  private final AsyncClient client;
  private final WatchRequest template;
  private final PollGate gate = new PollGate("watch");
  private volatile Poll lastPoll;

  private ChainFsWatch(AsyncClient client, WatchRequest template, String cursor) {
    this.client = client;
    this.template = template;
    lastPoll = new Poll(cursor, new CompletableFuture<>());
  }

  /** Has the leader check {@code request}. Without a cursor, the watch starts now. */
  static ChainFsWatch open(AsyncClient client, WatchRequest request) throws IOException {
    PathArguments.checkEncoding(request.getPath());
    if (request.getPath().isEmpty()) {
      throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, "the path of a watch is empty");
    }
    WatchResponse response =
        LoopCalls.callCancelable(client, scope -> scope.call(NamespaceMethods.WATCH, request));
    return new ChainFsWatch(
        client,
        request,
        request.getCursor().isEmpty() ? response.getCursor() : request.getCursor());
  }

  /**
   * Returns up to 1,000 events as soon as there is one. An empty result means that the watch has
   * delivered every change that was committed when the timeout ended.
   *
   * @throws io.chainfs.client.error.CursorExpiredException if the next events are no longer stored
   */
  public List<WatchEvent> poll(Duration timeout) throws IOException {
    return PollGate.awaitPoll(client.getEventLoop(), () -> pollAsync(timeout));
  }

  /** Like {@link #poll}. The future completes on a shared event loop. */
  public CompletableFuture<List<WatchEvent>> pollAsync(Duration timeout) {
    CompletableFuture<List<WatchEvent>> result = gate.startPoll();
    if (result.isDone()) {
      return result;
    }
    Poll poll = new Poll(getCursor(), result);
    lastPoll = poll;
    AsyncClient scope = client.createScope();
    long deadlineNanos =
        client.getEventLoop().nanoTime() + LoopCalls.clampTimeout(timeout).toNanos();
    LoopCalls.submit(
            client.getEventLoop(),
            scope.getCallTimeout(),
            () -> awaitEvents(scope, poll.startCursor, deadlineNanos))
        .thenAccept(poll::deliverEvents)
        .whenComplete(
            (delivered, error) -> {
              if (error != null) {
                result.completeExceptionally(Errors.createTypedException(error));
              }
            });
    result.whenComplete(
        (events, error) -> {
          if (poll.events == null) {
            scope.cancelCalls();
          }
        });
    return result;
  }

  /** Returns the cursor after the last poll. It advances without events too, so store it. */
  public String getCursor() {
    return lastPoll.getCursor();
  }

  /** Fails a pending poll. Never blocks. */
  @Override
  public void close() {
    gate.close();
  }

  private CompletableFuture<WatchResponse> awaitEvents(
      AsyncClient scope, String startCursor, long deadlineNanos) {
    long remainingMillis =
        TimeUnit.NANOSECONDS.toMillis(deadlineNanos - scope.getEventLoop().nanoTime());
    int waitMillis = (int) Math.max(0, Math.min(remainingMillis, Limits.MAX_WAIT_MILLIS));
    return scope
        .pollEvents(template.toBuilder().setCursor(startCursor).setWaitMillis(waitMillis).build())
        .thenCompose(
            response ->
                response.getEventsCount() == 0
                        && (response.getHasMore() || remainingMillis > waitMillis)
                    ? awaitEvents(scope, response.getCursor(), deadlineNanos)
                    : CompletableFuture.completedFuture(response));
  }
}
