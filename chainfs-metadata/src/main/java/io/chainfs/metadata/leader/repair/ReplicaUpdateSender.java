package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.node.NodeListener;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.message.AcknowledgeDeletionsCommand;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.replica.ReplicaIndex.DeletionBatch;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaSeal;
import io.chainfs.protocol.message.ReportCorruptReplicaRequest;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Pushes deletions, seals and scrub requests to the nodes, one batch per node at a time. Only the
 * deletion queues are durable: inventory comparison finds a lost seal again, and a reader repeats
 * its corruption report.
 */
final class ReplicaUpdateSender implements NodeListener<NodeStatus> {
  private static final int MAX_DELETIONS_PER_BATCH = 512;

  /** Each batch costs a command, which queues ahead of the next step of a recursive delete. */
  private static final int MAX_PARTIAL_BATCHES_PER_TICK = 32;

  private static final int MAX_VOLATILE_UPDATES = 16_384;
  private static final Duration SEAL_DELAY = Duration.ofMillis(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final NodeClient nodeClient;

  /** The nodes that may have work, each with its volatile updates. */
  private final Map<Long, UpdateReplicasRequest.Builder> queuedUpdates = new LinkedHashMap<>();

  private final Set<Long> busyStorageIds = new HashSet<>();

  /** How many queued deletions each node has applied without the space to confirm them. */
  private final Map<Long, Integer> unconfirmedCounts = new HashMap<>();

  private boolean sendScheduled;

  ReplicaUpdateSender(JobRuntime runtime, NodeStatusTable nodes, NodeClient nodeClient) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.nodeClient = nodeClient;
    nodes.addListener(this);
    runtime.schedulePeriodic(JobRuntime.TICK_INTERVAL, this::sendBatches);
  }

  /** Sends the node's durable deletion queue. */
  void scheduleDeletions(long storageId) {
    queueUpdate(storageId, request -> {});
  }

  /** Seals the valid replicas of a sealed block. That also wakes its followers. */
  void sealReplicas(BlockRecord block) {
    if (!sendScheduled) {
      sendScheduled = true;
      runtime.schedule(SEAL_DELAY, this::sendBatches);
    }
    for (ReplicaRecord replica : block.getReplicasList()) {
      if (replica.getState() == ReplicaState.REPLICA_VALID) {
        sealReplica(replica.getStorageId(), replica.getReplicaId(), block.getLength());
      }
    }
  }

  @Override
  public void onNodeAdded(NodeStatus node) {
    scheduleDeletions(node.getStorageId());
  }

  @Override
  public void onNodeUpdated(NodeStatus node) {
    scheduleDeletions(node.getStorageId());
  }

  @Override
  public void onIdleOpenBlocks(NodeStatus node, List<Long> blockIds) {
    for (long blockId : blockIds) {
      BlockRecord block = runtime.getView().getBlock(blockId);
      if (block != null && block.getSealed()) {
        sealReplicas(block);
      }
    }
  }

  void sealReplica(long storageId, long replicaId, long length) {
    queueUpdate(
        storageId,
        request ->
            request.addSeals(ReplicaSeal.newBuilder().setReplicaId(replicaId).setLength(length)));
  }

  void scrubReplicas(long storageId, List<Long> replicaIds) {
    queueUpdate(storageId, request -> request.addAllSuspectReplicaIds(replicaIds));
  }

  /** Completes once the node has applied the deletions that are queued now. */
  CompletableFuture<Void> awaitQueuedDeletions(long storageId) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    pollDeletions(
        storageId,
        getQueueHead(storageId) + runtime.getView().getDeletionBacklog(storageId),
        result);
    return result;
  }

  private void pollDeletions(long storageId, long endPosition, CompletableFuture<Void> result) {
    NodeStatus node = nodes.findNode(storageId);
    if (getQueueHead(storageId) >= endPosition) {
      result.complete(null);
    } else if (node != null && node.isServing()) {
      runtime.schedule(
          JobRuntime.TICK_INTERVAL, () -> pollDeletions(storageId, endPosition, result));
    } else {
      result.completeExceptionally(
          new ChainFsException(
              ErrorCode.UNAVAILABLE, "storageId=%d is not serving".formatted(storageId)));
    }
  }

  private long getQueueHead(long storageId) {
    return runtime.getView().listDeletions(storageId, 0).endPosition();
  }

  /** A reader's report invalidates nothing: the node verifies the replica and reports damage. */
  void requestScrub(ReportCorruptReplicaRequest report) {
    BlockRecord block = runtime.getView().getBlock(report.getBlockId());
    if (block == null) {
      return;
    }
    for (ReplicaRecord replica : block.getReplicasList()) {
      if (replica.getReplicaId() == report.getReplicaId()
          && replica.getState() == ReplicaState.REPLICA_VALID) {
        runtime.countEvent(LeaderEvent.REPLICA_SUSPECTED);
        scrubReplicas(replica.getStorageId(), List.of(replica.getReplicaId()));
      }
    }
  }

  private void queueUpdate(long storageId, Consumer<UpdateReplicasRequest.Builder> update) {
    UpdateReplicasRequest.Builder request =
        queuedUpdates.computeIfAbsent(storageId, unused -> UpdateReplicasRequest.newBuilder());
    if (countUpdates(request) < MAX_VOLATILE_UPDATES) {
      update.accept(request);
    }
  }

  private void sendBatches() {
    sendScheduled = false;
    int partialBatchCount = 0;
    for (long storageId : List.copyOf(queuedUpdates.keySet())) {
      NodeStatus node = nodes.findNode(storageId);
      if (node == null || node.isDead()) {
        queuedUpdates.remove(storageId);
      } else if (node.isServing() && !busyStorageIds.contains(storageId)) {
        if (!hasOnlyPartialDeletionBatch(storageId)
            || partialBatchCount++ < MAX_PARTIAL_BATCHES_PER_TICK) {
          sendBatch(node, requireNonNull(queuedUpdates.remove(storageId)).build());
        }
      }
    }
  }

  private boolean hasOnlyPartialDeletionBatch(long storageId) {
    long backlog = runtime.getView().getDeletionBacklog(storageId);
    return backlog > 0
        && backlog < MAX_DELETIONS_PER_BATCH
        && countUpdates(requireNonNull(queuedUpdates.get(storageId))) == 0;
  }

  private void sendBatch(NodeStatus node, UpdateReplicasRequest volatileUpdates) {
    long storageId = node.getStorageId();
    // The deletions that free space may be behind those that a full node cannot confirm.
    int unconfirmedCount = requireNonNullElse(unconfirmedCounts.remove(storageId), 0);
    int skippedCount =
        unconfirmedCount < runtime.getView().getDeletionBacklog(storageId) ? unconfirmedCount : 0;
    DeletionBatch deletions =
        runtime.getView().listDeletions(storageId, skippedCount + MAX_DELETIONS_PER_BATCH);
    UpdateReplicasRequest.Builder request =
        volatileUpdates.toBuilder()
            .addAllDeletedReplicaIds(deletions.replicaIds().stream().skip(skippedCount).toList());
    if (countUpdates(request) == 0 && deletions.replicaIds().isEmpty()) {
      return;
    }
    busyStorageIds.add(storageId);
    runtime.handleResult(
        nodeClient
            .updateReplicas(node, request)
            .thenCompose(
                updated ->
                    skippedCount > 0
                        ? CompletableFuture.completedFuture(CommandResult.getDefaultInstance())
                        : acknowledgeDeletions(storageId, deletions)),
        acknowledged -> {
          runtime.countEvents(LeaderEvent.REPLICA_DELETED, request.getDeletedReplicaIdsCount());
          busyStorageIds.remove(storageId);
          scheduleDeletions(storageId);
        },
        error -> {
          if (error.getCode() == ErrorCode.NO_SPACE) {
            unconfirmedCounts.put(storageId, deletions.replicaIds().size());
          }
          queueUpdate(storageId, queued -> queued.mergeFrom(volatileUpdates));
          runtime.schedule(RETRY_DELAY, () -> busyStorageIds.remove(storageId));
        });
  }

  /** Removes the batch from the node's durable deletion queue. */
  CompletableFuture<CommandResult> acknowledgeDeletions(long storageId, DeletionBatch deletions) {
    if (deletions.replicaIds().isEmpty()) {
      return CompletableFuture.completedFuture(CommandResult.getDefaultInstance());
    }
    return runtime.propose(
        Command.newBuilder()
            .setAcknowledgeDeletions(
                AcknowledgeDeletionsCommand.newBuilder()
                    .setStorageId(storageId)
                    .setEndPosition(deletions.endPosition())),
        RequestClass.BACKGROUND);
  }

  private static int countUpdates(UpdateReplicasRequest.Builder request) {
    return request.getDeletedReplicaIdsCount()
        + request.getSealsCount()
        + request.getSuspectReplicaIdsCount();
  }
}
