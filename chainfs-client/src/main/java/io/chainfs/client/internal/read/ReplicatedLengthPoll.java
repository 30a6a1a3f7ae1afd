package io.chainfs.client.internal.read;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One long poll for bytes of an open block that all three members hold, which no recovery discards.
 * The proof is a length that the head has acked, or else the shortest of three answers.
 */
final class ReplicatedLengthPoll {
  private final ReadContext context;
  private final BlockMap blocks;
  private final LocatedBlock block;
  private final long knownLength;
  private final LengthQuery query;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private boolean writable;
  private boolean lengthCurrent;
  private int answerCount;
  private int completedCallCount;
  private long shortestLength = Long.MAX_VALUE;
  private @Nullable ReplicaLength unconfirmedAnswer;
  private @Nullable ChainFsException queryError;

  ReplicatedLengthPoll(ReadContext context, BlockMap blocks, LocatedBlock block, Duration wait) {
    this.context = context;
    this.blocks = blocks;
    this.block = block;
    knownLength = blocks.getReplicatedLength() - block.getFileOffset();
    query = new LengthQuery(context, block, new RetrySchedule(context.loop()), knownLength, wait);
  }

  /** Completes with whether a member has reported an open replica. Never fails. */
  CompletableFuture<Boolean> start() {
    query
        .start()
        .whenComplete((answer, error) -> writable = error == null && !answer.getSealed())
        .exceptionally(
            error -> {
              if (query.getRestartedAnswerCount() == 0) {
                queryError = ChainFsException.from(error);
              }
              return query.getLongestRestartedAnswer();
            })
        .thenAccept(
            answer -> {
              if (answer.getReplicated()) {
                lengthCurrent = true;
                acceptLength(answer.getLength());
                result.complete(null);
              } else if (answer.getLength() > knownLength) {
                unconfirmedAnswer = answer;
                queryAllMembers();
              } else {
                lengthCurrent = true;
                result.complete(null);
              }
            });
    return result.thenApply(polled -> writable);
  }

  /** Returns whether an open replica has answered, and its answer has left no bytes unconfirmed. */
  boolean isLengthCurrent() {
    return writable && lengthCurrent;
  }

  /** Returns an answer beyond the known length that a missing member has left unconfirmed. */
  @Nullable ReplicaLength findUnconfirmedAnswer() {
    return lengthCurrent || answerCount == Limits.REPLICA_COUNT ? null : unconfirmedAnswer;
  }

  /** Returns the members' errors, if none of them has reported a length. */
  @Nullable ChainFsException getQueryError() {
    return queryError;
  }

  /** No member knows the others' lengths with fan-out, after a restart, or without the head. */
  private void queryAllMembers() {
    EventLoop.Timer timer =
        context.loop().schedule(query.getHedgeDelay(), () -> result.complete(null));
    result.thenRun(timer::cancel);
    for (var replica : block.getReplicasList()) {
      query
          .requestLength(replica)
          .thenAccept(this::recordAnswer)
          .whenComplete(
              (recorded, error) -> {
                if (++completedCallCount == block.getReplicasCount()) {
                  result.complete(null);
                }
              });
    }
  }

  private void recordAnswer(ReplicaLength answer) {
    shortestLength = Math.min(shortestLength, answer.getLength());
    if (answer.getReplicated()) {
      acceptLength(answer.getLength());
    }
    if (++answerCount == Limits.REPLICA_COUNT) {
      acceptLength(shortestLength);
    }
  }

  private void acceptLength(long length) {
    blocks.raiseReplicatedLength(block, length);
    if (length > knownLength) {
      lengthCurrent = true;
      result.complete(null);
    }
  }
}
