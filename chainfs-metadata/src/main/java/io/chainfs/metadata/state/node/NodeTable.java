package io.chainfs.metadata.state.node;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_VALID;
import static io.chainfs.protocol.message.ErrorCode.NOT_REGISTERED;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.NodeAbsence;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.NodeSequence;
import io.chainfs.metadata.message.RecordLivenessCommand;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.SetMaintenanceCommand;
import io.chainfs.metadata.state.store.Notifications;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The storage node records, mirrored in memory. */
public final class NodeTable {

  private final RecordStore records;
  private final Notifications notifications;
  private final NavigableMap<Long, NodeRecord> nodes = new TreeMap<>();

  private @Nullable NavigableMap<Long, NodeRecord> copy;

  public NodeTable(RecordStore records, Notifications notifications) {
    this.records = records;
    this.notifications = notifications;
    records.loadTable(Table.NODES).forEach(node -> nodes.put(node.getStorageId(), node));
  }

  public @Nullable NodeRecord findNode(long storageId) {
    return nodes.get(storageId);
  }

  public NodeRecord requireNode(long storageId) throws ChainFsException {
    NodeRecord node = nodes.get(storageId);
    if (node == null) {
      throw new ChainFsException(NOT_REGISTERED, "no node has storageId=" + storageId);
    }
    return node;
  }

  public Collection<NodeRecord> getNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  /** Returns an immutable map, and the same one until a record changes. */
  public NavigableMap<Long, NodeRecord> copyNodes() {
    if (copy == null) {
      copy = Collections.unmodifiableNavigableMap(new TreeMap<>(nodes));
    }
    return copy;
  }

  /** The address is empty if the node has been removed since the replica was deleted. */
  public ReplicaLocation getLocation(ReplicaRecord replica) {
    return getLocation(
        replica, nodes.getOrDefault(replica.getStorageId(), NodeRecord.getDefaultInstance()));
  }

  public static ReplicaLocation getLocation(ReplicaRecord replica, NodeRecord node) {
    return ReplicaLocation.newBuilder()
        .setReplicaId(replica.getReplicaId())
        .setStorageId(replica.getStorageId())
        .setAddress(node.getAddress())
        .setRack(node.getRack())
        .setShardCount(node.getShardCount())
        .build();
  }

  /** Returns whether another storage ID has registered at the node's address. */
  public boolean isReplaced(long storageId) {
    return requireNonNull(nodes.get(storageId)).getReplaced();
  }

  /** Returns whether the replica counts toward its block's replication. */
  public boolean isCounted(ReplicaRecord replica) {
    NodeRecord node = requireNonNull(nodes.get(replica.getStorageId()));
    return replica.getState() == REPLICA_VALID
        && !replica.getSuspected()
        && !node.getDecommissioning()
        && !node.getReplaced()
        && !node.getUnverified()
        && replica.getReplicaId() > node.getRestoredReplicaId();
  }

  /** Returns whether the IDs name three registered nodes on three hosts. */
  public boolean isValidChain(List<Long> storageIds) {
    Set<String> hosts = new HashSet<>();
    for (long storageId : storageIds) {
      NodeRecord node = nodes.get(storageId);
      if (node == null || !hosts.add(node.getHost())) {
        return false;
      }
    }
    return hosts.size() == Limits.REPLICA_COUNT;
  }

  public void updateNode(NodeRecord node) {
    storeNode(node);
    notifications.add(listener -> listener.onNodeChanged(node.getStorageId()));
  }

  public void removeNode(long storageId) {
    copy = null;
    nodes.remove(storageId);
    records.delete(Table.NODES.createKey(storageId));
    notifications.add(listener -> listener.onNodeChanged(storageId));
  }

  /**
   * Remembers that a node whose record is removed was decommissioned.
   *
   * @param location the node's address and directories, or the default instance
   */
  public void putTombstone(long storageId, NodeRecord location) {
    records.put(
        Table.DECOMMISSIONED_NODES, Table.DECOMMISSIONED_NODES.createKey(storageId), location);
  }

  /** Returns the locations of removed nodes whose address no other node has taken since. */
  public List<NodeRecord> listVacatedLocations() {
    return records.loadTable(Table.DECOMMISSIONED_NODES).stream()
        .filter(location -> location.getStorageId() != 0)
        .toList();
  }

  /** Returns whether {@code storageId} had a tombstone. */
  public boolean removeTombstone(long storageId) {
    var key = Table.DECOMMISSIONED_NODES.createKey(storageId);
    if (records.get(Table.DECOMMISSIONED_NODES, key) == null) {
      return false;
    }
    records.delete(key);
    return true;
  }

  public void recordSequence(NodeSequence sequence) {
    NodeRecord node = nodes.get(sequence.getStorageId());
    if (node != null
        && node.getBootId() == sequence.getBootId()
        && node.getDurableSequence() < sequence.getDurableSequence()) {
      storeNode(node.toBuilder().setDurableSequence(sequence.getDurableSequence()).build());
    }
  }

  public void recordLiveness(RecordLivenessCommand command, long elapsedMillis) {
    command.getReachableStorageIdsList().stream()
        .map(nodes::get)
        .filter(Objects::nonNull)
        .forEach(node -> storeNode(node.toBuilder().clearUnreachableSinceMillis().build()));
    command.getUnreachableStorageIdsList().stream()
        .map(nodes::get)
        .filter(Objects::nonNull)
        .forEach(
            node -> storeNode(node.toBuilder().setUnreachableSinceMillis(elapsedMillis).build()));
  }

  public void setMaintenance(SetMaintenanceCommand command) throws ChainFsException {
    updateNode(
        requireNode(command.getStorageId()).toBuilder()
            .setMaintenanceEndMillis(command.getEndMillis())
            .build());
  }

  public void addQuarantineUsage(long storageId, int replicaCount, long byteCount) {
    NodeRecord node = requireNonNull(nodes.get(storageId));
    storeNode(
        node.toBuilder()
            .setQuarantinedReplicaCount(node.getQuarantinedReplicaCount() + replicaCount)
            .setQuarantinedBytes(node.getQuarantinedBytes() + byteCount)
            .build());
  }

  /** Returns whether the node has not registered since the latest restore. */
  public static boolean needsRegistration(NodeRecord node) {
    return node.getBootId() == 0;
  }

  /**
   * Returns whether an operator's action declares that the node is gone if it is silent. The loss
   * of its address alone does not, because intact nodes may exchange their addresses.
   */
  public static boolean isRetired(NodeRecord node, Collection<NodeRecord> nodes) {
    return (node.getReplaced() && nodes.stream().anyMatch(other -> isSuccessor(other, node)))
        || (node.getDecommissioning() && !node.getDecommissioningRestored())
        || getAbsence(node) != NodeAbsence.ABSENCE_NONE;
  }

  /** Returns whether the node is retired, and may have taken replicas with it. */
  public static boolean isLostIfSilent(NodeRecord node, Collection<NodeRecord> nodes) {
    return isRetired(node, nodes) && getAbsence(node) != NodeAbsence.ABSENCE_RETIRED;
  }

  /** Returns whether an operator has accepted {@code other} at the address of {@code node}. */
  private static boolean isSuccessor(NodeRecord other, NodeRecord node) {
    return other.getAddress().equals(node.getAddress())
        && other.getPredecessorStorageIdsList().contains(node.getStorageId());
  }

  /** Returns whether the node has been silent since before the latest restore. */
  public static boolean hasMissedRestore(NodeRecord node) {
    return getAbsence(node) != NodeAbsence.ABSENCE_NONE;
  }

  private static NodeAbsence getAbsence(NodeRecord node) {
    return needsRegistration(node) ? node.getAbsence() : NodeAbsence.ABSENCE_NONE;
  }

  /**
   * Stores {@code surveyedNodes}, ends every registration, and marks the replicas up to {@code
   * floor} as unverified.
   */
  public void recordRestore(long floor, List<NodeRecord> surveyedNodes) {
    for (NodeRecord node : surveyedNodes) {
      storeNode(
          removeTombstone(node.getStorageId())
              ? node.toBuilder().setDecommissioning(true).build()
              : node);
    }
    for (NodeRecord node : List.copyOf(nodes.values())) {
      storeNode(
          node.toBuilder()
              .clearBootId()
              .setRestoredReplicaId(floor)
              .setDecommissioningRestored(node.getDecommissioning())
              .build());
    }
  }

  private void storeNode(NodeRecord node) {
    copy = null;
    nodes.put(node.getStorageId(), node);
    records.put(Table.NODES, Table.NODES.createKey(node.getStorageId()), node);
  }
}
