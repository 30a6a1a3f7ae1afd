package io.chainfs.client.internal.read;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLength;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Raises a reader's length to cover every flush that preceded its last metadata read. It visits the
 * open blocks in order and stops at the first one below capacity.
 */
final class LengthResolution {
  private final ReadContext context;
  private final BlockMap blocks;
  private final Duration retryTimeout;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** The start of the first block whose length is not established. */
  private long offset;

  // The state of the rounds for one block.
  private long blockId;
  private RetrySchedule retries;

  LengthResolution(ReadContext context, BlockMap blocks) {
    this(context, blocks, context.readTimeout());
  }

  /** {@code retryTimeout} limits the retries of storage nodes, but no metadata call. */
  LengthResolution(ReadContext context, BlockMap blocks, Duration retryTimeout) {
    this.retryTimeout = retryTimeout;
    this.context = context;
    this.blocks = blocks;
    retries = new RetrySchedule(context.loop());
  }

  CompletableFuture<Void> start() {
    startRound();
    return result;
  }

  private void startRound() {
    offset = Math.max(offset, blocks.getFile().getSealedLength());
    LocatedBlock block = offset > blocks.getLength() ? null : blocks.findBlock(offset);
    if (block == null) {
      result.complete(null);
      return;
    }
    if (block.getBlockId() != blockId) {
      blockId = block.getBlockId();
      retries = new RetrySchedule(context.loop());
    }
    LengthQuery query = new LengthQuery(context, block, retries, 0, Duration.ZERO);
    query
        .start()
        .thenCompose(query::findShortestAnswer)
        .whenComplete(
            (answer, error) -> {
              if (error == null) {
                if (answer.getReplicated()) {
                  blocks.raiseReplicatedLength(block, answer.getLength());
                }
                acceptLength(
                    block,
                    query
                        .publishLength(answer)
                        .thenCompose(length -> locateIfEndedEarly(block, answer, length)));
              } else {
                handleFailedRound(block, query, ChainFsException.from(error));
              }
            });
  }

  /** A replica that is sealed below the capacity may belong to a block with a continuation. */
  private CompletableFuture<Long> locateIfEndedEarly(
      LocatedBlock block, ReplicaLength answer, long length) {
    return answer.getSealed() && answer.getLength() < block.getCapacity()
        ? blocks.refreshTail().thenApply(refreshed -> length)
        : CompletableFuture.completedFuture(length);
  }

  private void acceptLength(LocatedBlock block, CompletableFuture<Long> publishedLength) {
    publishedLength.whenComplete(
        (length, error) -> {
          if (error == null) {
            finishBlock(block, length);
          } else if (LengthQuery.isSignatureRefused(error)) {
            retryRound(ChainFsException.from(error));
          } else {
            result.completeExceptionally(error);
          }
        });
  }

  private void finishBlock(LocatedBlock block, long length) {
    if (!blocks.isOpen(block)) {
      startRound();
      return;
    }
    blocks.raiseLength(block, length);
    offset = blocks.getCapacityEndOffset(block);
    if (block.getFileOffset() + length < offset) {
      result.complete(null);
    } else {
      startRound();
    }
  }

  /**
   * A restarted member may have an old disk, so its answer counts only with those of the others.
   */
  private void handleFailedRound(LocatedBlock block, LengthQuery query, ChainFsException error) {
    int answerCount = query.getRestartedAnswerCount();
    if (answerCount == 0) {
      retryRound(error);
    } else if (answerCount == block.getReplicasCount() + block.getUnavailableMemberCount()) {
      acceptLength(block, query.publishLength(query.getLongestRestartedAnswer()));
    } else {
      query
          .confirmRestartedLength()
          .whenComplete(
              (length, refusal) -> {
                if (refusal == null) {
                  finishBlock(block, length);
                } else {
                  retryRound(ChainFsException.from(refusal));
                }
              });
    }
  }

  private void retryRound(ChainFsException error) {
    if (retries.hasElapsed(retryTimeout)) {
      String path = blocks.getFile().getPath();
      result.completeExceptionally(
          new ChainFsException(
              ErrorCode.BLOCK_UNAVAILABLE,
              "cannot establish the length of blockId=%d of %s within %d ms: %s"
                  .formatted(
                      blockId,
                      path.isEmpty() ? "fileId=" + blocks.getFile().getFileId() : path,
                      retryTimeout.toMillis(),
                      error.getMessage())));
    } else {
      retries
          .awaitBackoff()
          .thenCompose(elapsed -> blocks.refreshTail())
          .whenComplete(
              (refreshed, refreshError) -> {
                if (refreshError == null) {
                  startRound();
                } else {
                  result.completeExceptionally(refreshError);
                }
              });
    }
  }
}
