package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.chaos.history.Event.Failure;
import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.WriterClosing;
import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.bench.chaos.history.WriterContent;
import io.chainfs.bench.chaos.history.WriterCounters;
import io.chainfs.bench.support.Content;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An output stream of generated content that records its calls. It keeps its first error, which
 * {@link #closeFile} or {@link #abandonFile} records. One thread at a time may use it.
 */
final class RecordingWriter {
  private final Recorder recorder;
  private final FileAccess.Output output;
  private final WriterCounters counters;
  private final Content content;
  private final AtomicInteger pendingFlushCount = new AtomicInteger();
  private final AtomicReference<@Nullable Failure> failure = new AtomicReference<>();
  private long length;
  private long offeredLength;

  RecordingWriter(Recorder recorder, FileCall openCall, FileAccess.Output output) {
    this.recorder = recorder;
    this.output = output;
    length = output.getStartOffset();
    counters = recorder.recordWriterOpened(openCall, length);
    content = WriterContent.create(openCall.path(), openCall.callId());
  }

  String getPath() {
    return counters.getOpenCall().path();
  }

  long getLength() {
    return length;
  }

  int getPendingFlushCount() {
    return pendingFlushCount.get();
  }

  boolean hasFailed() {
    return failure.get() != null;
  }

  /** Blocks while the window is full. Overwrites {@code buffer}. */
  void writeBytes(byte[] buffer, int byteCount) {
    try {
      output.write(prepareWrite(buffer, byteCount));
      length += byteCount;
    } catch (IOException e) {
      recordFailure(e);
    }
  }

  /** Writes as many of the bytes as the window accepts. Overwrites {@code buffer}. */
  void tryWriteBytes(byte[] buffer, int byteCount) {
    try {
      length += output.tryWrite(prepareWrite(buffer, byteCount));
    } catch (IOException e) {
      recordFailure(e);
    }
  }

  /** The result completes normally once the outcome is recorded. */
  CompletableFuture<?> flushAsync() {
    return recordFlush(output.flushAsync());
  }

  /** Returns whether the file was closed. */
  boolean closeFile() {
    recorder.recordFileEvent(getPath(), new WriterClosing(counters.getOpenCall().callId()));
    if (!output.closeChecksLease()) {
      writeBytes(new byte[1], 1);
    }
    recordFlush(output.closeAsync()).join();
    recorder.recordWriterEnded(counters, failure.get());
    return !hasFailed();
  }

  /** Stops as a crashed writer would. */
  void abandonFile() {
    Failure earlierFailure = failure.get();
    output.abandon();
    recorder.recordWriterEnded(counters, earlierFailure);
  }

  private ByteBuffer prepareWrite(byte[] buffer, int byteCount) {
    content.fillBuffer(length, buffer, byteCount);
    offeredLength = Math.max(offeredLength, length + byteCount);
    counters.recordWriteCall(offeredLength);
    return ByteBuffer.wrap(buffer, 0, byteCount);
  }

  private CompletableFuture<?> recordFlush(CompletableFuture<Long> flush) {
    long requestedLength = length;
    pendingFlushCount.incrementAndGet();
    return flush.handle(
        (durableLength, error) -> {
          if (error == null) {
            // A flush promises both the bytes that preceded it and the length that it returns.
            counters.recordFlushReturn(Math.max(requestedLength, durableLength));
          } else {
            recordFailure(error);
          }
          return pendingFlushCount.decrementAndGet();
        });
  }

  private void recordFailure(Throwable error) {
    failure.compareAndSet(null, Failure.from(error));
  }
}
