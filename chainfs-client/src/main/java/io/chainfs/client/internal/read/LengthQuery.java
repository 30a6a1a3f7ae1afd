package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.TrafficClass;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Asks the members of an open block for its length, until one that has not restarted answers.
 * Members differ while acks travel, so a length that not all of them report is first recorded in
 * metadata. A later reader then returns at least that length, whichever member it reaches.
 */
final class LengthQuery implements HedgedCall.Operation<ReplicaLength> {
  private final ReadContext context;
  private final LocatedBlock block;
  private final RetrySchedule retries;
  private final long knownLength;
  private final long waitDeadlineNanos;
  private int restartedAnswerCount;
  private ReplicaLength longestRestartedAnswer = ReplicaLength.getDefaultInstance();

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
  CompletableFuture<ReplicaLength> start() {
    return HedgedCall.start(context, context.selector().orderReplicas(block), this);
  }

  /**
   * Completes with the shortest certain answer within the hedge delay, if the log uses fan-out. One
   * member may have unflushed bytes that the others never get, and a recorded length that includes
   * those is readable only while it runs.
   */
  CompletableFuture<ReplicaLength> findShortestAnswer(ReplicaLength answer) {
    if (!answer.getFanOut() || answer.getLength() <= getMinimumLength()) {
      return completedFuture(answer);
    }
    List<CompletableFuture<ReplicaLength>> answers =
        block.getReplicasList().stream()
            .map(
                replica ->
                    requestLength(replica)
                        .handle(
                            (other, error) -> error == null && isCertain(other) ? other : answer))
            .toList();
    CompletableFuture<Void> answered =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    EventLoop.Timer timer = context.loop().schedule(getHedgeDelay(), () -> answered.complete(null));
    return answered.thenApply(
        unused -> {
          timer.cancel();
          return answers.stream()
              .map(other -> other.getNow(answer))
              .reduce(answer, BinaryOperator.minBy(Comparator.comparing(ReplicaLength::getLength)));
        });
  }

  private boolean isCertain(ReplicaLength answer) {
    return answer.getLength() >= block.getLength()
        && (!answer.getRestarted() || answer.getSealed());
  }

  int getRestartedAnswerCount() {
    return restartedAnswerCount;
  }

  ReplicaLength getLongestRestartedAnswer() {
    return longestRestartedAnswer;
  }

  /** Completes with the length for {@code answer}, once no later reader can get a shorter one. */
  CompletableFuture<Long> publishLength(ReplicaLength answer) {
    return answer.getReplicated() || answer.getLength() <= getMinimumLength()
        ? completedFuture(Math.max(getMinimumLength(), answer.getLength()))
        : recordLength(NamespaceMethods.RECORD_VISIBLE_LENGTH, answer);
  }

  /**
   * Publishes the longest restarted answer, if the leader finds that no other member can exceed it.
   */
  CompletableFuture<Long> confirmRestartedLength() {
    return recordLength(NamespaceMethods.CONFIRM_LENGTH, longestRestartedAnswer);
  }

  private long getMinimumLength() {
    return Math.max(block.getLength(), block.getVisibleLength());
  }

  private CompletableFuture<Long> recordLength(
      RpcMethod<RecordVisibleLengthRequest, Empty> method, ReplicaLength answer) {
    RecordVisibleLengthRequest request =
        RecordVisibleLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setAnswer(answer)
            .build();
    return context
        .metadata()
        .call(method, request, context.readTimeout())
        .thenApply(recorded -> Math.max(getMinimumLength(), answer.getLength()));
  }

  @Override
  public CompletableFuture<ReplicaLength> callReplica(ReplicaLocation replica) {
    return requestLength(replica).thenCompose(this::checkAnswer);
  }

  CompletableFuture<ReplicaLength> requestLength(ReplicaLocation replica) {
    GetReplicaLengthRequest request =
        GetReplicaLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replica.getReplicaId())
            .setStamp(block.getStamp())
            .setToken(block.getToken())
            .setKnownLength(knownLength)
            .setWaitMillis((int) getRemainingWait().toMillis())
            .build();
    Duration timeout = retries.getCallTimeout(getHedgeDelay(), context.readTimeout());
    context.startStep(timeout);
    return context
        .rpc()
        .call(
            Shards.getShardAddress(replica, block.getBlockId()),
            StorageMethods.GET_REPLICA_LENGTH,
            request,
            timeout);
  }

  @Override
  public Duration getHedgeDelay() {
    return getRemainingWait().plus(context.selector().getHedgeDelay(TrafficClass.LOW_LATENCY));
  }

  private Duration getRemainingWait() {
    return Duration.ofNanos(Math.max(0, waitDeadlineNanos - context.loop().nanoTime()));
  }

  private CompletableFuture<ReplicaLength> checkAnswer(ReplicaLength answer) {
    String reason;
    if (answer.getLength() < block.getLength()) {
      reason = "is below committedLength=" + block.getLength();
    } else if (answer.getRestarted() && !answer.getSealed()) {
      restartedAnswerCount++;
      if (answer.getLength() >= longestRestartedAnswer.getLength()) {
        longestRestartedAnswer = answer;
      }
      reason = "comes from a restarted node";
    } else {
      return completedFuture(answer);
    }
    return failedFuture(
        new ChainFsException(
            ErrorCode.STALE_REPLICA, "length=" + answer.getLength() + " " + reason));
  }

  /** Returns whether {@link #publishLength} failed for a rotated key or an outdated answer. */
  static boolean isSignatureRefused(Throwable error) {
    return ChainFsException.from(error).getCode() == ErrorCode.PERMISSION_DENIED;
  }
}
