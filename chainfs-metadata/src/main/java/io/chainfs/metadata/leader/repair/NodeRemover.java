package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.RemoveNodeCommand;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.replica.ReplicaIndex.DeletionBatch;
import io.chainfs.metadata.state.store.FeatureLevel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Removes the records of dead nodes that are replaced or decommissioned. If such a node returns, it
 * registers as a new one, and inventory comparison quarantines its replicas.
 */
final class NodeRemover {
  private static final int MAX_DELETIONS_PER_COMMAND = 1024;

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final ReplicaUpdateSender updateSender;
  private final BooleanSupplier logConfirmed;
  private boolean proposing;

  /** Until {@code logConfirmed}, any node may be the witness of entries that the log lacks. */
  NodeRemover(
      JobRuntime runtime,
      NodeStatusTable nodes,
      ReplicaUpdateSender updateSender,
      BooleanSupplier logConfirmed) {
    this.logConfirmed = logConfirmed;
    this.runtime = runtime;
    this.nodes = nodes;
    this.updateSender = updateSender;
  }

  void start() {
    runtime.schedulePeriodic(
        Duration.ofMillis(500),
        () -> {
          if (!proposing && logConfirmed.getAsBoolean()) {
            nodes.getNodes().stream()
                .filter(this::isRemovable)
                .findFirst()
                .ifPresent(this::advanceRemoval);
          }
        });
  }

  private boolean isRemovable(NodeStatus node) {
    // The recoveries after a restore count the lost nodes.
    return node.isDead()
        && !runtime.getView().getSummary().hasReversibleRestoreMillis()
        && (node.getRecord().getReplaced() || (node.isDecommissioning() && !needsRecord(node)))
        && !mayServeDeletedFile(node)
        && runtime.getView().getReplicaCount(node.getStorageId()) == 0
        && requireNonNull(runtime.getView().getNode(node.getStorageId()))
                .getQuarantinedReplicaCount()
            == 0;
  }

  /**
   * A dead node may be running behind a partition, and a deletion no longer waits for a removed
   * one. Only a successor at its address proves that it has stopped.
   */
  private boolean mayServeDeletedFile(NodeStatus node) {
    return !node.getRecord().getReplaced() && runtime.getView().hasUnfencedDeletions();
  }

  /** Below feature level 5, only the record reveals a start in the node's bare mount points. */
  private boolean needsRecord(NodeStatus node) {
    return node.getRecord().getMountedDirectoriesCount() > 0
        && !FeatureLevel.of(runtime.getView().getSummary()).recordsVacatedLocations();
  }

  private void advanceRemoval(NodeStatus node) {
    long storageId = node.getStorageId();
    DeletionBatch deletions = runtime.getView().listDeletions(storageId, MAX_DELETIONS_PER_COMMAND);
    proposing = true;
    runtime.runAfter(
        deletions.replicaIds().isEmpty()
            ? removeNode(storageId)
            : updateSender.acknowledgeDeletions(storageId, deletions),
        () -> proposing = false);
  }

  private CompletableFuture<Void> removeNode(long storageId) {
    return runtime
        .propose(
            Command.newBuilder()
                .setRemoveNode(RemoveNodeCommand.newBuilder().setStorageId(storageId)),
            RequestClass.BACKGROUND)
        .thenRun(() -> runtime.countEvent(LeaderEvent.NODE_REMOVED));
  }
}
