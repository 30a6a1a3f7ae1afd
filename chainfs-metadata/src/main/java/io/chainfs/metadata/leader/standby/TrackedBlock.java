package io.chainfs.metadata.leader.standby;

import io.chainfs.metadata.leader.health.LinkGraph;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FollowReplicaResponse;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The leader's soft state about one open block's standby. */
final class TrackedBlock {
  private enum Progress {
    /** The node has not answered under the current stamp, or has since reported a lag. */
    UNKNOWN,
    /** The standby is from an earlier leader, and the node has not answered this one yet. */
    INHERITED,
    COPYING,
    /** The copy has not grown for a while, or the latest call had no response. */
    STALLED,
    READY,
    BULK,
    /** The node has answered with an error. */
    REFUSED
  }

  private static final long FAILURE_TIMEOUT_MILLIS = 1000;

  /** A node that returns from a restart or an exclusion within this time needs no copy. */
  private static final long RETURN_TIMEOUT_MILLIS = 30_000;

  /** A slow node that keeps up is of use in a failure, whereas its successor is not at first. */
  private static final long SLOW_TIMEOUT_MILLIS = 120_000;

  /** A writer repeats its request for a planned move within this time. */
  private static final long MOVE_RETENTION_MILLIS = 5000;

  /** A node asks 32 writers at a time for over 3 s, so each stream delays the next request. */
  private static final long MOVE_RETENTION_MILLIS_PER_STREAM = 200;

  /** One sync of this length delays a flush as much as a copy of the block does. */
  private static final long STALLED_SYNC_MICROS = 500_000;

  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  private static final long USABLE = Long.MAX_VALUE;

  final long blockId;
  final long startMillis;

  /** The time of the next check. */
  long dueMillis;

  /** No standby is assigned before this time. */
  long retryMillis;

  boolean proposing;

  /** 0 without a standby. */
  long replicaId;

  @Nullable Node node;

  /** Whether the node has accepted a call for this replica ID, and so has done any demotion. */
  boolean answered;

  private Progress progress = Progress.UNKNOWN;
  private boolean calling;
  private long callId;
  private long durableLength;
  private long growthMillis;
  private long unusableSinceMillis = USABLE;

  // The first and the latest request for a planned move that waits for the standby.
  private long moveStartMillis;
  private long moveEndMillis = Long.MIN_VALUE;

  /** Grows with each standby in a row that is replaced before it was ready. */
  private long backoffMillis;

  TrackedBlock(long blockId, long startMillis) {
    this.blockId = blockId;
    this.startMillis = startMillis;
  }

  void setStandby(long newReplicaId, @Nullable Node newNode) {
    if (newReplicaId != replicaId) {
      replicaId = newReplicaId;
      node = newNode;
      answered = false;
      unusableSinceMillis = USABLE;
      resetProgress();
    }
  }

  void inheritStandby(long inheritedReplicaId, Node holder) {
    setStandby(inheritedReplicaId, holder);
    progress = Progress.INHERITED;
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

  /** Has no effect if the standby is on another node. */
  void recordLag(Node reporter) {
    if (reporter.equals(node)) {
      resetProgress();
    }
  }

  void recordReplacement(long nowMillis, long maxBackoffMillis) {
    retryMillis = nowMillis + backoffMillis;
    backoffMillis = Math.min(maxBackoffMillis, Math.max(FAILURE_TIMEOUT_MILLIS, 2 * backoffMillis));
  }

  boolean isReady() {
    return progress == Progress.READY && isNodeUsable();
  }

  /** Most standbys are ready at an election, and a stalled writer cannot wait for their answers. */
  boolean isPresumedReady() {
    return isReady() || (progress == Progress.INHERITED && isNodeUsable());
  }

  boolean isCopying() {
    return (progress == Progress.UNKNOWN
            || progress == Progress.INHERITED
            || progress == Progress.COPYING)
        && isNodeUsable();
  }

  boolean isCatchingUp() {
    return isCopying() || progress == Progress.STALLED;
  }

  boolean isBulk() {
    return progress == Progress.BULK;
  }

  boolean isRefused() {
    return progress == Progress.REFUSED;
  }

  boolean needsCall() {
    return !calling && progress != Progress.READY;
  }

  /**
   * Returns whether the standby has been unusable for so long that a copy is worth its cost.
   *
   * @param promoted whether it is a pending member, which refuses calls once its stream is open
   */
  boolean isOverdue(List<Node> members, boolean promoted, long nowMillis) {
    Node holder = Objects.requireNonNull(node);
    boolean following = isNodeUsable() && !isRefused() && progress != Progress.STALLED;
    if (following && !holder.isSlow() && LinkGraph.reachesHealthyNodes(holder, members)) {
      unusableSinceMillis = USABLE;
      return false;
    }
    unusableSinceMillis = Math.min(unusableSinceMillis, nowMillis);
    if (!holder.isReachable() && !holder.isLeaving()) {
      return holder.getUnreachableMillis() >= FAILURE_TIMEOUT_MILLIS;
    }
    boolean failed = hasStalledDisk(holder) || (isRefused() && !promoted && !holder.isLeaving());
    if (failed || isMovePending(nowMillis)) {
      return nowMillis - unusableSinceMillis >= FAILURE_TIMEOUT_MILLIS;
    }
    boolean onlySlow =
        isReady() && members.stream().noneMatch(member -> LinkGraph.hasFailed(member, holder));
    return nowMillis - unusableSinceMillis
        >= (onlySlow ? SLOW_TIMEOUT_MILLIS : RETURN_TIMEOUT_MILLIS);
  }

  /** Returns the ID under which the result is passed back. */
  long startCall() {
    calling = true;
    return callId;
  }

  void finishCall(long finishedCallId, FollowReplicaResponse response, long nowMillis) {
    if (finishedCallId != callId) {
      return;
    }
    calling = false;
    answered = true;
    if (response.getDurableLength() != durableLength
        || (progress != Progress.COPYING && progress != Progress.STALLED)) {
      durableLength = response.getDurableLength();
      growthMillis = nowMillis;
    }
    progress =
        switch (response.getState()) {
          case READY -> Progress.READY;
          case BULK -> Progress.BULK;
          case COPYING, UNRECOGNIZED ->
              nowMillis - growthMillis < STALL_TIMEOUT_MILLIS ? Progress.COPYING : Progress.STALLED;
        };
    if (progress == Progress.COPYING) {
      dueMillis = 0;
    } else if (progress != Progress.STALLED) {
      backoffMillis = 0;
    }
  }

  /** A call without a response is no refusal, so the node gets time to return. */
  void failCall(long failedCallId, ChainFsException error) {
    if (failedCallId == callId) {
      calling = false;
      progress =
          error.isFromResponse() && error.getCode() != ErrorCode.STALE_HISTORY
              ? Progress.REFUSED
              : Progress.STALLED;
    }
  }

  /** Discards the result of a running call, and makes the next one due. */
  void resetProgress() {
    dueMillis = 0;
    progress = Progress.UNKNOWN;
    calling = false;
    callId++;
  }

  private boolean isNodeUsable() {
    return node != null && canJoinChain(node);
  }

  /** A slow member costs each flush milliseconds, but a copy of the block stalls it for seconds. */
  static boolean canJoinChain(Node node) {
    return node.isResponsive() && !hasStalledDisk(node) && !node.isLeaving();
  }

  /** A stall that all nodes share excludes none of them, and a copy would not avoid it. */
  private static boolean hasStalledDisk(Node node) {
    return node.hasHungDisk()
        || (node.isSlow() && node.getLoad().getSyncLatencyMicros() > STALLED_SYNC_MICROS);
  }
}
