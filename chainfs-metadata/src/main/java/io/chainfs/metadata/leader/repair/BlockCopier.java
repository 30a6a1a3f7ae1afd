package io.chainfs.metadata.leader.repair;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.replica.BlockAssessment.Holder;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.CopyProgress;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies sealed blocks within a budget per node: record the target, copy, record the outcome. */
final class BlockCopier {
  private static final Logger logger = LoggerFactory.getLogger(BlockCopier.class);

  // Small blocks are bound by round trips, so a copy takes slots in proportion to its length.
  private static final long BYTES_PER_SLOT = 512 << 10;
  private static final int MAX_SLOTS_PER_COPY = 16;

  /** A copy that is this old shows the speed of its target. */
  private static final Duration MIN_JUDGED_AGE = Duration.ofSeconds(10);

  /** A node has separate slots for each direction. */
  enum Role {
    SOURCE,
    TARGET
  }

  private record SlotOwner(long storageId, Role role) {}

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final NodeClient nodeClient;
  private final BlockUpdateBatcher batcher;
  private final BlockConfirmer confirmer;
  private final Settings settings;
  private final Map<SlotOwner, Integer> usedSlots = new HashMap<>();
  private final Set<Long> activeBlockIds = new HashSet<>();

  /** By the storage ID of their target. */
  private final Map<Long, Set<CopyProgress>> runningCopies = new HashMap<>();

  BlockCopier(
      JobRuntime runtime,
      NodeStatusTable nodes,
      NodeClient nodeClient,
      BlockUpdateBatcher batcher,
      BlockConfirmer confirmer,
      Settings settings) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.nodeClient = nodeClient;
    this.batcher = batcher;
    this.confirmer = confirmer;
    this.settings = settings;
  }

  boolean isCopying(long blockId) {
    return activeBlockIds.contains(blockId);
  }

  /** Urgent copies have twice the budget, so they start at once and then displace the others. */
  boolean hasFreeSlot(NodeView node, Role role, boolean urgent) {
    return getUsedSlots(node, role)
        < (urgent ? 2 : 1)
            * MAX_SLOTS_PER_COPY
            * settings.get(LeaderSettings.REPAIR_COPIES_PER_NODE);
  }

  /**
   * Returns whether a running copy to {@code target} is far slower than its rate limit explains.
   */
  boolean isStalled(NodeView target) {
    return runningCopies.getOrDefault(target.getStorageId(), Set.of()).stream()
        .anyMatch(progress -> progress.isBehindSchedule(MIN_JUDGED_AGE, getNanos()));
  }

  private static int countSlots(long blockLength) {
    return (int) Math.min(MAX_SLOTS_PER_COPY, 1 + blockLength / BYTES_PER_SLOT);
  }

  /** Returns the sources of a copy, best first. Invalid ones may still have intact chunks. */
  List<Holder> listSources(BlockAssessment assessment) {
    return assessment.listSources().stream()
        .sorted(
            Comparator.comparing((Holder source) -> !source.status().isValid())
                .thenComparing(source -> source.node().isDegraded())
                .thenComparingInt(source -> getUsedSlots(source.node(), Role.SOURCE)))
        .toList();
  }

  /**
   * Adds a replica on {@code target}, and fails if the copy does.
   *
   * @param sources a nonempty result of {@link #listSources}
   * @param vacatedStorageIds nodes whose replicas the new one replaces although they are healthy
   * @param abandonedCopyCount see {@link CopyProgress}
   */
  CompletableFuture<Void> copyBlock(
      BlockRecord block,
      List<Holder> sources,
      NodeStatus target,
      List<Long> vacatedStorageIds,
      int abandonedCopyCount) {
    long blockId = block.getBlockId();
    int slotCount = countSlots(block.getLength());
    List<SlotOwner> owners =
        List.of(
            new SlotOwner(sources.get(0).node().getStorageId(), Role.SOURCE),
            new SlotOwner(target.getStorageId(), Role.TARGET));
    CopyReplicaRequest.Builder request =
        CopyReplicaRequest.newBuilder()
            .setBlockId(blockId)
            .setStamp(block.getStamp())
            .setLength(block.getLength())
            .setRepair(true)
            .setUrgent(BlockAssessment.assessBlock(nodes, block).isUrgent());
    sources.forEach(source -> request.addSources(runtime.getView().getLocation(source.replica())));
    activeBlockIds.add(blockId);
    addUsedSlots(owners, slotCount);
    return batcher
        .submitUpdate(
            BlockUpdate.newBuilder().setBlockId(blockId).addTargetStorageIds(target.getStorageId()),
            vacatedStorageIds)
        .thenCompose(recorded -> fillTarget(request, target, vacatedStorageIds, abandonedCopyCount))
        .whenComplete(
            (copied, error) -> {
              activeBlockIds.remove(blockId);
              addUsedSlots(owners, -slotCount);
            });
  }

  static List<Long> listCopyTargetIds(BlockRecord block) {
    return block.getReplicasList().stream()
        .filter(replica -> replica.getState() == ReplicaState.REPLICA_COPY_TARGET)
        .map(ReplicaRecord::getReplicaId)
        .toList();
  }

  private CompletableFuture<Void> fillTarget(
      CopyReplicaRequest.Builder request,
      NodeStatus target,
      List<Long> vacatedStorageIds,
      int abandonedCopyCount) {
    long blockId = request.getBlockId();
    BlockRecord block = runtime.getView().getBlock(blockId);
    // A copy starts only on a block without targets, so there is at most one.
    List<Long> targetIds = block == null ? List.of() : listCopyTargetIds(block);
    if (targetIds.isEmpty()) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.REPLICA_UNKNOWN, "blockId=%d no longer needs a copy".formatted(blockId)));
    }
    long replicaId = targetIds.get(0);
    BlockUpdate.Builder outcome = BlockUpdate.newBuilder().setBlockId(blockId);
    return runCopy(target, request.setReplicaId(replicaId), abandonedCopyCount)
        .exceptionallyCompose(
            error -> {
              logger.warn(
                  "The copy of blockId={} to {} failed: {}",
                  blockId,
                  target,
                  ChainFsException.from(error).getMessage());
              runtime.countEvent(LeaderEvent.COPY_FAILED);
              return batcher
                  .submitUpdate(outcome.addAbandonedReplicaIds(replicaId), List.of())
                  .thenCompose(abandoned -> CompletableFuture.failedFuture(error));
            })
        .thenCompose(
            copied ->
                completeCopy(outcome.addCompletedReplicaIds(replicaId), target, vacatedStorageIds));
  }

  private CompletableFuture<Void> runCopy(
      NodeStatus target, CopyReplicaRequest.Builder request, int abandonedCopyCount) {
    var progress =
        new CopyProgress(
            CopyProgress.Urgency.REPAIR, request.getLength(), abandonedCopyCount, getNanos());
    Set<CopyProgress> copies =
        runningCopies.computeIfAbsent(target.getStorageId(), unused -> new HashSet<>());
    copies.add(progress);
    return nodeClient
        .copyReplica(
            target,
            request,
            report -> {
              progress.recordReport(report.getCopiedLength(), report.getThrottled(), getNanos());
              return progress.shouldAbandon(getNanos());
            })
        .whenComplete(
            (copied, error) -> {
              copies.remove(progress);
              runningCopies.remove(target.getStorageId(), Set.<CopyProgress>of());
            });
  }

  private long getNanos() {
    return runtime.getContext().getEventLoop().nanoTime();
  }

  /** An inventory comparison that starts meanwhile skips the target, so the copy is abandoned. */
  private CompletableFuture<Void> completeCopy(
      BlockUpdate.Builder outcome, NodeStatus target, List<Long> vacatedStorageIds) {
    NodeStatus statusAfterCopy = nodes.findNode(target.getStorageId());
    return confirmer
        .confirmRetainedReplicas(outcome.build(), vacatedStorageIds)
        .thenCompose(
            confirmedIds -> {
              if (statusAfterCopy == null || !nodes.hasSameInventory(statusAfterCopy)) {
                outcome
                    .addAllAbandonedReplicaIds(outcome.getCompletedReplicaIdsList())
                    .clearCompletedReplicaIds();
              }
              return batcher.submitUpdate(outcome, vacatedStorageIds, confirmedIds);
            });
  }

  int getUsedSlots(NodeView node, Role role) {
    return usedSlots.getOrDefault(new SlotOwner(node.getStorageId(), role), 0);
  }

  private void addUsedSlots(List<SlotOwner> owners, int slotCount) {
    for (SlotOwner owner : owners) {
      usedSlots.merge(owner, slotCount, Integer::sum);
      usedSlots.remove(owner, 0);
    }
  }
}
