package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.RecordDirectoriesCommand;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.node.NodeSuccession;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.NodeLoad;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** What the leader knows about one storage node: its durable record and its soft state. */
public final class Node {
  /** The outcome of heartbeats and probes. */
  enum Liveness {

    /** Registered while reachable, but it serves only once it has applied the response. */
    STARTING,
    SERVING,
    UNREACHABLE,
    /** Unreachable for longer than the repair delay, or replaced. */
    DEAD
  }

  private static final long RESPONSE_MILLIS = 250;
  private static final double READMISSION_MILLIS = 10_000;

  private final LongSupplier clockMillis;

  NodeRecord record;

  /** What the node has told this leader. Below feature level 4, the record cannot hold it. */
  RecordDirectoriesCommand reportedDirectories = RecordDirectoriesCommand.getDefaultInstance();

  NodeLoad load = NodeLoad.getDefaultInstance();
  Liveness liveness = Liveness.SERVING;

  /** False until this leader has heard from or probed the node. */
  boolean livenessKnown;

  String unreachableReason = "";
  long unreachableSinceMillis;

  /** The end and the duration of the last outage. One that ended in maintenance counts as 0 ms. */
  long returnMillis;

  long previousOutageMillis;

  /** The node has registered with this leader, and has sent no heartbeat since. */
  boolean awaitingFirstHeartbeat;

  long registrationMillis;
  boolean heartbeatReceived;
  long heartbeatMillis;

  /** When the next heartbeat is overdue, if the latest one arrived during the current outage. */
  long outageHeartbeatDeadlineMillis = Long.MIN_VALUE;

  boolean draining;
  boolean inMaintenance;

  /** The node has reported a severe delay, and an early heartbeat shows whether it lasts. */
  boolean samplesRequested;

  /** The latest queue delay, or what remains of an earlier one. */
  long queueMicros;

  /** The node may have lost replicas that no inventory comparison has found yet. */
  boolean comparisonPending;

  /** Grows whenever an inventory comparison must start again. */
  long comparisonId;

  boolean inventoryRecorded;
  long finishedComparisonCount;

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

  public long getStorageId() {
    return record.getStorageId();
  }

  public String getAddress() {
    return record.getAddress();
  }

  public String getHost() {
    return record.getHost();
  }

  public String getRack() {
    return record.getRack();
  }

  public NodeRecord getRecord() {
    return record;
  }

  public NodeLoad getLoad() {
    return load;
  }

  public boolean hasSentHeartbeat() {
    return heartbeatReceived;
  }

  public boolean isReachable() {
    return liveness != Liveness.UNREACHABLE && liveness != Liveness.DEAD;
  }

  /** Returns whether the node still sends heartbeats although this leader cannot call it. */
  public boolean isRunningButUnreachable() {
    return !isReachable() && clockMillis.getAsLong() < outageHeartbeatDeadlineMillis;
  }

  public boolean isDead() {
    return liveness == Liveness.DEAD;
  }

  /** Returns whether the node is expected to accept requests. */
  public boolean isServing() {
    return liveness == Liveness.SERVING;
  }

  /** Returns whether the node serves and is not late with the answer to a probe. */
  public boolean isResponsive() {
    return isServing()
        && !(probing && clockMillis.getAsLong() - probeStartMillis > RESPONSE_MILLIS);
  }

  public boolean isProbing() {
    return probing;
  }

  /** Returns whether the durable record awaits the end of an inventory comparison. */
  public boolean needsVerification() {
    return record.getUnverified()
        || record.getRestoredReplicaId() != 0
        || record.getComparisonPending();
  }

  /**
   * Returns false if an old disk or a restore makes it doubtful that the node holds the replica.
   */
  public boolean isVerified(ReplicaRecord replica) {
    return !record.getUnverified() && replica.getReplicaId() > record.getRestoredReplicaId();
  }

  public long getComparisonId() {
    return comparisonId;
  }

  public boolean isComparisonPending() {
    return comparisonPending;
  }

  /**
   * Returns whether this leader knows that an inventory comparison followed the last disk change.
   */
  public boolean isCompared() {
    return heartbeatReceived && !comparisonPending;
  }

  /**
   * Returns 0 unless this leader has finished an inventory comparison since the node's registration
   * or last disk change. Otherwise returns a number that each comparison increases.
   */
  public long getInventoryVersion() {
    return inventoryRecorded ? finishedComparisonCount : 0;
  }

  public boolean isSlow() {
    return !slowReason.isEmpty();
  }

  /** Such a node confirms replicas from memory, but may be unable to read them. */
  public boolean hasHungDisk() {
    return load.getSyncLatencyMicros() > Limits.HUNG_DISK_MICROS;
  }

  public boolean isInMaintenance() {
    return inMaintenance;
  }

  /** Returns whether the node is draining, in maintenance or decommissioning. */
  public boolean isLeaving() {
    return draining || inMaintenance || record.getDecommissioning();
  }

  /** Returns whether readers should try other nodes first. */
  public boolean isDegraded() {
    return !isResponsive() || isSlow() || hasHungDisk() || draining || inMaintenance;
  }

  /** Returns whether the node is a first choice for new replicas. */
  public boolean isHealthy() {
    return isServing() && !probing && !isSlow() && !hasHungDisk() && !isLeaving();
  }

  /** A node that has not reported its load is presumed to have space. */
  public boolean hasSpace(long byteCount) {
    return !heartbeatReceived || load.getAvailableBytes() >= byteCount;
  }

  public long getReserveBytes(int reservePercent) {
    return load.getCapacityBytes() / 100 * reservePercent;
  }

  public boolean isWritable(long byteCount) {
    return isHealthy() && hasSpace(byteCount);
  }

  /** Returns whether the node can be the target of a repair, even if it is slow. */
  public boolean acceptsCopy(long byteCount) {
    return isResponsive()
        && !hasHungDisk()
        && !isLeaving()
        && !record.getUnverified()
        && hasSpace(byteCount);
  }

  /** Returns 0 for a reachable node. */
  public long getUnreachableMillis() {
    return isReachable() ? 0 : clockMillis.getAsLong() - unreachableSinceMillis;
  }

  /**
   * Returns the time since the node's registration or this leader's election, whichever is later.
   */
  public long getUptimeMillis() {
    return clockMillis.getAsLong() - registrationMillis;
  }

  /** Is below 1 while a readmitted node returns to its full share of new pipelines. */
  public double getAdmissionProbability() {
    return Math.min(1, (clockMillis.getAsLong() - readmissionMillis) / READMISSION_MILLIS);
  }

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

  /** Returns the record, completed by the report of its boot if it has no directories. */
  NodeRecord getRecordWithDirectories() {
    return record.getDirectoriesCount() == 0
            && reportedDirectories.getBootId() == record.getBootId()
        ? NodeSuccession.mergeDirectories(record, reportedDirectories)
        : record;
  }

  Node createCopy() {
    Node copy = new Node(record, clockMillis);
    copy.copyState(this);
    return copy;
  }

  /** Copies what the jobs of the management loop read. */
  void copyState(Node source) {
    record = source.record;
    load = source.load;
    liveness = source.liveness;
    livenessKnown = source.livenessKnown;
    unreachableSinceMillis = source.unreachableSinceMillis;
    heartbeatReceived = source.heartbeatReceived;
    draining = source.draining;
    inMaintenance = source.inMaintenance;
    comparisonId = source.comparisonId;
    comparisonPending = source.comparisonPending;
    probing = source.probing;
    probeStartMillis = source.probeStartMillis;
    slowReason = source.slowReason;
    readmissionMillis = source.readmissionMillis;
    recentPlacementCount = source.recentPlacementCount;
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

  @Override
  public String toString() {
    return "%s (storageId=%d)".formatted(getAddress(), getStorageId());
  }
}
