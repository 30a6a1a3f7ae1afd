package io.chainfs.client.internal.read;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLength;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Raises a reader's length to cover every flush that preceded its last metadata read. It visits the
 * open blocks in order and stops at the first one below capacity.
 */
final class LengthResolution {
  /** A restarted member may have an old disk, so its answer waits this long for the others. */
  private static final Duration RESTARTED_MEMBER_DELAY = Duration.ofSeconds(10);

  private final ReadContext context;
  private final BlockMap blocks;
  private final Duration retryTimeout;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** The start of the first block whose length is not established. */
  private long offset;

  // The state of the rounds for one block.
  private long blockId;
  private RetrySchedule retries;
  private @Nullable ReplicaLength longestRestartedAnswer;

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
      longestRestartedAnswer = null;
    }
    // Only a round that starts after the delay shows that the others stayed silent throughout.
    boolean delayElapsed = block.getRestartSettled() || retries.hasElapsed(RESTARTED_MEMBER_DELAY);
    LengthQuery query = new LengthQuery(context, block, retries, 0, Duration.ZERO);
    query
        .start()
        .whenComplete(
            (answer, error) -> {
              if (error == null) {
                if (answer.getReplicated()) {
                  blocks.raiseReplicatedLength(block, answer.getLength());
                }
                acceptLength(
                    block,
                    query
                        .publishLength(answer, /* restartSettled= */ false)
                        .thenCompose(length -> locateIfEndedEarly(block, answer, length)));
              } else {
                handleFailedRound(block, query, delayElapsed, ChainFsException.from(error));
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
          } else if (LengthQuery.isSignatureRefused(error) && !retries.hasElapsed(retryTimeout)) {
            longestRestartedAnswer = null;
            retries.awaitBackoff().thenRun(this::startRound);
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

  private void handleFailedRound(
      LocatedBlock block, LengthQuery query, boolean delayElapsed, ChainFsException error) {
    ReplicaLength answer = query.getLongestRestartedAnswer();
    if (answer.getRestarted()
        && (longestRestartedAnswer == null
            || answer.getLength() >= longestRestartedAnswer.getLength())) {
      longestRestartedAnswer = answer;
    }
    int memberCount = block.getReplicasCount() + block.getUnavailableMemberCount();
    if (longestRestartedAnswer != null
        && (delayElapsed || query.getRestartedAnswerCount() == memberCount)) {
      acceptLength(block, query.publishLength(longestRestartedAnswer, /* restartSettled= */ true));
    } else if (retries.hasElapsed(retryTimeout)) {
      result.completeExceptionally(
          new ChainFsException(
              ErrorCode.BLOCK_UNAVAILABLE,
              "cannot establish the length of blockId=%d of %s within %d ms: %s"
                  .formatted(
                      blockId,
                      blocks.getFile().getPath(),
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
