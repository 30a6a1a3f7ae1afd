package io.chainfs.client.internal.read;

import static java.util.Objects.requireNonNull;

import io.chainfs.client.internal.CallTimeout;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive ranges of a file with parallel read-ahead. The window starts at the requested
 * size, grows while the access is sequential and shrinks after a seek. Confined to the event loop.
 */
public final class ReadCursor {
  private static final int MIN_WINDOW_BYTES = 64 << 10;
  private static final int MAX_RANGE_BYTES = 1 << 20;

  /** Without a share of the budget, a cursor reads this much, or what its caller requests. */
  static final int MIN_RANGE_BYTES = 32 << 10;

  /** Bounds the calls in flight for a file that consists of many short appends. */
  private static final int MAX_RANGE_COUNT = 256;

  /** Completed ranges are delivered together up to this size, which saves thread handoffs. */
  private static final int MAX_DELIVERY_BYTES = 4 << 20;

  /** An idle cursor returns its share of the read-ahead budget after one to two of these. */
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(10);

  private record Range(long endOffset, int permitCount, CompletableFuture<ByteBuf> data) {
    boolean isAvailable() {
      return data.isDone() && !data.isCompletedExceptionally();
    }
  }

  private final ReadContext context;
  private final BlockMap blocks;
  private final Follower follower;
  private final ReadAheadBudget budget;
  private final long endOffset;

  /** Contiguous from {@link #position}. */
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  private @Nullable CompletableFuture<ByteBuf> pendingRead;
  private long position;
  private long sequentialStartOffset;
  private long requestedEndOffset;
  private int truncationCount;

  /** The permits of the last delivery, which the caller is assumed to hold until its next read. */
  private int deliveredPermitCount;

  private boolean locating;
  private ReadAheadBudget.@Nullable Account account;
  private EventLoop.@Nullable Timer idleTimer;
  private BooleanSupplier deliveryReleaser = () -> true;

  ReadCursor(ReadContext context, BlockMap blocks, Follower follower, long endOffset) {
    this.follower = follower;
    this.context = context.withCallTimeout(new CallTimeout(Duration.ZERO));
    this.blocks = blocks;
    this.endOffset = endOffset;
    budget = context.readAheadBudget();
  }

  /**
   * Sets the callback with which an idle cursor frees its last delivery. It returns false while the
   * buffer is in use. Call this before the first read.
   */
  public void setDeliveryReleaser(BooleanSupplier releaser) {
    deliveryReleaser = releaser;
  }

  /** Returns the timeout for the next read, which its progress extends. Thread-safe. */
  public CallTimeout startCallTimeout() {
    context.startStep(Duration.ZERO);
    return context.callTimeout();
  }

  /**
   * Completes with verified bytes from {@code offset}, which the caller releases. The buffer is
   * empty only at EOF or at the cursor's end. Cancels a previous read that is still pending.
   *
   * @param expectedBytes how many bytes the caller needs; the result may be shorter or longer
   */
  public CompletableFuture<ByteBuf> read(long offset, int expectedBytes) {
    if (offset != position || pendingRead != null) {
      reset();
      position = offset;
      sequentialStartOffset = offset;
    }
    releaseDeliveredPermits();
    requestedEndOffset = offset + expectedBytes;
    CompletableFuture<ByteBuf> read = new CompletableFuture<>();
    pendingRead = read;
    advance();
    return read;
  }

  /** Releases all buffers and fails a pending read. The cursor remains usable. */
  public void reset() {
    releaseResources();
    if (pendingRead != null) {
      failPendingRead(new ChainFsException(ErrorCode.INVALID_ARGUMENT, "the read was canceled"));
    }
  }

  private long getReadableEndOffset() {
    return Math.min(endOffset, blocks.getDeliverableLength());
  }

  private void advance() {
    if (pendingRead == null) {
      return;
    }
    ChainFsException failure = blocks.getFailure();
    if (failure != null) {
      failPendingRead(failure);
      return;
    }
    requestRanges();
    Range first = ranges.peekFirst();
    if (position >= getReadableEndOffset() && position < Math.min(endOffset, blocks.getLength())) {
      awaitReplication(pendingRead);
    } else if (position >= getReadableEndOffset() || (first != null && first.isAvailable())) {
      deliverRanges();
    } else if (first != null && first.data().isDone()) {
      first.data().whenComplete((data, error) -> failPendingRead(error));
    }
  }

  /** The next bytes may be flushed, which rules out EOF, or may be discarded by a recovery. */
  private void awaitReplication(CompletableFuture<ByteBuf> read) {
    long offset = position;
    context.startStep(Duration.ZERO);
    follower
        .awaitGrowth(offset, context.readTimeout())
        .whenComplete(
            (length, error) -> {
              if (read.isDone()) {
                return;
              }
              if (error != null) {
                failPendingRead(error);
              } else if (length > offset || blocks.getLength() <= offset) {
                advance();
              } else {
                failPendingRead(
                    new ChainFsException(
                        ErrorCode.BLOCK_UNAVAILABLE,
                        "the bytes of %s from offset=%d were not confirmed on three machines within %d ms; recover the lease if the writer has ended"
                            .formatted(
                                blocks.getFile().getPath(),
                                offset,
                                context.readTimeout().toMillis())));
              }
            });
  }

  private void requestRanges() {
    if (truncationCount != blocks.getTruncationCount()
        || (!ranges.isEmpty() && ranges.getLast().endOffset() > getReadableEndOffset())) {
      truncationCount = blocks.getTruncationCount();
      discardRanges();
    }
    long windowBytes = computeWindowBytes();
    long offset = ranges.isEmpty() ? position : ranges.getLast().endOffset();
    while (ranges.size() < MAX_RANGE_COUNT
        && offset - position < windowBytes
        && offset < getReadableEndOffset()) {
      LocatedBlock block = blocks.findBlock(offset);
      if (block == null) {
        locateBlock(offset);
        return;
      }
      long rangeEndOffset =
          Math.min(
              alignOffset(block, offset + computeRangeBytes(offset, windowBytes)),
              Math.min(getReadableEndOffset(), blocks.getEndOffset(block)));
      // The caller copies the bytes that it waits for at once, so they need no permits.
      long exemptEndOffset =
          ranges.isEmpty() && pendingRead != null
              ? Math.max(requestedEndOffset, alignOffset(block, offset + MIN_RANGE_BYTES))
              : offset;
      int permitCount = rangeEndOffset <= exemptEndOffset ? 0 : (int) (rangeEndOffset - offset);
      if (permitCount > 0 && !acquirePermits(permitCount)) {
        if (exemptEndOffset == offset) {
          return;
        }
        rangeEndOffset = exemptEndOffset;
        permitCount = 0;
      }
      CompletableFuture<ByteBuf> data =
          new RangeRead(context, blocks, block, offset, (int) (rangeEndOffset - offset)).start();
      offset = rangeEndOffset;
      ranges.addLast(new Range(offset, permitCount, data));
      data.whenComplete(
          (buffer, error) -> {
            if (!data.isCancelled()) {
              advance();
            }
          });
    }
  }

  /** A share of the budget holds the last delivery and at least one range in flight. */
  private long computeRangeBytes(long offset, long windowBytes) {
    long speculativeBytes =
        Math.max(MIN_RANGE_BYTES, Integer.highestOneBit(budget.getShareBytes() / 2));
    return Math.min(
        Math.max(requestedEndOffset - offset, speculativeBytes),
        Math.min(windowBytes, MAX_RANGE_BYTES));
  }

  /** Rounds up to a chunk boundary, so that no chunk is transferred twice. */
  private static long alignOffset(LocatedBlock block, long offset) {
    return offset + Math.floorMod(block.getFileOffset() - offset, Checksums.CHUNK_BYTES);
  }

  private long computeWindowBytes() {
    long sequentialBytes = position - sequentialStartOffset;
    long requiredBytes = Math.max(requestedEndOffset - position, MIN_WINDOW_BYTES);
    // A reader of one split discards its last window, so the second half needs a longer run.
    long speculativeBytes =
        Math.min(
            2 * sequentialBytes, Math.max(context.maxReadAheadBytes() / 2, sequentialBytes / 4));
    return Math.min(Math.max(requiredBytes, speculativeBytes), context.maxReadAheadBytes());
  }

  private void locateBlock(long offset) {
    if (!locating) {
      locating = true;
      context.startStep(Duration.ZERO);
      blocks
          .locateBlock(offset, null)
          .whenComplete((located, error) -> context.loop().execute(() -> handleLocated(error)));
    }
  }

  private void handleLocated(@Nullable Throwable error) {
    locating = false;
    if (error == null) {
      advance();
    } else if (ranges.isEmpty()) {
      failPendingRead(error);
    }
  }

  private void deliverRanges() {
    CompletableFuture<ByteBuf> read = requireNonNull(pendingRead);
    pendingRead = null;
    long startOffset = position;
    List<ByteBuf> buffers = new ArrayList<>();
    while (!ranges.isEmpty()
        && ranges.getFirst().isAvailable()
        && position - startOffset < MAX_DELIVERY_BYTES) {
      Range range = ranges.removeFirst();
      ByteBuf buffer = range.data().join();
      buffers.add(buffer);
      deliveredPermitCount += range.permitCount();
      position += buffer.readableBytes();
      blocks.markConsumed(position);
      if (position < range.endOffset()) {
        discardRanges();
      }
    }
    if (position >= getReadableEndOffset() && position <= requestedEndOffset) {
      releaseResources();
    } else if (startOffset > sequentialStartOffset) {
      // One read after a seek is no evidence of sequential access.
      requestRanges();
    }
    ByteBuf data =
        buffers.size() == 1
            ? buffers.get(0)
            : Unpooled.wrappedBuffer(buffers.toArray(ByteBuf[]::new));
    if (!read.complete(data)) {
      data.release();
    }
  }

  private void failPendingRead(Throwable error) {
    CompletableFuture<ByteBuf> read = pendingRead;
    if (read != null) {
      pendingRead = null;
      releaseResources();
      read.completeExceptionally(error);
    }
  }

  private boolean acquirePermits(int permitCount) {
    if (account == null) {
      account = budget.openAccount();
      scheduleIdleCheck();
    }
    return account.tryAcquire(permitCount);
  }

  private void releasePermits(int permitCount) {
    if (permitCount > 0) {
      requireNonNull(account).release(permitCount);
    }
  }

  private void scheduleIdleCheck() {
    long previousPosition = position;
    idleTimer =
        context
            .loop()
            .schedule(
                IDLE_CHECK_INTERVAL,
                () -> {
                  if (position == previousPosition
                      && pendingRead == null
                      && deliveryReleaser.getAsBoolean()) {
                    releaseResources();
                  } else {
                    scheduleIdleCheck();
                  }
                });
  }

  private void releaseResources() {
    discardRanges();
    releaseDeliveredPermits();
    if (account != null) {
      account.close();
      account = null;
      requireNonNull(idleTimer).cancel();
    }
  }

  private void discardRanges() {
    sequentialStartOffset = position;
    for (Range range; (range = ranges.pollFirst()) != null; ) {
      releasePermits(range.permitCount());
      range.data().cancel(false);
      range.data().thenAccept(ByteBuf::release);
    }
  }

  private void releaseDeliveredPermits() {
    releasePermits(deliveredPermitCount);
    deliveredPermitCount = 0;
  }
}
