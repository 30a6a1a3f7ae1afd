package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.call.ReplicaQuery;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.replica.BlockAssessment.Holder;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.InvalidateReplicasCommand;
import io.chainfs.metadata.message.ReleaseQuarantineCommand;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Returns quarantined replicas to the sealed blocks that need them. */
record ReplicaAdopter(
    JobRuntime runtime,
    NodeStatusTable nodes,
    NodeClient nodeClient,
    ReplicaUpdateSender updateSender) {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaAdopter.class);

  CompletableFuture<Void> adoptReplicas(NodeStatus node, List<ReplicaReport> replicas) {
    List<ReplicaReport> candidates =
        replicas.stream().filter(replica -> isNeeded(node, replica)).toList();
    if (candidates.isEmpty() || !node.isServing()) {
      return CompletableFuture.completedFuture(null);
    }
    return updateSender
        .awaitQueuedDeletions(node.getStorageId())
        // A replica keeps its ID, so the node must refuse every deletion that was sent earlier.
        .thenCompose(deleted -> nodeClient.updateReplicas(node, UpdateReplicasRequest.newBuilder()))
        .thenCompose(witnessed -> confirmReplicas(node, candidates))
        .thenCompose(
            confirmedIds ->
                commitAdoptions(
                    node,
                    candidates.stream()
                        .filter(replica -> confirmedIds.contains(replica.getReplicaId()))
                        .filter(replica -> isNeeded(node, replica))
                        .toList()));
  }

  /** A block takes back its last copy, or one that a restore has left behind if it lacks three. */
  private boolean isNeeded(NodeStatus node, ReplicaReport replica) {
    BlockRecord block = runtime.getView().getBlock(replica.getBlockId());
    if (block == null || !Quarantine.isCompleteCopy(block, node.getStorageId(), replica)) {
      return false;
    }
    int remainingCount =
        Blocks.getValidReplicas(block).size()
            - BlockAssessment.assessBlock(nodes, block).listPresumedLost().size();
    boolean restored = replica.getReplicaId() <= runtime.getView().getSummary().getRestoreFloor();
    return remainingCount < (restored ? Limits.REPLICA_COUNT : 1);
  }

  private CompletableFuture<Set<Long>> confirmReplicas(
      NodeStatus node, List<ReplicaReport> replicas) {
    ReplicaQuery query = new ReplicaQuery(nodes, nodeClient);
    for (ReplicaReport replica : replicas) {
      BlockRecord block = runtime.getView().getBlock(replica.getBlockId());
      if (block != null) {
        query.addReplica(block, Quarantine.createRecord(node.getStorageId(), replica));
      }
    }
    return query.queryNodes();
  }

  private CompletableFuture<Void> commitAdoptions(NodeStatus node, List<ReplicaReport> replicas) {
    if (replicas.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!FeatureLevel.of(runtime.getView().getSummary()).appliesReplicationDecisions()) {
      replicas.forEach(this::invalidateLostReplicas);
    }
    List<Long> replicaIds = replicas.stream().map(ReplicaReport::getReplicaId).toList();
    logger.info("Adopting {} quarantined replicas of node {}", replicaIds.size(), node);
    ReleaseQuarantineCommand.Builder command =
        ReleaseQuarantineCommand.newBuilder()
            .setStorageId(node.getStorageId())
            .addAllAdoptedReplicaIds(replicaIds);
    return runtime
        .propose(Command.newBuilder().setReleaseQuarantine(command), RequestClass.BACKGROUND)
        .thenRun(
            () -> {
              runtime.countEvents(LeaderEvent.REPLICA_ADOPTED, replicaIds.size());
              updateSender.scrubReplicas(node.getStorageId(), replicaIds);
            });
  }

  /**
   * At level 4 the state machine decides again, without knowing liveness. The replicas count again
   * once their nodes list them.
   */
  private void invalidateLostReplicas(ReplicaReport adopted) {
    BlockRecord block = requireNonNull(runtime.getView().getBlock(adopted.getBlockId()));
    for (Holder holder : BlockAssessment.assessBlock(nodes, block).listPresumedLost()) {
      runtime.propose(
          Command.newBuilder()
              .setInvalidateReplicas(
                  InvalidateReplicasCommand.newBuilder()
                      .setStorageId(holder.node().getStorageId())
                      .addReplicaIds(holder.getReplicaId())),
          RequestClass.BACKGROUND);
    }
  }
}
