package io.chainfs.client.internal.read;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks replicas in order until one succeeds. The next attempt starts when the previous one fails or
 * is slow. A slow attempt keeps running, and its node becomes a suspect if a later one wins.
 */
final class HedgedCall<T> {
  interface Operation<T> {
    CompletableFuture<T> callReplica(ReplicaLocation replica);

    /** Returns how long an attempt that starts now may take before the next one starts. */
    Duration getHedgeDelay();

    /** Disposes of a result that arrived too late. */
    default void discardResult(T result) {}
  }

  private final ReadContext context;
  private final List<ReplicaLocation> replicas;
  private final Operation<T> operation;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final List<ReplicaLocation> pendingReplicas = new ArrayList<>();
  private final List<String> failureMessages = new ArrayList<>();
  private int startedCount;
  private EventLoop.@Nullable Timer hedgeTimer;

  private HedgedCall(ReadContext context, List<ReplicaLocation> replicas, Operation<T> operation) {
    this.context = context;
    this.replicas = replicas;
    this.operation = operation;
  }

  /** Fails with {@code BLOCK_UNAVAILABLE} once every replica has failed. May be canceled. */
  static <T> CompletableFuture<T> start(
      ReadContext context, List<ReplicaLocation> replicas, Operation<T> operation) {
    HedgedCall<T> call = new HedgedCall<>(context, replicas, operation);
    call.startNextAttempt();
    return call.result;
  }

  private void startNextAttempt() {
    cancelHedgeTimer();
    if (failureMessages.size() == replicas.size()) {
      String message =
          replicas.isEmpty()
              ? "the block has no valid replica"
              : String.join("; ", failureMessages);
      result.completeExceptionally(new ChainFsException(ErrorCode.BLOCK_UNAVAILABLE, message));
    }
    if (result.isDone() || startedCount == replicas.size()) {
      return;
    }
    ReplicaLocation replica = replicas.get(startedCount++);
    pendingReplicas.add(replica);
    hedgeTimer = context.loop().schedule(operation.getHedgeDelay(), this::startNextAttempt);
    operation
        .callReplica(replica)
        .whenComplete(
            (value, error) -> {
              if (error == null) {
                handleSuccess(replica, value);
              } else {
                handleFailure(replica, ChainFsException.from(error));
              }
            });
  }

  private void handleSuccess(ReplicaLocation replica, T value) {
    cancelHedgeTimer();
    if (result.isDone()) {
      operation.discardResult(value);
      return;
    }
    pendingReplicas
        .subList(0, pendingReplicas.indexOf(replica))
        .forEach(context.selector()::addSuspect);
    if (replicas.indexOf(replica) > 0) {
      context.selector().removeSuspect(replica);
    }
    result.complete(value);
  }

  private void handleFailure(ReplicaLocation replica, ChainFsException error) {
    if (error.getCause() instanceof OutOfMemoryError localError) {
      // The replica is not at fault, and another one would need the same memory.
      cancelHedgeTimer();
      result.completeExceptionally(localError);
      return;
    }
    pendingReplicas.remove(replica);
    failureMessages.add(replica.getAddress() + ": " + error.getMessage());
    switch (error.getCode()) {
      case UNAVAILABLE, TIMEOUT, OVERLOADED, DISK_FAILED, CHECKSUM_MISMATCH ->
          context.selector().addSuspect(replica);
      default -> {}
    }
    startNextAttempt();
  }

  private void cancelHedgeTimer() {
    if (hedgeTimer != null) {
      hedgeTimer.cancel();
    }
  }
}
