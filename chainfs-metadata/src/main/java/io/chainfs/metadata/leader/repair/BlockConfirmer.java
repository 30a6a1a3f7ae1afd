package io.chainfs.metadata.leader.repair;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.call.ReplicaQuery;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.replica.BlockAssessment.Holder;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.command.ReplicaCommands;
import io.chainfs.protocol.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks a block's holders before an update removes replicas or makes its repair less urgent. */
final class BlockConfirmer {
  private static final int MAX_VERIFICATIONS_PER_NODE = 4;

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final NodeClient nodeClient;
  private final BlockUpdateBatcher batcher;
  private final Map<Long, Integer> verificationCountsByStorageId = new HashMap<>();
  private final Set<Long> verifyingBlockIds = new HashSet<>();

  BlockConfirmer(
      JobRuntime runtime,
      NodeStatusTable nodes,
      NodeClient nodeClient,
      BlockUpdateBatcher batcher) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.nodeClient = nodeClient;
    this.batcher = batcher;
  }

  /**
   * Invalidates the replicas that their holders deny, and evaluates the block. Completes with
   * whether all holders have answered. It removes no replica.
   *
   * @param vacatedStorageIds nodes whose replicas do not count although they are healthy
   */
  CompletableFuture<Boolean> confirmBlock(BlockRecord block, List<Long> vacatedStorageIds) {
    ReplicaQuery query = createQuery(block, vacatedStorageIds, 0);
    BlockUpdate.Builder update = BlockUpdate.newBuilder().setBlockId(block.getBlockId());
    return runQuery(query)
        .thenCompose(confirmedIds -> batcher.submitUpdate(update, vacatedStorageIds))
        .thenApply(evaluated -> query.isAnswered());
  }

  boolean canStartVerification(BlockAssessment assessment) {
    return !verifyingBlockIds.contains(assessment.getBlock().getBlockId())
        && listDurableNodes(assessment).stream()
            .map(node -> verificationCountsByStorageId.getOrDefault(node.getStorageId(), 0))
            .allMatch(count -> count < MAX_VERIFICATIONS_PER_NODE);
  }

  /**
   * Like {@link #confirmBlock}, but the three holders that stay read their replicas. If those are
   * intact, and no holder has restarted or changed a disk meanwhile, the others are removed.
   */
  CompletableFuture<Boolean> removeExcessReplicas(BlockAssessment assessment) {
    BlockRecord block = assessment.getBlock();
    ReplicaQuery query = createQuery(block, List.of(), block.getLength());
    BlockUpdate.Builder update = BlockUpdate.newBuilder().setBlockId(block.getBlockId());
    List<NodeStatus> holders = listDurableNodes(assessment);
    verifyingBlockIds.add(block.getBlockId());
    addVerificationCounts(holders, 1);
    return runQuery(query)
        .thenApply(ids -> holders.stream().allMatch(nodes::hasSameInventory) ? ids : Set.<Long>of())
        .thenCompose(confirmedIds -> batcher.submitUpdate(update, List.of(), confirmedIds))
        .whenComplete(
            (evaluated, error) -> {
              verifyingBlockIds.remove(block.getBlockId());
              addVerificationCounts(holders, -1);
            })
        .thenApply(evaluated -> query.isAnswered());
  }

  /**
   * If {@code update} creates excess replicas, completes with the confirmed ones that stay. They
   * are not read, because the new copy is verified and replaces the removed one. If the block has
   * three holders without it, the removal is left to {@link #removeExcessReplicas}.
   */
  CompletableFuture<Set<Long>> confirmRetainedReplicas(
      BlockUpdate update, List<Long> vacatedStorageIds) {
    BlockRecord block = runtime.getView().getBlock(update.getBlockId());
    BlockRecord updated =
        block == null ? null : ReplicaCommands.finishCopies(block, update).build();
    return block != null
            && updated != null
            && !BlockAssessment.assessBlock(nodes, updated, vacatedStorageIds)
                .listExcess()
                .isEmpty()
            && BlockAssessment.assessBlock(nodes, block, vacatedStorageIds).countDurable()
                < Limits.REPLICA_COUNT
        ? runQuery(createQuery(updated, vacatedStorageIds, 0))
        : CompletableFuture.completedFuture(Set.of());
  }

  private List<NodeStatus> listDurableNodes(BlockAssessment assessment) {
    return assessment.listDurable().stream()
        .map(holder -> nodes.getNode(holder.replica()))
        .toList();
  }

  private void addVerificationCounts(List<NodeStatus> holders, int delta) {
    for (NodeStatus node : holders) {
      verificationCountsByStorageId.merge(node.getStorageId(), delta, Integer::sum);
      verificationCountsByStorageId.remove(node.getStorageId(), 0);
    }
  }

  private ReplicaQuery createQuery(
      BlockRecord block, List<Long> vacatedStorageIds, long verifiedSuffixBytes) {
    BlockAssessment assessment = BlockAssessment.assessBlock(nodes, block, vacatedStorageIds);
    ReplicaQuery query = new ReplicaQuery(nodes, nodeClient, verifiedSuffixBytes);
    boolean removesReplicas = !assessment.listExcess().isEmpty();
    for (Holder holder : assessment.listDurable()) {
      if (removesReplicas || !holder.node().isInventoryTrusted()) {
        query.addReplica(block, holder.replica());
      }
    }
    return query;
  }

  private CompletableFuture<Set<Long>> runQuery(ReplicaQuery query) {
    return query
        .queryNodes()
        .thenCompose(confirmedIds -> recordLosses(query).thenApply(recorded -> confirmedIds));
  }

  private CompletableFuture<Void> recordLosses(ReplicaQuery query) {
    return CompletableFuture.allOf(
        query.listLosses().stream()
            .map(losses -> Command.newBuilder().setRecordInventory(losses))
            .map(command -> runtime.propose(command, RequestClass.BACKGROUND))
            .toArray(CompletableFuture<?>[]::new));
  }
}
