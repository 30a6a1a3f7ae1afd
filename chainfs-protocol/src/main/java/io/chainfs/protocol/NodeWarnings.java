package io.chainfs.protocol;

import io.chainfs.protocol.message.NodeInfoOrBuilder;
import io.chainfs.protocol.message.NodeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The faults of a storage node that need an operator, but leave it in service. They are no {@link
 * NodeState}, because they can accompany any state and do not change placement.
 */
public final class NodeWarnings {
  /** Far above the error of a synchronized clock, and far below the lifetime of a block token. */
  public static final Duration MAX_CLOCK_OFFSET = Duration.ofSeconds(30);

  private NodeWarnings() {}

  public static boolean hasClockError(NodeInfoOrBuilder node) {
    return Math.abs(node.getLoad().getClockOffsetMillis()) > MAX_CLOCK_OFFSET.toMillis();
  }

  public static boolean isHealthy(NodeInfoOrBuilder node) {
    return node.getState() == NodeState.NODE_HEALTHY
        && node.getLoad().getFailedDiskCount() == 0
        && !hasClockError(node);
  }

  /** Returns the state's name, or {@code degraded} for a node whose only faults are warnings. */
  public static String formatState(NodeInfoOrBuilder node) {
    return node.getState() == NodeState.NODE_HEALTHY && !isHealthy(node)
        ? "degraded"
        : formatState(node.getState());
  }

  /** Returns, for example, {@code healthy} for {@code NODE_HEALTHY}. */
  public static String formatState(NodeState state) {
    return state.name().replace("NODE_", "").toLowerCase(Locale.ROOT);
  }

  /** Returns the node's {@code state_reason}, followed by its warnings. */
  public static String describeNode(NodeInfoOrBuilder node) {
    List<String> reasons = new ArrayList<>();
    if (!node.getStateReason().isEmpty()) {
      reasons.add(node.getStateReason());
    }
    int diskCount = node.getLoad().getFailedDiskCount();
    if (diskCount > 0) {
      reasons.add(diskCount + (diskCount == 1 ? " failed disk" : " failed disks"));
    }
    if (hasClockError(node)) {
      long offsetSeconds = Math.round(node.getLoad().getClockOffsetMillis() / 1e3);
      reasons.add(
          "its clock is "
              + Math.abs(offsetSeconds)
              + (offsetSeconds > 0 ? " s ahead of the leader's" : " s behind the leader's"));
    }
    return String.join("; ", reasons);
  }
}
