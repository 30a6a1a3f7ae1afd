package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks the members of an open block for its length, until one that has not restarted answers. */
final class LengthQuery implements HedgedCall.Operation<Long> {
  private final ReadContext context;
  private final LocatedBlock block;
  private final RetrySchedule retries;
  private final long knownLength;
  private final long waitDeadlineNanos;
  private int restartedAnswerCount;
  private long longestRestartedLength;

  /** Members delay their answer by up to {@code wait}, until they exceed {@code knownLength}. */
  LengthQuery(
      ReadContext context,
      LocatedBlock block,
      RetrySchedule retries,
      long knownLength,
      Duration wait) {
    this.context = context;
    this.block = block;
    this.retries = retries;
    this.knownLength = knownLength;
    waitDeadlineNanos = context.loop().nanoTime() + wait.toNanos();
  }

  /** Completes with a length that covers every flushed byte of the block. */
  CompletableFuture<Long> start() {
    return HedgedCall.start(context, context.selector().orderReplicas(block), this);
  }

  int getRestartedAnswerCount() {
    return restartedAnswerCount;
  }

  long getLongestRestartedLength() {
    return longestRestartedLength;
  }

  @Override
  public CompletableFuture<Long> callReplica(ReplicaLocation replica) {
    GetReplicaLengthRequest request =
        GetReplicaLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replica.getReplicaId())
            .setStamp(block.getStamp())
            .setToken(block.getToken())
            .setKnownLength(knownLength)
            .setWaitMillis((int) getRemainingWait().toMillis())
            .build();
    return context
        .rpc()
        .call(
            replica.getAddress(),
            StorageMethods.GET_REPLICA_LENGTH,
            request,
            retries.getCallTimeout(getHedgeDelay()))
        .thenCompose(this::checkAnswer);
  }

  @Override
  public Duration getHedgeDelay() {
    return getRemainingWait().plus(context.selector().getHedgeDelay(TrafficClass.LOW_LATENCY));
  }

  private Duration getRemainingWait() {
    return Duration.ofNanos(Math.max(0, waitDeadlineNanos - context.loop().nanoTime()));
  }

  private CompletableFuture<Long> checkAnswer(ReplicaLength answer) {
    String reason;
    if (answer.getLength() < block.getLength()) {
      reason = "is below committedLength=" + block.getLength();
    } else if (answer.getRestarted() && !answer.getSealed()) {
      restartedAnswerCount++;
      longestRestartedLength = Math.max(longestRestartedLength, answer.getLength());
      reason = "comes from a restarted node";
    } else {
      return completedFuture(answer.getLength());
    }
    return failedFuture(
        new ChainFsException(
            ErrorCode.STALE_REPLICA, "length=" + answer.getLength() + " " + reason));
  }
}
