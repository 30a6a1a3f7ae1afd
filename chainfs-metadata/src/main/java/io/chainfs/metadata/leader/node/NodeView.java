package io.chainfs.metadata.leader.node;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.NodeLoad;

/** The state of a storage node that both loops of the leader read, and what follows from it. */
public interface NodeView {
  /** The outcome of heartbeats and probes. */
  enum Liveness {
    /** Registered while reachable, but it serves only once it has applied the response. */
    STARTING,
    SERVING,
    UNREACHABLE,
    /** Unreachable for longer than the repair delay, or replaced. */
    DEAD
  }

  NodeRecord getRecord();

  NodeLoad getLoad();

  Liveness getLiveness();

  /** Is false until this leader has heard from or probed the node. */
  boolean isLivenessKnown();

  /** Returns whether the node still sends heartbeats although this leader cannot call it. */
  boolean isRunningButUnreachable();

  boolean hasSentHeartbeat();

  boolean isProbing();

  /** Returns whether the node serves and is not late with the answer to a probe. */
  boolean isResponsive();

  boolean isSlow();

  boolean isDraining();

  boolean isInMaintenance();

  /** Returns whether the node may have lost replicas that no inventory comparison has found yet. */
  boolean isComparisonPending();

  /** Is below 1 while a readmitted node returns to its full share of new pipelines. */
  double getAdmissionProbability();

  long estimateStreamCount();

  default long getStorageId() {
    return getRecord().getStorageId();
  }

  default String getAddress() {
    return getRecord().getAddress();
  }

  default String getHost() {
    return getRecord().getHost();
  }

  default String getRack() {
    return getRecord().getRack();
  }

  default boolean isReachable() {
    return getLiveness() != Liveness.UNREACHABLE && !isDead();
  }

  default boolean isDead() {
    return getLiveness() == Liveness.DEAD;
  }

  /** Returns whether the node is expected to accept requests. */
  default boolean isServing() {
    return getLiveness() == Liveness.SERVING;
  }

  default boolean isDecommissioning() {
    return getRecord().getDecommissioning();
  }

  /** Returns whether the node has registered with an old disk, and awaits its comparison. */
  default boolean hasOldDisk() {
    return getRecord().getUnverified();
  }

  /** Returns whether the durable record awaits the end of an inventory comparison. */
  default boolean isComparisonRequired() {
    return hasOldDisk()
        || getRecord().getRestoredReplicaId() != 0
        || getRecord().getComparisonPending();
  }

  /** Returns whether the replica comes from restored metadata, and awaits the node's comparison. */
  default boolean isRestoredReplica(ReplicaRecord replica) {
    return replica.getReplicaId() <= getRecord().getRestoredReplicaId();
  }

  /** Returns whether the node is known to hold the replicas that the metadata lists for it. */
  default boolean isInventoryTrusted() {
    return hasSentHeartbeat() && !isComparisonPending();
  }

  /** Such a node confirms replicas from memory, but may be unable to read them. */
  default boolean hasHungDisk() {
    return getLoad().getSyncLatencyMicros() > Limits.HUNG_DISK_MICROS;
  }

  /** Returns whether the node is draining, in maintenance or decommissioning. */
  default boolean isLeaving() {
    return isDraining() || isInMaintenance() || isDecommissioning();
  }

  /** Returns whether readers should try other nodes first. */
  default boolean isDegraded() {
    return !isResponsive() || isSlow() || hasHungDisk() || isDraining() || isInMaintenance();
  }

  /** Returns whether the node is a first choice for new replicas. */
  default boolean isHealthy() {
    return isServing() && !isProbing() && !isSlow() && !hasHungDisk() && !isLeaving();
  }

  /** A node that has not reported its load is presumed to have space. */
  default boolean hasSpace(long byteCount) {
    return !hasSentHeartbeat() || getLoad().getAvailableBytes() >= byteCount;
  }

  default long getReserveBytes(int reservePercent) {
    return getLoad().getCapacityBytes() / 100 * reservePercent;
  }

  default boolean isWritable(long byteCount) {
    return isHealthy() && hasSpace(byteCount);
  }

  /** Returns whether the node can be the target of a repair, even if it is slow. */
  default boolean acceptsCopy(long byteCount) {
    return isResponsive() && !hasHungDisk() && !isLeaving() && !hasOldDisk() && hasSpace(byteCount);
  }
}
