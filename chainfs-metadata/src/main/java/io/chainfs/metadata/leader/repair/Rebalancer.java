package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.protocol.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Moves sealed replicas from the fullest to the emptiest nodes while no repair is running. */
final class Rebalancer {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PAIRS_PER_ROUND = 8;
  private static final int REPLICAS_PER_PAIR = 32;

  private final JobRuntime runtime;
  private final NodeRegistry registry;
  private final NodeSelector<Node> selector;
  private final BlockCopier copier;
  private final RepairScheduler repairs;
  private final double threshold;
  private final int reservePercent;
  private final Settings settings;

  /** By the target's storage ID, the bytes of moves that its load may not include yet. */
  private final Map<Long, Long> unreportedBytes = new HashMap<>();

  /** The last examined replica ID by storage ID. */
  private final Map<Long, Long> cursors = new HashMap<>();

  /** By storage ID, the time until which earlier moves have used up the node's rate. */
  private final Map<Long, Long> throttleEndMillis = new HashMap<>();

  /** The rate from which those times were computed. */
  private long bytesPerSecond;

  Rebalancer(
      JobRuntime runtime,
      NodeRegistry registry,
      NodeSelector<Node> selector,
      BlockCopier copier,
      RepairScheduler repairs,
      Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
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
    if (repairs.isRepairing() || !registry.isLivenessKnown()) {
      return;
    }
    long configuredRate = settings.get(LeaderSettings.REBALANCE_RATE);
    if (configuredRate != bytesPerSecond) {
      bytesPerSecond = configuredRate;
      throttleEndMillis.clear();
    }
    throttleEndMillis.values().removeIf(endMillis -> endMillis <= runtime.getTimeMillis());
    Deque<Node> nodes =
        registry.getNodes().stream()
            .filter(this::isEligible)
            .sorted(Comparator.comparingDouble(Rebalancer::getUtilization))
            .collect(Collectors.toCollection(ArrayDeque::new));
    List<Node> sources = new ArrayList<>();
    List<Node> targets = new ArrayList<>();
    while (nodes.size() >= 2
        && sources.size() < MAX_PAIRS_PER_ROUND
        && getUtilization(nodes.getLast()) - getUtilization(nodes.getFirst()) > threshold) {
      sources.add(nodes.removeLast());
      targets.add(nodes.removeFirst());
    }
    // The host and rack rules may forbid all moves within one fixed pair.
    runtime.shuffle(targets);
    for (int index = 0; index < sources.size(); index++) {
      Node source = sources.get(index);
      Node target = targets.get(index);
      long cursor = cursors.getOrDefault(source.getStorageId(), 0L);
      runtime.runAfter(
          runtime.loadBlocksOfNode(source.getStorageId(), cursor, REPLICAS_PER_PAIR),
          () -> moveReplicas(source, target));
    }
  }

  private boolean isEligible(Node node) {
    return node.isHealthy()
        && !node.getRecord().getUnverified()
        && node.isCompared()
        && node.getLoad().getCapacityBytes() > 0
        && !throttleEndMillis.containsKey(node.getStorageId());
  }

  private void moveReplicas(Node source, Node target) {
    ReplicaView view = runtime.getView();
    long storageId = source.getStorageId();
    // Moving more would make the target the fuller node, and the blocks would move back.
    double maxBytes =
        (getUtilization(source) - getUtilization(target))
            / 2
            * Math.min(source.getLoad().getCapacityBytes(), target.getLoad().getCapacityBytes());
    List<ReplicaView.IndexedReplica> page =
        view.listReplicas(storageId, cursors.getOrDefault(storageId, 0L), REPLICAS_PER_PAIR);
    if (page.isEmpty()) {
      cursors.remove(storageId);
    }

    long movedBytes = 0;
    for (ReplicaView.IndexedReplica replica : page) {
      if (movedBytes >= bytesPerSecond
          || !copier.hasFreeSlot(target, BlockCopier.Role.TARGET, false)) {
        break;
      }
      cursors.put(storageId, replica.replicaId());
      BlockRecord block = requireNonNull(view.getBlock(replica.blockId()));
      if (movedBytes + block.getLength() <= maxBytes && isMovable(block, source, target)) {
        movedBytes += block.getLength();
        moveReplica(block, source, target);
      }
    }
    // A source without a movable replica skips a round, so that the next fullest node is tried.
    long nowMillis = runtime.getTimeMillis();
    long endMillis = nowMillis + 1000 * movedBytes / bytesPerSecond;
    throttleEndMillis.put(
        storageId, movedBytes == 0 ? nowMillis + 2 * INTERVAL.toMillis() : endMillis);
    throttleEndMillis.put(target.getStorageId(), endMillis);
  }

  private void moveReplica(BlockRecord block, Node source, Node target) {
    addUnreportedBytes(target, block.getLength());
    Duration reportDelay = Duration.ofMillis(2L * registry.getIdleHeartbeatMillis());
    runtime.runAfter(
        copier
            .copyBlock(block, copier.listSources(block), target, List.of(source.getStorageId()))
            .thenRun(() -> runtime.countEvent(LeaderEvent.REPLICA_MOVED)),
        () -> runtime.schedule(reportDelay, () -> addUnreportedBytes(target, -block.getLength())));
  }

  private void addUnreportedBytes(Node target, long byteCount) {
    unreportedBytes.merge(target.getStorageId(), byteCount, Long::sum);
    unreportedBytes.remove(target.getStorageId(), 0L);
  }

  private boolean acceptsMove(Node node, BlockRecord block) {
    return node.isWritable(
        block.getLength()
            + node.getReserveBytes(reservePercent)
            + unreportedBytes.getOrDefault(node.getStorageId(), 0L));
  }

  private boolean isMovable(BlockRecord block, Node source, Node target) {
    if (!block.getSealed() || block.hasRepairPriority() || copier.isCopying(block.getBlockId())) {
      return false;
    }
    List<Node> remainingNodes =
        new ArrayList<>(BlockHealth.assessBlock(registry, block).countedNodes());
    return remainingNodes.size() == Limits.REPLICA_COUNT
        && remainingNodes.remove(source)
        && selector
            .applyTopology(remainingNodes, node -> node.equals(source) || acceptsMove(node, block))
            .test(target);
  }

  private static double getUtilization(Node node) {
    return (double) node.getLoad().getUsedBytes() / node.getLoad().getCapacityBytes();
  }
}
