package io.chainfs.metadata.leader.node;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The latest status of each node. Confined to the management loop. */
public final class NodeStatusTable implements NodeSet<NodeStatus> {
  /** What the serving loop derives from all nodes. */
  public record Summary(
      boolean hasSeveralRacks, boolean canSpanThreeRacks, int idleHeartbeatMillis) {}

  private final List<NodeStatus> nodes = new ArrayList<>();
  private final Map<Long, Integer> indexesByStorageId = new HashMap<>();
  private final List<NodeListener<? super NodeStatus>> listeners = new ArrayList<>();
  private Summary summary;

  public NodeStatusTable(Summary summary) {
    this.summary = summary;
  }

  @Override
  public void addListener(NodeListener<? super NodeStatus> listener) {
    listeners.add(listener);
    nodes.forEach(listener::onNodeAdded);
  }

  @Override
  public @Nullable NodeStatus findNode(long storageId) {
    Integer index = indexesByStorageId.get(storageId);
    return index == null ? null : nodes.get(index);
  }

  @Override
  public List<NodeStatus> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  @Override
  public boolean hasSeveralRacks() {
    return summary.hasSeveralRacks();
  }

  @Override
  public boolean canSpanThreeRacks() {
    return summary.canSpanThreeRacks();
  }

  public int getIdleHeartbeatMillis() {
    return summary.idleHeartbeatMillis();
  }

  /** Returns false if the node was removed, or has restarted or changed a disk since. */
  public boolean hasSameInventory(NodeStatus earlier) {
    NodeStatus current = findNode(earlier.getStorageId());
    return current != null && current.comparisonId() == earlier.comparisonId();
  }

  public void setSummary(Summary newSummary) {
    summary = newSummary;
  }

  public void storeStatus(NodeStatus status) {
    Integer index = indexesByStorageId.putIfAbsent(status.getStorageId(), nodes.size());
    if (index == null) {
      nodes.add(status);
    } else {
      nodes.set(index, status);
    }
  }

  public void removeNode(long storageId) {
    int removedIndex = requireNonNull(indexesByStorageId.remove(storageId));
    NodeStatus removed = nodes.remove(removedIndex);
    indexesByStorageId.replaceAll((unused, index) -> index > removedIndex ? index - 1 : index);
    notifyListeners(listener -> listener.onNodeRemoved(removed));
  }

  public void notifyListeners(Consumer<NodeListener<? super NodeStatus>> notification) {
    listeners.forEach(notification);
  }
}
