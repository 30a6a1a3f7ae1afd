package io.chainfs.metadata.leader.standby;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.protocol.message.FollowReplicaResponse;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's soft state about one open block's standby. */
final class TrackedBlock {
  /** A writer repeats its request for a planned move within this time. */
  private static final long MOVE_RETENTION_MILLIS = 5000;

  /** A node asks 32 writers at a time for over 3 s, so each stream delays the next request. */
  private static final long MOVE_RETENTION_MILLIS_PER_STREAM = 200;

  final long blockId;
  final long startMillis;

  /** The time of the next check. */
  long dueMillis;

  /** No standby is assigned before this time. */
  long retryMillis;

  boolean proposing;

  // As of the latest check.
  @Nullable TrackedReplica standby;
  @Nullable TrackedReplica successor;

  // The first and the latest request for a planned move that waits for the standby.
  private long moveStartMillis;
  private long moveEndMillis = Long.MIN_VALUE;

  /** Grows with each standby in a row that is replaced before it was ready. */
  private long backoffMillis;

  TrackedBlock(long blockId, long startMillis) {
    this.blockId = blockId;
    this.startMillis = startMillis;
  }

  /** A successor keeps its progress when it becomes the standby. */
  void updateReplicas(BlockRecord block, NodeRegistry registry) {
    standby = trackReplica(Standbys.findStandby(block), registry);
    successor = trackReplica(block.hasSuccessor() ? block.getSuccessor() : null, registry);
  }

  /** Returns null if the block has no standby, or one that was not checked yet. */
  @Nullable TrackedReplica findStandby(BlockRecord block) {
    ReplicaRecord record = Standbys.findStandby(block);
    return record == null ? null : findReplica(record.getReplicaId());
  }

  void forEachReplica(Consumer<TrackedReplica> action) {
    if (standby != null) {
      action.accept(standby);
    }
    if (successor != null) {
      action.accept(successor);
    }
  }

  boolean isBulk() {
    return standby != null && standby.isBulk();
  }

  boolean isReady() {
    return standby != null && standby.isReady();
  }

  /**
   * Returns how long the move has waited.
   *
   * @param streamCount the streams of the busiest member
   */
  long recordMoveRequest(long nowMillis, int streamCount) {
    if (!isMovePending(nowMillis)) {
      moveStartMillis = nowMillis;
      dueMillis = 0;
    }
    moveEndMillis =
        nowMillis + MOVE_RETENTION_MILLIS + streamCount * MOVE_RETENTION_MILLIS_PER_STREAM;
    return nowMillis - moveStartMillis;
  }

  void finishMove() {
    moveEndMillis = Long.MIN_VALUE;
  }

  boolean isMovePending(long nowMillis) {
    return nowMillis < moveEndMillis;
  }

  /** Has no effect on replicas on other nodes. */
  void recordLag(Node reporter) {
    forEachReplica(
        replica -> {
          if (replica.node.equals(reporter)) {
            replica.resetProgress();
            dueMillis = 0;
          }
        });
  }

  void recordReplacement(long nowMillis, long maxBackoffMillis) {
    retryMillis = nowMillis + backoffMillis;
    backoffMillis =
        Math.min(
            maxBackoffMillis, Math.max(TrackedReplica.FAILURE_TIMEOUT_MILLIS, 2 * backoffMillis));
  }

  void finishCall(
      TrackedReplica replica, long callId, FollowReplicaResponse response, long nowMillis) {
    if (findReplica(replica.replicaId) == null
        || !replica.finishCall(callId, response, nowMillis)) {
      return;
    }
    if (replica.isCopying() || (replica.equals(successor) && replica.isReady())) {
      dueMillis = 0;
    }
    if (replica.isReady() || replica.isBulk()) {
      backoffMillis = 0;
    }
  }

  /** Discards the results of running calls, and makes the next ones due. */
  void resetProgress() {
    dueMillis = 0;
    forEachReplica(TrackedReplica::resetProgress);
  }

  private @Nullable TrackedReplica trackReplica(
      @Nullable ReplicaRecord record, NodeRegistry registry) {
    if (record == null) {
      return null;
    }
    TrackedReplica known = findReplica(record.getReplicaId());
    return known != null
        ? known
        : new TrackedReplica(record.getReplicaId(), registry.getNode(record));
  }

  private @Nullable TrackedReplica findReplica(long replicaId) {
    if (standby != null && standby.replicaId == replicaId) {
      return standby;
    }
    return successor != null && successor.replicaId == replicaId ? successor : null;
  }
}
