package io.chainfs.metadata.leader.runtime;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.NodeState;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The meters of cluster management. They outlive a leadership; a follower's gauges are 0. */
public final class LeaderMetrics {
  private final Map<LeaderEvent, Counter> counters = new EnumMap<>(LeaderEvent.class);
  private volatile ClusterSummary summary = ClusterSummary.getDefaultInstance();
  private volatile Map<NodeState, Integer> nodeCounts = Map.of();

  public LeaderMetrics(MeterRegistry registry) {
    for (LeaderEvent event : LeaderEvent.values()) {
      counters.put(
          event,
          registry.counter(
              "chainfs.leader.events", "event", event.name().toLowerCase(Locale.ROOT)));
    }
    for (NodeState state : EnumSet.complementOf(EnumSet.of(NodeState.UNRECOGNIZED))) {
      Gauge.builder("chainfs.leader.nodes", () -> nodeCounts.getOrDefault(state, 0))
          .tag("state", formatState(state))
          .register(registry);
    }
    registerGauge(registry, "capacity.bytes", ClusterSummary::getCapacityBytes);
    registerGauge(registry, "available.bytes", ClusterSummary::getAvailableBytes);
    registerGauge(registry, "used.bytes", ClusterSummary::getUsedBytes);
    registerGauge(registry, "writable.nodes", ClusterSummary::getWritableNodeCount);
    registerGauge(registry, "files", ClusterSummary::getFileCount);
    registerGauge(registry, "blocks", ClusterSummary::getBlockCount);
    registerGauge(registry, "open.files", ClusterSummary::getOpenFileCount);
    registerGauge(registry, "repair.backlog", ClusterSummary::getRepairBacklog);
    registerGauge(registry, "missing.blocks", ClusterSummary::getMissingBlockCount);
    registerGauge(
        registry, "under.replicated.blocks", ClusterSummary::getUnderReplicatedBlockCount);
    registerGauge(registry, "quarantined.replicas", ClusterSummary::getQuarantinedReplicaCount);
    registerGauge(registry, "quarantined.bytes", ClusterSummary::getQuarantinedBytes);
    registerGauge(registry, "pending.recoveries", ClusterSummary::getPendingRecoveryCount);
  }

  /** Returns, for example, {@code healthy} for {@code NODE_HEALTHY}. */
  public static String formatState(NodeState state) {
    return state.name().substring("NODE_".length()).toLowerCase(Locale.ROOT);
  }

  /** The caller must not modify {@code nodeCounts} afterward, because other threads read it. */
  public void publishGauges(ClusterSummary summary, Map<NodeState, Integer> nodeCounts) {
    this.summary = summary;
    this.nodeCounts = nodeCounts;
  }

  void countEvents(LeaderEvent event, int eventCount) {
    requireNonNull(counters.get(event)).increment(eventCount);
  }

  private void registerGauge(
      MeterRegistry registry, String name, ToLongFunction<ClusterSummary> field) {
    Gauge.builder("chainfs.leader." + name, () -> field.applyAsLong(summary)).register(registry);
  }
}
