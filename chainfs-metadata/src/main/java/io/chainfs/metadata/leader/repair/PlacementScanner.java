package io.chainfs.metadata.leader.repair;

import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.replica.PlacementRules;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the sealed blocks that break the {@link PlacementRules}. It reads a node's blocks after an
 * election, after a change of its host or rack, and when another rack becomes able to take copies.
 */
final class PlacementScanner {
  private static final int REPLICAS_PER_STEP = 128;
  private static final Duration STEP_DELAY = Duration.ofMillis(25);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Misplaced blocks must not delay those that lack a replica, which have the same priority. */
  private static final int MAX_REPAIR_BACKLOG = 1024;

  private record Location(String host, String rack) {}

  private final JobRuntime runtime;
  private final ReplicaView view;
  private final NodeStatusTable nodes;
  private final NodeScanner scanner;
  private final RepairScheduler repairs;
  private final long defaultBlockSize;
  private final Set<Long> queuedStorageIds = new LinkedHashSet<>();
  private Map<Long, Location> locations = Map.of();
  private Set<String> targetRacks = Set.of();
  private boolean scanning;

  PlacementScanner(
      JobRuntime runtime, NodeStatusTable nodes, NodeScanner scanner, RepairScheduler repairs) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.scanner = scanner;
    this.repairs = repairs;
    view = runtime.getView();
    defaultBlockSize = runtime.getContext().getSettings().get(ServiceSettings.BLOCK_SIZE);
  }

  void start() {
    runtime.schedulePeriodic(CHECK_INTERVAL, this::checkTopology);
  }

  private void checkTopology() {
    Set<String> racks =
        nodes.getNodes().stream()
            .filter(node -> node.acceptsCopy(defaultBlockSize))
            .map(NodeStatus::getRack)
            .collect(Collectors.toSet());
    boolean rackAdded = nodes.hasSeveralRacks() && !targetRacks.containsAll(racks);
    boolean rulesApply =
        nodes.hasSeveralRacks()
            || PlacementRules.countHosts(nodes.getNodes()) < nodes.getNodes().size();
    Map<Long, Location> previousLocations = locations;
    locations = new HashMap<>();
    targetRacks = racks;
    for (NodeStatus node : nodes.getNodes()) {
      Location location = new Location(node.getHost(), node.getRack());
      locations.put(node.getStorageId(), location);
      if (rackAdded
          || (rulesApply && !location.equals(previousLocations.get(node.getStorageId())))) {
        queuedStorageIds.add(node.getStorageId());
      }
    }
    if (!scanning) {
      scanNextNode();
    }
  }

  private void scanNextNode() {
    scanning = !queuedStorageIds.isEmpty();
    if (scanning) {
      long storageId = queuedStorageIds.iterator().next();
      queuedStorageIds.remove(storageId);
      schedulePage(storageId, 0, view.getSummary().getLastReplicaId());
    }
  }

  private void schedulePage(long storageId, long cursor, long endReplicaId) {
    runtime.schedule(
        STEP_DELAY,
        () ->
            runtime.runAfter(
                runtime.loadBlocksOfNode(storageId, cursor, REPLICAS_PER_STEP),
                () -> scanPage(storageId, cursor, endReplicaId)));
  }

  private void scanPage(long storageId, long cursor, long endReplicaId) {
    if (repairs.isRepairing() && view.getRepairBacklog() >= MAX_REPAIR_BACKLOG) {
      runtime.schedule(CHECK_INTERVAL, () -> schedulePage(storageId, cursor, endReplicaId));
      return;
    }
    List<IndexedReplica> page = view.listReplicas(storageId, cursor, REPLICAS_PER_STEP);
    for (IndexedReplica replica : page) {
      BlockRecord block = view.getBlock(replica.blockId());
      if (block != null
          && block.getSealed()
          && !block.hasRepairPriority()
          && BlockAssessment.assessBlock(nodes, block).isMisplaced()) {
        scanner.checkBlock(block);
      }
    }
    long lastReplicaId =
        page.size() < REPLICAS_PER_STEP ? endReplicaId : page.get(page.size() - 1).replicaId();
    if (lastReplicaId < endReplicaId) {
      schedulePage(storageId, lastReplicaId, endReplicaId);
    } else {
      scanNextNode();
    }
  }
}
