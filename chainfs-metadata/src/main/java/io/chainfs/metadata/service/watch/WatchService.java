package io.chainfs.metadata.service.watch;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.EventRecord;
import io.chainfs.metadata.message.QueueBounds;
import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.event.EventIndex;
import io.chainfs.metadata.state.event.EventReader;
import io.chainfs.metadata.state.event.WatchFilter;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the long polls of one leadership, in rounds that are further apart the more polls they
 * answer. An applied event is committed, so it needs no read barrier. An error or the absence of
 * events does, because a deposed leader lacks the newest ones.
 */
public final class WatchService {
  private static final int MAX_POLL_COUNT = 16_384;
  private static final long ROUND_DELAY_NANOS_PER_RESPONSE = 100_000;
  private static final long MAX_ROUND_DELAY_NANOS = 10_000_000;

  /** Ends a task, so that watches with a backlog do not delay other calls. */
  private static final int MAX_TASK_COST = 2048;

  private record PageKey(WatchFilter filter, long offset) {}

  private static final class Poll {
    final CompletableFuture<WatchResponse> response = new CompletableFuture<>();
    final WatchFilter filter;
    final String cursor;

    /** No earlier event matches the filter. -1 until the cursor is parsed. */
    long offset = -1;

    /** A read barrier has passed, so the next read is final. */
    boolean confirmed;

    Poll(WatchFilter filter, String cursor) {
      this.filter = filter;
      this.cursor = cursor;
    }
  }

  private final ServingLoopContext context;
  private final EventLoop loop;
  private final EventReader reader;
  private final EventIndex eventIndex = new EventIndex();
  private final Set<Poll> duePolls = new LinkedHashSet<>();

  /** No event before {@link #dispatchedPosition} matches these. */
  private final PathIndex<Poll> idlePolls = new PathIndex<>();

  private final Map<PageKey, EventReader.Page> sharedPages = new HashMap<>();
  private long dispatchedPosition;
  private long nextRoundNanos;
  private int pollCount;
  private boolean roundScheduled;

  public WatchService(ServingLoopContext context, EventReader reader) {
    this.context = context;
    this.reader = reader;
    loop = context.getEventLoop();
    nextRoundNanos = loop.nanoTime();
    context.register(
        NamespaceMethods.WATCH,
        (peer, request) -> handleWatch(Permissions.createCaller(peer), request));
  }

  public void handleAppliedEntry() {
    if (!idlePolls.isEmpty() && dispatchedPosition < reader.log().getBounds().getTail()) {
      scheduleRound();
    }
  }

  private CompletableFuture<WatchResponse> handleWatch(Caller caller, WatchRequest request)
      throws ChainFsException {
    if (request.getCursor().isEmpty() || !isSupported()) {
      return context
          .awaitReadBarrier(RequestClass.NAMESPACE)
          .thenCompose(confirmed -> startWatch(caller, request));
    }
    if (pollCount >= MAX_POLL_COUNT) {
      throw new ChainFsException(ErrorCode.OVERLOADED, pollCount + " watches wait for events");
    }
    Poll poll = new Poll(EventReader.createFilter(caller, request), request.getCursor());
    EventLoop.Timer timer =
        loop.schedule(
            Duration.ofMillis(
                Math.max(0, Math.min(request.getWaitMillis(), Limits.MAX_WAIT_MILLIS))),
            () -> confirmPoll(poll));
    pollCount++;
    poll.response.whenComplete(
        (response, error) -> {
          pollCount--;
          timer.cancel();
          duePolls.remove(poll);
          idlePolls.remove(poll.filter.path(), poll);
        });
    duePolls.add(poll);
    scheduleRound();
    return poll.response;
  }

  private boolean isSupported() {
    return FeatureLevel.of(context.getView().getSummary()).recordsEvents();
  }

  private CompletableFuture<WatchResponse> startWatch(Caller caller, WatchRequest request) {
    try {
      if (!isSupported()) {
        throw new ChainFsException(
            ErrorCode.UNSUPPORTED_VERSION,
            "a watch needs featureLevel=5; run 'admin upgrade --finalize'");
      }
      if (!request.getCursor().isEmpty()) {
        return handleWatch(caller, request);
      }
      if (!request.getPath().isEmpty()) {
        reader.checkAccess(EventReader.createFilter(caller, request), /* mustExist= */ true);
      }
      Map<Long, Long> trashIds = reader.findTrashIds(request.getTrashQueryFileIdsList());
      return CompletableFuture.completedFuture(
          WatchResponse.newBuilder()
              .setCursor(reader.getCurrentCursor())
              .addAllTrashedFileIds(trashIds.keySet())
              .putAllTrashIdsByFileId(trashIds)
              .build());
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void confirmPoll(Poll poll) {
    context
        .awaitReadBarrier(RequestClass.NAMESPACE)
        .whenComplete(
            (confirmed, error) -> {
              if (error != null) {
                poll.response.completeExceptionally(error);
              } else if (!poll.response.isDone()) {
                poll.confirmed = true;
                wakePoll(poll);
                scheduleRound();
              }
            });
  }

  private void wakePoll(Poll poll) {
    if (idlePolls.remove(poll.filter.path(), poll)) {
      poll.offset = Math.max(poll.offset, EventReader.getOffset(dispatchedPosition));
    }
    duePolls.add(poll);
  }

  private void scheduleRound() {
    if (!roundScheduled) {
      roundScheduled = true;
      loop.schedule(
          Duration.ofNanos(Math.max(0, nextRoundNanos - loop.nanoTime())), this::runRound);
    }
  }

  private void runRound() {
    roundScheduled = false;
    if (context.isClosed()) {
      return;
    }
    dispatchEvents();
    int previousPollCount = pollCount;
    int cost = 0;
    while (!duePolls.isEmpty() && cost < MAX_TASK_COST) {
      Poll poll = duePolls.iterator().next();
      duePolls.remove(poll);
      cost += 1 + 2 * servePoll(poll);
    }
    sharedPages.clear();
    if (duePolls.isEmpty()) {
      nextRoundNanos =
          loop.nanoTime()
              + Math.min(
                  MAX_ROUND_DELAY_NANOS,
                  ROUND_DELAY_NANOS_PER_RESPONSE * (previousPollCount - pollCount));
    } else {
      scheduleRound();
    }
  }

  /** Wakes the idle polls whose paths the new events concern. */
  private void dispatchEvents() {
    QueueBounds bounds = reader.log().getBounds();
    if (dispatchedPosition < bounds.getHead()) {
      idlePolls.findOverlapping("/", /* directory= */ true).forEach(this::wakePoll);
    }
    for (long position = dispatchedPosition;
        position < bounds.getTail() && !idlePolls.isEmpty(); ) {
      for (EventRecord record : reader.log().listRecords(position)) {
        boolean directory = record.getEvent().getDirectory();
        idlePolls.findOverlapping(record.getEvent().getPath(), directory).forEach(this::wakePoll);
        String destination = record.getEvent().getDestination();
        if (!destination.isEmpty()) {
          idlePolls.findOverlapping(destination, directory).forEach(this::wakePoll);
        }
        position++;
      }
    }
    dispatchedPosition = bounds.getTail();
  }

  /** Returns the cost of the page that it has read, or 0. */
  private int servePoll(Poll poll) {
    try {
      reader.checkAccess(poll.filter, /* mustExist= */ false);
      if (poll.offset < 0) {
        poll.offset = reader.parseCursor(poll.cursor);
      }
      PageKey key = new PageKey(poll.filter, poll.offset);
      EventReader.Page page = sharedPages.get(key);
      int cost = 0;
      if (page == null) {
        page = reader.readPage(poll.filter, poll.offset, eventIndex);
        sharedPages.put(key, page);
        cost = page.cost();
      }
      if (poll.confirmed || page.response().getEventsCount() > 0 || page.response().getHasMore()) {
        poll.response.complete(page.response());
      } else {
        poll.offset = page.endOffset();
        idlePolls.add(poll.filter.path(), poll);
      }
      return cost;
    } catch (ChainFsException e) {
      if (poll.confirmed) {
        poll.response.completeExceptionally(e);
      } else {
        confirmPoll(poll);
      }
      return 0;
    }
  }
}
