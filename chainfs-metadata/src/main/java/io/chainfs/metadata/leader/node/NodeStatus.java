package io.chainfs.metadata.leader.node;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.protocol.message.NodeLoad;

/**
 * A node's state at one instant, as the management loop receives it. A job that needs the state
 * after a wait looks it up again by the storage ID.
 *
 * @param comparisonId grows whenever an inventory comparison must start again
 */
public record NodeStatus(
    NodeRecord record,
    NodeLoad load,
    Liveness liveness,
    boolean isLivenessKnown,
    boolean isRunningButUnreachable,
    boolean hasSentHeartbeat,
    boolean isProbing,
    boolean isResponsive,
    boolean isSlow,
    boolean isDraining,
    boolean isInMaintenance,
    boolean isComparisonPending,
    double admissionProbability,
    long streamCount,
    long comparisonId)
    implements NodeView {
  public NodeStatus(NodeView node, long comparisonId) {
    this(
        node.getRecord(),
        node.getLoad(),
        node.getLiveness(),
        node.isLivenessKnown(),
        node.isRunningButUnreachable(),
        node.hasSentHeartbeat(),
        node.isProbing(),
        node.isResponsive(),
        node.isSlow(),
        node.isDraining(),
        node.isInMaintenance(),
        node.isComparisonPending(),
        node.getAdmissionProbability(),
        node.estimateStreamCount(),
        comparisonId);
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
  public double getAdmissionProbability() {
    return admissionProbability;
  }

  @Override
  public long estimateStreamCount() {
    return streamCount;
  }

  @Override
  public String toString() {
    return "%s (storageId=%d)".formatted(getAddress(), getStorageId());
  }
}
