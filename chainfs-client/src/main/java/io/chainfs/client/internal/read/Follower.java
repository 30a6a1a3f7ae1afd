package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits for the replicated length of a file to grow. It holds a long poll on a member of the last
 * open block, and reads metadata when no bytes arrive or no block is open. All waiters share one
 * poll.
 */
final class Follower {
  /** Bounds the time that a frozen or superseded member can hide new bytes. */
  private static final Duration POLL_WAIT = Duration.ofMillis(400);

  /** A request has its wait in whole milliseconds. */
  private static final Duration MAX_TIMER_ERROR = Duration.ofMillis(1);

  private static final Duration MAX_ANSWER_DELAY = Duration.ofMillis(100);

  private static final Duration LEADER_QUERY_INTERVAL = Duration.ofMillis(200);

  private static final class Waiter {
    final long position;
    final long earlierFetchCount;
    final CompletableFuture<Long> result = new CompletableFuture<>();
    boolean sawOpenFile;

    Waiter(long position, BlockMap blocks) {
      this.position = position;
      earlierFetchCount = blocks.getStartedTailFetchCount();
      sawOpenFile = blocks.getFile().getOpen();
    }
  }

  /** At {@code nanos}, {@code block} had no further flushed bytes. It is null if none was open. */
  private record Observation(@Nullable LocatedBlock block, long nanos) {}

  private final ReadContext context;
  private final BlockMap blocks;
  private final List<Waiter> waiters = new ArrayList<>();
  private RetrySchedule retries;
  private CompletableFuture<Void> refresh = completedFuture(null);
  private CompletableFuture<Void> leaderQuery = completedFuture(null);
  private Duration pollWait = POLL_WAIT;
  private Duration maxPollWait = POLL_WAIT;
  private boolean blockWritable;
  private boolean polling;
  private @Nullable Observation observation;
  private long awaitedPosition;
  private long confirmedLength;
  private long confirmedNanos;
  private volatile long caughtUpNanos;

  /** Why no member has answered the latest poll; null if one has, or if no block was open. */
  private @Nullable ChainFsException pollError;

  /** The duration of the unanswered polls after the first, which may span a pause of this JVM. */
  private long unansweredNanos;

  Follower(ReadContext context, BlockMap blocks) {
    this.context = context;
    this.blocks = blocks;
    confirmedNanos = context.loop().nanoTime();
    caughtUpNanos = confirmedNanos;
    retries = new RetrySchedule(context.loop());
  }

  CompletableFuture<Long> awaitGrowth(long position, Duration timeout) {
    ChainFsException failure = blocks.getFailure();
    if (failure != null) {
      return failedFuture(failure);
    }
    blocks.startFollowing();
    blocks.markConsumed(position);
    awaitedPosition = position;
    updateCaughtUpTime();
    if (blocks.getReplicatedLength() > position) {
      return completedFuture(blocks.getReplicatedLength());
    }
    Waiter waiter = new Waiter(position, blocks);
    EventLoop.Timer timer =
        context
            .loop()
            .schedule(
                timeout,
                () -> {
                  failWaitersIfUnanswered();
                  waiter.result.complete(blocks.getReplicatedLength());
                });
    waiters.add(waiter);
    waiter.result.whenComplete((length, error) -> timer.cancel());
    startPoll();
    return waiter.result;
  }

  /** Thread-safe. */
  Duration getLag() {
    long startNanos = caughtUpNanos;
    return Duration.ofNanos(context.loop().nanoTime() - startNanos);
  }

  void setMaxPollWait(Duration wait) {
    maxPollWait = wait;
  }

  void failWaiters(Throwable error) {
    List.copyOf(waiters).forEach(waiter -> waiter.result.completeExceptionally(error));
  }

  private void startPoll() {
    waiters.removeIf(waiter -> waiter.result.isDone());
    if (polling || waiters.isEmpty()) {
      return;
    }
    polling = true;
    long previousLength = blocks.getReplicatedLength();
    boolean wasOpen = blocks.getFile().getOpen();
    boolean wasUnanswered = pollError != null;
    long startNanos = context.loop().nanoTime();
    pollMembers(previousLength)
        .thenCompose(
            writable -> {
              blockWritable = writable;
              if (blocks.getReplicatedLength() <= previousLength) {
                return refresh.isDone() ? refreshBlocks() : completedFuture(null);
              }
              if (writable) {
                confirmLength(observation);
              }
              return completedFuture(null);
            })
        .whenComplete(
            (polled, error) -> {
              if (error == null) {
                notifyWaiters(previousLength, wasOpen);
              } else {
                failWaiters(error);
              }
              if (pollError == null || blocks.getReplicatedLength() > previousLength) {
                unansweredNanos = 0;
              } else if (wasUnanswered) {
                unansweredNanos += context.loop().nanoTime() - startNanos;
              }
              failWaitersIfUnanswered();
              polling = false;
              startPoll();
            });
  }

  /** A block whose members do not answer may have grown, so it must not pass for idle. */
  private void failWaitersIfUnanswered() {
    if (pollError == null
        || unansweredNanos < context.readTimeout().toNanos()
        || waiters.stream().allMatch(waiter -> waiter.result.isDone())) {
      return;
    }
    unansweredNanos = 0;
    FileInfo file = blocks.getFile();
    failWaiters(
        new ChainFsException(
            ErrorCode.BLOCK_UNAVAILABLE,
            "no storage node has reported the length of %s for %d ms: %s"
                .formatted(
                    file.getPath().isEmpty() ? "fileId=" + file.getFileId() : file.getPath(),
                    context.readTimeout().toMillis(),
                    pollError.getMessage())));
  }

  /**
   * Asks the leader how much of {@code answer} is on three machines. The polls continue meanwhile,
   * and an error only leaves the bytes unconfirmed.
   *
   * @param answerObservation holds if the leader confirms the whole answer
   */
  private void queryLeader(
      LocatedBlock block, ReplicaLength answer, @Nullable Observation answerObservation) {
    RecordVisibleLengthRequest request =
        RecordVisibleLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setAnswer(answer)
            .build();
    leaderQuery =
        context
            .metadata()
            .call(NamespaceMethods.GET_REPLICATED_LENGTH, request, context.readTimeout())
            .thenAccept(
                proven -> {
                  if (proven.getStamp() != block.getStamp()) {
                    return; // The length is that of other members, which a refresh will locate.
                  }
                  long previousLength = blocks.getReplicatedLength();
                  blocks.raiseReplicatedLength(block, proven.getLength());
                  if (proven.getLength() == answer.getLength()) {
                    confirmLength(answerObservation);
                  }
                  if (blocks.getReplicatedLength() > previousLength) {
                    notifyWaiters(previousLength, blocks.getFile().getOpen());
                  }
                })
            .exceptionally(error -> null)
            .thenCompose(answered -> context.loop().sleep(LEADER_QUERY_INTERVAL));
  }

  /**
   * Waits only briefly, because a writable block grows without the metadata service. An outage
   * fails the waiters only if they have needed that service for the whole read timeout.
   */
  private CompletableFuture<Void> refreshBlocks() {
    boolean wasWritable = blockWritable;
    Observation lastObservation = observation;
    refresh = blocks.refreshTail();
    CompletableFuture<Void> result = new CompletableFuture<>();
    EventLoop.Timer timer = context.loop().schedule(POLL_WAIT, () -> result.complete(null));
    refresh.whenComplete(
        (refreshed, error) -> {
          timer.cancel();
          if (error == null) {
            confirmLength(lastObservation);
          } else if (!((wasWritable || blockWritable) && isOutage(error))) {
            failWaiters(error);
          }
          result.complete(null);
        });
    return result;
  }

  /** An observation of a superseded chain, or of a block that has a successor, proves nothing. */
  private void confirmLength(@Nullable Observation candidate) {
    long length = blocks.getReplicatedLength();
    if (candidate != null
        && candidate.nanos() - confirmedNanos > 0
        && isSameChain(candidate.block(), blocks.findBlock(length))) {
      confirmedLength = length;
      confirmedNanos = candidate.nanos();
      updateCaughtUpTime();
    }
  }

  private void updateCaughtUpTime() {
    if (awaitedPosition >= confirmedLength) {
      caughtUpNanos = confirmedNanos;
    }
  }

  private static boolean isSameChain(@Nullable LocatedBlock first, @Nullable LocatedBlock second) {
    if (first == null || second == null) {
      return first == null && second == null;
    }
    return first.getBlockId() == second.getBlockId() && first.getStamp() == second.getStamp();
  }

  private static boolean isOutage(Throwable error) {
    ErrorCode code = ChainFsException.from(error).getCode();
    return code == ErrorCode.TIMEOUT || code == ErrorCode.UNAVAILABLE;
  }

  /**
   * Completes when bytes have arrived, or when it is time to read metadata again. The result tells
   * whether a member has reported an open replica.
   */
  private CompletableFuture<Boolean> pollMembers(long length) {
    LocatedBlock block = blocks.findBlock(length);
    if (block == null) {
      pollError = null;
      // Only a caller with a watch, which reports the next block, lets the wait grow.
      return (pollWait.equals(POLL_WAIT) ? retries.awaitBackoff() : context.loop().sleep(pollWait))
          .thenApply(
              elapsed -> {
                observation = new Observation(null, context.loop().nanoTime());
                return false;
              });
    }
    RetrySchedule poll = new RetrySchedule(context.loop());
    long startNanos = context.loop().nanoTime();
    long deadlineNanos = startNanos + pollWait.toNanos();
    ReplicatedLengthPoll lengthPoll = new ReplicatedLengthPoll(context, blocks, block, pollWait);
    return lengthPoll
        .start()
        .thenCompose(
            writable -> {
              pollError = lengthPoll.getQueryError();
              ReplicaLength unconfirmed = lengthPoll.findUnconfirmedAnswer();
              if (unconfirmed != null && leaderQuery.isDone()) {
                queryLeader(
                    block, unconfirmed, writable ? new Observation(block, startNanos) : null);
              }
              // An answer may have been delayed, so it covers only the flushes before its request,
              // unless it is the punctual end of an idle poll.
              long delayNanos = context.loop().nanoTime() - deadlineNanos;
              boolean idle =
                  blocks.getReplicatedLength() <= length
                      && delayNanos >= -MAX_TIMER_ERROR.toNanos()
                      && delayNanos <= MAX_ANSWER_DELAY.toNanos();
              observation =
                  lengthPoll.isLengthCurrent()
                      ? new Observation(
                          block, idle ? deadlineNanos - MAX_TIMER_ERROR.toNanos() : startNanos)
                      : null;
              return blocks.getReplicatedLength() > length
                      || poll.hasElapsed(POLL_WAIT.dividedBy(2))
                  ? completedFuture(writable)
                  : retries.awaitBackoff().thenApply(elapsed -> writable);
            });
  }

  private void notifyWaiters(long previousLength, boolean wasOpen) {
    long length = blocks.getReplicatedLength();
    boolean open = blocks.getFile().getOpen();
    if (length > previousLength || open != wasOpen) {
      retries = new RetrySchedule(context.loop());
      pollWait = POLL_WAIT;
    } else if (blockWritable || blocks.findBlock(length) == null) {
      pollWait = Collections.min(List.of(pollWait.multipliedBy(2), maxPollWait));
    }
    for (Waiter waiter : List.copyOf(waiters)) {
      waiter.sawOpenFile |= open;
      // A fetch from before the wait can report a close that an append has already followed.
      boolean closed =
          waiter.sawOpenFile && !open && blocks.isTailNewerThan(waiter.earlierFetchCount);
      if (length > waiter.position || closed) {
        waiter.result.complete(length);
      }
    }
  }
}
