package io.chainfs.client;

import static io.chainfs.protocol.message.EventType.EVENT_CLOSE;
import static io.chainfs.protocol.message.EventType.EVENT_CREATE;
import static io.chainfs.protocol.message.EventType.EVENT_DELETE;
import static io.chainfs.protocol.message.EventType.EVENT_RENAME;
import static io.chainfs.protocol.message.EventType.EVENT_TRUNCATE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.NamespaceEvent;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import io.chainfs.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the files of a tree from listings and a watch, one call at a time. A listing is newer than
 * the events that follow it, so each file records the cursor of its path. Confined to the loop.
 */
final class LogTreeTracker {
  private static final int MAX_BACKLOG_FILE_COUNT = 64;
  private static final Set<ErrorCode> UNLISTABLE_CODES =
      Set.of(ErrorCode.FILE_NOT_FOUND, ErrorCode.NOT_A_DIRECTORY, ErrorCode.PERMISSION_DENIED);

  /** The metadata channel reports {@code UNAVAILABLE} only once the client is closed. */
  private static final Set<ErrorCode> FATAL_CODES =
      Set.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.WRONG_CLUSTER,
          ErrorCode.INTERNAL);

  private final AsyncClient client;
  private final EventLoop loop;
  private final UpdateQueue queue;
  private final FollowedLog.Context context;
  private final String rootPath;
  private final Map<Long, FollowedLog> logs = new HashMap<>();
  private final Queue<ListDirectoryRequest> listings = new ArrayDeque<>();

  /** Empty while the whole tree needs a listing. */
  private String cursor = "";

  /** If not empty: a file that no listing or event shows from this cursor on has left the tree. */
  private String sweepCursor = "";

  private boolean errorReported;
  private boolean stopped;

  /** {@code client} is a scope of its own, and {@code rootPath} is normalized. */
  LogTreeTracker(
      AsyncClient client, UpdateQueue queue, String rootPath, Map<Long, LogPosition> positions) {
    this.client = client;
    this.queue = queue;
    this.rootPath = rootPath;
    loop = client.getEventLoop();
    context =
        new FollowedLog.Context(
            client, queue, new LoopSemaphore(loop, MAX_BACKLOG_FILE_COUNT), logs::remove);
    positions.forEach(
        (fileId, position) -> logs.put(fileId, new FollowedLog(context, fileId, position)));
  }

  /** Pauses while the queue is full. */
  void runStep() {
    queue
        .memory
        .acquirePermits(0)
        .thenCompose(admitted -> stopped ? completedFuture(null) : startCall())
        .whenCompleteAsync(
            (done, error) -> {
              if (stopped) {
                return;
              }
              if (error == null) {
                errorReported = false;
                runStep();
              } else {
                handleError(ChainFsException.from(error));
              }
            },
            loop);
  }

  void stopTracking() {
    stopped = true;
    client.cancelCalls();
    logs.values().forEach(FollowedLog::stopReading);
  }

  private CompletableFuture<Void> startCall() {
    if (cursor.isEmpty()) {
      return client
          .pollEvents(WatchRequest.getDefaultInstance())
          .thenAccept(
              response -> {
                cursor = response.getCursor();
                sweepCursor = cursor;
                // Cursors from before a restore do not compare with the new ones.
                logs.values().forEach(FollowedLog::forgetPathCursor);
                addListing(rootPath);
              });
    }
    ListDirectoryRequest listing = listings.peek();
    if (listing != null) {
      return client
          .call(NamespaceMethods.LIST_DIRECTORY, listing)
          .exceptionallyCompose(
              error ->
                  UNLISTABLE_CODES.contains(ChainFsException.from(error).getCode())
                      ? completedFuture(ListDirectoryResponse.getDefaultInstance())
                      : CompletableFuture.failedFuture(error))
          .thenAccept(page -> applyListing(listings.remove(), page));
    }
    return client
        .pollEvents(
            WatchRequest.newBuilder()
                .setPath(rootPath)
                .setCursor(cursor)
                .setReportAppends(true)
                .setWaitMillis(sweepCursor.isEmpty() ? Limits.MAX_WAIT_MILLIS : 0)
                .build())
        .thenAccept(this::applyEvents);
  }

  private void handleError(ChainFsException error) {
    if (error.getCode() == ErrorCode.CURSOR_EXPIRED) {
      cursor = "";
      runStep();
    } else if (FATAL_CODES.contains(error.getCode())) {
      stopTracking();
      queue.failPolls(error);
    } else {
      if (!errorReported) {
        errorReported = true;
        String message = error.toResponse().getMessage();
        queue.addUpdate(
            new LogUpdate(
                LogUpdate.Type.ERROR, rootPath, 0, 0, 0, ByteBuffer.allocate(0), message));
      }
      loop.schedule(FollowedLog.RETRY_DELAY, this::runStep);
    }
  }

  private void addListing(String path) {
    listings.add(ListDirectoryRequest.newBuilder().setPath(path).build());
  }

  private void applyListing(ListDirectoryRequest request, ListDirectoryResponse page) {
    if (stopped) {
      return;
    }
    for (FileInfo entry : page.getEntriesList()) {
      String path = addSeparator(request.getPath()) + entry.getPath();
      if (entry.getDirectory()) {
        addListing(path);
      } else {
        FollowedLog log = getOrAddLog(entry.getFileId());
        log.setPath(path, page.getWatchCursor());
        log.handleListing(entry);
      }
    }
    if (page.getHasMore()) {
      String lastName = page.getEntries(page.getEntriesCount() - 1).getPath();
      listings.add(request.toBuilder().setStartAfter(lastName).build());
    }
  }

  private void applyEvents(WatchResponse response) {
    if (stopped) {
      return;
    }
    for (NamespaceEvent event : response.getEventsList()) {
      if (event.getDirectory()) {
        applyDirectoryEvent(event);
      } else {
        applyFileEvent(event);
      }
    }
    cursor = response.getCursor();
    // A rename can hide a file from a listing, so the sweep waits for the events of that time.
    if (!sweepCursor.isEmpty() && listings.isEmpty() && !response.getHasMore()) {
      for (FollowedLog log : List.copyOf(logs.values())) {
        if (log.isOlderThan(sweepCursor) && !log.isRemoved()) {
          log.handleChange(-1);
          log.handleRemoval();
        }
      }
      sweepCursor = "";
    }
  }

  private void applyFileEvent(NamespaceEvent event) {
    FollowedLog log = getOrAddLog(event.getFileId());
    if (!log.isOlderThan(event.getCursor())) {
      return;
    }
    boolean renamed = event.getType() == EVENT_RENAME;
    boolean tracked = log.hasPathCursor();
    log.setPath(renamed ? event.getDestination() : event.getPath(), event.getCursor());
    if (event.getType() == EVENT_DELETE) {
      if (!tracked) {
        log.handleChange(-1);
      }
      log.handleRemoval();
    } else if (!renamed || !tracked) {
      boolean closed = event.getType() == EVENT_CLOSE || event.getType() == EVENT_TRUNCATE;
      log.handleChange(closed ? event.getLength() : -1);
    }
  }

  private void applyDirectoryEvent(NamespaceEvent event) {
    if (event.getType() == EVENT_CREATE) {
      if (event.getMoved()) {
        addListing(rootPath.startsWith(addSeparator(event.getPath())) ? rootPath : event.getPath());
      }
      return;
    }
    String prefix = addSeparator(event.getPath());
    for (FollowedLog log : List.copyOf(logs.values())) {
      if (!log.isRemoved()
          && log.hasPathCursor()
          && log.isOlderThan(event.getCursor())
          && log.getPath().startsWith(prefix)) {
        if (event.getType() == EVENT_DELETE) {
          log.handleRemoval();
        } else {
          log.setPath(
              addSeparator(event.getDestination()) + log.getPath().substring(prefix.length()),
              event.getCursor());
        }
      }
    }
    // The rename may have hidden the directory from a listing.
    if (event.getType() == EVENT_RENAME) {
      addListing(event.getDestination());
    }
  }

  private FollowedLog getOrAddLog(long fileId) {
    return logs.computeIfAbsent(
        fileId, unused -> new FollowedLog(context, fileId, new LogPosition(0)));
  }

  private static String addSeparator(String path) {
    return path.equals("/") ? path : path + "/";
  }
}
