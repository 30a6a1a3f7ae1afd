package io.chainfs.metadata.leader.health;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.node.NodeListener;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.service.context.ManagementContext;
import io.chainfs.metadata.state.node.NodeCommands;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps a copy of the node registry on the management loop. Records, liveness and probes are in
 * step with that loop's view; load and health follow within a tick.
 */
public final class NodeMirror implements NodeRegistry.Listener {
  private final LeaderRuntime runtime;
  private final ManagementContext management;
  private final NodeRegistry source;
  private final LivenessMonitor liveness;
  private final NodeRegistry copies;

  public NodeMirror(LeaderRuntime runtime, NodeRegistry source, LivenessMonitor liveness) {
    this.runtime = runtime;
    this.source = source;
    this.liveness = liveness;
    management = runtime.getContext().getManagement();
    copies = new NodeRegistry(runtime.getManagementRuntime(), List.of());
    source.addListener(this);
    runtime.schedulePeriodic(JobRuntime.TICK_INTERVAL, this::copyNodes);
  }

  /** The result is confined to the management loop. */
  public NodeRegistry getCopies() {
    return copies;
  }

  /** Called on the management loop. */
  public void suspectNode(long storageId) {
    updateOriginal(storageId, liveness::suspectNode);
  }

  /** Called on the management loop when an inventory comparison has ended. */
  public void finishComparison(Node copy) {
    long comparisonId = copy.comparisonId;
    updateOriginal(
        copy.getStorageId(),
        node -> {
          if (node.comparisonId == comparisonId) {
            node.comparisonPending = false;
            node.inventoryRecorded = true;
            node.finishedComparisonCount++;
          }
        });
  }

  @Override
  public void onNodeAdded(Node node) {
    if (node.needsVerification()
        || !NodeCommands.recordsPendingComparisons(runtime.getView().getSummary())) {
      requireComparison(node);
    }
    forwardEvent(node, NodeListener::onNodeAdded);
  }

  @Override
  public void onNodeRemoved(Node node) {
    long storageId = node.getStorageId();
    runtime.submitToManagement(() -> copies.removeNode(requireNonNull(copies.findNode(storageId))));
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
    forwardEvent(node, (listener, copy) -> listener.onIdleOpenBlocks(copy, blockIds));
  }

  private void requireComparison(Node node) {
    node.comparisonId++;
    node.inventoryRecorded = false;
    node.comparisonPending = runtime.getView().getReplicaCount(node.getStorageId()) > 0;
  }

  private void forwardEvent(Node node, BiConsumer<NodeListener<? super Node>, Node> event) {
    // The probe of a removed node may still end.
    if (node.equals(source.findNode(node.getStorageId()))) {
      Node state = node.createCopy();
      runtime.submitToManagement(
          () -> {
            Node copy = copies.storeCopy(state);
            copies.notifyListeners(listener -> event.accept(listener, copy));
          });
    }
  }

  private void copyNodes() {
    List<Node> states = source.getNodes().stream().map(Node::createCopy).toList();
    runtime.submitToManagement(() -> states.forEach(copies::storeCopy));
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
