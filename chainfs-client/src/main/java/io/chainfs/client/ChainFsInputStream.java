package io.chainfs.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.client.internal.CallTimeout;
import io.chainfs.client.internal.read.BufferFill;
import io.chainfs.client.internal.read.FileReader;
import io.chainfs.client.internal.read.ReadCursor;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/**
 * Reads a file, verifies its checksums and fails over between replicas. Thread-safe: sequential
 * reads share one position, and positioned reads run concurrently.
 *
 * <p>Reads report EOF at {@link #getLength}. Use {@link #awaitData} to follow a growing file.
 */
public final class ChainFsInputStream extends InputStream {
  private static final Cleaner cleaner = Cleaner.create();
  private static final Duration MAX_ASYNC_POLL_WAIT = Duration.ofMillis(3200);

  /** The bytes from the stream's position. The cleaner releases them if the stream is leaked. */
  private static final class BufferHolder {
    final ReentrantLock lock = new ReentrantLock();
    volatile ByteBuf data = Unpooled.EMPTY_BUFFER;

    boolean tryRelease() {
      if (!lock.tryLock()) {
        return false;
      }
      try {
        release();
        return true;
      } finally {
        lock.unlock();
      }
    }

    void release() {
      data.release();
      data = Unpooled.EMPTY_BUFFER;
    }
  }

  private final EventLoop loop;
  private final FileReader reader;
  private final ReadCursor cursor;
  private final BufferHolder buffer = new BufferHolder();
  private final ReentrantLock positionLock = buffer.lock;
  private final Cleaner.Cleanable bufferCleanup;
  private final AtomicLong position = new AtomicLong();
  private volatile boolean closed;

  ChainFsInputStream(EventLoop loop, FileReader reader) {
    this.loop = loop;
    this.reader = reader;
    cursor = reader.createCursor(Long.MAX_VALUE);
    cursor.setDeliveryReleaser(buffer::tryRelease);
    bufferCleanup = cleaner.register(this, buffer::release);
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return read(ByteBuffer.wrap(target, offset, length));
  }

  /** Reads at least one byte if {@code target} has room. Returns their count, or -1 at EOF. */
  public int read(ByteBuffer target) throws IOException {
    lockPosition();
    try {
      checkOpen();
      int expectedBytes = target.remaining();
      if (expectedBytes == 0) {
        return 0;
      }
      long offset = position.get();
      if (!buffer.data.isReadable() && (offset < getLength() || isFileOpen())) {
        buffer.data =
            LoopCalls.call(
                loop,
                cursor.startCallTimeout(),
                () -> cursor.read(offset, expectedBytes),
                ByteBuf::release);
      }
      int byteCount = copyBytes(buffer.data, target);
      position.lazySet(offset + byteCount);
      if (!buffer.data.isReadable()) {
        buffer.release();
      }
      return byteCount == 0 ? -1 : byteCount;
    } finally {
      unlockPosition();
    }
  }

  public int read(long fileOffset, byte[] target, int offset, int length) throws IOException {
    return read(fileOffset, ByteBuffer.wrap(target, offset, length));
  }

  /**
   * Reads from {@code fileOffset} until {@code target} is full or the file ends, without changing
   * the position. Returns the byte count, or -1 if {@code fileOffset} is not below the length.
   */
  public int read(long fileOffset, ByteBuffer target) throws IOException {
    ReadCursor rangeCursor = createRangeCursor(fileOffset, target);
    int totalBytes = 0;
    try {
      while (target.hasRemaining()) {
        long offset = fileOffset + totalBytes;
        int expectedBytes = target.remaining();
        int byteCount =
            copyAndRelease(
                LoopCalls.call(
                    loop,
                    rangeCursor.startCallTimeout(),
                    () -> rangeCursor.read(offset, expectedBytes),
                    ByteBuf::release),
                target);
        if (byteCount == 0) {
          return totalBytes == 0 ? -1 : totalBytes;
        }
        totalBytes += byteCount;
      }
      return totalBytes;
    } finally {
      if (target.hasRemaining()) {
        loop.execute(rangeCursor::reset);
      }
    }
  }

  /**
   * Like {@link #read(long, ByteBuffer)}, but throws {@link EOFException} if the file ends first.
   */
  public void readFully(long fileOffset, ByteBuffer target) throws IOException {
    int byteCount = read(fileOffset, target);
    if (target.hasRemaining()) {
      throw createEofException(fileOffset + Math.max(0, byteCount) + target.remaining());
    }
  }

  /**
   * Like {@link #readFully}, without blocking. The future completes on a shared worker thread, and
   * {@code target} must not be used until then. Canceling or completing this future ends the read.
   */
  public CompletableFuture<Void> readFullyAsync(long fileOffset, ByteBuffer target)
      throws IOException {
    ReadCursor rangeCursor = createRangeCursor(fileOffset, target);
    BufferFill<Void> fill = new BufferFill<>();
    fill.whenComplete((filled, error) -> loop.execute(rangeCursor::reset));
    fillAsync(rangeCursor, fileOffset, fileOffset + target.remaining(), target, fill);
    return fill;
  }

  /** Sets the position. Throws {@link EOFException} unless it is between 0 and the length. */
  public void seek(long newPosition) throws IOException {
    lockPosition();
    try {
      checkOpen();
      if (newPosition < 0 || newPosition > getLength()) {
        throw createEofException(newPosition);
      }
      long distance = newPosition - position.getAndSet(newPosition);
      if (distance >= 0 && distance < buffer.data.readableBytes()) {
        buffer.data.skipBytes((int) distance);
      } else {
        buffer.release();
      }
    } finally {
      unlockPosition();
    }
  }

  @Override
  public long skip(long byteCount) throws IOException {
    lockPosition();
    try {
      long skippedBytes = Math.max(0, Math.min(byteCount, getLength() - getPosition()));
      seek(getPosition() + skippedBytes);
      return skippedBytes;
    } finally {
      unlockPosition();
    }
  }

  /** Returns the number of bytes between the position and the length. */
  @Override
  public int available() throws IOException {
    checkOpen();
    return (int) Math.max(0, Math.min(Integer.MAX_VALUE, getLength() - getPosition()));
  }

  public long getPosition() {
    return position.get();
  }

  /** Returns the known length, which covers every flush that preceded the opening of the stream. */
  public long getLength() {
    return reader.getLength();
  }

  /** Returns the ID of the file, which the stream keeps reading after a rename. */
  public long getFileId() {
    return reader.getFile().getFileId();
  }

  /** Returns a handle with which this user can open the file again, also after {@link #close}. */
  public FileHandle getHandle() {
    return new FileHandle(reader.getHandle());
  }

  /** Returns the path that the file had when this stream last read its metadata. */
  public String getPath() {
    return reader.getFile().getPath();
  }

  /** Returns the time at which the file was last closed or edited. A flush does not change it. */
  public Instant getModificationTime() {
    return Instant.ofEpochMilli(reader.getFile().getModificationTimeMillis());
  }

  /** Returns a number that changes whenever the file is truncated or the metadata is restored. */
  public long getTruncationCount() {
    return reader.getFile().getTruncationCount();
  }

  /** Returns the first {@code maxCount} blocks that have bytes in a range of this stream's file. */
  public List<BlockLocation> getBlockLocations(long offset, long length, int maxCount)
      throws IOException {
    checkOpen();
    if (offset < 0) {
      throw createEofException(offset);
    }
    long endOffset = offset + Math.min(length, Long.MAX_VALUE - offset);
    return callReader(
        view -> view.listBlocks(offset, endOffset, maxCount, AsyncClient::createBlockLocation));
  }

  /** Returns whether the file had a lease when this stream last read its metadata. */
  public boolean isFileOpen() {
    return reader.getFile().getOpen();
  }

  /** Like {@link #isFileOpen}, but also true while an interrupted writer may resume the file. */
  public boolean isWriterUnfinished() {
    FileInfo file = reader.getFile();
    return file.getOpen() || file.getSuspended();
  }

  /** Extends the length to every flush that returned before this call, and returns it. */
  public long refreshLength() throws IOException {
    return callReader(FileReader::refreshLength);
  }

  /**
   * Fails with {@code FILE_TRUNCATED} if the file was truncated before this call, and also if it
   * was deleted. Unlike {@link #refreshLength}, it needs no storage node. The future completes on a
   * shared event loop.
   */
  public CompletableFuture<?> checkNotTruncatedAsync() {
    CallTimeout timeout = new CallTimeout(reader.getReadTimeout());
    return LoopCalls.translateFailure(
        LoopCalls.submit(loop, timeout, () -> reader.withCallTimeout(timeout).refreshMetadata()));
  }

  /**
   * Waits for bytes at the position, across blocks, recoveries and appends. From the first call on,
   * the stream delivers only bytes that are on three machines, which no recovery discards. A read
   * of other bytes below {@link #getLength} waits for that.
   *
   * @return false if the timeout elapses or a writer closes the file first. A call on a file that
   *     is already closed waits for an append.
   * @throws IOException with {@code STALE_STAMP} if lease recovery has discarded unflushed bytes
   *     that this stream had read before the first call, or with {@code BLOCK_UNAVAILABLE} if no
   *     node of the open block has answered for {@code client.read.timeout}, over one or more
   *     calls. The stream remains usable after the latter.
   */
  public boolean awaitData(Duration timeout) throws IOException {
    long offset = getPosition();
    checkOpen();
    if (!reader.isFollowing()) {
      lockPosition();
      try {
        releaseBuffers();
      } finally {
        unlockPosition();
      }
    }
    return (reader.isFollowing() && offset < reader.getReplicatedLength())
        || LoopCalls.call(
                loop,
                LoopCalls.clampTimeout(timeout).plus(reader.getReadTimeout()),
                () -> reader.awaitGrowth(offset, LoopCalls.clampTimeout(timeout)))
            > offset;
  }

  /** Returns the known part of the length that is on three machines, which no recovery discards. */
  public long getReplicatedLength() {
    return reader.getReplicatedLength();
  }

  /**
   * Like {@link #awaitData} at {@code offset}, for a caller that has not read yet and watches many
   * files. Completes on a shared event loop with {@link #getReplicatedLength}. The polls of an idle
   * file slow down, so that a new block or a frozen node can delay the result by 3.2 s.
   */
  public CompletableFuture<Long> awaitDataAsync(long offset, Duration timeout) {
    Duration wait = LoopCalls.clampTimeout(timeout);
    return LoopCalls.translateFailure(
        LoopCalls.submit(
            loop,
            new CallTimeout(wait.plus(reader.getReadTimeout())),
            () -> {
              reader.setMaxPollWait(MAX_ASYNC_POLL_WAIT);
              return reader.awaitGrowth(offset, wait);
            }));
  }

  /**
   * Returns the age of the oldest flush that may lie beyond the last awaited offset. A silent node
   * may be frozen, so the age grows during each poll, also if the file is idle.
   */
  public Duration getFollowerLag() {
    return reader.getFollowerLag();
  }

  /** Has storage nodes read a range. No content is transferred. */
  public RangeChecksums getChecksums(long startOffset, long endOffset) throws IOException {
    checkOpen();
    if (startOffset < 0 || startOffset > endOffset || endOffset > getLength()) {
      throw createEofException(endOffset > getLength() ? endOffset : startOffset);
    }
    return callReader(
        view -> view.computeRangeChecksums(startOffset, endOffset, RangeChecksums::new));
  }

  /** Frees the read-ahead memory, unless a read is using it. The stream remains usable. */
  public void releaseBuffers() {
    if (!positionLock.tryLock()) {
      return;
    }
    try {
      buffer.release();
      loop.execute(cursor::reset);
    } finally {
      unlockPosition();
    }
  }

  /** Also fails the sequential reads and {@link #awaitData} calls of other threads. */
  @Override
  public void close() {
    LoopCalls.checkMayBlock(loop);
    closed = true;
    loop.execute(
        () -> {
          reader.close();
          cursor.reset();
        });
    positionLock.lock();
    try {
      bufferCleanup.clean();
    } finally {
      unlockPosition();
    }
  }

  FileInfo getFileInfo() {
    return reader.getFile();
  }

  private <T> T callReader(Function<FileReader, CompletableFuture<T>> operation)
      throws IOException {
    CallTimeout timeout = new CallTimeout(reader.getReadTimeout());
    return LoopCalls.call(
        loop, timeout, () -> operation.apply(reader.withCallTimeout(timeout)), result -> {});
  }

  private ReadCursor createRangeCursor(long fileOffset, ByteBuffer target) throws IOException {
    checkOpen();
    if (fileOffset < 0) {
      throw createEofException(fileOffset);
    }
    return reader.createCursor(
        fileOffset + Math.min(target.remaining(), Long.MAX_VALUE - fileOffset));
  }

  private void fillAsync(
      ReadCursor rangeCursor,
      long offset,
      long endOffset,
      ByteBuffer target,
      BufferFill<Void> fill) {
    if (offset == endOffset) {
      fill.complete(null);
      return;
    }
    LoopCalls.translateFailure(
            LoopCalls.submit(
                loop,
                rangeCursor.startCallTimeout(),
                () ->
                    fill.isDone()
                        ? completedFuture(Unpooled.EMPTY_BUFFER)
                        : rangeCursor.read(offset, (int) (endOffset - offset))))
        .thenAcceptAsync(
            data -> {
              try {
                long byteCount = Math.min(data.readableBytes(), endOffset - offset);
                if (byteCount == 0) {
                  fill.completeExceptionally(
                      new CompletionException(createEofException(endOffset)));
                } else if (fill.tryCopy(() -> copyBytes(data, target))) {
                  fillAsync(rangeCursor, offset + byteCount, endOffset, target, fill);
                }
              } finally {
                data.release();
              }
            },
            ClientRuntime.getInstance().getWorkerExecutor())
        .exceptionallyAsync(
            error -> {
              fill.completeExceptionally(error);
              return null;
            },
            ClientRuntime.getInstance().getWorkerExecutor());
  }

  private static int copyAndRelease(ByteBuf source, ByteBuffer target) {
    try {
      return copyBytes(source, target);
    } finally {
      source.release();
    }
  }

  private static int copyBytes(ByteBuf source, ByteBuffer target) {
    int byteCount = Math.min(source.readableBytes(), target.remaining());
    source.readBytes(target.slice(target.position(), byteCount));
    target.position(target.position() + byteCount);
    return byteCount;
  }

  private EOFException createEofException(long offset) {
    return new EOFException(
        "offset=%d is outside %s, which has length=%d"
            .formatted(offset, reader.getFile().getPath(), getLength()));
  }

  private void lockPosition() throws InterruptedIOException {
    LoopCalls.acquireLock(loop, positionLock);
  }

  @SuppressWarnings("ReachabilityFenceUsage") // Every caller is a finally block.
  private void unlockPosition() {
    positionLock.unlock();
    // The cleaner must not release the buffer during the stream's last call.
    Reference.reachabilityFence(this);
  }

  private void checkOpen() throws ChainFsException {
    if (closed) {
      throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, "the input stream is closed");
    }
  }
}
