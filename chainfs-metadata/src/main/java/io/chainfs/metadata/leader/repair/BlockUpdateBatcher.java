package io.chainfs.metadata.leader.repair;

import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.UpdateReplicationCommand;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.command.ReplicaCommands;
import io.chainfs.metadata.state.store.FeatureLevel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Commits updates of sealed blocks in bounded batches, one batch at a time. */
final class BlockUpdateBatcher {
  private static final int MAX_BATCH_SIZE = 256;

  private record QueuedUpdate(
      BlockUpdate update,
      List<Long> vacatedStorageIds,
      Set<Long> confirmedReplicaIds,
      CompletableFuture<Void> result) {}

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final Queue<QueuedUpdate> queue = new ArrayDeque<>();
  private CompletableFuture<Void> lastResult = CompletableFuture.completedFuture(null);
  private boolean committing;

  BlockUpdateBatcher(JobRuntime runtime, NodeStatusTable nodes) {
    this.runtime = runtime;
    this.nodes = nodes;
  }

  /** Returns whether producers must pause, which bounds the queue. */
  boolean isSaturated() {
    return queue.size() >= 4 * MAX_BATCH_SIZE;
  }

  /** Replicas on {@code vacatedStorageIds} do not count in the update. It removes no replica. */
  CompletableFuture<Void> submitUpdate(BlockUpdate.Builder update, List<Long> vacatedStorageIds) {
    return submitUpdate(update, vacatedStorageIds, Set.of());
  }

  /** Also removes the excess replicas, if {@code confirmedReplicaIds} has the three that stay. */
  CompletableFuture<Void> submitUpdate(
      BlockUpdate.Builder update, List<Long> vacatedStorageIds, Set<Long> confirmedReplicaIds) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    queue.add(new QueuedUpdate(update.build(), vacatedStorageIds, confirmedReplicaIds, result));
    lastResult = result;
    if (!committing) {
      committing = true;
      runtime.execute(this::commitBatch);
    }
    return result;
  }

  /** Completes once the updates submitted so far have committed or failed. */
  CompletableFuture<Void> awaitSubmittedUpdates() {
    return lastResult;
  }

  private void commitBatch() {
    committing = !queue.isEmpty();
    if (!committing) {
      return;
    }
    List<QueuedUpdate> batch = new ArrayList<>();
    while (batch.size() < MAX_BATCH_SIZE && !queue.isEmpty()) {
      batch.add(queue.remove());
    }
    List<BlockUpdate> updates = batch.stream().map(this::decideUpdate).toList();
    List<Command.Builder> commands =
        FeatureLevel.of(runtime.getView().getSummary()).appliesReplicationDecisions()
            ? List.of(
                Command.newBuilder()
                    .setUpdateReplication(
                        UpdateReplicationCommand.newBuilder().addAllUpdates(updates)))
            : Level4BlockUpdates.createCommands(runtime.getView(), nodes, updates);
    CompletableFuture<Void> commit =
        CompletableFuture.allOf(
            commands.stream()
                .map(command -> runtime.propose(command, RequestClass.BACKGROUND))
                .toArray(CompletableFuture<?>[]::new));
    runtime.handleResult(
        commit,
        committed -> batch.forEach(queued -> queued.result().complete(null)),
        error -> batch.forEach(queued -> queued.result().completeExceptionally(error)));
    runtime.runAfter(commit, this::commitBatch);
  }

  /** Names the replicas that stay and those that go, by the latest status of their nodes. */
  private BlockUpdate decideUpdate(QueuedUpdate queued) {
    BlockRecord block = runtime.getView().getBlock(queued.update().getBlockId());
    if (block == null) {
      return queued.update();
    }
    BlockAssessment assessment =
        BlockAssessment.assessBlock(
            nodes,
            ReplicaCommands.finishCopies(block, queued.update()).build(),
            queued.vacatedStorageIds());
    BlockUpdate.Builder update = queued.update().toBuilder();
    assessment.listDurable().forEach(holder -> update.addRetainedReplicaIds(holder.getReplicaId()));
    if (queued.confirmedReplicaIds().containsAll(update.getRetainedReplicaIdsList())) {
      assessment.listExcess().forEach(holder -> update.addRemovedReplicaIds(holder.getReplicaId()));
    }
    return update.build();
  }
}
