package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.node.NodeListener;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.service.context.ManagementLoopContext;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends the status of each node to the management loop. Records, liveness and probes are in step
 * with that loop's view; load and health follow within a tick.
 */
public final class NodeMirror implements NodeRegistry.Listener {
  private final LeaderRuntime runtime;
  private final ManagementLoopContext management;
  private final NodeRegistry source;
  private final LivenessMonitor liveness;
  private final NodeStatusTable statuses;

  public NodeMirror(LeaderRuntime runtime, NodeRegistry source, LivenessMonitor liveness) {
    this.runtime = runtime;
    this.source = source;
    this.liveness = liveness;
    management = runtime.getContext().getManagement();
    statuses = new NodeStatusTable(summarizeNodes());
    source.addListener(this);
    runtime.schedulePeriodic(JobRuntime.TICK_INTERVAL, this::sendStatuses);
  }

  /** The result is confined to the management loop. */
  public NodeStatusTable getStatuses() {
    return statuses;
  }

  /** Called on the management loop. */
  public void suspectNode(long storageId) {
    updateOriginal(storageId, liveness::suspectNode);
  }

  /** Called on the management loop when an inventory comparison has ended. */
  public void finishComparison(NodeStatus status) {
    updateOriginal(
        status.getStorageId(),
        node -> {
          if (node.comparisonId == status.comparisonId()) {
            node.comparisonPending = false;
            node.comparedByThisLeader = true;
          }
        });
  }

  @Override
  public void onNodeAdded(Node node) {
    if (node.isComparisonRequired()) {
      requireComparison(node);
    }
    forwardEvent(node, NodeListener::onNodeAdded);
  }

  @Override
  public void onNodeRemoved(Node node) {
    long storageId = node.getStorageId();
    runtime.submitToManagement(() -> statuses.removeNode(storageId));
  }

  @Override
  public void onNodeRegistered(Node node) {
    requireComparison(node);
    forwardEvent(node, NodeListener::onNodeRegistered);
  }

  @Override
  public void onNodeUpdated(Node node) {
    forwardEvent(node, NodeListener::onNodeUpdated);
  }

  @Override
  public void onProbeChanged(Node node) {
    forwardEvent(node, NodeListener::onProbeChanged);
  }

  @Override
  public void onDisksChanged(Node node) {
    requireComparison(node);
    forwardEvent(node, NodeListener::onDisksChanged);
  }

  @Override
  public void onIdleOpenBlocks(Node node, List<Long> blockIds) {
    forwardEvent(node, (listener, status) -> listener.onIdleOpenBlocks(status, blockIds));
  }

  private void requireComparison(Node node) {
    node.comparisonId++;
    node.comparedByThisLeader = false;
    node.comparisonPending = runtime.getView().getReplicaCount(node.getStorageId()) > 0;
  }

  private void forwardEvent(
      Node node, BiConsumer<NodeListener<? super NodeStatus>, NodeStatus> event) {
    // The probe of a removed node may still end.
    if (node.equals(source.findNode(node.getStorageId()))) {
      NodeStatus status = createStatus(node);
      NodeStatusTable.Summary summary = summarizeNodes();
      runtime.submitToManagement(
          () -> {
            statuses.setSummary(summary);
            statuses.storeStatus(status);
            statuses.notifyListeners(listener -> event.accept(listener, status));
          });
    }
  }

  private void sendStatuses() {
    List<NodeStatus> current = source.getNodes().stream().map(NodeMirror::createStatus).toList();
    NodeStatusTable.Summary summary = summarizeNodes();
    runtime.submitToManagement(
        () -> {
          statuses.setSummary(summary);
          current.forEach(statuses::storeStatus);
        });
  }

  private static NodeStatus createStatus(Node node) {
    return new NodeStatus(node, node.comparisonId);
  }

  private NodeStatusTable.Summary summarizeNodes() {
    return new NodeStatusTable.Summary(
        source.hasSeveralRacks(), source.canSpanThreeRacks(), source.getIdleHeartbeatMillis());
  }

  private void updateOriginal(long storageId, Consumer<Node> update) {
    management.executeOnServingLoop(
        () -> {
          Node node = source.findNode(storageId);
          if (node != null) {
            update.accept(node);
          }
        });
  }
}
