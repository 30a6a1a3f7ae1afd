package io.chainfs.metadata.leader.replica;

import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.message.ReplicaRecord;

/** What a replica's record and its node's state imply. The first constant that applies holds. */
public enum ReplicaStatus {
  /** A copy target, or a member of a pipeline that is not committed. */
  INCOMPLETE,
  /** Invalid, because its node did not list it. */
  ABSENT,
  /** Invalid, because it is damaged, short, stale or unreadable. Some chunks may be intact. */
  INVALID,
  /** Its node is dead, or is unreachable after another failure. Repair does not wait for it. */
  LOST,
  /** Repair waits for its node. */
  UNREACHABLE,
  /** Its node has a hung disk. */
  HUNG,
  /** A writer has left it after a failure, and its node has answered no probe since. */
  SUSPECTED,
  /** Its node has registered with an old disk, which may lack it. */
  UNVERIFIED,
  /** It comes from restored metadata, and is presumed to exist until its node is compared. */
  RESTORED,
  /** Its node is decommissioning. */
  LEAVING,
  /** The only status that counts toward a block's three replicas. */
  AVAILABLE;

  public static ReplicaStatus of(ReplicaRecord replica, NodeView node) {
    return switch (replica.getState()) {
      case REPLICA_VALID -> classifyValidReplica(replica, node);
      case REPLICA_INVALID -> replica.getAbsent() ? ABSENT : INVALID;
      case REPLICA_PENDING, REPLICA_COPY_TARGET, UNRECOGNIZED -> INCOMPLETE;
    };
  }

  private static ReplicaStatus classifyValidReplica(ReplicaRecord replica, NodeView node) {
    if (!node.isReachable()) {
      return node.isDead() || node.hasHungDisk() || replica.getSuspected() ? LOST : UNREACHABLE;
    }
    if (node.hasHungDisk()) {
      return HUNG;
    }
    if (replica.getSuspected()) {
      return SUSPECTED;
    }
    if (node.hasOldDisk()) {
      return UNVERIFIED;
    }
    if (node.isRestoredReplica(replica)) {
      return RESTORED;
    }
    return node.isDecommissioning() ? LEAVING : AVAILABLE;
  }

  public boolean isValid() {
    return this != INCOMPLETE && this != ABSENT && this != INVALID;
  }

  /** Returns whether the replica is valid, and its node's answer about it can be trusted. */
  public boolean isReachable() {
    return this == SUSPECTED || this == UNVERIFIED || isReadable();
  }

  /** Returns whether nothing suggests that a read of the replica would fail. */
  boolean isReadable() {
    return this == RESTORED || this == LEAVING || this == AVAILABLE;
  }

  /** Returns whether the replica counts, or will once its node has returned and is compared. */
  boolean isExpected() {
    return this == UNREACHABLE || this == UNVERIFIED || this == RESTORED || this == AVAILABLE;
  }
}
