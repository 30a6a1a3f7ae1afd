package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.node.NodeListener;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.replica.BlockAssessment.Holder;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.DropPendingPipelineCommand;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads the replica index of failed and decommissioning nodes, and queues blocks for repair. */
final class NodeScanner implements NodeListener<NodeStatus> {
  private static final int REPLICAS_PER_STEP = 128;
  private static final Duration STEP_DELAY = Duration.ofMillis(5);

  /** An active writer commits its pending pipeline well within this time. */
  private static final Duration PENDING_PIPELINE_TIMEOUT = Duration.ofSeconds(3);

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final BlockUpdateBatcher batcher;

  /** The last scanned replica ID by storage ID, in round-robin order. */
  private final Map<Long, Long> cursors = new LinkedHashMap<>();

  private boolean stepScheduled;

  NodeScanner(JobRuntime runtime, NodeStatusTable nodes, BlockUpdateBatcher batcher) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.batcher = batcher;
  }

  void start() {
    runtime.schedulePeriodic(
        PENDING_PIPELINE_TIMEOUT,
        () ->
            nodes.getNodes().stream()
                .filter(
                    node ->
                        node.isDecommissioning()
                            && runtime.getView().getReplicaCount(node.getStorageId()) > 0)
                .forEach(
                    node ->
                        runtime.runAfter(
                            runtime.loadBlocksOfNode(node.getStorageId(), 0, REPLICAS_PER_STEP),
                            () -> rescanIfDrained(node.getStorageId()))));
  }

  /**
   * A decommissioning node gets pipelines as a last resort, also after its scan. They are dropped
   * only once it has no other replica, because a rebuild that needs it would restart forever.
   */
  private void rescanIfDrained(long storageId) {
    NodeStatus node = nodes.findNode(storageId);
    if (node != null
        && runtime.getView().listReplicas(storageId, 0, REPLICAS_PER_STEP).stream()
            .allMatch(this::isUncommitted)) {
      onNodeUpdated(node);
    }
  }

  @Override
  public void onNodeAdded(NodeStatus node) {
    onNodeUpdated(node);
  }

  @Override
  public void onNodeUpdated(NodeStatus node) {
    if (needsScan(node)) {
      cursors.put(node.getStorageId(), 0L);
      scheduleStep();
    } else {
      cursors.remove(node.getStorageId());
    }
  }

  /**
   * A brief outage matters only beside another one, which may leave a block with one replica.
   * Maintenance matters only if it can include all holders of a block.
   */
  private boolean needsScan(NodeStatus node) {
    return node.isDead()
        || node.hasHungDisk()
        || node.isDecommissioning()
        || (node.isInMaintenance()
            && nodes.getNodes().stream().filter(NodeStatus::isInMaintenance).count()
                >= Limits.REPLICA_COUNT)
        || (hasUnreadableReplicas(node)
            && nodes.getNodes().stream()
                .anyMatch(
                    other ->
                        other.getStorageId() != node.getStorageId()
                            && hasUnreadableReplicas(other)));
  }

  private boolean hasUnreadableReplicas(NodeStatus node) {
    return (!node.isReachable() || node.hasOldDisk())
        && runtime.getView().getReplicaCount(node.getStorageId()) > 0;
  }

  private void scheduleStep() {
    if (!stepScheduled && !cursors.isEmpty()) {
      stepScheduled = true;
      runtime.schedule(STEP_DELAY, this::runStep);
    }
  }

  private void runStep() {
    if (cursors.isEmpty() || batcher.isSaturated()) {
      finishStep();
      return;
    }
    long storageId = cursors.keySet().iterator().next();
    runtime.runAfter(
        runtime.loadBlocksOfNode(
            storageId, requireNonNull(cursors.get(storageId)), REPLICAS_PER_STEP),
        () -> {
          if (cursors.containsKey(storageId)) {
            scanPage(storageId);
          }
          finishStep();
        });
  }

  private void finishStep() {
    stepScheduled = false;
    scheduleStep();
  }

  private void scanPage(long storageId) {
    ReplicaView view = runtime.getView();
    long cursor = requireNonNull(cursors.remove(storageId));
    List<IndexedReplica> page = view.listReplicas(storageId, cursor, REPLICAS_PER_STEP);

    List<CompletableFuture<?>> updates = new ArrayList<>();
    for (IndexedReplica replica : page) {
      updates.add(queueIfUnderReplicated(replica.blockId()));
      if (requireNonNull(view.getNode(storageId)).getDecommissioning()) {
        updates.add(dropUnusedPipeline(replica));
      }
    }
    if (page.size() == REPLICAS_PER_STEP) {
      cursors.put(storageId, page.get(page.size() - 1).replicaId());
    }
    runtime.handleResult(
        CompletableFuture.allOf(updates.toArray(CompletableFuture<?>[]::new)),
        queued -> {},
        error -> {
          cursors.merge(storageId, cursor, Math::min);
          scheduleStep();
        });
  }

  /**
   * Takes a block that was sealed or lost a replica. The state machine has set its priority without
   * knowing which members are unreachable, or which racks can take a copy.
   */
  void checkBlock(BlockRecord block) {
    BlockAssessment assessment = BlockAssessment.assessBlock(nodes, block);
    if (assessment.isMisplaced()
        || assessment.getHolders().stream()
            .map(Holder::node)
            .anyMatch(
                node -> !node.isReachable() || node.hasHungDisk() || node.isInMaintenance())) {
      runtime.schedule(
          STEP_DELAY,
          () ->
              runtime.handleResult(
                  queueIfUnderReplicated(block.getBlockId()),
                  queued -> {},
                  error -> checkBlock(block)));
    }
  }

  /**
   * No stream can ask a writer to leave a pipeline that it has not opened. It allocates another.
   */
  private CompletableFuture<?> dropUnusedPipeline(IndexedReplica replica) {
    if (!isUncommitted(replica)) {
      return CompletableFuture.completedFuture(null);
    }
    BlockRecord block = requireNonNull(runtime.getView().getBlock(replica.blockId()));
    Command.Builder command =
        Command.newBuilder()
            .setDropPendingPipeline(
                DropPendingPipelineCommand.newBuilder()
                    .setBlockId(block.getBlockId())
                    .setPendingStamp(block.getPendingStamp()));
    return runtime
        .getContext()
        .getEventLoop()
        .sleep(PENDING_PIPELINE_TIMEOUT)
        .thenCompose(elapsed -> runtime.propose(command, RequestClass.BACKGROUND));
  }

  private boolean isUncommitted(IndexedReplica replica) {
    BlockRecord block = requireNonNull(runtime.getView().getBlock(replica.blockId()));
    return block.getPendingReplicaIdsList().contains(replica.replicaId())
        && Blocks.getReplica(block, replica.replicaId()).getState() != ReplicaState.REPLICA_VALID;
  }

  private CompletableFuture<Void> queueIfUnderReplicated(long blockId) {
    BlockRecord block = runtime.getView().getBlock(blockId);
    // Even an indexed block is submitted, because an update in flight may be about to remove it.
    return block != null
            && block.getSealed()
            && (block.hasRepairPriority() || BlockAssessment.assessBlock(nodes, block).needsCopy())
        ? batcher.submitUpdate(BlockUpdate.newBuilder().setBlockId(blockId), List.of())
        : CompletableFuture.completedFuture(null);
  }
}
