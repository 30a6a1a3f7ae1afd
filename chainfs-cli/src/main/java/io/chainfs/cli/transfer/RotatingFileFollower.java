package io.chainfs.cli.transfer;

import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.WatchEvent;
import io.chainfs.client.error.CursorExpiredException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prints the files that hold a path one after the other, for {@code tail -F}. The watch names each
 * of them, so none is skipped however fast they rotate.
 */
final class RotatingFileFollower implements Closeable {
  private static final Duration DATA_TIMEOUT = Duration.ofMillis(100);
  private static final Duration EVENT_TIMEOUT = Duration.ofSeconds(10);

  private final ChainFsClient client;
  private final String path;
  private final OutputStream output;
  private final Consumer<String> noticePrinter;
  private final Deque<Long> nextFileIds = new ArrayDeque<>();
  private ChainFsWatch watch;
  private CompletableFuture<List<WatchEvent>> events;
  private @Nullable ChainFsInputStream input;

  /** Starts the watch, which must precede the opening of the first file. */
  RotatingFileFollower(
      ChainFsClient client, String path, OutputStream output, Consumer<String> noticePrinter)
      throws IOException {
    this.client = client;
    this.path = path;
    this.output = output;
    this.noticePrinter = noticePrinter;
    watch = client.watch(path, client.getWatchCursor());
    events = watch.pollAsync(EVENT_TIMEOUT);
  }

  /** Continues {@code first}, or without it waits for a file. Returns only with an error. */
  void followPath(@Nullable ChainFsInputStream first) throws IOException {
    input = first;
    while (true) {
      try {
        if (events.isDone() || (input == null && nextFileIds.isEmpty())) {
          collectFileIds();
        }
        if (input != null) {
          copyData(input);
        } else if (!nextFileIds.isEmpty()) {
          openNextFile();
        }
      } catch (UnavailableException e) {
        noticePrinter.accept("still waiting: " + ErrorReporter.describeError(e));
      }
    }
  }

  @Override
  public void close() {
    watch.close();
    closeInput();
  }

  private void collectFileIds() throws IOException {
    List<WatchEvent> received;
    try {
      received = events.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof CursorExpiredException) {
        restartWatch();
        return;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } finally {
      events = watch.pollAsync(EVENT_TIMEOUT);
    }
    for (WatchEvent event : received) {
      if (event.type() == WatchEvent.Type.CREATE && !event.directory()) {
        nextFileIds.add(event.fileId());
      } else if (event.type() == WatchEvent.Type.CREATE && event.moved()) {
        addCurrentFile();
      }
    }
  }

  /** After a failure, the expired watch remains, and its next poll repeats this. */
  private void restartWatch() throws IOException {
    String cursor = client.getWatchCursor();
    addCurrentFile();
    ChainFsWatch expired = watch;
    watch = client.watch(path, cursor);
    expired.close();
    noticePrinter.accept("the watch has expired, so files at " + path + " may have been skipped");
  }

  private void addCurrentFile() throws IOException {
    try {
      FileStatus status = client.getStatus(path, LengthMode.SEALED);
      if (!status.directory()) {
        nextFileIds.add(status.fileId());
      }
    } catch (PathNotFoundException e) {
      // An event will name the next file.
    }
  }

  private void copyData(ChainFsInputStream current) throws IOException {
    while (nextFileIds.contains(current.getFileId())) {
      // The file was opened after its event, or has returned to the path.
      nextFileIds.remove(current.getFileId());
    }
    try {
      if (current.awaitData(DATA_TIMEOUT)) {
        Streams.copy(current, output);
      } else if (!nextFileIds.isEmpty() && (!current.isWriterUnfinished() || hasSuccessorData())) {
        current.refreshLength();
        Streams.copy(current, output);
        closeInput();
      }
    } catch (PathNotFoundException e) {
      noticePrinter.accept(path + " was deleted");
      closeInput();
    } catch (ChainFsException e) {
      if (e.getCode() != ErrorCode.FILE_TRUNCATED) {
        throw e;
      }
      noticePrinter.accept(path + " was truncated");
      nextFileIds.addFirst(current.getFileId());
      closeInput();
    }
  }

  /** After a rotation, a program writes to the old file until it reopens the path. */
  private boolean hasSuccessorData() throws IOException {
    for (long fileId : nextFileIds) {
      try (ChainFsInputStream next = client.open(fileId)) {
        if (next.getLength() > 0) {
          return true;
        }
      } catch (PathNotFoundException e) {
        // A deleted file has no data.
      }
    }
    return false;
  }

  private void openNextFile() throws IOException {
    try {
      input = client.open(nextFileIds.element());
      noticePrinter.accept("following " + path + " from its start");
    } catch (PathNotFoundException e) {
      noticePrinter.accept("a file at " + path + " was deleted before it could be read");
    }
    nextFileIds.remove();
  }

  private void closeInput() {
    if (input != null) {
      input.close();
      input = null;
    }
  }
}
