package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.replica.BlockAssessment.Holder;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cycles through the repair index in bounded steps, fewest replicas first, and starts copies. */
final class RepairScheduler {
  private static final int BLOCKS_PER_STEP = 128;
  private static final int MAX_BUSY_BLOCKS_PER_STEP = 16;
  private static final Duration STEP_DELAY = Duration.ofMillis(5);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(250);
  private static final long MIN_BACKOFF_MILLIS = 250;
  private static final long MAX_BACKOFF_MILLIS = 30_000;
  private static final int MAX_BACKOFF_ENTRIES = 65_536;
  private static final int MAX_UPDATING_BLOCKS = 512;
  private static final int MAX_FAILED_TARGETS = 16;
  private static final int MAX_FAILED_TARGETS_PER_RACK = 3;

  private enum Outcome {
    PROGRESS,
    /** The block's sources or all targets have no free slot. */
    BUSY,
    /** The block waits for a running copy or verification, a delay, a source or a target. */
    WAITING
  }

  /** The delay applies while the block has {@code durableCount} durable replicas. */
  private record Backoff(
      long delayMillis,
      long endMillis,
      int durableCount,
      int abandonedCopyCount,
      List<NodeStatus> failedTargets) {
    void addFailedTarget(NodeStatus target) {
      failedTargets.add(target);
      if (failedTargets.size() > MAX_FAILED_TARGETS) {
        failedTargets.remove(0);
      }
    }

    boolean isFailedTarget(NodeStatus node) {
      return failedTargets.stream()
          .anyMatch(target -> target.getStorageId() == node.getStorageId());
    }

    boolean isInFailedRack(NodeStatus node) {
      return failedTargets.stream()
              .filter(target -> target.getRack().equals(node.getRack()))
              .count()
          >= MAX_FAILED_TARGETS_PER_RACK;
    }
  }

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final NodeSelector<NodeStatus> selector;
  private final BlockUpdateBatcher batcher;
  private final BlockCopier copier;
  private final BlockConfirmer confirmer;

  /** The last examined block ID of each priority. */
  private final long[] cursors = new long[Limits.REPLICA_COUNT];

  /** The last issued block ID when each priority's pass started. Later blocks do not prolong it. */
  private final long[] endBlockIds = new long[Limits.REPLICA_COUNT];

  private final Set<Long> updatingBlockIds = new HashSet<>();
  private final Map<Long, Backoff> backoffs = new LinkedHashMap<>();

  private final AtomicInteger runningCopyCount = new AtomicInteger();
  private boolean stepScheduled;

  RepairScheduler(
      JobRuntime runtime,
      NodeStatusTable nodes,
      NodeSelector<NodeStatus> selector,
      BlockUpdateBatcher batcher,
      BlockCopier copier,
      BlockConfirmer confirmer) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.selector = selector;
    this.batcher = batcher;
    this.copier = copier;
    this.confirmer = confirmer;
    runtime.schedulePeriodic(IDLE_INTERVAL, this::scheduleStep);
  }

  /** Thread-safe. */
  int getRunningCopyCount() {
    return runningCopyCount.get();
  }

  boolean isRepairing() {
    return runningCopyCount.get() > 0;
  }

  void scheduleStep() {
    if (!stepScheduled && runtime.getView().getRepairBacklog() > 0) {
      stepScheduled = true;
      runtime.schedule(STEP_DELAY, () -> runtime.runAfter(loadPages(), this::runStep));
    }
  }

  private CompletableFuture<Void> loadPages() {
    return runtime.loadBlocks(
        IntStream.range(0, cursors.length).mapToObj(this::listPage).flatMap(List::stream).toList());
  }

  private List<Long> listPage(int priority) {
    return runtime.getView().listRepairs(priority, cursors[priority], BLOCKS_PER_STEP);
  }

  private void runStep() {
    stepScheduled = false;
    // A new leader presumes dead nodes alive, and would discard other replicas in their favor.
    if (!nodes.isLivenessKnown()) {
      return;
    }
    if (batcher.isSaturated()) {
      scheduleStep();
      return;
    }
    for (int priority = 0; priority < cursors.length; priority++) {
      if (cursors[priority] == 0) {
        endBlockIds[priority] = runtime.getView().getSummary().getLastBlockId();
      }
      List<Long> blockIds = listPage(priority);
      int examinedCount = examineBlocks(blockIds);
      long cursor =
          examinedCount == blockIds.size() && examinedCount < BLOCKS_PER_STEP
              ? 0
              : blockIds.get(examinedCount - 1);
      cursors[priority] = BlockIds.skipNewIds(cursor, endBlockIds[priority]);
    }
  }

  /** Stops when too many blocks find no free slot. Returns the number that it has examined. */
  private int examineBlocks(List<Long> blockIds) {
    int busyCount = 0;
    int examinedCount = 0;
    while (examinedCount < blockIds.size() && busyCount < MAX_BUSY_BLOCKS_PER_STEP) {
      long blockId = blockIds.get(examinedCount++);
      if (copier.isCopying(blockId) || updatingBlockIds.contains(blockId)) {
        continue;
      }
      Outcome outcome = examineBlock(requireNonNull(runtime.getView().getBlock(blockId)));
      if (outcome == Outcome.PROGRESS) {
        scheduleStep();
      }
      busyCount += outcome == Outcome.BUSY ? 1 : 0;
    }
    return examinedCount;
  }

  private Outcome examineBlock(BlockRecord block) {
    BlockUpdate.Builder update =
        BlockUpdate.newBuilder()
            .setBlockId(block.getBlockId())
            .addAllAbandonedReplicaIds(BlockCopier.listCopyTargetIds(block));
    for (ReplicaRecord replica : block.getReplicasList()) {
      NodeStatus node = nodes.getNode(replica);
      // Only the continuations of releases up to 0.4.0 leave suspected replicas.
      if (replica.getSuspected() && node.isResponsive()) {
        if (node.isProbing()) {
          return Outcome.PROGRESS; // The probe is answered or late within a few steps.
        }
        update.addConfirmedReplicaIds(replica.getReplicaId());
      }
    }
    BlockAssessment assessment = BlockAssessment.assessBlock(nodes, block);
    if (update.getAbandonedReplicaIdsCount() + update.getConfirmedReplicaIdsCount() > 0
        || !block.hasRepairPriority()
        || assessment.countDurable() < block.getRepairPriority()) {
      updatePriority(update);
      return Outcome.PROGRESS;
    }
    Backoff backoff = backoffs.get(block.getBlockId());
    int durableCount = assessment.countDurable();
    if (backoff != null
        && backoff.durableCount() == durableCount
        && runtime.getTimeMillis() < backoff.endMillis()) {
      return Outcome.WAITING;
    }
    // An urgent block is confirmed first, because a verification can take minutes.
    if (!assessment.listExcess().isEmpty()
        && block.getRepairPriority() == Limits.REPLICA_COUNT - 1) {
      return removeExcessReplicas(assessment);
    }
    if (durableCount > block.getRepairPriority()) {
      return confirmBlock(block, durableCount);
    }
    if (!assessment.needsCopy()) {
      return Outcome.WAITING;
    }
    List<Holder> sources = copier.listSources(assessment);
    Predicate<NodeStatus> targetFilter = sources.isEmpty() ? null : findTargetFilter(assessment);
    if (targetFilter == null) {
      return Outcome.WAITING;
    }
    boolean urgent = assessment.isUrgent();
    Predicate<NodeStatus> hasFreeSlot =
        node -> copier.hasFreeSlot(node, BlockCopier.Role.TARGET, urgent);
    NodeStatus target =
        copier.hasFreeSlot(sources.get(0).node(), BlockCopier.Role.SOURCE, urgent)
            ? chooseTarget(targetFilter.and(hasFreeSlot))
            : null;
    if (target == null) {
      return Outcome.BUSY;
    }
    repairBlock(block, sources, target);
    return Outcome.PROGRESS;
  }

  /** A target limits its own copy rate, so a repair is fastest if none is idle. */
  private @Nullable NodeStatus chooseTarget(Predicate<NodeStatus> filter) {
    NodeStatus idleNode =
        selector.findLightlyLoadedNode(
            node -> copier.getUsedSlots(node, BlockCopier.Role.TARGET) == 0 && filter.test(node));
    return idleNode == null ? selector.findLightlyLoadedNode(filter) : idleNode;
  }

  /** The block is examined meanwhile, so a slow verification delays no repair. */
  private Outcome removeExcessReplicas(BlockAssessment assessment) {
    if (!confirmer.canStartVerification(assessment)) {
      return Outcome.WAITING; // BUSY would end the step before the blocks that need a copy.
    }
    CompletableFuture<Boolean> removal = confirmer.removeExcessReplicas(assessment);
    updateBackoff(removal, assessment.getBlock().getBlockId(), assessment.countDurable());
    runtime.runAfter(removal, this::scheduleStep);
    return Outcome.PROGRESS;
  }

  /** Lowers the block's urgency. */
  private Outcome confirmBlock(BlockRecord block, int durableCount) {
    if (updatingBlockIds.size() >= MAX_UPDATING_BLOCKS) {
      return Outcome.BUSY;
    }
    long blockId = block.getBlockId();
    updatingBlockIds.add(blockId);
    CompletableFuture<Boolean> confirmation = confirmer.confirmBlock(block, List.of());
    updateBackoff(confirmation, blockId, durableCount);
    runtime.runAfter(confirmation, () -> updatingBlockIds.remove(blockId));
    return Outcome.PROGRESS;
  }

  private void updateBackoff(
      CompletableFuture<Boolean> confirmation, long blockId, int durableCount) {
    runtime.handleResult(
        confirmation,
        answered -> {
          if (answered) {
            backoffs.remove(blockId);
          } else {
            extendBackoff(blockId, durableCount, /* copyAbandoned= */ false);
          }
        },
        error -> extendBackoff(blockId, durableCount, /* copyAbandoned= */ false));
  }

  private void updatePriority(BlockUpdate.Builder update) {
    long blockId = update.getBlockId();
    runtime.countEvents(LeaderEvent.COPY_TARGET_ABANDONED, update.getAbandonedReplicaIdsCount());
    backoffs.remove(blockId);
    updatingBlockIds.add(blockId);
    runtime.runAfter(
        batcher.submitUpdate(update, List.of()), () -> updatingBlockIds.remove(blockId));
  }

  /** Excludes the targets of the block's failed copies until no other target remains. */
  private @Nullable Predicate<NodeStatus> findTargetFilter(BlockAssessment assessment) {
    List<NodeView> members = assessment.listTargetPeers();
    Predicate<NodeStatus> usable = assessment::acceptsTarget;
    Backoff backoff = backoffs.get(assessment.getBlock().getBlockId());
    if (backoff != null) {
      Predicate<NodeStatus> untried = usable.and(node -> !backoff.isFailedTarget(node));
      for (Predicate<NodeStatus> candidates :
          List.of(untried.and(node -> !backoff.isInFailedRack(node)), untried)) {
        Predicate<NodeStatus> filter = findPreferredTargets(members, candidates);
        if (filter != null) {
          return filter;
        }
      }
      backoff.failedTargets().clear();
    }
    return findPreferredTargets(members, usable);
  }

  /** Returns a filter for the best nonempty class of targets: healthy, stalled or slow nodes. */
  private @Nullable Predicate<NodeStatus> findPreferredTargets(
      List<NodeView> members, Predicate<NodeStatus> usable) {
    Predicate<NodeStatus> healthy = usable.and(NodeStatus::isHealthy);
    for (Predicate<NodeStatus> eligible :
        List.of(healthy.and(node -> !copier.isStalled(node)), healthy, usable)) {
      Predicate<NodeStatus> filter = selector.applyTopology(members, eligible);
      if (selector.findRandomNode(filter) != null) {
        return filter;
      }
    }
    return null;
  }

  private void repairBlock(BlockRecord block, List<Holder> sources, NodeStatus target) {
    Backoff backoff = backoffs.get(block.getBlockId());
    runningCopyCount.incrementAndGet();
    CompletableFuture<Void> copy =
        copier.copyBlock(
            block, sources, target, List.of(), backoff == null ? 0 : backoff.abandonedCopyCount());
    runtime.handleResult(
        copy,
        copied -> {
          backoffs.remove(block.getBlockId());
          runtime.countEvent(LeaderEvent.REPLICA_REPAIRED);
          if (!sources.get(0).status().isValid()) {
            runtime.countEvent(LeaderEvent.REPAIR_FROM_INVALID);
          }
        },
        error ->
            extendBackoff(
                    block.getBlockId(),
                    block.getRepairPriority(),
                    error.getCode() == ErrorCode.TIMEOUT)
                .addFailedTarget(target));
    runtime.runAfter(
        copy,
        () -> {
          runningCopyCount.decrementAndGet();
          scheduleStep();
        });
  }

  private Backoff extendBackoff(long blockId, int durableCount, boolean copyAbandoned) {
    Backoff previous = backoffs.remove(blockId);
    long delayMillis =
        previous == null
            ? MIN_BACKOFF_MILLIS
            : Math.min(MAX_BACKOFF_MILLIS, 2 * previous.delayMillis());
    Backoff backoff =
        new Backoff(
            delayMillis,
            runtime.getTimeMillis() + delayMillis,
            durableCount,
            (previous == null ? 0 : previous.abandonedCopyCount()) + (copyAbandoned ? 1 : 0),
            previous == null ? new ArrayList<>() : previous.failedTargets());
    backoffs.put(blockId, backoff);
    if (backoffs.size() > MAX_BACKOFF_ENTRIES) {
      backoffs.remove(backoffs.keySet().iterator().next());
    }
    return backoff;
  }
}
