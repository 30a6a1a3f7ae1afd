package io.chainfs.cli.transfer;

import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.cli.support.Polling;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.FileHandle;
import io.chainfs.client.LogPosition;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prints the files that hold a path one after the other, for {@code tail -F}. Each byte that a file
 * had at the path is printed, or a notice says that bytes may be missing. A file that returns to
 * the path continues where it was left.
 */
class RotatingFileFollower implements Closeable, PathHistory.Listener {
  private static final Duration DATA_TIMEOUT = Duration.ofMillis(100);
  private static final Duration EVENT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DENIAL_DELAY = Duration.ofMillis(500);

  /** How long the writer of a rotated file can keep its successor from being printed. */
  private static final Duration ROTATION_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_POSITION_COUNT = 10_000;

  private final ChainFsClient client;
  private final String path;
  private final OutputStream output;
  private final Consumer<String> noticePrinter;
  private final PathHistory history;

  /** The file that is being printed, and then those that have had the path after it. */
  private final Deque<Long> fileIds = new ArrayDeque<>();

  /** Where the last files were left, oldest first. */
  private final Map<Long, LogPosition> positions = new LinkedHashMap<>();

  /** If not null, a stream of the first of {@link #fileIds}. */
  private @Nullable ChainFsInputStream input;

  private long rotationNanos;
  private boolean truncationReported;
  private boolean denialReported;

  /** Starts the watch, which must precede the opening of the first file. */
  RotatingFileFollower(
      ChainFsClient client, String path, OutputStream output, Consumer<String> noticePrinter)
      throws IOException {
    this.client = client;
    this.path = path;
    this.output = output;
    this.noticePrinter = noticePrinter;
    history = new PathHistory(client, path);
  }

  /** Continues {@code first}, or without it waits for a file. Returns only with an error. */
  void followPath(@Nullable ChainFsInputStream first) throws IOException {
    if (first != null) {
      input = first;
      fileIds.add(first.getFileId());
    }
    while (true) {
      runStep(EVENT_TIMEOUT);
    }
  }

  /** Without a file, waits up to {@code eventTimeout} for one. */
  void runStep(Duration eventTimeout) throws IOException {
    try {
      history.reportChanges(this, /* blocking= */ fileIds.isEmpty(), eventTimeout);
      if (!fileIds.isEmpty()) {
        printFile();
      }
    } catch (UnavailableException e) {
      noticePrinter.accept("still waiting: " + ErrorReporter.describeError(e));
    }
  }

  @Override
  public void handleArrival(long fileId) {
    if (fileIds.isEmpty() || fileIds.getLast() != fileId) {
      fileIds.add(fileId);
      if (fileIds.size() == 2) {
        rotationNanos = System.nanoTime();
      }
    }
  }

  /** A stream from before the truncation reports it itself. */
  @Override
  public void handleTruncation(long fileId) {
    boolean current = !fileIds.isEmpty() && fileIds.getFirst() == fileId;
    if (!current || !(truncationReported || isInputOutdated())) {
      noticePrinter.accept(path + " was truncated");
    }
  }

  @Override
  public void handleGap(String reason) {
    noticePrinter.accept(reason + ", so files at " + path + " may have been skipped");
  }

  @Override
  public void close() {
    history.close();
    closeInput();
  }

  private boolean isInputOutdated() {
    try {
      if (input != null) {
        input.checkNotTruncatedAsync().join();
      }
      return false;
    } catch (CompletionException e) {
      return ChainFsException.from(e).getCode() == ErrorCode.FILE_TRUNCATED;
    }
  }

  private void printFile() throws IOException {
    boolean opened = input != null;
    try {
      copyData(input != null ? input : openFile());
      denialReported = false;
    } catch (PathNotFoundException e) {
      noticePrinter.accept(
          opened
              ? path + " was deleted"
              : "a file at " + path + " was deleted before it could be read");
      finishFile();
    } catch (PermissionDeniedException e) {
      handleDenial(e);
    } catch (ChainFsException e) {
      if (e.getCode() != ErrorCode.FILE_TRUNCATED) {
        throw e;
      }
      closeInput();
      positions.remove(fileIds.getFirst());
      reportTruncation();
    }
  }

  private void reportTruncation() {
    noticePrinter.accept(path + " was truncated");
    truncationReported = true;
  }

  /** A new log may get its mode only after its creation. */
  private void handleDenial(PermissionDeniedException denial) throws IOException {
    if (!denialReported) {
      denialReported = true;
      noticePrinter.accept(
          "bytes of a file at %s may be skipped: %s"
              .formatted(path, ErrorReporter.describeError(denial)));
    }
    closeInput();
    if (fileIds.size() > 1) {
      finishFile();
    } else {
      Polling.sleep(DENIAL_DELAY);
    }
  }

  private ChainFsInputStream openFile() throws IOException {
    long fileId = fileIds.getFirst();
    ChainFsInputStream opened = client.open(new FileHandle(fileId, path));
    input = opened;
    LogPosition position = positions.get(fileId);
    if (position != null
        && position.truncationCount() == opened.getTruncationCount()
        && position.offset() <= opened.getLength()) {
      opened.seek(position.offset());
      noticePrinter.accept("following %s from offset=%d".formatted(path, position.offset()));
      return opened;
    }
    if (position != null) {
      reportTruncation();
    }
    noticePrinter.accept("following " + path + " from its start");
    return opened;
  }

  private void copyData(ChainFsInputStream current) throws IOException {
    boolean rotated = fileIds.size() > 1;
    // A rotated file that is finished needs no wait.
    if ((!rotated || current.isWriterUnfinished()) && current.awaitData(DATA_TIMEOUT)) {
      Streams.copy(current, output);
      if (System.nanoTime() - rotationNanos < ROTATION_TIMEOUT.toNanos()) {
        return;
      }
    }
    if (rotated) {
      boolean successorStarted = current.isWriterUnfinished() && hasSuccessorData();
      current.refreshLength();
      while (current.available() > 0 && current.awaitData(DATA_TIMEOUT)) {
        Streams.copy(current, output);
      }
      if (current.available() > 0) {
        return;
      }
      if (!current.isWriterUnfinished()) {
        finishFile();
      } else if (successorStarted) {
        if (!fileIds.getLast().equals(fileIds.getFirst())) {
          noticePrinter.accept(
              "the rotated file of "
                  + path
                  + " still has a writer, whose further bytes are skipped");
        }
        finishFile();
      }
    }
  }

  /** After a rotation, a program writes to the old file until it reopens the path. */
  private boolean hasSuccessorData() throws IOException {
    for (long fileId : fileIds) {
      if (fileId == fileIds.getFirst()) {
        continue;
      }
      try (ChainFsInputStream next = client.open(new FileHandle(fileId, path))) {
        LogPosition position = positions.get(fileId);
        long offset =
            (position != null && position.truncationCount() == next.getTruncationCount())
                ? position.offset()
                : 0;
        if (next.getLength() > offset) {
          return true;
        }
      } catch (PathNotFoundException | PermissionDeniedException e) {
        // The file has no data that can be printed.
      }
    }
    return false;
  }

  private void finishFile() {
    closeInput();
    fileIds.remove();
    truncationReported = false;
    denialReported = false;
  }

  private void closeInput() {
    ChainFsInputStream closed = input;
    input = null;
    if (closed != null) {
      positions.remove(closed.getFileId());
      positions.put(
          closed.getFileId(),
          new LogPosition(closed.getPosition(), closed.getTruncationCount(), false));
      if (positions.size() > MAX_POSITION_COUNT) {
        positions.remove(positions.keySet().iterator().next());
      }
      closed.close();
    }
  }
}
