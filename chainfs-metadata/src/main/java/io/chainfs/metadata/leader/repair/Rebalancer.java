package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.replica.BlockAssessment.Holder;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Moves sealed replicas from the fullest nodes, each to the emptiest node that the placement rules
 * allow, while no repair is running.
 */
final class Rebalancer {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_SOURCES_PER_ROUND = 8;
  private static final int REPLICAS_PER_SOURCE = 32;

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final NodeSelector<NodeStatus> selector;
  private final BlockCopier copier;
  private final RepairScheduler repairs;
  private final double threshold;
  private final int reservePercent;
  private final Settings settings;

  /** By storage ID, the bytes that moves add or free, and that its load may not include yet. */
  private final Map<Long, Long> unreportedBytes = new HashMap<>();

  /** The last examined replica ID by storage ID. */
  private final Map<Long, Long> cursors = new HashMap<>();

  /** By storage ID, the time until which earlier moves have used up the node's rate. */
  private final Map<Long, Long> throttleEndMillis = new HashMap<>();

  /** By storage ID, the time until which a node without a movable replica is no source. */
  private final Map<Long, Long> skipEndMillis = new HashMap<>();

  /** By the target's storage ID, the moves that were too slow since the last balanced round. */
  private final Map<Long, Integer> abandonedCopyCounts = new HashMap<>();

  /** The rate from which the throttles were computed. */
  private long bytesPerSecond;

  Rebalancer(
      JobRuntime runtime,
      NodeStatusTable nodes,
      NodeSelector<NodeStatus> selector,
      BlockCopier copier,
      RepairScheduler repairs,
      Settings settings) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.selector = selector;
    this.copier = copier;
    this.repairs = repairs;
    threshold = settings.get(LeaderSettings.REBALANCE_THRESHOLD_PERCENT) / 100.0;
    reservePercent = settings.get(LeaderSettings.PLACEMENT_RESERVE_PERCENT);
    this.settings = settings;
  }

  void start() {
    runtime.schedulePeriodic(INTERVAL, this::runRound);
  }

  private void runRound() {
    if (repairs.isRepairing() || !nodes.isLivenessKnown()) {
      return;
    }
    long configuredRate = settings.get(LeaderSettings.REBALANCE_RATE);
    if (configuredRate != bytesPerSecond) {
      bytesPerSecond = configuredRate;
      throttleEndMillis.clear();
    }
    throttleEndMillis.values().removeIf(endMillis -> endMillis <= runtime.getTimeMillis());
    List<NodeStatus> candidates = listCandidates();
    skipEndMillis.values().removeIf(endMillis -> endMillis <= runtime.getTimeMillis());
    List<NodeStatus> sources =
        candidates.stream().filter(source -> isImbalanced(source, candidates.get(0))).toList();
    if (sources.isEmpty() && unreportedBytes.isEmpty() && throttleEndMillis.isEmpty()) {
      abandonedCopyCounts.clear();
    }
    // Every other source gets its turn first, however many have no movable replica.
    long skipMillis = INTERVAL.toMillis() * (2 + sources.size() / MAX_SOURCES_PER_ROUND);
    sources.stream()
        .sorted(Comparator.<NodeStatus>comparingDouble(this::getFullness).reversed())
        .map(NodeStatus::getStorageId)
        .filter(storageId -> !skipEndMillis.containsKey(storageId))
        .limit(MAX_SOURCES_PER_ROUND)
        .forEach(
            storageId ->
                runtime.runAfter(
                    runtime.loadBlocksOfNode(storageId, getCursor(storageId), REPLICAS_PER_SOURCE),
                    () -> moveReplicas(storageId, skipMillis)));
  }

  /** Returns the nodes that can give or take a replica now, emptiest first. */
  private List<NodeStatus> listCandidates() {
    return nodes.getNodes().stream()
        .filter(
            node ->
                node.isHealthy()
                    && !node.hasOldDisk()
                    && node.isInventoryTrusted()
                    && node.getLoad().getCapacityBytes() > 0
                    && isWithinRate(node))
        .sorted(Comparator.comparingDouble(this::getFullness))
        .toList();
  }

  private void moveReplicas(long storageId, long skipMillis) {
    List<NodeStatus> candidates = listCandidates();
    NodeStatus source = nodes.findNode(storageId);
    if (source == null || !candidates.contains(source)) {
      return;
    }
    List<IndexedReplica> page =
        runtime.getView().listReplicas(storageId, getCursor(storageId), REPLICAS_PER_SOURCE);
    if (page.isEmpty()) {
      cursors.remove(storageId);
    }
    boolean moved = false;
    for (IndexedReplica replica : page) {
      List<NodeStatus> targets =
          candidates.stream()
              .takeWhile(target -> isImbalanced(source, target))
              .filter(this::isWithinRate)
              .filter(target -> copier.hasFreeSlot(target, BlockCopier.Role.TARGET, false))
              .toList();
      if (targets.isEmpty() || !isWithinRate(source)) {
        return;
      }
      cursors.put(storageId, replica.replicaId());
      BlockAssessment assessment =
          BlockAssessment.assessBlock(
              nodes, requireNonNull(runtime.getView().getBlock(replica.blockId())));
      Optional<NodeStatus> target = chooseTarget(assessment, source, targets);
      target.ifPresent(chosen -> moveReplica(assessment, source, chosen));
      moved |= target.isPresent();
    }
    if (!moved) {
      skipEndMillis.put(storageId, runtime.getTimeMillis() + skipMillis);
    }
  }

  private Optional<NodeStatus> chooseTarget(
      BlockAssessment assessment, NodeStatus source, List<NodeStatus> targets) {
    BlockRecord block = assessment.getBlock();
    List<NodeView> remainingNodes =
        assessment.listDurable().stream()
            .map(Holder::node)
            .filter(node -> node.getStorageId() != source.getStorageId())
            .toList();
    if (!block.getSealed()
        || block.hasRepairPriority()
        || copier.isCopying(block.getBlockId())
        || assessment.countDurable() < Limits.REPLICA_COUNT
        || remainingNodes.size() == Limits.REPLICA_COUNT) {
      return Optional.empty();
    }
    // With the source among the eligible nodes, a move cannot give up the source's rack.
    Predicate<NodeStatus> allowed =
        selector.applyTopology(
            remainingNodes, node -> node.equals(source) || acceptsMove(node, block));
    return targets.stream()
        .filter(allowed)
        // A target that became the fuller node would return the block.
        .filter(
            target ->
                getFullness(target, block.getLength()) <= getFullness(source, -block.getLength()))
        .findFirst();
  }

  private void moveReplica(BlockAssessment assessment, NodeStatus source, NodeStatus target) {
    BlockRecord block = assessment.getBlock();
    for (NodeStatus node : List.of(source, target)) {
      long startMillis =
          Math.max(
              runtime.getTimeMillis(),
              throttleEndMillis.getOrDefault(node.getStorageId(), Long.MIN_VALUE));
      throttleEndMillis.put(
          node.getStorageId(), startMillis + 1000 * block.getLength() / bytesPerSecond);
    }
    transferUnreportedBytes(source, target, block.getLength());
    int abandonedCopyCount = abandonedCopyCounts.getOrDefault(target.getStorageId(), 0);
    Duration reportDelay = Duration.ofMillis(2L * nodes.getIdleHeartbeatMillis());
    runtime.runAfter(
        copier
            .copyBlock(
                block,
                copier.listSources(assessment),
                target,
                List.of(source.getStorageId()),
                abandonedCopyCount)
            .whenComplete(
                (copied, error) -> {
                  if (error != null
                      && ChainFsException.from(error).getCode() == ErrorCode.TIMEOUT) {
                    abandonedCopyCounts.merge(
                        target.getStorageId(), abandonedCopyCount + 1, Math::max);
                  }
                })
            .thenRun(() -> runtime.countEvent(LeaderEvent.REPLICA_MOVED)),
        () ->
            runtime.schedule(
                reportDelay, () -> transferUnreportedBytes(source, target, -block.getLength())));
  }

  private void transferUnreportedBytes(NodeStatus source, NodeStatus target, long byteCount) {
    unreportedBytes.merge(source.getStorageId(), -byteCount, Long::sum);
    unreportedBytes.merge(target.getStorageId(), byteCount, Long::sum);
    unreportedBytes.values().removeIf(total -> total == 0);
  }

  private boolean acceptsMove(NodeStatus node, BlockRecord block) {
    return node.isWritable(
        block.getLength()
            + node.getReserveBytes(reservePercent)
            + Math.max(0, getUnreportedBytes(node)));
  }

  private boolean isWithinRate(NodeStatus node) {
    return throttleEndMillis.getOrDefault(node.getStorageId(), Long.MIN_VALUE)
        < runtime.getTimeMillis() + INTERVAL.toMillis();
  }

  private boolean isImbalanced(NodeStatus source, NodeStatus target) {
    return getFullness(source) - getFullness(target) > threshold;
  }

  private double getFullness(NodeStatus node) {
    return getFullness(node, 0);
  }

  /** Returns the fraction of the disks that is not available, whichever files use it. */
  private double getFullness(NodeStatus node, long addedBytes) {
    long availableBytes =
        node.getLoad().getAvailableBytes() - getUnreportedBytes(node) - addedBytes;
    return 1 - (double) availableBytes / node.getLoad().getCapacityBytes();
  }

  private long getUnreportedBytes(NodeStatus node) {
    return unreportedBytes.getOrDefault(node.getStorageId(), 0L);
  }

  private long getCursor(long storageId) {
    return cursors.getOrDefault(storageId, 0L);
  }
}
