package io.chainfs.metadata.leader.standby;

import io.chainfs.metadata.leader.health.LinkGraph;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FollowReplicaResponse;
import java.util.List;

/** The leader's soft state about one replica that follows a chain: a standby or its successor. */
final class TrackedReplica {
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

  static final long FAILURE_TIMEOUT_MILLIS = 1000;

  /** A node that returns from a restart or an exclusion within this time needs no copy. */
  private static final long RETURN_TIMEOUT_MILLIS = 30_000;

  /** A slow node that keeps up is of use in a failure, and most exclusions end sooner. */
  private static final long SLOW_TIMEOUT_MILLIS = 120_000;

  /** One sync of this length delays a flush as much as a copy of the block does. */
  private static final long STALLED_SYNC_MICROS = 500_000;

  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  private static final long USABLE = Long.MAX_VALUE;

  final long replicaId;
  final Node node;

  /** Whether the node has accepted a call for this replica ID, and so has done any demotion. */
  boolean answered;

  /** The members that the latest call has named. */
  List<Node> sources = List.of();

  private Progress progress = Progress.UNKNOWN;
  private boolean calling;
  private long callId;
  private long durableLength;
  private long growthMillis;
  private long unusableSinceMillis = USABLE;

  TrackedReplica(long replicaId, Node node) {
    this.replicaId = replicaId;
    this.node = node;
  }

  void markInherited() {
    progress = Progress.INHERITED;
  }

  /** Returns the length in the node's latest answer. */
  long getDurableLength() {
    return durableLength;
  }

  boolean isReady() {
    return progress == Progress.READY && canJoinChain(node);
  }

  /** Most standbys are ready at an election, and a stalled writer cannot wait for their answers. */
  boolean isPresumedReady() {
    return isReady() || (progress == Progress.INHERITED && canJoinChain(node));
  }

  boolean isCopying() {
    return (progress == Progress.UNKNOWN
            || progress == Progress.INHERITED
            || progress == Progress.COPYING)
        && canJoinChain(node);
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

  /** Returns whether the replica follows, and would be a healthy member beside {@code members}. */
  boolean isHealthy(List<Node> members) {
    return canJoinChain(node)
        && !isRefused()
        && progress != Progress.STALLED
        && !node.isSlow()
        && LinkGraph.reachesHealthyNodes(node, members);
  }

  /**
   * Returns whether the replica has been unusable for so long that a copy is worth its cost.
   *
   * @param promoted whether it is a pending member, which refuses calls once its stream is open
   * @param needed whether a planned move waits for it
   */
  boolean isOverdue(List<Node> members, boolean promoted, boolean needed, long nowMillis) {
    if (isHealthy(members)) {
      unusableSinceMillis = USABLE;
      return false;
    }
    unusableSinceMillis = Math.min(unusableSinceMillis, nowMillis);
    if (!node.isReachable() && !node.isLeaving()) {
      return node.getUnreachableMillis() >= FAILURE_TIMEOUT_MILLIS;
    }
    boolean failed = hasStalledDisk(node) || (isRefused() && !promoted && !node.isLeaving());
    if (failed || needed) {
      return nowMillis - unusableSinceMillis >= FAILURE_TIMEOUT_MILLIS;
    }
    boolean onlySlow =
        isReady() && members.stream().noneMatch(member -> LinkGraph.hasFailed(node, member));
    return nowMillis - unusableSinceMillis
        >= (onlySlow ? SLOW_TIMEOUT_MILLIS : RETURN_TIMEOUT_MILLIS);
  }

  /** Returns the ID under which the result is passed back. */
  long startCall() {
    calling = true;
    return callId;
  }

  /** Returns false if the result is discarded. */
  boolean finishCall(long finishedCallId, FollowReplicaResponse response, long nowMillis) {
    if (finishedCallId != callId) {
      return false;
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
    return true;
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

  /** Discards the result of a running call. */
  void resetProgress() {
    progress = Progress.UNKNOWN;
    calling = false;
    callId++;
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
