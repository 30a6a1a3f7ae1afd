package io.chainfs.bench.chaos.history;

import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Records the writes and flushes of one writer without a lock or an allocation. Thread-safe. */
public final class WriterCounters {
  private final FileCall openCall;
  private final AtomicLong flushedLength;
  private final AtomicLong flushCount = new AtomicLong();
  private volatile long writtenLength;

  /** Guarded by the recorder. */
  private WriterProgress lastProgress;

  WriterCounters(FileCall openCall, long startOffset) {
    this.openCall = openCall;
    flushedLength = new AtomicLong(startOffset);
    writtenLength = startOffset;
    lastProgress = new WriterProgress(openCall.callId(), startOffset, startOffset, 0);
  }

  /** Must precede the write that extends the file to {@code fileLength}. */
  public void recordWriteCall(long fileLength) {
    writtenLength = fileLength;
  }

  public void recordFlushReturn(long fileLength) {
    flushedLength.accumulateAndGet(fileLength, Math::max);
    flushCount.incrementAndGet();
  }

  public FileCall getOpenCall() {
    return openCall;
  }

  /** Returns null if nothing has changed since the previous call. */
  @Nullable WriterProgress pollProgress() {
    // This order of reads keeps flushedLength at or below writtenLength.
    long count = flushCount.getAndSet(0);
    long flushed = flushedLength.get();
    long written = writtenLength;
    if (count == 0
        && flushed == lastProgress.flushedLength()
        && written == lastProgress.writtenLength()) {
      return null;
    }
    lastProgress = new WriterProgress(openCall.callId(), written, flushed, count);
    return lastProgress;
  }
}
