package io.chainfs.client.internal.write;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.WriterStatistics;
import io.chainfs.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The application's side of an open file. All methods are thread-safe and none blocks. They record
 * what is requested and wake the event loop, where {@link BlockSequence} does the work. Futures
 * complete on that loop.
 */
public final class FileWriter {
  private static final class PendingFlush extends CompletableFuture<Long> {
    final long length;
    final long startNanos;

    PendingFlush(long length, long startNanos) {
      this.startNanos = startNanos;
      this.length = length;
    }
  }

  private final EventLoop loop;
  private final WriteBuffer buffer;
  private final BlockSequence blocks;
  private final FlushMeter meter;
  private final Runnable submitTask = this::submitDemand;
  private final CompletableFuture<Long> closeResult = new CompletableFuture<>();

  // The buffer's monitor guards the remaining fields.
  private final RateClassifier classifier;
  private final ArrayDeque<PendingFlush> pendingFlushes = new ArrayDeque<>();
  private @Nullable CompletableFuture<Void> writableSignal;
  private @Nullable ChainFsException failure;
  private long length;

  private long sendLength;
  private long syncLength;
  private long durableLength;
  private boolean closing;
  private boolean submitScheduled;

  FileWriter(WriteContext context, OpenWriterResponse file) {
    loop = context.loop();
    length = file.getFile().getSealedLength();
    classifier = new RateClassifier(loop);
    meter = new FlushMeter(context.statistics(), loop.nanoTime());
    sendLength = length;
    syncLength = length;
    durableLength = length;
    buffer =
        new WriteBuffer(
            context.allocator(), context.budget(), context.options().windowBytes(), length);
    blocks = new BlockSequence(context, file, buffer, this::onDurableLengthGrown);
    blocks.getResult().whenComplete((finalLength, error) -> onFinished(error));
  }

  /** Copies as many bytes as the window accepts, possibly none, and returns their count. */
  public int write(ByteBuffer source) throws ChainFsException {
    int byteCount;
    synchronized (buffer) {
      if (failure != null) {
        throw new ChainFsException(failure.getCode(), failure.toResponse().getMessage(), failure);
      }
      if (closing) {
        throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, "the output stream is closed");
      }
      try {
        byteCount = buffer.append(source);
      } finally {
        // An allocation may fail after some of the bytes were copied.
        length = buffer.getLength();
      }
      classifier.recordWrite(byteCount, length - durableLength + source.remaining());
      if (source.hasRemaining()) {
        // Only acks free the buffer.
        requestSync();
      } else if (length - sendLength > WriteBuffer.MAX_SEGMENT_BYTES) {
        sendLength = buffer.findSegment(length - 1).getFileOffset();
      } else {
        return byteCount;
      }
    }
    scheduleSubmit();
    return byteCount;
  }

  /** Completes when {@link #write} may accept bytes again or would throw. */
  public CompletableFuture<Void> whenWritable() {
    CompletableFuture<Void> signal;
    synchronized (buffer) {
      if (failure != null || closing || buffer.isWritable()) {
        return CompletableFuture.completedFuture(null);
      }
      if (writableSignal == null) {
        writableSignal = new CompletableFuture<>();
      }
      signal = writableSignal.copy();
      requestSync();
    }
    scheduleSubmit();
    return signal;
  }

  /** Completes with the durable length once all bytes written so far are synced on three nodes. */
  public CompletableFuture<Long> flush() {
    PendingFlush flush;
    synchronized (buffer) {
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
      if (length == durableLength) {
        return CompletableFuture.completedFuture(length);
      }
      classifier.recordFlush(length - durableLength);
      flush = new PendingFlush(length, loop.nanoTime());
      pendingFlushes.addLast(flush);
      requestSync();
    }
    scheduleSubmit();
    return flush;
  }

  /** Flushes, seals the last block and releases the lease. Completes with the file's length. */
  public CompletableFuture<Long> close() {
    synchronized (buffer) {
      closing = true;
      requestSync();
    }
    scheduleSubmit();
    return whenClosed();
  }

  /** Returns the result of {@link #close} without requesting it. */
  public CompletableFuture<Long> whenClosed() {
    return closeResult.copy();
  }

  /** Stops writing and renewing the lease. The file stays open until its lease is recovered. */
  public void abort() {
    ChainFsException cause =
        new ChainFsException(ErrorCode.LEASE_LOST, "the output stream was aborted");
    synchronized (buffer) {
      if (failure == null && !closeResult.isDone()) {
        failure = cause;
      }
    }
    loop.execute(() -> blocks.fail(cause));
  }

  /** Returns the file's length, including bytes that are not flushed. */
  public long getLength() {
    synchronized (buffer) {
      return length;
    }
  }

  BlockSequence getBlocks() {
    return blocks;
  }

  WriterStatistics collectFlushStatistics() {
    synchronized (buffer) {
      PendingFlush oldest = pendingFlushes.peekFirst();
      long nowNanos = loop.nanoTime();
      return meter
          .collectStatistics(nowNanos, oldest == null ? 0 : nowNanos - oldest.startNanos)
          .setFileId(blocks.getHandle().getFileId())
          .build();
    }
  }

  private void requestSync() {
    sendLength = length;
    syncLength = length;
  }

  private void scheduleSubmit() {
    synchronized (buffer) {
      if (submitScheduled) {
        return;
      }
      submitScheduled = true;
    }
    loop.execute(submitTask);
  }

  private void submitDemand() {
    WriteDemand demand = blocks.getDemand();
    synchronized (buffer) {
      submitScheduled = false;
      if (failure != null) {
        return;
      }
      demand.sendLength = sendLength;
      demand.syncLength = syncLength;
      demand.bulk = classifier.isBulk();
      demand.flushed = classifier.wasFlushed();
      demand.closing = closing;
    }
    blocks.advance();
  }

  private void onDurableLengthGrown(long newLength) {
    CompletableFuture<Void> signal;
    synchronized (buffer) {
      durableLength = newLength;
      buffer.discardBefore(newLength);
      signal = writableSignal;
      writableSignal = null;
    }
    // Futures run application callbacks, so they complete outside the monitor.
    for (PendingFlush flush; (flush = pollFlush(newLength)) != null; ) {
      meter.recordFlush(loop.nanoTime() - flush.startNanos);
      flush.complete(newLength);
    }
    if (signal != null) {
      signal.complete(null);
    }
  }

  private void onFinished(@Nullable Throwable error) {
    CompletableFuture<Void> signal;
    synchronized (buffer) {
      failure = error == null ? null : ChainFsException.from(error);
      buffer.release();
      signal = writableSignal;
    }
    if (signal != null) {
      signal.complete(null);
    }
    if (error == null) {
      closeResult.complete(getLength());
      return;
    }
    for (PendingFlush flush; (flush = pollFlush(Long.MAX_VALUE)) != null; ) {
      flush.completeExceptionally(error);
    }
    closeResult.completeExceptionally(error);
  }

  private @Nullable PendingFlush pollFlush(long maxLength) {
    synchronized (buffer) {
      PendingFlush flush = pendingFlushes.peekFirst();
      return flush != null && flush.length <= maxLength ? pendingFlushes.removeFirst() : null;
    }
  }
}
