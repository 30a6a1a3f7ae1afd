package io.chainfs.metadata.leader.admin;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.call.ReplicaQuery;
import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.replica.BlockAssessment.Holder;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.RecordInventoryCommand;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.BadReplica;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.SurveyNodeRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Checks one page of blocks for {@code fsck}. A replica is live only if its node confirms it. */
final class BlockProblemFinder {
  private enum Finding {
    LIVE,
    UNVERIFIED,
    CORRUPT,
    ABSENT,
    /** The replica is incomplete, or its node is down. */
    NONE
  }

  private final ReplicaView view;
  private final NodeSet<?> nodes;
  private final NodeClient nodeClient;
  private final boolean verifyContent;
  private final ReplicaQuery query;
  private final Set<Long> confirmedIds = new HashSet<>();
  private final Set<Long> assessedIds = new HashSet<>();
  private final Set<Long> damagedIds = new HashSet<>();
  private final Set<Long> absentIds = new HashSet<>();

  BlockProblemFinder(
      ReplicaView view, NodeSet<?> nodes, NodeClient nodeClient, boolean verifyContent) {
    this.view = view;
    this.nodes = nodes;
    this.nodeClient = nodeClient;
    this.verifyContent = verifyContent;
    query = new ReplicaQuery(nodes, nodeClient, verifyContent ? Limits.MAX_BLOCK_BYTES : 0);
  }

  CompletableFuture<List<BlockProblem>> findProblems(List<BlockRecord> blocks) {
    for (BlockRecord block : blocks) {
      BlockAssessment.assessBlock(nodes, block)
          .listReachable()
          .forEach(holder -> query.addReplica(block, holder.replica()));
    }
    return query
        .queryNodes()
        .thenApply(
            intactIds -> {
              confirmedIds.addAll(intactIds);
              if (verifyContent) {
                query.listLosses().forEach(this::recordLosses);
              }
              return blocks.stream().map(this::describeBlock).filter(this::isReported).toList();
            })
        .thenCompose(this::addUnadoptedReplicas);
  }

  /**
   * A block without a live replica is not missing while the quarantine has one that it will take
   * back. A node that does not answer may have one too.
   */
  private CompletableFuture<List<BlockProblem>> addUnadoptedReplicas(List<BlockProblem> problems) {
    Set<Long> blockIds =
        problems.stream()
            .filter(problem -> problem.getLiveReplicaCount() == 0)
            .filter(problem -> problem.getUnverifiedReplicaCount() == 0)
            .map(BlockProblem::getBlockId)
            .collect(Collectors.toCollection(TreeSet::new));
    if (blockIds.isEmpty()) {
      return CompletableFuture.completedFuture(problems);
    }
    Map<Long, Integer> countsByBlockId = new HashMap<>();
    return CompletableFuture.allOf(
            nodes.getNodes().stream()
                .filter(this::mayHaveUnadoptedReplicas)
                .map(
                    node ->
                        listAdoptableBlockIds(node, blockIds)
                            .thenAccept(
                                ids ->
                                    ids.forEach(id -> countsByBlockId.merge(id, 1, Integer::sum))))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            answered ->
                problems.stream()
                    .map(
                        problem ->
                            problem.toBuilder()
                                .setUnverifiedReplicaCount(
                                    countsByBlockId.getOrDefault(
                                        problem.getBlockId(), problem.getUnverifiedReplicaCount()))
                                .build())
                    .toList());
  }

  private boolean mayHaveUnadoptedReplicas(NodeView node) {
    NodeRecord record = view.getNode(node.getStorageId());
    return record != null
        && node.isReachable()
        && (record.getQuarantinedReplicaCount() > 0
            || view.getSummary().hasReversibleRestoreMillis());
  }

  private CompletableFuture<Collection<Long>> listAdoptableBlockIds(
      NodeView node, Set<Long> blockIds) {
    return nodeClient
        .surveyNode(node, SurveyNodeRequest.newBuilder().addAllBlockIds(blockIds).build())
        .handle(
            (answer, error) ->
                error != null
                    ? blockIds
                    : answer.getReplicasList().stream()
                        .filter(this::isAdoptable)
                        .map(ReplicaReport::getBlockId)
                        .toList());
  }

  /** Includes a replica that was adopted during this check. */
  private boolean isAdoptable(ReplicaReport replica) {
    BlockRecord block = view.getBlock(replica.getBlockId());
    return block != null
        && block.getSealed()
        && replica.getSealed()
        && Blocks.isIntact(block, replica)
        && !assessedIds.contains(replica.getReplicaId());
  }

  private void recordLosses(RecordInventoryCommand losses) {
    damagedIds.addAll(losses.getDamagedReplicaIdsList());
    absentIds.addAll(losses.getAbsentReplicaIdsList());
  }

  private boolean isReported(BlockProblem block) {
    return block.getLiveReplicaCount() < Limits.REPLICA_COUNT
        || (verifyContent && block.getCorruptReplicaCount() > 0);
  }

  private BlockProblem describeBlock(BlockRecord block) {
    BlockProblem.Builder problem =
        BlockProblem.newBuilder()
            .setBlockId(block.getBlockId())
            .setBlockIndex(block.getBlockIndex());
    BlockAssessment assessment = BlockAssessment.assessBlock(nodes, block);
    List<Holder> live = new ArrayList<>();
    List<Finding> findings = new ArrayList<>();
    for (Holder holder : assessment.getHolders()) {
      Finding finding = classifyReplica(holder);
      findings.add(finding);
      assessedIds.add(holder.getReplicaId());
      if (finding == Finding.LIVE) {
        live.add(holder);
      } else if (finding == Finding.CORRUPT || finding == Finding.ABSENT) {
        problem.addBadReplicas(
            BadReplica.newBuilder()
                .setReplicaId(holder.getReplicaId())
                .setAddress(holder.node().getAddress())
                .setAbsent(finding == Finding.ABSENT));
      }
    }
    int placedCount = assessment.countPlaced(live);
    return problem
        .setLiveReplicaCount(placedCount)
        .setMisplacedReplicaCount(live.size() - placedCount)
        .setCorruptReplicaCount(Collections.frequency(findings, Finding.CORRUPT))
        .setAbsentReplicaCount(Collections.frequency(findings, Finding.ABSENT))
        // After a restore, an open block has only sources until its lease recovery ends.
        .setUnverifiedReplicaCount(
            block.getSourceBlockIdsCount() > 0
                ? Limits.REPLICA_COUNT
                : Collections.frequency(findings, Finding.UNVERIFIED))
        .build();
  }

  private Finding classifyReplica(Holder holder) {
    if (damagedIds.contains(holder.getReplicaId())) {
      return Finding.CORRUPT;
    }
    if (holder.status().isValid() && query.isUnavailable(holder.node())) {
      return Finding.NONE;
    }
    return switch (holder.status()) {
      case INCOMPLETE, LOST, UNREACHABLE -> Finding.NONE;
      case INVALID -> Finding.CORRUPT;
      case ABSENT -> Finding.ABSENT;
      case HUNG, UNVERIFIED, RESTORED -> Finding.UNVERIFIED;
      case SUSPECTED, LEAVING, AVAILABLE -> classifyAnswer(holder);
    };
  }

  private Finding classifyAnswer(Holder holder) {
    long replicaId = holder.getReplicaId();
    if (confirmedIds.contains(replicaId)
        // During the check, the block was deleted or three other replicas were confirmed.
        || view.findBlockOfReplica(holder.node().getStorageId(), replicaId) == null) {
      return Finding.LIVE;
    }
    return absentIds.contains(replicaId) ? Finding.ABSENT : Finding.UNVERIFIED;
  }
}
