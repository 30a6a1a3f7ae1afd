package io.chainfs.metadata.leader.replica;

import static io.chainfs.protocol.Limits.REPLICA_COUNT;

import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Blocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Answers the leader's questions about a block's replicas, from their {@link ReplicaStatus}. It is
 * valid for one task of the loop, so a caller assesses the block again after a wait.
 */
public final class BlockAssessment {
  /** A replica with its node. */
  public record Holder(ReplicaRecord replica, NodeView node, ReplicaStatus status) {
    public long getReplicaId() {
      return replica.getReplicaId();
    }
  }

  private final NodeSet<?> nodes;
  private final BlockRecord block;
  private final List<Holder> holders = new ArrayList<>();

  /** At most three, on distinct hosts. */
  private final List<NodeView> expectedNodes;

  private final List<NodeView> durableNodes;
  private final boolean needsOtherRack;

  public static BlockAssessment assessBlock(NodeSet<?> nodes, BlockRecord block) {
    return assessBlock(nodes, block, List.of());
  }

  /** Treats the nodes with {@code vacatedStorageIds} as decommissioning. */
  public static BlockAssessment assessBlock(
      NodeSet<?> nodes, BlockRecord block, List<Long> vacatedStorageIds) {
    return new BlockAssessment(nodes, block, vacatedStorageIds);
  }

  private BlockAssessment(NodeSet<?> nodes, BlockRecord block, List<Long> vacatedStorageIds) {
    this.nodes = nodes;
    this.block = block;
    for (ReplicaRecord replica : block.getReplicasList()) {
      NodeView node = nodes.findNode(replica.getStorageId());
      // The node may have been removed since the record was read.
      if (node != null) {
        holders.add(new Holder(replica, node, ReplicaStatus.of(replica, node)));
      }
    }
    Predicate<Holder> remaining =
        holder ->
            !holder.node().isDecommissioning()
                && !vacatedStorageIds.contains(holder.node().getStorageId());
    expectedNodes =
        PlacementRules.selectHolders(
            listNodes(remaining.and(holder -> holder.status().isExpected())));
    needsOtherRack = PlacementRules.needsOtherRack(nodes, block, expectedNodes);
    List<NodeView> availableNodes =
        PlacementRules.selectHolders(
            listNodes(remaining.and(holder -> holder.status() == ReplicaStatus.AVAILABLE)));
    // Three in one rack would displace the replica that another rack has or is about to get.
    boolean missingSecondRack =
        PlacementRules.countRacks(availableNodes) == 1
            && (needsOtherRack || PlacementRules.countRacks(expectedNodes) > 1);
    durableNodes = missingSecondRack ? PlacementRules.limitToTwo(availableNodes) : availableNodes;
  }

  public BlockRecord getBlock() {
    return block;
  }

  public List<Holder> getHolders() {
    return holders;
  }

  /** Returns the best three or fewer available replicas that the {@link PlacementRules} allow. */
  public List<Holder> listDurable() {
    return listHolders(
        holder ->
            holder.status() == ReplicaStatus.AVAILABLE && durableNodes.contains(holder.node()));
  }

  /** With fewer than three, this is the block's repair priority. */
  public int countDurable() {
    return durableNodes.size();
  }

  /** Returns the replicas to remove: all but the durable ones, once there are three of those. */
  public List<Holder> listExcess() {
    List<Holder> durable = listDurable();
    return durable.size() < REPLICA_COUNT
        ? List.of()
        : listHolders(holder -> !durable.contains(holder));
  }

  /** Returns the number of hosts from which a read is expected to succeed. */
  int countReadable() {
    return PlacementRules.countHosts(listNodes(holder -> holder.status().isReadable()));
  }

  /** Returns whether the repair cannot wait for unreachable or unverified replicas. */
  public boolean isUrgent() {
    return countReadable() <= 1;
  }

  public boolean needsCopy() {
    return isUrgent() || expectedNodes.size() < REPLICA_COUNT || needsOtherRack;
  }

  /** Returns the nodes to which the host and rack rules relate the next copy's target. */
  public List<NodeView> listTargetPeers() {
    return isUrgent() ? durableNodes : expectedNodes;
  }

  /** Returns whether a copy to {@code node} is possible and gives the block what it lacks. */
  public boolean acceptsTarget(NodeView node) {
    return node.acceptsCopy(block.getLength())
        && Blocks.findUsableReplica(block.getReplicasList(), node.getStorageId()) == null
        && (!needsOtherRack || isUrgent() || PlacementRules.addsRack(expectedNodes, node));
  }

  /** Returns the replicas that a copy can read from, invalid ones included. */
  public List<Holder> listSources() {
    return listHolders(
        holder -> holder.status() != ReplicaStatus.INCOMPLETE && holder.node().isServing());
  }

  /** Returns the valid replicas whose nodes can confirm them. A block without any is missing. */
  public List<Holder> listReachable() {
    return listHolders(holder -> holder.status().isReachable());
  }

  public List<ReplicaRecord> listOtherReachableReplicas(long storageId) {
    return listReachable().stream()
        .map(Holder::replica)
        .filter(replica -> replica.getStorageId() != storageId)
        .toList();
  }

  /** Counts one of {@code subset} per host, and at most two if they need another rack. */
  public int countPlaced(List<Holder> subset) {
    List<NodeView> subsetNodes = subset.stream().map(Holder::node).toList();
    return PlacementRules.needsOtherRack(nodes, block, subsetNodes)
        ? REPLICA_COUNT - 1
        : PlacementRules.countHosts(subsetNodes);
  }

  /** Returns whether the valid replicas break the host or rack rule, whatever their liveness. */
  public boolean isMisplaced() {
    List<Holder> valid = listHolders(holder -> holder.status().isValid());
    return countPlaced(valid) < valid.size();
  }

  /**
   * Returns the valid replicas that must not keep a quarantined one from being adopted. Restored
   * metadata may name nodes that were retired long ago, so those get no {@code repair.delay}.
   */
  public List<Holder> listPresumedLost() {
    return listHolders(
        holder ->
            holder.status().isValid()
                && !holder.node().isReachable()
                && (holder.node().isDead()
                    || holder.node().hasOldDisk()
                    || holder.node().isRestoredReplica(holder.replica())));
  }

  /** Returns the number of hosts that have just confirmed a reachable replica. */
  public int countConfirmed(Set<Long> confirmedReplicaIds) {
    return PlacementRules.countHosts(
        listNodes(
            holder ->
                holder.status().isReachable()
                    && confirmedReplicaIds.contains(holder.getReplicaId())));
  }

  /**
   * Returns whether the block is no less readable after a planned stop of the node and of those in
   * maintenance. A stop loses nothing, so a compared inventory can stand in for a confirmation.
   * Clients may still reach a node that the leader does not, so its replica is needed too.
   */
  public boolean canStop(long storageId, Set<Long> confirmedReplicaIds) {
    List<Holder> valid = listHolders(holder -> holder.status().isValid());
    return valid.stream().noneMatch(holder -> holder.node().getStorageId() == storageId)
        || listReachable().stream()
            .filter(holder -> holder.node().getStorageId() != storageId)
            .filter(holder -> !holder.node().isInMaintenance())
            .anyMatch(
                holder ->
                    holder.node().isInventoryTrusted()
                        || confirmedReplicaIds.contains(holder.getReplicaId()));
  }

  private List<Holder> listHolders(Predicate<Holder> filter) {
    return holders.stream().filter(filter).toList();
  }

  private List<NodeView> listNodes(Predicate<Holder> filter) {
    return holders.stream().filter(filter).map(Holder::node).toList();
  }
}
