package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.chainfs.client.error.Errors;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.protocol.message.WriterStatistics;
import io.chainfs.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The application's side of an open file. All methods are thread-safe and only {@link
 * #flushAndWait} blocks. They record what is requested and wake the event loop, where {@link
 * BlockSequence} does the work. Futures complete on that loop.
 */
public final class FileWriter {
  /** Completes as a future, or else wakes its waiter. */
  private static final class PendingFlush extends CompletableFuture<Long> {
    final WakeupQueue.@Nullable Waiter waiter;
    long length;
    long startNanos;
    @Nullable ChainFsException failure;

    PendingFlush(WakeupQueue.@Nullable Waiter waiter) {
      this.waiter = waiter;
    }
  }

  /** The load of a stream that is or may become bulk, in units of a log's load. */
  static final int BULK_LOAD = 64;

  /** Lets the loop report a write timeout first, because it knows the cause. */
  private static final long TIMEOUT_MARGIN_SECONDS = 10;

  private final EventLoop loop;
  private final long maxStalledSeconds;
  private final long writerStartOffset;
  private final long initialCapacity;
  private final Function<WriterHandle, CompletableFuture<?>> leaseRenewer;
  private final WakeupQueue wakeups;
  private final AtomicInteger sessionLoad;
  private final WriteBuffer buffer;
  private final BlockSequence blocks;
  private final FlushMeter meter;
  private final AtomicBoolean submitScheduled = new AtomicBoolean();
  private final Runnable submitTask = this::submitDemand;
  private final CompletableFuture<Long> closeResult = new CompletableFuture<>();

  // Confined to the loop.
  private CompletableFuture<?> leaseRelease = CompletableFuture.completedFuture(null);
  private boolean countedAsWaiter;
  private int load = BULK_LOAD;

  /** Lets a blocking flush allocate nothing. */
  private final AtomicReference<@Nullable PendingFlush> spareFlush = new AtomicReference<>();

  // The buffer's monitor guards the remaining fields.
  private final RateClassifier classifier;
  private final ArrayDeque<PendingFlush> pendingFlushes = new ArrayDeque<>();

  /** Includes completed ones until their threads have woken. */
  private final Set<PendingFlush> blockingFlushes =
      Collections.newSetFromMap(new IdentityHashMap<>(1));

  private @Nullable CompletableFuture<Void> writableSignal;
  private @Nullable ChainFsException failure;
  private long length;

  private long sendLength;
  private long syncLength;
  private long durableLength;
  private boolean changingChain;
  private boolean closing;
  private long checkedProgressBytes;
  private long stalledSeconds;

  /** {@code sessionLoad} must already include {@link #BULK_LOAD} for this stream. */
  FileWriter(
      WriteContext context,
      OpenWriterResponse file,
      WakeupQueue wakeups,
      AtomicInteger sessionLoad,
      Function<WriterHandle, CompletableFuture<?>> leaseRenewer) {
    this.leaseRenewer = leaseRenewer;
    initialCapacity = file.getPipeline().getCapacity();
    this.wakeups = wakeups;
    this.sessionLoad = sessionLoad;
    loop = context.loop();
    maxStalledSeconds = context.options().writeTimeout().toSeconds() + TIMEOUT_MARGIN_SECONDS;
    length = file.getFile().getSealedLength();
    writerStartOffset = file.getWriterStartOffset();
    classifier = new RateClassifier(loop);
    meter = new FlushMeter(context.statistics(), loop.nanoTime());
    sendLength = length;
    syncLength = length;
    durableLength = length;
    buffer =
        new WriteBuffer(
            context.allocator(), context.budget(), context.options().windowBytes(), length);
    blocks = new BlockSequence(context, file, buffer, this::onDurabilityChanged);
    blocks.getResult().whenComplete((finalLength, error) -> onFinished(error));
  }

  /**
   * Copies as many bytes as the window accepts, possibly none, and returns their count. Unlike the
   * other methods, it must not run in two threads at once.
   */
  public int write(ByteBuffer source) throws ChainFsException {
    requireOpen();
    int byteCount;
    try {
      byteCount = buffer.append(source);
    } catch (OutOfMemoryError e) {
      // An allocation may fail after some of the bytes were copied.
      updateLength();
      throw e;
    }
    synchronized (buffer) {
      updateLength();
      classifier.recordWrite(length - durableLength, source.remaining());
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
    PendingFlush flush = new PendingFlush(null);
    try {
      if (addFlush(flush)) {
        scheduleSubmit();
      } else {
        flush.complete(flush.length);
      }
    } catch (ChainFsException e) {
      failFlush(flush, e);
    }
    return flush;
  }

  /**
   * Like {@link #flush}, but blocks a thread for which {@link WakeupQueue#supportsThread} holds.
   */
  public void flushAndWait() throws ChainFsException, InterruptedException {
    PendingFlush flush = spareFlush.getAndSet(null);
    if (flush == null) {
      flush = new PendingFlush(new WakeupQueue.Waiter());
    }
    WakeupQueue.Waiter waiter = requireNonNull(flush.waiter);
    waiter.prepareWait();
    if (addFlush(flush)) {
      try {
        if (!loop.tryRunUntil(submitTask, waiter)) {
          scheduleSubmit();
        }
        wakeups.await(waiter);
      } finally {
        synchronized (buffer) {
          blockingFlushes.remove(flush);
        }
      }
    }
    if (flush.failure != null) {
      throw flush.failure;
    }
    spareFlush.set(flush);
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

  /** Tells followers at the close that a resume may follow. Thread-safe. */
  public void markSuspending() {
    blocks.markSuspending();
  }

  /** Makes the close end only the blocks, so that the lease can be replaced. Thread-safe. */
  public void markKeepingLease() {
    blocks.markKeepingLease();
  }

  /** Sets {@code CommitRequest.modification_time_millis} of the close. Thread-safe. */
  public void setModificationTimeMillis(long timeMillis) {
    blocks.setModificationTimeMillis(timeMillis);
  }

  /** Renews the lease, and fails the stream if it is lost. Must run on the event loop. */
  public CompletableFuture<?> renewLease() {
    return leaseRenewer.apply(getHandle());
  }

  /** Returns the error that has ended the stream, if any. */
  public @Nullable ChainFsException getFailure() {
    synchronized (buffer) {
      return failure;
    }
  }

  /** Returns the capacity of the block that came with the lease, or 0 if none could be added. */
  public long getInitialCapacity() {
    return initialCapacity;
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
    executeOnLoop(() -> blocks.fail(cause));
  }

  /**
   * Enforces the write timeout if an {@link Error} has lost its timer or a wake-up. Call it once
   * per second.
   */
  public void checkProgress() {
    synchronized (buffer) {
      boolean waiting =
          closing
              || failure != null
              || durableLength < syncLength
              || !pendingFlushes.isEmpty()
              || !blockingFlushes.isEmpty();
      long progressBytes = durableLength + blocks.getMaxStreamAckOffset();
      stalledSeconds = waiting && progressBytes == checkedProgressBytes ? stalledSeconds + 1 : 0;
      checkedProgressBytes = progressBytes;
      if (stalledSeconds <= maxStalledSeconds) {
        return;
      }
    }
    ChainFsException error =
        new ChainFsException(
            ErrorCode.INTERNAL,
            "the client's event loop has missed client.write.timeout, probably out of memory");
    failWithoutLoop(error);
    executeOnLoop(() -> blocks.fail(error));
  }

  /** Fails all pending and later calls on the caller's thread. */
  public void failWithoutLoop(ChainFsException error) {
    List<PendingFlush> flushes;
    CompletableFuture<Void> signal;
    synchronized (buffer) {
      if (closeResult.isDone()) {
        return;
      }
      failure = error;
      blockingFlushes.forEach(flush -> flush.failure = error);
      wakeBlockedThreads();
      flushes = pendingFlushes.stream().filter(flush -> flush.waiter == null).toList();
      signal = writableSignal;
    }
    flushes.forEach(flush -> failFlush(flush, error));
    if (signal != null) {
      signal.complete(null);
    }
    closeResult.completeExceptionally(error);
  }

  /** Returns the file's length, including bytes that are not flushed. */
  public long getLength() {
    synchronized (buffer) {
      return length;
    }
  }

  /** Keeps renewing the lease after {@link #close}, until {@code release} completes. */
  public void retainLease(CompletableFuture<?> release) {
    loop.execute(() -> leaseRelease = release.thenRunAsync(() -> {}, loop));
  }

  /** Completes when the lease needs no further renewal. */
  CompletableFuture<?> whenLeaseEnds() {
    return blocks.getResult().thenCompose(finalLength -> leaseRelease);
  }

  public long getWriterStartOffset() {
    return writerStartOffset;
  }

  public WriterHandle getHandle() {
    return blocks.getHandle();
  }

  public EventLoop getEventLoop() {
    return loop;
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

  private void requireOpen() throws ChainFsException {
    synchronized (buffer) {
      if (failure != null) {
        throw new ChainFsException(failure.getCode(), failure.toResponse().getMessage(), failure);
      }
      if (closing) {
        throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, "the output stream is closed");
      }
    }
  }

  /** Adds the appended bytes to the file, unless the stream has ended during their copy. */
  private void updateLength() throws ChainFsException {
    synchronized (buffer) {
      requireOpen();
      length = buffer.getLength();
    }
  }

  private void requestSync() {
    sendLength = length;
    syncLength = length;
  }

  /** Returns false if all bytes are durable already. */
  private boolean addFlush(PendingFlush flush) throws ChainFsException {
    flush.startNanos = loop.nanoTime();
    synchronized (buffer) {
      if (failure != null) {
        throw failure;
      }
      flush.length = length;
      if (length > durableLength) {
        classifier.recordFlush(length - durableLength);
      } else if (!changingChain) {
        return false;
      }
      pendingFlushes.addLast(flush);
      if (flush.waiter != null) {
        blockingFlushes.add(flush);
      }
      requestSync();
      return true;
    }
  }

  private void failFlush(PendingFlush flush, Throwable error) {
    if (flush.waiter == null) {
      flush.completeExceptionally(new CompletionException(Errors.createTypedException(error)));
    } else {
      flush.failure = ChainFsException.from(error);
      wakeups.wakeWaiter(flush.waiter);
    }
  }

  private void setWaiting(boolean waiting) {
    if (countedAsWaiter != waiting) {
      countedAsWaiter = waiting;
      loop.addWaiters(waiting ? 1 : -1);
    }
  }

  private void setLoad(int newLoad) {
    if (load != newLoad) {
      sessionLoad.addAndGet(newLoad - load);
      load = newLoad;
    }
  }

  private void scheduleSubmit() {
    if (!submitScheduled.getAndSet(true)) {
      try {
        executeOnLoop(submitTask);
      } catch (OutOfMemoryError e) {
        submitScheduled.set(false);
        throw e;
      }
    }
  }

  private void executeOnLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      failWithoutLoop(Errors.createTerminationError(e));
    }
  }

  private void submitDemand() {
    WriteDemand demand = blocks.getDemand();
    submitScheduled.set(false);
    synchronized (buffer) {
      if (failure != null || blocks.getResult().isDone()) {
        return;
      }
      demand.sendLength = sendLength;
      demand.syncLength = syncLength;
      demand.bulk = classifier.isBulk();
      demand.flushed = classifier.wasFlushed();
      demand.closing = closing;
      demand.flushPending = !pendingFlushes.isEmpty();
      setWaiting(closing || durableLength < sendLength);
    }
    setLoad(demand.flushed && !demand.bulk ? 1 : BULK_LOAD);
    blocks.advance();
  }

  private void onDurabilityChanged(long newLength, boolean nowChangingChain) {
    CompletableFuture<Void> signal;
    synchronized (buffer) {
      changingChain = nowChangingChain;
      classifier.recordAck(newLength - durableLength, length - durableLength);
      if (classifier.isBulk() != blocks.getDemand().bulk) {
        scheduleSubmit();
      }
      durableLength = newLength;
      buffer.discardBefore(newLength);
      setWaiting(closing || durableLength < sendLength);
      signal = writableSignal;
      writableSignal = null;
    }
    // Futures run application callbacks, so they complete outside the monitor.
    for (PendingFlush flush; !nowChangingChain && (flush = pollFlush(newLength)) != null; ) {
      meter.recordFlush(loop.nanoTime() - flush.startNanos);
      if (flush.waiter == null) {
        flush.complete(newLength);
      } else {
        wakeups.wakeWaiter(flush.waiter);
      }
    }
    if (signal != null) {
      signal.complete(null);
    }
  }

  private void onFinished(@Nullable Throwable error) {
    setWaiting(false);
    setLoad(0);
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
      wakeBlockedThreads();
      closeResult.complete(getLength());
      return;
    }
    for (PendingFlush flush; (flush = pollFlush(Long.MAX_VALUE)) != null; ) {
      failFlush(flush, error);
    }
    wakeBlockedThreads();
    closeResult.completeExceptionally(error);
  }

  /** Requires that the stream has ended, and that each flush has its outcome. */
  private void wakeBlockedThreads() {
    synchronized (buffer) {
      blockingFlushes.forEach(flush -> requireNonNull(flush.waiter).wakeThread());
    }
  }

  private @Nullable PendingFlush pollFlush(long maxLength) {
    synchronized (buffer) {
      PendingFlush flush = pendingFlushes.peekFirst();
      blocks.getDemand().flushPending = flush != null;
      return flush != null && flush.length <= maxLength ? pendingFlushes.removeFirst() : null;
    }
  }
}
