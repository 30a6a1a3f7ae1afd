package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Stops the writers of deleted files. An ack needs all members, so one deletion stops a block. */
public final class DeletedBlockFencer {
  /** After this time the client must repeat the delete. The deletion queues continue anyway. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private static final class NodeDeletions {
    final UpdateReplicasRequest.Builder request = UpdateReplicasRequest.newBuilder();
    final List<Long> blockIds = new ArrayList<>();
  }

  private final RecoveryContext context;
  private final LeaderRuntime runtime;
  private final Set<Long> unfencedBlockIds = new HashSet<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private DeletedBlockFencer(RecoveryContext context) {
    this.context = context;
    runtime = context.runtime();
  }

  /** Completes once a committed member of each block has deleted or fenced its replica. */
  public static CompletableFuture<Void> fenceBlocks(
      RecoveryContext context, List<BlockRecord> blocks) {
    return new DeletedBlockFencer(context).start(blocks);
  }

  private CompletableFuture<Void> start(List<BlockRecord> blocks) {
    Map<Long, NodeDeletions> deletionsByStorageId = new LinkedHashMap<>();
    for (BlockRecord block : blocks) {
      for (ReplicaRecord replica : block.getReplicasList()) {
        boolean valid = replica.getState() == ReplicaState.REPLICA_VALID;
        // A member that was invalidated after its commit may be the only one that still answers.
        boolean committed = valid || replica.hasIntactSequences();
        if (committed && !isStopped(replica.getStorageId())) {
          if (Counters.isRestoredBlockId(block.getBlockId(), runtime.getView().getSummary())) {
            sendFence(block.getBlockId(), replica);
          } else {
            NodeDeletions deletions =
                deletionsByStorageId.computeIfAbsent(
                    replica.getStorageId(), unused -> new NodeDeletions());
            deletions.request.addDeletedReplicaIds(replica.getReplicaId());
            deletions.blockIds.add(block.getBlockId());
          }
          if (valid) {
            unfencedBlockIds.add(block.getBlockId());
          }
        }
      }
    }
    if (unfencedBlockIds.isEmpty()) {
      result.complete(null);
      return result;
    }
    deletionsByStorageId.forEach(this::sendDeletions);
    return failAfterTimeout(runtime, result, unfencedBlockIds::size);
  }

  /** {@code NodeRemover} keeps the record of a node that may serve an unfenced block. */
  private boolean isStopped(long storageId) {
    Node node = context.registry().findNode(storageId);
    return runtime.getView().getNode(storageId) == null || (node != null && node.isDeclaredLost());
  }

  static CompletableFuture<Void> failAfterTimeout(
      LeaderRuntime runtime, CompletableFuture<Void> fence, LongSupplier unfencedCount) {
    if (fence.isDone()) {
      return fence;
    }
    EventLoop.Timer timer =
        runtime.schedule(
            TIMEOUT,
            () -> {
              int count = (int) unfencedCount.getAsLong();
              runtime.countEvents(LeaderEvent.DELETED_BLOCK_FENCE_TIMEOUT, count);
              fence.completeExceptionally(
                  new ChainFsException(
                      ErrorCode.UNAVAILABLE,
                      "the path is deleted, but its writers are not fenced because no member of chainCount=%d answers; start one, or run 'admin declare-lost' for each that has stopped for good"
                          .formatted(count)));
            });
    return fence.thenRun(timer::cancel);
  }

  private void sendDeletions(long storageId, NodeDeletions deletions) {
    Node node = context.registry().findNode(storageId);
    if (node == null || result.isDone()) {
      return;
    }
    runtime.handleResult(
        context.nodeClient().updateReplicas(node, deletions.request),
        deleted -> markFenced(deletions.blockIds),
        error -> runtime.schedule(RETRY_DELAY, () -> sendDeletions(storageId, deletions)));
  }

  /** Keeps the bytes, which the history that a restore discarded may need. */
  private void sendFence(long blockId, ReplicaRecord replica) {
    Node node = context.registry().findNode(replica.getStorageId());
    if (node == null || result.isDone()) {
      return;
    }
    FenceReplicaRequest.Builder request =
        FenceReplicaRequest.newBuilder()
            .setReplicaId(replica.getReplicaId())
            .setRecoveryStamp(runtime.getView().getSummary().getLastStamp() + 1);
    runtime.handleResult(
        context.nodeClient().fenceReplica(node, request),
        fenced -> markFenced(List.of(blockId)),
        error -> {
          if (error.getCode() == ErrorCode.REPLICA_UNKNOWN) {
            markFenced(List.of(blockId));
          } else {
            runtime.schedule(RETRY_DELAY, () -> sendFence(blockId, replica));
          }
        });
  }

  private void markFenced(List<Long> blockIds) {
    for (long blockId : blockIds) {
      if (unfencedBlockIds.remove(blockId)) {
        runtime.countEvent(LeaderEvent.DELETED_BLOCK_FENCED);
      }
    }
    if (unfencedBlockIds.isEmpty()) {
      result.complete(null);
    }
  }
}
