package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.node.NodeListener;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.state.ReplicaView;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when each node's inventory is compared, within one rate limit for the cluster. */
final class InventoryScheduler implements NodeListener<NodeStatus> {
  private static final Duration STEP_INTERVAL = Duration.ofMillis(50);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A new leader does not know which comparisons its predecessor left unfinished. */
  private static final long INITIAL_DELAY_MILLIS = 5000;

  private static final long COUNT_CHECK_INTERVAL_MILLIS = 15_000;
  private static final int MIN_PAGE_COST = 25;

  /** An urgent comparison may read every block record, and a periodic one reads few. */
  private static final int URGENT_RECORD_COST_FACTOR = 4;

  /** Compares 300 million matching replicas in about half an hour at the default rate. */
  private static final int URGENT_INDEX_SPEEDUP = 8;

  private static final class Schedule {
    final long storageId;
    @Nullable InventoryComparison comparison;
    long dueMillis;
    long countCheckMillis;

    /**
     * At the start of the last comparison. Only a comparison finds a quarantined replica's length.
     */
    long quarantinedCount;

    Schedule(long storageId, long dueMillis) {
      this.storageId = storageId;
      this.dueMillis = dueMillis;
      countCheckMillis = dueMillis;
    }
  }

  private final JobRuntime runtime;
  private final NodeStatusTable nodes;
  private final NodeClient nodeClient;
  private final ReplicaUpdateSender updateSender;
  private final BlockUpdateBatcher batcher;
  private final Consumer<NodeStatus> completionListener;
  private final long intervalMillis;
  private final LongSupplier replicasPerStep;
  private final Map<Long, Schedule> schedules = new LinkedHashMap<>();

  // The comparisons that are ready for their next page, in round-robin order.
  private final Set<Schedule> urgentQueue = new LinkedHashSet<>();
  private final Set<Schedule> periodicQueue = new LinkedHashSet<>();

  /** In replicas; negative after a page that cost more than was left. */
  private long budget;

  InventoryScheduler(
      JobRuntime runtime,
      NodeStatusTable nodes,
      NodeClient nodeClient,
      ReplicaUpdateSender updateSender,
      BlockUpdateBatcher batcher,
      Consumer<NodeStatus> completionListener,
      Settings settings) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.nodeClient = nodeClient;
    this.updateSender = updateSender;
    this.batcher = batcher;
    this.completionListener = completionListener;
    intervalMillis = settings.get(LeaderSettings.INVENTORY_INTERVAL).toMillis();
    replicasPerStep =
        () -> settings.get(LeaderSettings.INVENTORY_RATE) * STEP_INTERVAL.toMillis() / 1000;
    runtime.schedulePeriodic(CHECK_INTERVAL, this::startDueComparisons);
    runtime.schedulePeriodic(STEP_INTERVAL, this::runStep);
  }

  @Override
  public void onNodeAdded(NodeStatus node) {
    schedules.put(
        node.getStorageId(),
        new Schedule(node.getStorageId(), runtime.getTimeMillis() + INITIAL_DELAY_MILLIS));
    if (node.isComparisonRequired()) {
      startUrgentComparison(node);
    }
  }

  @Override
  public void onNodeRemoved(NodeStatus node) {
    cancelComparison(requireNonNull(schedules.remove(node.getStorageId())));
  }

  @Override
  public void onNodeRegistered(NodeStatus node) {
    startUrgentComparison(node);
  }

  @Override
  public void onDisksChanged(NodeStatus node) {
    startUrgentComparison(node);
  }

  private NodeStatus getNode(Schedule schedule) {
    return requireNonNull(nodes.findNode(schedule.storageId));
  }

  private void startUrgentComparison(NodeStatus node) {
    startComparison(requireNonNull(schedules.get(node.getStorageId())), true);
  }

  private void startDueComparisons() {
    long nowMillis = runtime.getTimeMillis();
    for (Schedule schedule : schedules.values()) {
      if (schedule.comparison != null || !getNode(schedule).isServing()) {
        continue;
      }
      boolean countCheckDue = nowMillis >= schedule.countCheckMillis;
      if (countCheckDue) {
        schedule.countCheckMillis = nowMillis + COUNT_CHECK_INTERVAL_MILLIS;
      }
      if (nowMillis >= schedule.dueMillis
          || (countCheckDue
              && (hasCountMismatch(getNode(schedule))
                  || getQuarantinedCount(getNode(schedule)) > schedule.quarantinedCount))) {
        startComparison(schedule, false);
      }
    }
  }

  /** The counts of a node with streams or queued deletions differ in normal operation. */
  private boolean hasCountMismatch(NodeStatus node) {
    ReplicaView view = runtime.getView();
    return node.getLoad().getStreamCount() == 0
        && view.getDeletionBacklog(node.getStorageId()) == 0
        && view.getReplicaCount(node.getStorageId()) + getQuarantinedCount(node)
            != node.getLoad().getReplicaCount();
  }

  private long getQuarantinedCount(NodeStatus node) {
    return requireNonNull(runtime.getView().getNode(node.getStorageId()))
        .getQuarantinedReplicaCount();
  }

  private void startComparison(Schedule schedule, boolean urgent) {
    cancelComparison(schedule);
    InventoryComparison comparison =
        new InventoryComparison(
            runtime, nodes, nodeClient, updateSender, getNode(schedule), urgent);
    schedule.comparison = comparison;
    schedule.quarantinedCount = getQuarantinedCount(getNode(schedule));
    // A copy that the node confirmed before a restart must be valid by now, or it escapes the
    // check.
    runtime.runAfter(batcher.awaitSubmittedUpdates(), () -> queueNextPage(schedule, comparison));
  }

  private void cancelComparison(Schedule schedule) {
    schedule.comparison = null;
    urgentQueue.remove(schedule);
    periodicQueue.remove(schedule);
  }

  private void queueNextPage(Schedule schedule, InventoryComparison comparison) {
    if (comparison.equals(schedule.comparison)) {
      (comparison.isUrgent() ? urgentQueue : periodicQueue).add(schedule);
    }
  }

  private void runStep() {
    budget = Math.min(replicasPerStep.getAsLong(), budget + replicasPerStep.getAsLong());
    startPages(urgentQueue);
    startPages(periodicQueue);
  }

  private void startPages(Set<Schedule> queue) {
    for (Iterator<Schedule> iterator = queue.iterator(); budget > 0 && iterator.hasNext(); ) {
      Schedule schedule = iterator.next();
      NodeStatus node = getNode(schedule);
      if (node.isServing()) {
        iterator.remove();
        InventoryComparison comparison = requireNonNull(schedule.comparison);
        budget -= getPageCost(node, comparison);
        comparePage(schedule, comparison);
      }
    }
  }

  private long getPageCost(NodeStatus node, InventoryComparison comparison) {
    if (comparison.isIndexPageNext()) {
      return InventoryComparison.INDEX_PAGE_SIZE
          / (comparison.isUrgent() ? URGENT_INDEX_SPEEDUP : 1);
    }
    long replicaCount =
        Math.max(
            node.getLoad().getReplicaCount(),
            runtime.getView().getReplicaCount(node.getStorageId()));
    return (comparison.isUrgent() ? URGENT_RECORD_COST_FACTOR : 1)
        * Math.max(MIN_PAGE_COST, Math.min(InventoryComparison.RECORD_PAGE_SIZE, replicaCount));
  }

  private void comparePage(Schedule schedule, InventoryComparison comparison) {
    runtime.handleResult(
        comparison.compareNextPage(),
        finished -> {
          if (!finished) {
            queueNextPage(schedule, comparison);
          } else if (comparison.equals(schedule.comparison)) {
            runtime.countEvent(LeaderEvent.INVENTORY_COMPLETED);
            completionListener.accept(getNode(schedule));
            schedule.comparison = null;
            schedule.dueMillis = runtime.getTimeMillis() + intervalMillis;
            schedule.countCheckMillis = runtime.getTimeMillis() + COUNT_CHECK_INTERVAL_MILLIS;
          }
        },
        error -> runtime.schedule(RETRY_DELAY, () -> queueNextPage(schedule, comparison)));
  }
}
