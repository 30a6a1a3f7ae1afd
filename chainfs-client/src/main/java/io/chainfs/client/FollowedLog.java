package io.chainfs.client;

import static io.chainfs.client.LogPosition.UNKNOWN_TRUNCATION_COUNT;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.client.internal.read.FileReader;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file of a {@link DirectoryFollower}, in passes. A pass opens the file by its ID and
 * reads until it is closed or an event outdates the reader. Between passes the file costs no call.
 */
final class FollowedLog {
  private static final int MAX_READ_BYTES = 1 << 20;

  /** The first read of a pass is small, so that an unreadable file holds little memory. */
  private static final int MIN_READ_BYTES = 64 << 10;

  private static final int READ_GROWTH_FACTOR = 4;

  /** How long a call may keep the permits that other files wait for. */
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(2);

  /** Bounds the concurrent opens to 256. */
  private static final int OPEN_PERMIT_COUNT = 32 << 10;

  private static final Duration GROWTH_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_POLL_WAIT = Duration.ofMillis(3200);
  static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * What all files of a follower share.
   *
   * @param backlog limits the closed files that are read at once, so that they delay no open one
   * @param removalListener receives the ID of a file after its last update
   */
  record Context(
      AsyncClient client,
      String rootPath,
      UpdateQueue queue,
      LoopSemaphore backlog,
      LongConsumer removalListener) {}

  /** The consumer's position of the file. */
  private enum Report {
    NONE,
    OPEN,
    CLOSED
  }

  private final Context context;
  private final long fileId;
  private String path = "";

  /** The instant at which the file was at {@link #path}. Earlier events do not apply. */
  private String pathCursor = "";

  private long offset;
  private long truncationCount;
  private Report report = Report.NONE;

  /**
   * Where the latest event or listing showed the file without a lease; not {@code closed} if its
   * writer may resume.
   */
  private @Nullable LogPosition closedEnd;

  private @Nullable FileReader reader;

  /** The file may have bytes that no started pass sees. */
  private boolean changed = true;

  private int maxReadBytes;
  private boolean running;
  private boolean waiting;
  private boolean holdsBacklogPermit;
  private boolean errorReported;
  private boolean removed;

  /** The consumer's cursor has passed the removal, so no event adds the file again. */
  private boolean removalConfirmed;

  /** The file is in the trash, and the consumer does not know that yet. */
  private boolean trashPending;

  private boolean trashConfirmed;
  private boolean stopped;

  /** The file had {@code truncationCount} when it was first seen in the tree. */
  FollowedLog(Context context, long fileId, long truncationCount) {
    this.context = context;
    this.fileId = fileId;
    this.truncationCount = truncationCount;
  }

  FollowedLog(Context context, long fileId, LogPosition position) {
    this(context, fileId, position.truncationCount());
    offset = position.offset();
    report = position.closed() ? Report.CLOSED : Report.OPEN;
    changed = !position.closed();
  }

  long getFileId() {
    return fileId;
  }

  String getPath() {
    return path;
  }

  boolean isOlderThan(String cursor) {
    return pathCursor.compareTo(cursor) < 0;
  }

  boolean hasPathCursor() {
    return !pathCursor.isEmpty();
  }

  /** Events are missing, so nothing is known about the present file. */
  void invalidateEvents() {
    pathCursor = "";
    invalidateEnd();
  }

  /** The file may have changed while no event reported it. */
  void invalidateEnd() {
    closedEnd = null;
    changed = true;
  }

  /** Checks the state in an event that does not tell whether the file has a writer. */
  void checkEnd(long sealedLength, long newTruncationCount) {
    boolean asLastEvent =
        closedEnd != null
            && closedEnd.offset() == sealedLength
            && closedEnd.truncationCount() == newTruncationCount;
    if (!asLastEvent && (isTruncated(newTruncationCount) || sealedLength > offset)) {
      invalidateEnd();
    }
  }

  /** Records that the file is in the tree. */
  void setPath(String newPath, String cursor) {
    path = newPath;
    pathCursor = cursor;
    removed = false;
    removalConfirmed = false;
    trashConfirmed = false;
    trashPending = false;
  }

  boolean isRemoved() {
    return removed;
  }

  /** Starts a pass, unless the position is the end of the closed file. */
  void handleChange(long sealedLength, long newTruncationCount, boolean closed, boolean suspended) {
    boolean outdated =
        report == Report.CLOSED
            && !changed
            && newTruncationCount == truncationCount
            && sealedLength < offset;
    if (outdated) {
      return;
    }
    closedEnd = closed ? new LogPosition(sealedLength, newTruncationCount, !suspended) : null;
    if (!running && isAtFinalEnd()) {
      changed = false;
      truncationCount = newTruncationCount;
      reportState(Report.CLOSED);
    } else {
      changed = true;
      continueReading();
    }
  }

  /** Repeats a pass that was denied, or that may be about to be. */
  void handlePermissionChange() {
    changed |= report != Report.CLOSED;
    continueReading();
  }

  /** Starts a pass that is due. */
  void continueReading() {
    if (changed) {
      reportState(Report.OPEN);
      if (!running) {
        startPass();
      } else if (waiting) {
        closeReader();
      }
    }
  }

  /** The writer of a rotated file may still flush, so reading continues to the file's close. */
  void handleRemoval() {
    removed = true;
    changed |= running;
    continueReading();
  }

  void confirmRemoval() {
    if (removed && !removalConfirmed) {
      removalConfirmed = true;
      if (!running) {
        finishPass();
      }
    }
  }

  void confirmTrash() {
    if (!trashConfirmed && !removalConfirmed) {
      trashConfirmed = true;
      trashPending = true;
      if (!running) {
        finishPass();
      }
    }
  }

  private boolean isAtClosedEnd() {
    return closedEnd != null
        && offset == closedEnd.offset()
        && !isTruncated(closedEnd.truncationCount());
  }

  private boolean isAtFinalEnd() {
    return closedEnd != null && closedEnd.closed() && isAtClosedEnd();
  }

  private void reportState(Report state) {
    if (report != state) {
      report = state;
      addUpdate(state == Report.OPEN ? LogUpdate.Type.OPEN : LogUpdate.Type.CLOSE);
    }
  }

  void stopReading() {
    stopped = true;
    closeReader();
  }

  private void startPass() {
    running = true;
    maxReadBytes = MIN_READ_BYTES;
    reportState(Report.OPEN);
    holdsBacklogPermit = closedEnd != null || !hasPathCursor();
    (holdsBacklogPermit ? context.backlog().acquirePermits(1) : completedFuture(null))
        .thenCompose(admitted -> callWithPermits(OPEN_PERMIT_COUNT, this::openReader))
        .whenComplete((opened, error) -> continuePass(error));
  }

  private CompletableFuture<Void> openReader() {
    if (stopped) {
      return completedFuture(null);
    }
    changed = false;
    return context
        .client()
        .open(new FileHandle(fileId, path.isEmpty() ? context.rootPath() : path))
        .thenAccept(opened -> reader = opened);
  }

  /**
   * A small call that stalls continues without its permits. A large one is ended, and the next pass
   * starts with a small one. So unreadable files delay the others by {@link #PERMIT_TIMEOUT}.
   */
  private CompletableFuture<Void> callWithPermits(
      int byteCount, Supplier<CompletableFuture<Void>> call) {
    LoopSemaphore memory = context.queue().memory;
    return memory
        .acquirePermits(byteCount)
        .thenCompose(
            admitted -> {
              CompletableFuture<Void> released = new CompletableFuture<>();
              released.thenRun(() -> memory.releasePermits(byteCount));
              Runnable timeoutHandler =
                  () -> {
                    released.complete(null);
                    if (byteCount > MIN_READ_BYTES) {
                      changed = true;
                      closeReader();
                    } else {
                      releaseBacklogPermit();
                    }
                  };
              EventLoop.Timer timer =
                  context.client().getEventLoop().schedule(PERMIT_TIMEOUT, timeoutHandler);
              return call.get()
                  .whenComplete(
                      (done, error) -> {
                        timer.cancel();
                        released.complete(null);
                      });
            });
  }

  private void continuePass(@Nullable Throwable error) {
    FileReader current = reader;
    if (stopped) {
      closeReader();
    } else if (error != null) {
      handleError(ChainFsException.from(error));
    } else if (current == null) {
      finishPass();
    } else {
      readOrWait(current);
    }
  }

  private void readOrWait(FileReader current) {
    FileInfo file = current.getFile();
    if (path.isEmpty()) {
      path = file.getPath();
    }
    boolean truncated =
        isTruncated(file.getTruncationCount())
            || (!file.getOpen() && offset > file.getSealedLength());
    truncationCount = file.getTruncationCount();
    if (truncated) {
      offset = 0;
      addUpdate(LogUpdate.Type.TRUNCATE);
    }
    if (offset < current.getReplicatedLength()) {
      readData(current);
      return;
    }
    errorReported = false;
    boolean finished = !file.getOpen() && !file.getSuspended();
    // After a newer event, this reader's view of a closed file may be outdated.
    if (finished && (!changed || isAtFinalEnd())) {
      changed = false;
      reportState(Report.CLOSED);
    }
    if (changed || finished) {
      finishPass();
      return;
    }
    releaseBacklogPermit();
    waiting = true;
    current.setMaxPollWait(MAX_POLL_WAIT);
    current
        .awaitGrowth(offset, GROWTH_TIMEOUT)
        .whenCompleteAsync(
            (length, error) -> {
              waiting = false;
              // Without a reader, an event has ended the wait.
              continuePass(reader == null ? null : error);
            },
            context.client().getEventLoop());
  }

  /** At offset 0 too, because the truncation may have removed bytes that were never read. */
  private boolean isTruncated(long currentCount) {
    return truncationCount != UNKNOWN_TRUNCATION_COUNT && truncationCount != currentCount;
  }

  private void readData(FileReader current) {
    int byteCount = (int) Math.min(current.getReplicatedLength() - offset, maxReadBytes);
    maxReadBytes = Math.min(MAX_READ_BYTES, maxReadBytes * READ_GROWTH_FACTOR);
    callWithPermits(byteCount, () -> current.readRange(offset, byteCount).thenAccept(this::addData))
        // Without a reader, the timeout has ended the read.
        .whenComplete((added, error) -> continuePass(reader == null ? null : error));
  }

  private void addData(ByteBuf data) {
    ByteBuffer copy = ByteBuffer.allocate(data.readableBytes());
    data.readBytes(copy);
    data.release();
    addUpdate(LogUpdate.Type.DATA, copy.flip(), "");
    offset += copy.capacity();
    errorReported = false;
  }

  private void handleError(ChainFsException error) {
    ErrorCode code = error.getCode();
    changed |= code == ErrorCode.FILE_TRUNCATED;
    if (code == ErrorCode.FILE_TRUNCATED || code == ErrorCode.FILE_NOT_FOUND) {
      finishPass();
      return;
    }
    if (!errorReported) {
      errorReported = true;
      addUpdate(LogUpdate.Type.ERROR, ByteBuffer.allocate(0), error.toResponse().getMessage());
    }
    if (code == ErrorCode.PERMISSION_DENIED || code == ErrorCode.IS_A_DIRECTORY) {
      finishPass();
    } else {
      closeReader();
      releaseBacklogPermit();
      context.client().getEventLoop().schedule(RETRY_DELAY, this::startPass);
    }
  }

  private void finishPass() {
    closeReader();
    releaseBacklogPermit();
    running = false;
    if (changed) {
      startPass();
    } else if (removalConfirmed) {
      addRemoval(LogUpdate.Type.REMOVE);
      context.removalListener().accept(fileId);
    } else if (trashPending) {
      trashPending = false;
      addRemoval(LogUpdate.Type.TRASH);
    }
  }

  private void addRemoval(LogUpdate.Type type) {
    boolean complete = report == Report.CLOSED || isAtClosedEnd();
    if (complete && type == LogUpdate.Type.TRASH) {
      // A later follower of this position has no event that shows the end.
      reportState(Report.CLOSED);
    }
    addUpdate(
        type,
        ByteBuffer.allocate(0),
        complete
            ? ""
            : "the file became unreadable at offset=" + offset + ", which may not be its end");
  }

  private void closeReader() {
    FileReader closed = reader;
    reader = null;
    if (closed != null) {
      closed.close();
    }
  }

  private void releaseBacklogPermit() {
    if (holdsBacklogPermit) {
      holdsBacklogPermit = false;
      context.backlog().releasePermits(1);
    }
  }

  private void addUpdate(LogUpdate.Type type) {
    addUpdate(type, ByteBuffer.allocate(0), "");
  }

  private void addUpdate(LogUpdate.Type type, ByteBuffer data, String error) {
    context
        .queue()
        .addUpdate(new LogUpdate(type, path, fileId, offset, truncationCount, data, error, ""));
  }
}
