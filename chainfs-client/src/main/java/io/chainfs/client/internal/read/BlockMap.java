package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one reader knows of its file: the length, a cache of sealed blocks, and all open blocks. At
 * most one metadata call is in flight, so an older response never replaces a newer one.
 */
final class BlockMap {
  /**
   * A page from the start of the open blocks still covers those with bytes after they are sealed. A
   * block whose successor has visible bytes is full, so it gets at most one continuation.
   */
  private static final int PAGE_BLOCK_COUNT = 4 * Limits.MAX_OPEN_BLOCKS_PER_FILE;

  private static final int MAX_CACHED_BLOCK_COUNT = 4096;

  /** One page, and the open blocks that a follower sees sealed while it reads that page. */
  private static final int SEQUENTIAL_CACHED_BLOCK_COUNT =
      PAGE_BLOCK_COUNT + Limits.MAX_OPEN_BLOCKS_PER_FILE;

  private final ReadContext context;
  private final boolean lengthOnly;

  /** The fields of a request that select the file and prove the access to it. */
  private volatile LocateBlocksRequest handle = LocateBlocksRequest.getDefaultInstance();

  private final NavigableMap<Long, LocatedBlock> sealedBlocksByOffset = new TreeMap<>();
  private List<LocatedBlock> openBlocks = List.of();
  private CompletableFuture<Void> pendingFetch = completedFuture(null);
  private volatile FileInfo file = FileInfo.getDefaultInstance();
  private volatile long length;
  private volatile long replicatedLength;
  private volatile boolean following;
  private volatile int maxCachedBlockCount = SEQUENTIAL_CACHED_BLOCK_COUNT;
  private boolean listedBlocksOnly;
  private long consumedLength;
  private int truncationCount;
  private long startedTailFetchCount;
  private long lastAppliedTailFetch;
  private @Nullable ChainFsException failure;

  private BlockMap(ReadContext context, boolean lengthOnly) {
    this.lengthOnly = lengthOnly;
    this.context = context;
  }

  static CompletableFuture<BlockMap> load(
      ReadContext context, LocateBlocksRequest.Builder request) {
    BlockMap blocks = new BlockMap(context, request.getLengthOnly());
    blocks.handle =
        LocateBlocksRequest.newBuilder()
            .setKnownPath(request.getFileId() == 0 ? request.getPath() : request.getKnownPath())
            .setReadTrash(request.getReadTrash())
            .build();
    return blocks
        .fetchPage(request)
        .thenCompose(
            page -> {
              blocks.applyTailPage(page);
              return areOpenBlocksMissing(page) ? blocks.fetchTail() : completedFuture(null);
            })
        .thenApply(loaded -> blocks);
  }

  /** Returns a map that ends with the listed open blocks, so it includes no later concat. */
  static BlockMap createFromListing(ReadContext context, LocateBlocksResponse listing) {
    BlockMap blocks = new BlockMap(context, /* lengthOnly= */ true);
    blocks.listedBlocksOnly = true;
    blocks.applyTailPage(listing);
    return blocks;
  }

  LocateBlocksRequest getHandle() {
    return handle.toBuilder().setFileId(file.getFileId()).build();
  }

  FileInfo getFile() {
    return file;
  }

  long getLength() {
    return length;
  }

  /** Returns the part of the length that is known to be on three machines. */
  long getReplicatedLength() {
    return replicatedLength;
  }

  /** Returns the offset below which cursors may deliver bytes. */
  long getDeliverableLength() {
    return following ? replicatedLength : length;
  }

  boolean isFollowing() {
    return following;
  }

  void startFollowing() {
    following = true;
  }

  /** Only positioned reads are likely to return to a block. */
  void enlargeCache() {
    maxCachedBlockCount = MAX_CACHED_BLOCK_COUNT;
  }

  /** Counts the recoveries that cut the known length. Each one invalidates the reads in flight. */
  int getTruncationCount() {
    return truncationCount;
  }

  /** Returns the error with which every further operation of the reader fails, if any. */
  @Nullable ChainFsException getFailure() {
    return failure;
  }

  void invalidate(ChainFsException cause) {
    failure = cause;
  }

  /** Records that the application depends on the bytes below {@code endOffset}. */
  void markConsumed(long endOffset) {
    consumedLength = Math.max(consumedLength, Math.min(endOffset, length));
  }

  /** Returns the cached sealed block that contains {@code offset}, or the open one that can. */
  @Nullable LocatedBlock findBlock(long offset) {
    if (offset < file.getSealedLength()) {
      Map.Entry<Long, LocatedBlock> entry = sealedBlocksByOffset.floorEntry(offset);
      return entry != null && offset < getEndOffset(entry.getValue()) ? entry.getValue() : null;
    }
    return openBlocks.stream()
        .filter(block -> offset < getCapacityEndOffset(block))
        .findFirst()
        .orElse(null);
  }

  /** Returns the file offset up to which {@code block} is known to be readable. */
  long getEndOffset(LocatedBlock block) {
    return block.getSealed()
        ? block.getFileOffset() + block.getLength()
        : Math.min(length, getCapacityEndOffset(block));
  }

  long getCapacityEndOffset(LocatedBlock block) {
    return block.getFileOffset() + block.getCapacity();
  }

  /** Applies a replica's length, unless metadata has meanwhile sealed or dropped the block. */
  void raiseLength(LocatedBlock block, long replicaLength) {
    if (isOpen(block)) {
      length = Math.max(length, block.getFileOffset() + replicaLength);
    }
  }

  /** Like {@link #raiseLength}. A recovery drops every block after an incomplete one. */
  void raiseReplicatedLength(LocatedBlock block, long replicaLength) {
    if (isOpen(block) && block.getFileOffset() <= replicatedLength) {
      raiseLength(block, replicaLength);
      replicatedLength = Math.max(replicatedLength, block.getFileOffset() + replicaLength);
    }
  }

  boolean isOpen(LocatedBlock block) {
    return openBlocks.stream().anyMatch(open -> open.getBlockId() == block.getBlockId());
  }

  /**
   * Fetches the block at {@code offset}, unless a newer entry than {@code staleBlock} is cached.
   */
  @SuppressWarnings("ReferenceEquality")
  CompletableFuture<Void> locateBlock(long offset, @Nullable LocatedBlock staleBlock) {
    return fetchUnless(
        () -> {
          LocatedBlock block = findBlock(offset);
          return block != null && block != staleBlock;
        },
        offset);
  }

  /** Updates the open blocks from a metadata read that starts after this call. */
  CompletableFuture<Void> refreshTail() {
    long earlierFetchCount = startedTailFetchCount;
    return fetchUnless(() -> isTailNewerThan(earlierFetchCount), Long.MAX_VALUE);
  }

  long getStartedTailFetchCount() {
    return startedTailFetchCount;
  }

  /** Returns whether {@link #getFile} comes from a fetch after the first {@code fetchCount}. */
  boolean isTailNewerThan(long fetchCount) {
    return lastAppliedTailFetch > fetchCount;
  }

  private CompletableFuture<Void> fetchUnless(BooleanSupplier satisfied, long offset) {
    if (failure != null) {
      return failedFuture(failure);
    }
    if (satisfied.getAsBoolean()) {
      return completedFuture(null);
    }
    if (!pendingFetch.isDone()) {
      return pendingFetch.thenCompose(fetched -> fetchUnless(satisfied, offset));
    }
    pendingFetch =
        offset < file.getSealedLength()
            ? fetchPage(offset).thenAccept(this::cacheSealedBlocks)
            : fetchTail();
    return pendingFetch;
  }

  private CompletableFuture<Void> fetchTail() {
    long fetchNumber = ++startedTailFetchCount;
    return fetchPage(file.getSealedLength())
        .thenApply(page -> listedBlocksOnly ? omitLaterBlocks(page) : page)
        .thenCompose(
            page -> {
              checkSurvivingLength(getSurvivingLength(page));
              if (failure != null) {
                return failedFuture(failure);
              }
              applyTailPage(page);
              if (areOpenBlocksMissing(page)) {
                return fetchTail();
              }
              lastAppliedTailFetch = fetchNumber;
              return completedFuture(null);
            });
  }

  /** Keeps the blocks that were open until now, and their continuations. */
  private LocateBlocksResponse omitLaterBlocks(LocateBlocksResponse page) {
    LocateBlocksResponse.Builder kept = LocateBlocksResponse.newBuilder();
    long sealedLength = file.getSealedLength();
    boolean continuation = false;
    for (LocatedBlock block : page.getBlocksList()) {
      if (!continuation && !isOpen(block)) {
        break;
      }
      kept.addBlocks(block);
      sealedLength += block.getSealed() ? block.getLength() : 0;
      continuation = block.getContinuationStamp() != 0;
    }
    return kept.setFile(page.getFile().toBuilder().setSealedLength(sealedLength)).build();
  }

  private CompletableFuture<LocateBlocksResponse> fetchPage(long offset) {
    return fetchPage(
            handle.toBuilder()
                .setFileId(file.getFileId())
                .setTruncationCount(file.getTruncationCount())
                .setOffset(offset))
        .exceptionallyCompose(
            error ->
                failedFuture(
                    ChainFsException.from(error).getCode() == ErrorCode.FILE_NOT_FOUND
                        ? new FileUnlinkedException(file)
                        : error));
  }

  private CompletableFuture<LocateBlocksResponse> fetchPage(LocateBlocksRequest.Builder request) {
    context.startStep(Duration.ZERO);
    return context
        .metadata()
        .call(
            NamespaceMethods.LOCATE_BLOCKS,
            request
                .setLimit(PAGE_BLOCK_COUNT)
                .setLengthOnly(lengthOnly)
                .setSupportsContinuations(true)
                .build(),
            context.readTimeout())
        .thenApply(this::renewHandle);
  }

  /** A leader of release 0.5.0 returns no signature. */
  private LocateBlocksResponse renewHandle(LocateBlocksResponse page) {
    if (!page.getHandleSignature().isEmpty()) {
      handle = handle.toBuilder().setHandleSignature(page.getHandleSignature()).build();
    }
    return page;
  }

  private static boolean areOpenBlocksMissing(LocateBlocksResponse page) {
    return page.getHasMore() && page.getFile().getOpen();
  }

  /** Returns the file offset at which {@code page} ends the blocks that were open until now. */
  private long getSurvivingLength(LocateBlocksResponse page) {
    for (LocatedBlock previous : openBlocks) {
      LocatedBlock current =
          page.getBlocksList().stream()
              .filter(block -> block.getBlockId() == previous.getBlockId())
              .findFirst()
              .orElse(null);
      if (current == null) {
        return previous.getFileOffset();
      }
      // A continuation is committed with every byte that was visible in the block before it.
      if (current.getSealed()
          && current.getLength() < previous.getCapacity()
          && current.getContinuationStamp() == 0) {
        return current.getFileOffset() + current.getLength();
      }
    }
    return Long.MAX_VALUE;
  }

  /** An append can put other bytes at the offsets of unflushed bytes that a recovery discarded. */
  private void checkSurvivingLength(long survivingLength) {
    if (survivingLength < consumedLength) {
      failure =
          new ChainFsException(
              ErrorCode.STALE_STAMP,
              "lease recovery sealed fileId=%d at length=%d, but this reader has reached offset=%d; the bytes in between were never flushed"
                  .formatted(file.getFileId(), survivingLength, consumedLength));
    } else if (survivingLength < length) {
      length = survivingLength;
      replicatedLength = Math.min(replicatedLength, survivingLength);
      truncationCount++;
    }
  }

  private void applyTailPage(LocateBlocksResponse page) {
    openBlocks = page.getBlocksList().stream().filter(block -> !block.getSealed()).toList();
    long committedLength = openBlocks.isEmpty() ? 0 : openBlocks.get(0).getLength();
    // Another thread that sees the file closed must also see its final length.
    long committedEndOffset = page.getFile().getSealedLength() + committedLength;
    length = Math.max(length, committedEndOffset);
    replicatedLength = Math.max(replicatedLength, committedEndOffset);
    file = page.getFile();
    cacheSealedBlocks(page);
  }

  private void cacheSealedBlocks(LocateBlocksResponse page) {
    if (sealedBlocksByOffset.size() + page.getBlocksCount() > maxCachedBlockCount) {
      sealedBlocksByOffset.clear();
    }
    for (LocatedBlock block : page.getBlocksList()) {
      if (block.getFileOffset() < file.getSealedLength()) {
        sealedBlocksByOffset.put(block.getFileOffset(), block);
      }
    }
  }
}
