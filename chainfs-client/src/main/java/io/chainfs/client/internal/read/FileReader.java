package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.internal.CallTimeout;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * An open file, identified by its file ID, so it survives a rename. Confined to the event loop,
 * unless a method says otherwise.
 */
public final class FileReader {
  private final ReadContext context;
  private final BlockMap blocks;
  private final Follower follower;

  FileReader(ReadContext context, BlockMap blocks) {
    this(context, blocks, new Follower(context, blocks));
  }

  private FileReader(ReadContext context, BlockMap blocks, Follower follower) {
    this.context = context;
    this.blocks = blocks;
    this.follower = follower;
  }

  /** Returns a view whose operations extend {@code timeout} as they progress. Thread-safe. */
  public FileReader withCallTimeout(CallTimeout timeout) {
    return new FileReader(context.withCallTimeout(timeout), blocks, follower);
  }

  /** Returns the length at which reads report EOF. Thread-safe. */
  public long getLength() {
    return blocks.getLength();
  }

  /** Returns whether {@link #awaitGrowth} has been called. Thread-safe. */
  public boolean isFollowing() {
    return blocks.isFollowing();
  }

  /** Returns the part of the length that no recovery discards. Thread-safe. */
  public long getReplicatedLength() {
    return blocks.getReplicatedLength();
  }

  /** Returns the file's most recently fetched metadata. Thread-safe. */
  public FileInfo getFile() {
    return blocks.getFile();
  }

  /** Returns a request that opens this file again. Thread-safe. */
  public LocateBlocksRequest getHandle() {
    return blocks.getHandle();
  }

  /** Thread-safe. */
  public Duration getReadTimeout() {
    return context.readTimeout();
  }

  /** Returns a cursor that requests nothing at or above {@code endOffset}. Thread-safe. */
  public ReadCursor createCursor(long endOffset) {
    if (endOffset != Long.MAX_VALUE) {
      blocks.enlargeCache();
    }
    return new ReadCursor(context, blocks, follower, endOffset);
  }

  /** Completes with a prefix of a range below the length, which the caller releases. */
  public CompletableFuture<ByteBuf> readRange(long offset, int byteCount) {
    ReadCursor cursor = new ReadCursor(context, blocks, follower, offset + byteCount);
    return cursor.read(offset, byteCount).whenComplete((data, error) -> cursor.reset());
  }

  /**
   * Lets the polls of an idle file grow to {@code wait}, which saves calls but delays a failover.
   */
  public void setMaxPollWait(Duration wait) {
    follower.setMaxPollWait(wait);
  }

  /** Extends the length to every flush that returned before this call, and returns it. */
  public CompletableFuture<Long> refreshLength() {
    return blocks
        .refreshTail()
        .thenCompose(refreshed -> new LengthResolution(context, blocks).start())
        .thenApply(resolved -> getLength());
  }

  /** Locates the end of the file again, and completes with the known length. */
  public CompletableFuture<Long> refreshMetadata() {
    return blocks.refreshTail().thenApply(refreshed -> getLength());
  }

  /**
   * Completes with the replicated length once it exceeds {@code position}, a writer closes the
   * file, or the timeout elapses. On a closed file it waits for an append. From the first call on,
   * cursors deliver only replicated bytes.
   */
  public CompletableFuture<Long> awaitGrowth(long position, Duration timeout) {
    return follower.awaitGrowth(position, timeout);
  }

  /**
   * Returns the age of the oldest flush that may lie beyond the last {@code position} of {@link
   * #awaitGrowth}. Thread-safe.
   */
  public Duration getFollowerLag() {
    return follower.getLag();
  }

  /**
   * Converts the blocks that overlap a range. An open block has the length that this reader knows.
   */
  public <T> CompletableFuture<List<T>> listBlocks(
      long startOffset, long endOffset, Function<LocatedBlock, T> converter) {
    return listBlocks(startOffset, endOffset, Integer.MAX_VALUE, converter);
  }

  public <T> CompletableFuture<List<T>> listBlocks(
      long startOffset, long endOffset, int maxCount, Function<LocatedBlock, T> converter) {
    return collectBlocks(startOffset, endOffset, maxCount, converter, new ArrayList<>());
  }

  /**
   * Converts the length and CRC32C of the first {@code maxLength} bytes, or of all if there are
   * fewer.
   */
  public <T> CompletableFuture<T> computeChecksum(
      long maxLength, BiFunction<Long, Integer, T> converter) {
    return new ChecksumReader(context, blocks, maxLength)
        .start(0)
        .thenApply(checksum -> converter.apply(checksum.length(), checksum.crc32c()));
  }

  /** Converts the CRC32C and the CRC32 of a range below the length. */
  public <T> CompletableFuture<T> computeRangeChecksums(
      long startOffset, long endOffset, BiFunction<Integer, Integer, T> converter) {
    return new ChecksumReader(context, blocks, endOffset)
        .start(startOffset)
        .thenCompose(
            checksum ->
                checksum.crc32().isPresent()
                    ? completedFuture(
                        converter.apply(checksum.crc32c(), checksum.crc32().getAsInt()))
                    : failedFuture(
                        new ChainFsException(
                            ErrorCode.UNSUPPORTED_VERSION,
                            "checksums of a range need storage nodes of release 0.5.0")));
  }

  /** Ends retries and following. The owner of each cursor resets it. */
  public void close() {
    ChainFsException cause =
        new ChainFsException(ErrorCode.INVALID_ARGUMENT, "the input stream is closed");
    blocks.invalidate(cause);
    follower.failWaiters(cause);
  }

  private <T> CompletableFuture<List<T>> collectBlocks(
      long startOffset,
      long endOffset,
      int maxCount,
      Function<LocatedBlock, T> converter,
      List<T> collected) {
    long offset = startOffset;
    while (offset < Math.min(endOffset, getLength()) && collected.size() < maxCount) {
      LocatedBlock block = blocks.findBlock(offset);
      if (block == null) {
        long missingOffset = offset;
        context.startStep(Duration.ZERO);
        return blocks
            .locateBlock(missingOffset, null)
            .thenCompose(
                located -> collectBlocks(missingOffset, endOffset, maxCount, converter, collected));
      }
      offset = blocks.getEndOffset(block);
      collected.add(
          converter.apply(block.toBuilder().setLength(offset - block.getFileOffset()).build()));
    }
    return completedFuture(collected);
  }
}
