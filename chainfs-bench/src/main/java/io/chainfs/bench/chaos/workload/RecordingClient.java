package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.chaos.history.Event.DataObserved;
import io.chainfs.bench.chaos.history.Event.Failure;
import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.FileReturn;
import io.chainfs.bench.chaos.history.Event.LengthObserved;
import io.chainfs.bench.chaos.history.FileOperation;
import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.error.PathNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A client that records each call on a data file with its result. A method reports an error only as
 * false or null, because the history has the details. Thread-safe.
 */
final class RecordingClient {
  /** The body of a recorded call. */
  interface CallBody<T> {
    T execute(FileCall call) throws IOException;
  }

  /** The body of a recorded call without a return value. */
  interface CallAction {
    void execute(FileCall call) throws IOException;
  }

  private static final int READ_BUFFER_BYTES = 64 << 10;

  private final ChainFsClient client;
  private final FileAccess access;
  private final Recorder recorder;

  /** Only lease recoveries use {@code client} directly. */
  RecordingClient(ChainFsClient client, FileAccess access, Recorder recorder) {
    this.access = access;
    this.client = client;
    this.recorder = recorder;
  }

  @Nullable RecordingWriter createFile(String path, long blockSize) {
    return recordCall(
        FileOperation.CREATE,
        path,
        call -> new RecordingWriter(recorder, call, access.create(path, blockSize)));
  }

  @Nullable RecordingWriter appendToFile(String path) {
    return recordCall(
        FileOperation.APPEND,
        path,
        call -> new RecordingWriter(recorder, call, access.append(path)));
  }

  boolean recoverLease(String path) {
    return recordAction(FileOperation.RECOVER_LEASE, path, call -> client.recoverLease(path));
  }

  /** Also returns true if the file is absent, because a failed call may have deleted it. */
  boolean deleteFile(String path) {
    AtomicBoolean absent = new AtomicBoolean();
    return recordAction(
            FileOperation.DELETE,
            path,
            call -> {
              try {
                access.delete(path);
              } catch (PathNotFoundException e) {
                absent.set(true);
                throw e;
              }
            })
        || absent.get();
  }

  void readStatus(String path) {
    recordAction(
        FileOperation.GET_STATUS,
        path,
        call -> {
          FileAccess.Length length = access.getLength(path);
          recorder.recordFileEvent(
              path, new LengthObserved(call.callId(), length.byteCount(), length.fileOpen()));
        });
  }

  boolean readFile(String path) {
    return readTail(path, Long.MAX_VALUE, Duration.ZERO);
  }

  /** Reads the last {@code tailBytes}, and then new bytes for up to {@code followDuration}. */
  boolean readTail(String path, long tailBytes, Duration followDuration) {
    return recordAction(
        followDuration.isZero() ? FileOperation.READ : FileOperation.FOLLOW,
        path,
        call -> {
          try (FileAccess.Input input = access.open(path)) {
            FileAccess.Length length = input.getLength();
            recorder.recordFileEvent(
                path, new LengthObserved(call.callId(), length.byteCount(), length.fileOpen()));
            long startOffset = Math.max(0, length.byteCount() - tailBytes);
            input.seek(startOffset);
            readData(call, input, startOffset, System.nanoTime() + followDuration.toNanos());
          }
        });
  }

  boolean recordAction(FileOperation operation, String path, CallAction action) {
    CallBody<FileCall> body =
        call -> {
          action.execute(call);
          return call;
        };
    return recordCall(operation, path, body) != null;
  }

  private <T> @Nullable T recordCall(FileOperation operation, String path, CallBody<T> body) {
    FileCall call = new FileCall(recorder.issueCallId(), operation, path);
    recorder.recordFileEvent(path, call);
    try {
      T result = body.execute(call);
      recorder.recordFileEvent(path, new FileReturn(call.callId(), null));
      return result;
    } catch (IOException e) {
      recorder.recordFileEvent(path, new FileReturn(call.callId(), Failure.from(e)));
      return null;
    }
  }

  /** Records the bytes that precede an error too. */
  private void readData(
      FileCall call, FileAccess.Input input, long startOffset, long followDeadline)
      throws IOException {
    byte[] buffer = new byte[READ_BUFFER_BYTES];
    CRC32C checksum = new CRC32C();
    long endOffset = startOffset;
    boolean endOfFile = false;
    try {
      while (!endOfFile) {
        int byteCount = input.read(buffer);
        if (byteCount >= 0) {
          checksum.update(buffer, 0, byteCount);
          endOffset += byteCount;
        } else {
          long remainingNanos = followDeadline - System.nanoTime();
          endOfFile = remainingNanos <= 0 || !input.awaitData(Duration.ofNanos(remainingNanos));
        }
      }
    } finally {
      recorder.recordFileEvent(
          call.path(),
          new DataObserved(call.callId(), startOffset, endOffset, checksum.getValue(), endOfFile));
    }
  }
}
