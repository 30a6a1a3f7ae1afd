package io.chainfs.metadata.leader.runtime;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.NodeWarnings;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.NodeState;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The meters of cluster management. The counters outlive a leadership. The gauges exist only while
 * this member leads and knows their values, so that no rule or panel takes an unknown value for 0.
 */
public final class LeaderMetrics {
  private final Map<LeaderEvent, Counter> counters = new EnumMap<>(LeaderEvent.class);
  private final MeterRegistry registry;
  private final List<Gauge> gauges = new ArrayList<>();
  private volatile ClusterSummary summary = ClusterSummary.getDefaultInstance();
  private volatile Map<NodeState, Integer> nodeCounts = Map.of();

  public LeaderMetrics(MeterRegistry registry) {
    this.registry = registry;
    for (LeaderEvent event : LeaderEvent.values()) {
      counters.put(
          event,
          registry.counter(
              "chainfs.leader.events", "event", event.name().toLowerCase(Locale.ROOT)));
    }
  }

  /** The caller must not modify {@code nodeCounts} afterward, because other threads read it. */
  public void publishGauges(ClusterSummary summary, Map<NodeState, Integer> nodeCounts) {
    this.summary = summary;
    this.nodeCounts = nodeCounts;
    if (gauges.isEmpty() && !summary.getBlockCountsIncomplete()) {
      registerGauges();
    }
  }

  void removeGauges() {
    gauges.forEach(registry::remove);
    gauges.clear();
  }

  void countEvents(LeaderEvent event, int eventCount) {
    requireNonNull(counters.get(event)).increment(eventCount);
  }

  private void registerGauges() {
    for (NodeState state : EnumSet.complementOf(EnumSet.of(NodeState.UNRECOGNIZED))) {
      gauges.add(
          Gauge.builder("chainfs.leader.nodes", () -> nodeCounts.getOrDefault(state, 0))
              .tag("state", NodeWarnings.formatState(state))
              .register(registry));
    }
    registerGauge("capacity.bytes", ClusterSummary::getCapacityBytes);
    registerGauge("available.bytes", ClusterSummary::getAvailableBytes);
    registerGauge("used.bytes", ClusterSummary::getUsedBytes);
    registerGauge("writable.nodes", ClusterSummary::getWritableNodeCount);
    registerGauge("files", ClusterSummary::getFileCount);
    registerGauge("blocks", ClusterSummary::getBlockCount);
    registerGauge("open.files", ClusterSummary::getOpenFileCount);
    registerGauge("unready.standbys", ClusterSummary::getUnreadyStandbyCount);
    registerGauge("repair.backlog", ClusterSummary::getRepairBacklog);
    registerGauge("missing.blocks", ClusterSummary::getMissingBlockCount);
    registerGauge("under.replicated.blocks", ClusterSummary::getUnderReplicatedBlockCount);
    registerGauge("quarantined.replicas", ClusterSummary::getQuarantinedReplicaCount);
    registerGauge("quarantined.bytes", ClusterSummary::getQuarantinedBytes);
    registerGauge("snapshots", ClusterSummary::getSnapshotCount);
    registerGauge("snapshot.bytes", ClusterSummary::getSnapshotBytes);
    registerGauge("pending.recoveries", ClusterSummary::getPendingRecoveryCount);
  }

  private void registerGauge(String name, ToLongFunction<ClusterSummary> field) {
    gauges.add(
        Gauge.builder("chainfs.leader." + name, () -> field.applyAsLong(summary))
            .register(registry));
  }
}
