package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.NodeLoad;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** What the leader knows about one storage node: its durable record and its soft state. */
public final class Node implements NodeView {
  private static final long RESPONSE_MILLIS = 250;
  private static final double READMISSION_MILLIS = 10_000;

  private final LongSupplier clockMillis;

  NodeRecord record;

  NodeLoad load = NodeLoad.getDefaultInstance();
  Liveness liveness = Liveness.SERVING;

  boolean livenessKnown;

  String unreachableReason = "";
  long unreachableSinceMillis;

  /** The end and the duration of the last outage. One that ended in maintenance counts as 0 ms. */
  long returnMillis;

  long previousOutageMillis;

  /** The node has registered with this leader, and has sent no heartbeat since. */
  boolean awaitingFirstHeartbeat;

  boolean heartbeatReceived;
  long heartbeatMillis;

  /** When the next heartbeat is overdue, if the latest one arrived during the current outage. */
  long outageHeartbeatDeadlineMillis = Long.MIN_VALUE;

  /** An operator has told this leader that the current outage is permanent. */
  boolean declaredLost;

  boolean draining;
  boolean inMaintenance;

  /** The node has reported a severe delay, and an early heartbeat shows whether it lasts. */
  boolean samplesRequested;

  /** The latest queue delay, or what remains of an earlier one. */
  long queueMicros;

  boolean comparisonPending;

  /** Grows whenever an inventory comparison must start again. */
  long comparisonId;

  boolean comparedByThisLeader;

  /** The node is probed if no heartbeat arrives by this time. */
  long deadlineMillis;

  boolean probing;
  long probeStartMillis = Long.MIN_VALUE / 2;

  /** Empty unless the node is excluded as slow. */
  String slowReason = "";

  long readmissionMillis = Long.MIN_VALUE / 2;

  /** The recently reported links, by peer. */
  final Map<Node, Link> links = new LinkedHashMap<>();

  // Placements that load.stream_count may not include yet. Each heartbeat halves them.
  private int recentPlacementCount;
  private int recentHeadCount;

  /** Bytes that load.available_bytes may not reflect yet. Each heartbeat halves them. */
  private long recentBytes;

  private long recoveryCopyEndMillis = Long.MIN_VALUE;

  Node(NodeRecord record, LongSupplier clockMillis) {
    this.record = record;
    this.clockMillis = clockMillis;
    heartbeatMillis = clockMillis.getAsLong();
  }

  @Override
  public NodeRecord getRecord() {
    return record;
  }

  @Override
  public NodeLoad getLoad() {
    return load;
  }

  @Override
  public Liveness getLiveness() {
    return liveness;
  }

  @Override
  public boolean isLivenessKnown() {
    return livenessKnown;
  }

  @Override
  public boolean isDraining() {
    return draining;
  }

  @Override
  public boolean hasSentHeartbeat() {
    return heartbeatReceived;
  }

  @Override
  public boolean isRunningButUnreachable() {
    return !isReachable() && clockMillis.getAsLong() < outageHeartbeatDeadlineMillis;
  }

  @Override
  public boolean isResponsive() {
    return isServing()
        && !(probing && clockMillis.getAsLong() - probeStartMillis > RESPONSE_MILLIS);
  }

  @Override
  public boolean isProbing() {
    return probing;
  }

  @Override
  public boolean isComparisonPending() {
    return comparisonPending;
  }

  /**
   * Returns whether this leader has finished a comparison since the node's registration or last
   * disk change. Only then does the quarantine list all of the node's unknown replicas.
   */
  public boolean isComparedByThisLeader() {
    return comparedByThisLeader;
  }

  @Override
  public boolean isSlow() {
    return !slowReason.isEmpty();
  }

  @Override
  public boolean isInMaintenance() {
    return inMaintenance;
  }

  public boolean isDeclaredLost() {
    return declaredLost;
  }

  /** Has no effect on a reachable node. The end of the outage withdraws the declaration. */
  public void declareLost() {
    declaredLost = !isReachable();
  }

  /** Returns 0 for a reachable node. */
  public long getUnreachableMillis() {
    return isReachable() ? 0 : clockMillis.getAsLong() - unreachableSinceMillis;
  }

  @Override
  public double getAdmissionProbability() {
    return Math.min(1, (clockMillis.getAsLong() - readmissionMillis) / READMISSION_MILLIS);
  }

  @Override
  public long estimateStreamCount() {
    return (long) load.getStreamCount() + recentPlacementCount;
  }

  public int getRecentHeadCount() {
    return recentHeadCount;
  }

  public void recordPlacement(boolean head) {
    recentPlacementCount++;
    recentHeadCount += head ? 1 : 0;
  }

  public long getRecentBytes() {
    return recentBytes;
  }

  public void recordBytes(long byteCount) {
    recentBytes += byteCount;
  }

  public void recordRecoveryCopy(long expectedMillis) {
    recoveryCopyEndMillis = clockMillis.getAsLong() + expectedMillis;
  }

  public boolean hasRecoveryCopy() {
    return clockMillis.getAsLong() < recoveryCopyEndMillis;
  }

  boolean hasTraffic() {
    return load.getStreamCount() > 0 || load.getPacketCount() > 0;
  }

  void applyHeartbeat(HeartbeatRequest heartbeat) {
    load = heartbeat.getLoad();
    draining |= heartbeat.getDraining();
    heartbeatReceived = true;
    heartbeatMillis = clockMillis.getAsLong();
    recentPlacementCount /= 2;
    recentHeadCount /= 2;
    recentBytes /= 2;
  }

  /** Returns what names this node in a command. A replaced node's address names its successor. */
  public String getName() {
    return record.getReplaced()
        ? "storageId=%d (replaced at %s)".formatted(getStorageId(), getAddress())
        : getAddress();
  }

  @Override
  public String toString() {
    return "%s (storageId=%d)".formatted(getAddress(), getStorageId());
  }
}
