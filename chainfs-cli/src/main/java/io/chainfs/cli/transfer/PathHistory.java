package io.chainfs.cli.transfer;

import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.cli.support.Polling;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.WatchEvent;
import io.chainfs.client.error.CursorExpiredException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reports the files that get one path, in order. The last one that it reports has the path. */
final class PathHistory implements Closeable {
  interface Listener {
    void handleArrival(long fileId);

    void handleTruncation(long fileId);

    /** Files may have had the path without a report. */
    void handleGap(String reason);
  }

  private static final Duration DENIAL_DELAY = Duration.ofMillis(500);

  private final ChainFsClient client;
  private final String path;
  private ChainFsWatch watch;
  private @Nullable CompletableFuture<List<WatchEvent>> poll;

  /** No event names the file that arrives with an ancestor. */
  private boolean fileUnknown;

  private boolean denialReported;

  /** Starts with the changes that follow this call. */
  PathHistory(ChainFsClient client, String path) throws IOException {
    this.client = client;
    this.path = path;
    watch = openWatch();
  }

  /** With {@code blocking}, waits for the running poll, which lasts up to {@code pollTimeout}. */
  void reportChanges(Listener listener, boolean blocking, Duration pollTimeout) throws IOException {
    try {
      if (poll == null && !fileUnknown) {
        poll = watch.pollAsync(pollTimeout);
      }
      CompletableFuture<List<WatchEvent>> current = poll;
      if (current != null && (blocking || current.isDone())) {
        poll = null;
        reportEvents(awaitEvents(current), listener);
      }
      while (fileUnknown) {
        // The status is newer than the events, unless none follows it.
        FileStatus status = findFile();
        List<WatchEvent> events = watch.poll(Duration.ZERO);
        reportEvents(events, listener);
        if (events.isEmpty() || (status != null && status.directory())) {
          fileUnknown = false;
          if (status != null && !status.directory()) {
            listener.handleArrival(status.fileId());
          }
        }
      }
      denialReported = false;
    } catch (PermissionDeniedException e) {
      // The next call repeats the lookup, which fails at once.
      fileUnknown = true;
      if (!denialReported) {
        denialReported = true;
        listener.handleGap(ErrorReporter.describeError(e));
      }
      Polling.sleep(DENIAL_DELAY);
    } catch (CursorExpiredException e) {
      // After a failure, the expired watch remains, and its next poll repeats this.
      ChainFsWatch expired = watch;
      watch = openWatch();
      expired.close();
      fileUnknown = true;
      listener.handleGap("the watch has expired");
      reportChanges(listener, /* blocking= */ false, pollTimeout);
    }
  }

  @Override
  public void close() {
    watch.close();
  }

  private ChainFsWatch openWatch() throws IOException {
    return client
        .getObjects()
        .watchWithPermissions(path, client.getWatchCursor(), /* reportAppends= */ false);
  }

  private static List<WatchEvent> awaitEvents(CompletableFuture<List<WatchEvent>> events)
      throws IOException {
    try {
      return events.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  private void reportEvents(List<WatchEvent> events, Listener listener) {
    for (WatchEvent event : events) {
      if (event.type() == WatchEvent.Type.PERMISSIONS) {
        if (event.directory() && event.moved()) {
          listener.handleGap(event.path() + " was not accessible");
        }
        fileUnknown |= event.directory();
      } else if (event.directory() && path.startsWith(event.path() + "/")) {
        if (event.type() == WatchEvent.Type.DELETE && fileUnknown) {
          listener.handleGap(event.path() + " has moved or was deleted before it could be read");
        }
        fileUnknown = event.type() == WatchEvent.Type.CREATE && event.moved();
      } else if (!event.directory() && event.path().equals(path)) {
        if (fileUnknown || event.type() == WatchEvent.Type.CREATE) {
          fileUnknown = false;
          listener.handleArrival(event.fileId());
        }
        if (event.type() == WatchEvent.Type.TRUNCATE) {
          listener.handleTruncation(event.fileId());
        }
      }
    }
  }

  private @Nullable FileStatus findFile() throws IOException {
    try {
      return client.getStatus(path, LengthMode.SEALED);
    } catch (ChainFsException e) {
      if (e.getCode() == ErrorCode.FILE_NOT_FOUND || e.getCode() == ErrorCode.NOT_A_DIRECTORY) {
        return null;
      }
      throw e;
    }
  }
}
