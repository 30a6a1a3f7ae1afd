package io.chainfs.client;

import static io.chainfs.protocol.message.EventType.EVENT_CLOSE;
import static io.chainfs.protocol.message.EventType.EVENT_CREATE;
import static io.chainfs.protocol.message.EventType.EVENT_DELETE;
import static io.chainfs.protocol.message.EventType.EVENT_PERMISSIONS;
import static io.chainfs.protocol.message.EventType.EVENT_RENAME;
import static io.chainfs.protocol.message.EventType.EVENT_TRUNCATE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.EventType;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.NamespaceEvent;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.protocol.message.WatchResponse;
import io.chainfs.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files of a tree from listings and a watch, one call at a time. A page of a listing
 * waits for the events that precede it, so that it hides none of them. Confined to the loop.
 *
 * <p>A consumer may stop after any update and replay the events from its cursor. So a reported
 * cursor follows the {@code OPEN} of each file that its events add, or that file could be missed,
 * and precedes the {@code REMOVE} of each file that they remove, or it would be delivered twice.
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

  private record PathKey(String path, long fileId) {}

  private final AsyncClient client;
  private final EventLoop loop;
  private final UpdateQueue queue;
  private final FollowedLog.Context context;
  private final String rootPath;
  private final Map<Long, FollowedLog> logs = new HashMap<>();

  /** The files that an event or a listing has shown in the tree, and that have not left it. */
  private final NavigableMap<PathKey, FollowedLog> logsByPath =
      new TreeMap<>(Comparator.comparing(PathKey::path).thenComparingLong(PathKey::fileId));

  private final Queue<ListDirectoryRequest> listings = new ArrayDeque<>();

  /** The answer to the first of {@link #listings}, until {@link #cursor} has reached it. */
  private @Nullable ListDirectoryResponse pendingPage;

  private final RemovedLogs removedLogs;

  /** Directories with files that no event names, which may leave before their listing. */
  private final DirectorySet unlistedDirectories = new DirectorySet();

  /** The last event that has added such a directory. Its files may have changed before it. */
  private String arrivalCursor = "";

  /** Empty if events are missing. */
  private String cursor;

  private String reportedCursor;
  private boolean needsListing = true;

  /** The consumer's positions do not match {@link #cursor} before the sweep. */
  private boolean eventsMissing;

  /** If not empty: a file that no listing or event shows from this cursor on has left the tree. */
  private String sweepCursor = "";

  private boolean errorReported;
  private boolean stopped;

  /** {@code client} is a scope of its own, and {@code rootPath} is normalized. */
  LogTreeTracker(
      AsyncClient client, UpdateQueue queue, String rootPath, DirectoryPosition position) {
    this.client = client;
    this.queue = queue;
    this.rootPath = rootPath;
    loop = client.getEventLoop();
    removedLogs = new RemovedLogs(client);
    context =
        new FollowedLog.Context(
            client, rootPath, queue, new LoopSemaphore(loop, MAX_BACKLOG_FILE_COUNT), logs::remove);
    cursor = position.getWatchCursor();
    reportedCursor = position.getCursor();
    if (position.isUnlisted()) {
      unlistedDirectories.add(rootPath);
    }
    position
        .getFiles()
        .forEach((fileId, file) -> logs.put(fileId, new FollowedLog(context, fileId, file)));
  }

  void startTracking() {
    queue.addUpdate(LogUpdate.createForTree(LogUpdate.Type.CURSOR, rootPath, "", reportedCursor));
    runStep();
  }

  /** Pauses while the queue is full. */
  private void runStep() {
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
    reportCursor();
    if (needsListing) {
      // An expired cursor fails first, so that its gap precedes the data.
      return (cursor.isEmpty() ? completedFuture(null) : pollEvents(0))
          .thenCompose(checked -> client.pollEvents(WatchRequest.getDefaultInstance()))
          .thenAccept(response -> startListing(response.getCursor()));
    }
    ListDirectoryResponse page = pendingPage;
    if (page != null && cursor.compareTo(page.getWatchCursor()) < 0) {
      return pollEvents(0)
          .thenAccept(response -> applyEvents(limitEvents(response, page.getWatchCursor())));
    }
    if (page != null) {
      pendingPage = null;
      applyListing(listings.remove(), page);
      return completedFuture(null);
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
          .thenAccept(response -> pendingPage = response);
    }
    if (removedLogs.isCheckDue()) {
      return removedLogs.checkTrash();
    }
    boolean idle =
        sweepCursor.isEmpty()
            && unlistedDirectories.isEmpty()
            && !removedLogs.needsEventsAfter(cursor);
    return pollEvents(idle ? Limits.MAX_WAIT_MILLIS : 0).thenAccept(this::applyEvents);
  }

  private CompletableFuture<WatchResponse> pollEvents(int waitMillis) {
    return client.pollEvents(
        WatchRequest.newBuilder()
            .setPath(rootPath)
            .setCursor(cursor)
            .setReportAppends(true)
            .setReportPermissions(true)
            .setWaitMillis(waitMillis)
            .build());
  }

  /** Leaves the events after {@code endCursor} to the next poll. */
  private static WatchResponse limitEvents(WatchResponse response, String endCursor) {
    if (response.getCursor().compareTo(endCursor) <= 0) {
      return response;
    }
    return WatchResponse.newBuilder()
        .addAllEvents(
            response.getEventsList().stream()
                .filter(event -> event.getCursor().compareTo(endCursor) <= 0)
                .toList())
        .setCursor(endCursor)
        .setHasMore(true)
        .build();
  }

  private void startListing(String currentCursor) {
    needsListing = false;
    sweepCursor = currentCursor;
    if (cursor.isEmpty()) {
      cursor = currentCursor;
      eventsMissing = true;
      unlistedDirectories.clear();
      // Cursors from before a restore do not compare with the new ones.
      logs.values().forEach(FollowedLog::invalidateEvents);
      logsByPath.clear();
      arrivalCursor = "";
      pendingPage = null;
      removedLogs.clearChecks();
    }
    addListing(rootPath);
  }

  private void reportCursor() {
    if (cursor.isEmpty() || eventsMissing || !unlistedDirectories.isEmpty()) {
      return;
    }
    if (!cursor.equals(reportedCursor)) {
      reportedCursor = cursor;
      queue.addUpdate(LogUpdate.createForTree(LogUpdate.Type.CURSOR, rootPath, "", cursor));
    }
    removedLogs.confirmRemovals(cursor);
  }

  private void reportGap(String path, String reason) {
    queue.addUpdate(LogUpdate.createForTree(LogUpdate.Type.GAP, path, reason, ""));
  }

  private void setPath(FollowedLog log, String path, String pathCursor) {
    logsByPath.remove(new PathKey(log.getPath(), log.getFileId()));
    log.setPath(path, pathCursor);
    logsByPath.put(new PathKey(path, log.getFileId()), log);
  }

  private void removeLog(FollowedLog log) {
    logsByPath.remove(new PathKey(log.getPath(), log.getFileId()));
    log.handleRemoval();
    removedLogs.addLog(log);
  }

  private void handleError(ChainFsException error) {
    if (error.getCode() == ErrorCode.CURSOR_EXPIRED) {
      reportGap(rootPath, "events are missing: " + error.toResponse().getMessage());
      cursor = "";
      needsListing = true;
      runStep();
    } else if (FATAL_CODES.contains(error.getCode())) {
      stopTracking();
      queue.failPolls(error);
    } else {
      if (!errorReported) {
        errorReported = true;
        String message = error.toResponse().getMessage();
        queue.addUpdate(LogUpdate.createForTree(LogUpdate.Type.ERROR, rootPath, message, ""));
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
        FollowedLog log = getOrAddLog(entry.getFileId(), entry.getTruncationCount());
        setPath(log, path, page.getWatchCursor());
        log.handleChange(
            entry.getSealedLength(),
            entry.getTruncationCount(),
            !entry.getOpen(),
            entry.getSuspended());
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
    if (!listings.isEmpty() || response.getHasMore()) {
      return;
    }
    unlistedDirectories.clear();
    if (!sweepCursor.isEmpty()) {
      for (FollowedLog log : List.copyOf(logs.values())) {
        if (log.isOlderThan(sweepCursor) && !log.isRemoved()) {
          removeLog(log);
        }
      }
      sweepCursor = "";
      eventsMissing = false;
    }
  }

  private void applyFileEvent(NamespaceEvent event) {
    EventType type = event.getType();
    long truncationCount = event.getTruncationCount();
    // The bytes that a truncation removes were in the tree before its event.
    FollowedLog log =
        getOrAddLog(event.getFileId(), truncationCount - (type == EVENT_TRUNCATE ? 1 : 0));
    if (log.isOlderThan(arrivalCursor) && unlistedDirectories.containsPath(event.getPath())) {
      log.invalidateEnd();
    }
    setPath(
        log, type == EVENT_RENAME ? event.getDestination() : event.getPath(), event.getCursor());
    if (type == EVENT_DELETE) {
      log.checkEnd(event.getLength(), truncationCount);
      removeLog(log);
    } else if (type == EVENT_RENAME) {
      log.checkEnd(event.getLength(), truncationCount);
      log.continueReading();
    } else if (type == EVENT_PERMISSIONS) {
      log.handlePermissionChange();
    } else {
      boolean closed = type == EVENT_CLOSE || type == EVENT_TRUNCATE || event.getSuspended();
      log.handleChange(event.getLength(), truncationCount, closed, event.getSuspended());
    }
  }

  private void applyDirectoryEvent(NamespaceEvent event) {
    if (event.getType() == EVENT_CREATE || event.getType() == EVENT_PERMISSIONS) {
      // No event names the files of a directory that was elsewhere, or that the user was denied.
      if (event.getMoved() || event.getType() == EVENT_PERMISSIONS) {
        String path = restrictToTree(event.getPath());
        addListing(path);
        unlistedDirectories.add(path);
        arrivalCursor = event.getCursor();
      }
      return;
    }
    String prefix = addSeparator(event.getPath());
    boolean unlisted = unlistedDirectories.overlapsTree(event.getPath());
    if (unlisted && event.getType() == EVENT_DELETE) {
      reportGap(event.getPath(), "a directory has left the tree before its listing");
    } else if (unlisted) {
      unlistedDirectories.add(restrictToTree(event.getDestination()));
    }
    PathKey firstKey = new PathKey(prefix, 0);
    // '0' follows '/'.
    PathKey endKey = new PathKey(prefix.substring(0, prefix.length() - 1) + "0", 0);
    for (FollowedLog log : List.copyOf(logsByPath.subMap(firstKey, endKey).values())) {
      if (event.getType() == EVENT_DELETE) {
        removeLog(log);
      } else {
        setPath(
            log,
            addSeparator(event.getDestination()) + log.getPath().substring(prefix.length()),
            event.getCursor());
      }
    }
    // The rename may have hidden the directory from a listing.
    if (event.getType() == EVENT_RENAME) {
      addListing(restrictToTree(event.getDestination()));
    }
  }

  /** An ancestor stands for the whole tree. */
  private String restrictToTree(String path) {
    return rootPath.startsWith(addSeparator(path)) ? rootPath : path;
  }

  private FollowedLog getOrAddLog(long fileId, long truncationCount) {
    return logs.computeIfAbsent(
        fileId, unused -> new FollowedLog(context, fileId, truncationCount));
  }

  private static String addSeparator(String path) {
    return path.equals("/") ? path : path + "/";
  }
}
