package io.chainfs.cli.audit;

import io.chainfs.client.ChainFsOutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * An output stream whose calls are recorded. One thread writes, and any thread may record progress.
 *
 * <p>A successful flush implies all earlier ones. The history therefore gets only one per second,
 * the first of each stall, the last one before each other call on the file, and the last one of
 * all.
 */
final class RecordedWriter {
  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;

  private final Recorder recorder;
  private final String subject;
  private final Content content;
  private final int writerId;
  private final ChainFsOutputStream stream;
  private volatile long writtenLength;
  private volatile boolean failed;
  private long lastWriteNanos;
  private long lastSampleNanos;
  private long flushedLength;
  private @Nullable Call unrecordedFlush;

  RecordedWriter(
      Recorder recorder,
      String subject,
      Content content,
      int writerId,
      ChainFsOutputStream stream) {
    this.recorder = recorder;
    this.subject = subject;
    this.content = content;
    this.writerId = writerId;
    this.stream = stream;
    writtenLength = stream.getLength();
    recorder.openWriters.add(this);
  }

  long getWrittenLength() {
    return writtenLength;
  }

  boolean hasFailed() {
    return failed;
  }

  void writeBytes(int byteCount) {
    long offset = writtenLength;
    byte[] bytes = content.generateBytes(writerId, offset, byteCount);
    lastWriteNanos = recorder.getTimeNanos();
    writtenLength = offset + byteCount;
    Call call = recorder.runCall(Operation.WRITE, subject, writerId, unused -> stream.write(bytes));
    if (call.isSuccessful()) {
      recorder.writtenBytes.add(byteCount);
    } else {
      recordFailure(call);
    }
  }

  void flush() {
    recordFlush(
        recorder.runCall(
            Operation.FLUSH,
            subject,
            writerId,
            invocation -> {
              invocation.startNanos = lastWriteNanos;
              invocation.length = writtenLength;
              stream.flush();
            }));
  }

  CompletableFuture<Void> flushAsync() {
    Recorder.Invocation invocation = recorder.startCall(Operation.FLUSH, subject, writerId);
    invocation.startNanos = lastWriteNanos;
    invocation.length = writtenLength;
    return stream
        .flushAsync()
        .handle(
            (durableLength, error) -> {
              if (error == null) {
                invocation.length = Math.max(invocation.length, durableLength);
              }
              return invocation.finishCall(
                  error instanceof CompletionException ? error.getCause() : error);
            })
        .thenAccept(this::recordFlush);
  }

  /** Returns whether the file was closed. */
  boolean close() {
    Call call =
        recorder.runCall(
            Operation.CLOSE,
            subject,
            writerId,
            invocation -> {
              invocation.length = writtenLength;
              stream.close();
            });
    recorder.writeCall(call);
    recordEnd();
    return call.isSuccessful();
  }

  void abort() {
    stream.abort();
    recordEnd();
  }

  void recordEnd() {
    recorder.openWriters.remove(this);
    recordLastFlush();
    recordWrittenLength();
  }

  synchronized void recordLastFlush() {
    if (unrecordedFlush != null) {
      recorder.writeCall(unrecordedFlush);
      lastSampleNanos = unrecordedFlush.endNanos();
      unrecordedFlush = null;
    }
  }

  void recordWrittenLength() {
    long nowNanos = recorder.getTimeNanos();
    recorder.writeCall(
        new Call(
            Operation.WRITTEN, subject, writerId, nowNanos, nowNanos, Call.OK, writtenLength, ""));
  }

  private synchronized void recordFlush(Call flush) {
    if (!flush.isSuccessful()) {
      recordFailure(flush);
      return;
    }
    recorder.flushCount.increment();
    if (flush.length() > flushedLength) {
      flushedLength = flush.length();
      unrecordedFlush = flush;
      if (flush.endNanos() - lastSampleNanos >= SAMPLE_INTERVAL_NANOS
          || (flush.getDurationNanos() >= StallReport.THRESHOLD_NANOS
              && flush.startNanos() > lastSampleNanos)) {
        recordLastFlush();
      }
    }
  }

  private void recordFailure(Call call) {
    failed = true;
    recorder.writeCall(call);
  }
}
