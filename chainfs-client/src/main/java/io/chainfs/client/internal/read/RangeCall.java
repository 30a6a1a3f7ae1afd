package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReportCorruptReplicaRequest;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests one range of one block from its replicas. When every replica has failed, it locates the
 * block again and repeats, until the read timeout.
 */
abstract class RangeCall<T> implements HedgedCall.Operation<T> {
  /** Larger reads use bulk connections on the transfer loops. */
  private static final int MAX_SMALL_READ_BYTES = 128 << 10;

  /**
   * Consecutive stripes of a block come from different replicas. A node's kernel reads ahead beyond
   * the end of each stripe in vain, so short stripes waste disk bandwidth.
   */
  private static final int STRIPE_BYTES = 16 << 20;

  /** Corruption in transit does not repeat this often. */
  private static final int MAX_CORRUPT_ROUND_COUNT = 3;

  /** Two restarts of the read timeout for each replica. */
  private static final int MAX_RESTART_COUNT = 6;

  private static final Logger logger = LoggerFactory.getLogger(RangeCall.class);

  final ReadContext context;
  private final BlockMap blocks;
  private final long fileOffset;
  private final int truncationCount;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final List<Long> reportedReplicaIds = new ArrayList<>();
  private final List<ReplicaLocation> shortMembers = new ArrayList<>();

  /** The latest attempt, which may have timed out, of each replica with a request in flight. */
  private final Map<Long, CompletableFuture<T>> attemptsByReplicaId = new HashMap<>();

  private RetrySchedule retries;
  private LocatedBlock block;
  private int length;
  private int restartCount;
  private int corruptAnswerCount;
  private int corruptRoundCount;

  /** The longest prefix of the range that a member without all of it has reported. */
  private long prefixLength;

  RangeCall(ReadContext context, BlockMap blocks, LocatedBlock block, long fileOffset, int length) {
    this.context = context;
    this.blocks = blocks;
    this.block = block;
    this.fileOffset = fileOffset;
    this.length = length;
    truncationCount = blocks.getTruncationCount();
    retries = new RetrySchedule(context.loop());
  }

  /**
   * Completes with the result for the range, or for a prefix if no single replica has all of it
   * intact. The caller owns the result, unless it cancels the future.
   */
  CompletableFuture<T> start() {
    startRound();
    return result;
  }

  /** Thread-safe. */
  final boolean isPending() {
    return !result.isDone();
  }

  /**
   * A request stays in flight while its connection receives bytes. Its attempt ends earlier, so
   * that the next round retries the other replicas, and that round waits for the same request.
   */
  @Override
  public CompletableFuture<T> callReplica(ReplicaLocation replica) {
    if (result.isDone()) {
      return failedFuture(new CancellationException());
    }
    // Overlapping requests would otherwise postpone the timeout indefinitely.
    if (restartCount > MAX_RESTART_COUNT
        && retries.hasElapsed(context.readTimeout())
        && !attemptsByReplicaId.containsKey(replica.getReplicaId())) {
      return failedFuture(
          new ChainFsException(ErrorCode.TIMEOUT, "its responses were lost in transit"));
    }
    Duration callTimeout = retries.getCallTimeout(getHedgeDelay(), context.readTimeout());
    context.startStep(callTimeout.multipliedBy(2));
    CompletableFuture<T> attempt = new CompletableFuture<>();
    EventLoop.Timer timer =
        context
            .loop()
            .schedule(
                callTimeout.multipliedBy(2),
                () ->
                    attempt.completeExceptionally(
                        new ChainFsException(
                            ErrorCode.TIMEOUT, "the response is still in transit")));
    attempt.whenComplete((data, error) -> timer.cancel());
    if (attemptsByReplicaId.put(replica.getReplicaId(), attempt) == null) {
      requestRange(replica, callTimeout)
          .whenComplete(
              (data, error) -> {
                CompletableFuture<T> latestAttempt =
                    Objects.requireNonNull(attemptsByReplicaId.remove(replica.getReplicaId()));
                if (error != null) {
                  if (attempt.isDone()) {
                    handleLateFailure(ChainFsException.from(error));
                  }
                  latestAttempt.completeExceptionally(error);
                } else if (!latestAttempt.complete(data) && !result.complete(data)) {
                  discardResult(data);
                }
              });
    }
    return attempt;
  }

  /** A long wait behind other responses can outlast the token or the connection. */
  private void handleLateFailure(ChainFsException error) {
    if ((error.getCode() == ErrorCode.PERMISSION_DENIED || error.getCode() == ErrorCode.UNAVAILABLE)
        && ++restartCount <= MAX_RESTART_COUNT) {
      retries = new RetrySchedule(context.loop());
    }
  }

  private CompletableFuture<T> requestRange(ReplicaLocation replica, Duration timeout) {
    ReadReplicaRequest request =
        ReadReplicaRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replica.getReplicaId())
            .setStamp(block.getStamp())
            .setToken(block.getToken())
            .setOffset(getBlockOffset())
            .setLength(length)
            .build();
    long startNanos = context.loop().nanoTime();
    return sendRequest(Shards.getShardAddress(replica, block.getBlockId()), request, timeout)
        .whenComplete(
            (data, error) -> {
              if (error == null && !result.isDone()) {
                context
                    .selector()
                    .recordLatency(getTrafficClass(), context.loop().nanoTime() - startNanos);
              } else if (error != null
                  && ChainFsException.from(error).getCode() == ErrorCode.CHECKSUM_MISMATCH) {
                reportCorruption(replica);
              } else if (error != null
                  && !block.getSealed()
                  && ChainFsException.from(error).getCode() == ErrorCode.STALE_REPLICA) {
                shortMembers.add(replica);
              }
            });
  }

  @Override
  public Duration getHedgeDelay() {
    return context.selector().getHedgeDelay(getTrafficClass());
  }

  /** Sends one request. {@code CHECKSUM_MISMATCH} marks the replica as corrupt. */
  abstract CompletableFuture<T> sendRequest(
      String address, ReadReplicaRequest request, Duration timeout);

  final TrafficClass getTrafficClass() {
    return length > MAX_SMALL_READ_BYTES ? TrafficClass.BULK : TrafficClass.LOW_LATENCY;
  }

  private long getBlockOffset() {
    return fileOffset - block.getFileOffset();
  }

  private void startRound() {
    corruptAnswerCount = 0;
    shortMembers.clear();
    // A follower reads over the connection on which it learned the length.
    List<ReplicaLocation> replicas =
        block.getSealed() || getTrafficClass() == TrafficClass.BULK
            ? context.selector().orderReplicas(block, getBlockOffset() / STRIPE_BYTES)
            : context.selector().orderReplicas(block);
    HedgedCall.start(context, replicas, this)
        .whenComplete(
            (data, error) -> {
              if (error == null && !result.complete(data)) {
                discardResult(data);
              } else if (error != null && !result.isDone()) {
                handleFailedRound(ChainFsException.from(error));
              }
            });
  }

  private void handleFailedRound(ChainFsException error) {
    int firstChunkBytes = (int) (Checksums.CHUNK_BYTES - getBlockOffset() % Checksums.CHUNK_BYTES);
    if (error.getCause() instanceof OutOfMemoryError) {
      result.completeExceptionally(error);
    } else if (corruptAnswerCount > 0 && length > firstChunkBytes) {
      // The replicas may be corrupt in different chunks.
      length = Math.max(firstChunkBytes, length / 2);
      startRound();
    } else if (isEveryReplicaCorrupt() && ++corruptRoundCount == MAX_CORRUPT_ROUND_COUNT) {
      fail(ErrorCode.CHECKSUM_MISMATCH, "every replica is corrupt: " + error.getMessage());
    } else if (retries.hasElapsed(context.readTimeout()) && attemptsByReplicaId.isEmpty()) {
      fail(
          ErrorCode.BLOCK_UNAVAILABLE,
          "no replica was usable within %d ms: %s"
              .formatted(context.readTimeout().toMillis(), error.getMessage()));
    } else {
      shortMembers.forEach(this::requestPrefixLength);
      retries
          .awaitBackoff()
          .thenCompose(elapsed -> blocks.locateBlock(fileOffset, block))
          .whenComplete(
              (located, locateError) -> {
                if (locateError == null) {
                  retryAtCurrentLocations();
                } else {
                  result.completeExceptionally(locateError);
                }
              });
    }
  }

  /** The leader omits replicas that are only unavailable, so a shorter list proves nothing. */
  private boolean isEveryReplicaCorrupt() {
    return block.getReplicasCount() >= Limits.REPLICA_COUNT
        && corruptAnswerCount == block.getReplicasCount();
  }

  /** A reader's length may include unflushed bytes that the only reachable member lacks. */
  private void requestPrefixLength(ReplicaLocation replica) {
    long blockOffset = getBlockOffset();
    new LengthQuery(context, block, retries, 0, Duration.ZERO)
        .requestLength(replica)
        .thenAccept(
            answer -> prefixLength = Math.max(prefixLength, answer.getLength() - blockOffset));
  }

  private void retryAtCurrentLocations() {
    if (truncationCount == blocks.getTruncationCount()) {
      block = Objects.requireNonNullElse(blocks.findBlock(fileOffset), block);
      // The rest of the range may have moved to a continuation.
      length = (int) Math.min(length, blocks.getEndOffset(block) - fileOffset);
      if (prefixLength > 0) {
        length = (int) Math.min(length, prefixLength);
      }
      startRound();
    } else {
      fail(ErrorCode.STALE_STAMP, "lease recovery discarded unflushed bytes");
    }
  }

  private void fail(ErrorCode code, String reason) {
    result.completeExceptionally(
        new ChainFsException(
            code,
            "cannot read offset=%d of %s in blockId=%d: %s"
                .formatted(fileOffset, blocks.getFile().getPath(), block.getBlockId(), reason)));
  }

  private void reportCorruption(ReplicaLocation replica) {
    corruptAnswerCount++;
    if (reportedReplicaIds.contains(replica.getReplicaId())) {
      return;
    }
    reportedReplicaIds.add(replica.getReplicaId());
    logger.warn(
        "Checksum mismatch in replicaId={} of blockId={} on {}",
        replica.getReplicaId(),
        block.getBlockId(),
        replica.getAddress());
    // A lost report needs no handling, because the node's scrubber finds the damage too.
    context
        .metadata()
        .call(
            NamespaceMethods.REPORT_CORRUPT_REPLICA,
            ReportCorruptReplicaRequest.newBuilder()
                .setBlockId(block.getBlockId())
                .setReplicaId(replica.getReplicaId())
                .build(),
            context.readTimeout());
  }
}
