package io.chainfs.metadata.leader.health;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.node.NodeListener;
import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NodeWarnings;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The storage nodes, in step with their durable records. */
public final class NodeRegistry implements NodeSet<Node> {
  /** A listener on the serving loop. */
  public interface Listener extends NodeListener<Node> {}

  private final LeaderRuntime runtime;
  private final Map<Long, Node> nodesByStorageId = new HashMap<>();
  private final List<Node> nodes = new ArrayList<>();
  private final Map<String, Integer> nodeCountsByRack = new HashMap<>();
  private final List<NodeListener<? super Node>> listeners = new ArrayList<>();
  private final long defaultBlockSize;
  final HeartbeatIntervals heartbeatIntervals;
  private boolean racksBalanced;
  private long rackBalanceExpiryMillis = Long.MIN_VALUE;

  public NodeRegistry(LeaderRuntime runtime, Collection<NodeRecord> records) {
    this.runtime = runtime;
    defaultBlockSize = runtime.getContext().getSettings().get(ServiceSettings.BLOCK_SIZE);
    heartbeatIntervals = new HeartbeatIntervals(runtime.getContext().getSettings());
    records.forEach(this::addNode);
  }

  @Override
  public void addListener(NodeListener<? super Node> listener) {
    listeners.add(listener);
    nodes.forEach(listener::onNodeAdded);
  }

  @Override
  public @Nullable Node findNode(long storageId) {
    return nodesByStorageId.get(storageId);
  }

  @Override
  public List<Node> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  @Override
  public boolean hasSeveralRacks() {
    return nodeCountsByRack.size() > 1;
  }

  @Override
  public boolean canSpanThreeRacks() {
    if (runtime.getTimeMillis() >= rackBalanceExpiryMillis) {
      rackBalanceExpiryMillis = runtime.getTimeMillis() + JobRuntime.TICK_INTERVAL.toMillis();
      racksBalanced = areRacksBalanced();
    }
    return racksBalanced;
  }

  /** Returns the time before which a sample of a node with traffic is outdated. */
  long getCurrentSampleStartMillis() {
    return runtime.getTimeMillis() - 3L * heartbeatIntervals.getActiveMillis(nodes.size());
  }

  /** Returns whether the matching nodes are on enough hosts for a chain. */
  public boolean canFormChain(Predicate<Node> filter) {
    return nodes.stream()
            .filter(filter)
            .map(Node::getHost)
            .distinct()
            .limit(Limits.REPLICA_COUNT)
            .count()
        == Limits.REPLICA_COUNT;
  }

  /** Returns whether this leader cannot call a running node that no other can replace. */
  public boolean needsRelay(Node node) {
    return node.isRunningButUnreachable()
        && !canFormChain(
            other ->
                other.isServing()
                    && !isVacated(other)
                    && !other.hasHungDisk()
                    && other.hasSpace(defaultBlockSize));
  }

  public boolean isRetired(NodeRecord node) {
    return NodeTable.isRetired(node, runtime.getView().getNodes());
  }

  public boolean isLostIfSilent(NodeRecord node) {
    return NodeTable.isLostIfSilent(node, runtime.getView().getNodes());
  }

  /** Returns the hosts that the latest restore has lost, or that returned without a journal. */
  public Set<String> listHostsLostAtRestore() {
    return nodes.stream()
        .map(Node::getRecord)
        .filter(
            node ->
                NodeTable.needsRegistration(node)
                    ? isLostIfSilent(node)
                    : node.getJournalLostAtRestore())
        .map(NodeRecord::getHost)
        .collect(Collectors.toSet());
  }

  /** Returns whether a decommissioning node is empty. It may be stopped, so it gets no replica. */
  public boolean isVacated(Node node) {
    return node.record.getDecommissioning()
        && runtime.getView().getReplicaCount(node.getStorageId()) == 0;
  }

  /** Returns whether the matching nodes can hold a new block that planned stops leave readable. */
  public boolean canPlaceBlock(Predicate<Node> filter) {
    Predicate<Node> eligible = filter.and(node -> !isVacated(node));
    return canFormChain(eligible)
        && nodes.stream().anyMatch(eligible.and(node -> !node.inMaintenance));
  }

  /** Applies a change of the node's durable record. */
  public void refreshNode(long storageId) {
    NodeRecord record = runtime.getView().getNode(storageId);
    Node node = findNode(storageId);
    if (record == null) {
      if (node != null) {
        removeNode(node);
      }
    } else if (node == null) {
      Node added = addNode(record);
      notifyListeners(listener -> listener.onNodeRegistered(added));
    } else {
      updateNode(node, record);
    }
  }

  public NodeInfo describeNode(Node node) {
    NodeInfo.Builder info =
        NodeInfo.newBuilder()
            .setStorageId(node.getStorageId())
            .setAddress(node.getAddress())
            .setHost(node.getHost())
            .setRack(node.record.getRack())
            .setHeartbeatAgeMillis(
                !node.hasSentHeartbeat() ? -1 : runtime.getTimeMillis() - node.heartbeatMillis)
            .setLoad(node.load.toBuilder().clearLinks());
    if (!node.isReachable()) {
      info.getLoadBuilder().setStreamCount(node.inMaintenance ? countLeasedReplicas(node) : 0);
    }
    boolean decommissioning = node.record.getDecommissioning();
    long replicaCount = runtime.getView().getReplicaCount(node.getStorageId());
    if (!node.hasSentHeartbeat()) {
      // Zero would suggest that the node is safe to erase.
      info.getLoadBuilder().setReplicaCount(replicaCount);
    }
    if (isLostWithUnknownReplicas(node)) {
      info.setState(NodeState.NODE_DEAD)
          .setStateReason(
              "lost in a restore, so it may hold replicas that the metadata does not know; do not erase it");
      info.getLoadBuilder().setReplicaCount(-1);
    } else if (isVacated(node)) {
      String reason = describeUnreferencedReplicas(node);
      info.setState(
              reason.isEmpty() ? NodeState.NODE_DECOMMISSIONED : NodeState.NODE_DECOMMISSIONING)
          .setStateReason(reason);
    } else if (node.inMaintenance && !node.isDead()) {
      info.setState(NodeState.NODE_MAINTENANCE)
          .setStateReason(
              "until %s; %s"
                  .formatted(
                      Instant.ofEpochSecond(node.record.getMaintenanceEndMillis() / 1000),
                      node.isReachable()
                          ? node.load.getStreamCount() + " streams remain"
                          : describeUnreachableStreams(info.getLoad().getStreamCount())));
    } else if (!node.isReachable()) {
      info.setState(node.isDead() ? NodeState.NODE_DEAD : NodeState.NODE_UNREACHABLE)
          .setStateReason(node.unreachableReason);
    } else if (decommissioning) {
      info.setState(NodeState.NODE_DECOMMISSIONING)
          .setStateReason(replicaCount + " replicas remain");
    } else if (node.draining) {
      info.setState(NodeState.NODE_DRAINING);
    } else if (node.isSlow()) {
      info.setState(NodeState.NODE_SLOW).setStateReason(node.slowReason);
    } else if (!node.hasSpace(defaultBlockSize)) {
      info.setState(NodeState.NODE_FULL).setStateReason("no space or no inodes for a block");
    } else if (node.hasHungDisk()) {
      info.setState(NodeState.NODE_SLOW).setStateReason("a disk completes no I/O");
    } else if (node.load.getOpenReplicaLimitReached()) {
      info.setState(NodeState.NODE_FULL)
          .setStateReason("at the limit of open replicas for its storage.cache.size");
    }
    return info.setStateReason(NodeWarnings.describeNode(info)).build();
  }

  /** A restore marks a lost node as decommissioning if its source lacks that node. */
  private boolean isLostWithUnknownReplicas(Node node) {
    return isVacated(node)
        && NodeTable.hasMissedRestore(node.record)
        && isLostIfSilent(node.record)
        && node.record.getDecommissioningRestored();
  }

  /** Bounds the streams of a node that sends no heartbeats, but that writers may still reach. */
  private int countLeasedReplicas(Node node) {
    return (int)
        runtime.getView().getOpenFiles().values().stream()
            .filter(file -> file.getRecoveryStamp() == 0)
            .flatMap(file -> file.getBlockIdsList().stream())
            .map(blockId -> requireNonNull(runtime.getView().getBlock(blockId)))
            .filter(block -> !block.getSealed())
            .flatMap(block -> Blocks.getValidReplicas(block).stream())
            .filter(replica -> replica.getStorageId() == node.getStorageId())
            .count();
  }

  private static String describeUnreachableStreams(int streamCount) {
    return streamCount == 0
        ? "unreachable"
        : "unreachable, but writers may still have %d streams on it".formatted(streamCount);
  }

  /** The undo of a restore needs them. Returns an empty string if there are none. */
  private String describeUnreferencedReplicas(Node node) {
    // A change of the quarantine does not refresh node.record.
    NodeRecord record = runtime.getView().getNode(node.getStorageId());
    if (record != null && record.getQuarantinedReplicaCount() > 0) {
      return record.getQuarantinedReplicaCount()
          + " quarantined replicas remain; wait for their expiry, or run 'admin quarantine --purge'";
    }
    if (node.isReachable()
        && node.load.getReplicaCount() > 0
        && runtime.getView().getSummary().hasReversibleRestoreMillis()) {
      return "it still stores replicas, which undoing the restore may need";
    }
    return node.record.getRestoredReplicaId() != 0 && !node.isDead()
        ? "its inventory has not been compared since the restore"
        : "";
  }

  void notifyListeners(Consumer<NodeListener<? super Node>> notification) {
    listeners.forEach(notification);
  }

  private void updateRack(Node node, NodeRecord record) {
    if (!record.getRack().equals(node.getRack())) {
      addRackCount(node.record, -1);
      addRackCount(record, 1);
    }
  }

  private Node addNode(NodeRecord record) {
    Node node = new Node(record, runtime::getTimeMillis);
    nodesByStorageId.put(node.getStorageId(), node);
    nodes.add(node);
    addRackCount(record, 1);
    notifyListeners(listener -> listener.onNodeAdded(node));
    return node;
  }

  private void updateNode(Node node, NodeRecord record) {
    boolean registered = record.getBootId() != node.record.getBootId();
    updateRack(node, record);
    node.record = record;
    if (registered) {
      node.draining = false;
      notifyListeners(listener -> listener.onNodeRegistered(node));
    }
    notifyListeners(listener -> listener.onNodeUpdated(node));
  }

  private void removeNode(Node node) {
    nodesByStorageId.remove(node.getStorageId());
    nodes.remove(node);
    addRackCount(node.record, -1);
    notifyListeners(listener -> listener.onNodeRemoved(node));
  }

  private void addRackCount(NodeRecord record, int increment) {
    nodeCountsByRack.merge(record.getRack(), increment, Integer::sum);
    nodeCountsByRack.remove(record.getRack(), 0);
    expireRackBalance();
  }

  void expireRackBalance() {
    rackBalanceExpiryMillis = Long.MIN_VALUE;
  }

  /** Counts only the nodes that take new blocks, because those share the load of their rack. */
  private boolean areRacksBalanced() {
    Map<String, Integer> counts = new HashMap<>();
    for (Node node : nodes) {
      if (node.acceptsCopy(defaultBlockSize) && !node.isSlow()) {
        counts.merge(node.getRack(), 1, Integer::sum);
      }
    }
    int nodeCount = 0;
    int largestCount = 0;
    int secondCount = 0;
    for (int count : counts.values()) {
      nodeCount += count;
      secondCount = Math.max(secondCount, Math.min(largestCount, count));
      largestCount = Math.max(largestCount, count);
    }
    return counts.size() >= Limits.REPLICA_COUNT
        && 2 * largestCount <= nodeCount
        && 4 * (largestCount + secondCount) <= 3 * nodeCount;
  }

  public int getIdleHeartbeatMillis() {
    return heartbeatIntervals.getIdleMillis(getNodes().size());
  }
}
