package io.chainfs.metadata.leader.health;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.health.Exclusions.Exclusion;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.NodeLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link OutlierRule} to the delays in heartbeats, and excludes slow nodes and links.
 */
public final class HealthMonitor {
  private static final Logger logger = LoggerFactory.getLogger(HealthMonitor.class);

  /** With fewer busy nodes, idle ones supply samples, so that one slow node cannot set a median. */
  private static final int MIN_BUSY_NODE_COUNT = 6;

  /**
   * A larger sync is compared per this many bytes, because its duration is mostly transfer time.
   */
  private static final double SYNC_UNIT_BYTES = 1 << 20;

  /** A pause is measured once, so its delay fades by this factor per heartbeat interval. */
  private static final double PAUSE_DECAY = 1.0 / 16;

  // Bulk writes are fewer than syncs, and their duration varies with their size and a disk's load.
  private static final long BULK_SAMPLE_AGE_MILLIS = 10_000;
  private static final double BULK_TOLERANCE_MICROS = 100_000;

  /** Two slow nodes are likelier than a cluster that cannot spare them. */
  private static final int MIN_EXCLUSION_LIMIT = 2;

  // Per tick. The typical flush latency follows a rising load within about a second, but not one
  // stall. It falls over several seconds, because nodes clear their backlogs at different times.
  private static final double FLUSH_GROWTH = 1.2;
  private static final double FLUSH_SMOOTHING = 0.02;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LinkGraph graph;
  private final ProbeAssignments probes;
  private final double floorMicros;
  private final int maxExcludedPercent;
  private final OutlierRule<Node> diskRule = new OutlierRule<>("sync latency");
  private final OutlierRule<Node> bulkRule = new OutlierRule<>("bulk write latency");
  private final OutlierRule<Node> queueRule = new OutlierRule<>("queue delay");
  private final OutlierRule<Node> networkRule = new OutlierRule<>("typical round trip");
  private final OutlierRule<Link> linkRule = new OutlierRule<>("additional round trip");
  private final Exclusions<Node> slowNodes = new Exclusions<>();
  private final Exclusions<Link> slowLinks = new Exclusions<>();
  private List<Exclusion<Link>> excludedLinks = List.of();
  private double typicalFlushMicros;

  public HealthMonitor(
      LeaderRuntime runtime, NodeRegistry registry, LinkGraph graph, Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    this.graph = graph;
    probes = new ProbeAssignments(runtime, registry, graph);
    floorMicros = settings.get(LeaderSettings.SLOW_NODE_FLOOR).toNanos() / 1e3;
    maxExcludedPercent = settings.get(LeaderSettings.SLOW_NODE_MAX_PERCENT);
    runtime.schedulePeriodic(
        JobRuntime.TICK_INTERVAL,
        () -> {
          updateBaselines();
          applyExclusions();
        });
  }

  /** Judges the node's latest heartbeat, so that the response already carries the decision. */
  void recordHeartbeat(Node node, HeartbeatResponse.Builder response) {
    NodeLoad load = node.load;
    List<Link> sampledLinks = graph.recordHeartbeat(node);
    node.samplesRequested = false;
    if (load.getSyncLatencyMicros() > 0) {
      double unitsPerSync =
          load.getWrittenBytes() / SYNC_UNIT_BYTES / Math.max(1, load.getSyncCount());
      addNodeSample(
          diskRule, node, (long) (load.getSyncLatencyMicros() / Math.max(1, unitsPerSync)));
    }
    if (load.getBulkWriteMicros() > 0) {
      addNodeSample(bulkRule, node, load.getBulkWriteMicros());
    }
    double intervalCount =
        load.getIntervalMicros()
            / 1e3
            / registry.heartbeatIntervals.getActiveMillis(registry.getNodes().size());
    node.queueMicros =
        Math.max(
            load.getQueueMicros(),
            (long) (node.queueMicros * Math.pow(PAUSE_DECAY, intervalCount)));
    if (node.hasTraffic() || !sampledLinks.isEmpty() || queueRule.isOutlier(node.queueMicros)) {
      addNodeSample(queueRule, node, node.queueMicros);
    }
    // One link does not show which of its ends is slow.
    long[] roundTrips = listRoundTrips(node);
    if (roundTrips.length > 1) {
      addNodeSample(networkRule, node, getTypicalMicros(roundTrips));
    }
    sampledLinks.forEach(this::addLinkSample);
    if (node.isSlow()
        || graph.isPartitioned()
        || (node.hasTraffic()
            && roundTrips.length > 0
            && networkRule.isOutlier(getTypicalMicros(roundTrips)))) {
      probes.requestProbes(node);
    }
    probes.addInstructions(node, response);
    node.links.forEach(
        (peer, link) -> {
          if (link.slow) {
            response.addSlowPeerStorageIds(peer.getStorageId());
          }
        });
  }

  /**
   * A link's own delay is what the other links of its ends do not explain. Pings also sample the
   * ends' pauses, so only the part that persists over several heartbeats counts.
   */
  private void addLinkSample(Link link) {
    long explainedMicros =
        Math.max(
                getTypicalMicros(listRoundTrips(link.first)),
                getTypicalMicros(listRoundTrips(link.second)))
            + link.first.load.getQueueMicros()
            + link.second.load.getQueueMicros();
    addSample(
        linkRule,
        slowLinks,
        link,
        link.updatePersistentDelay(Math.max(0, link.roundTripMicros - explainedMicros)));
  }

  private long[] listRoundTrips(Node node) {
    long startMillis = registry.getCurrentSampleStartMillis();
    return node.links.values().stream()
        .filter(link -> link.sampleMillis >= startMillis)
        .mapToLong(link -> link.roundTripMicros)
        .sorted()
        .toArray();
  }

  /**
   * Returns the round trip that more than half of the links, and at least three if there are as
   * many, reach. Two slow neighbors do not raise it, but packet loss does, which spares some links
   * in every heartbeat.
   */
  private static long getTypicalMicros(long[] sortedMicros) {
    return sortedMicros[
        Math.max(0, Math.min((sortedMicros.length - 1) / 2, sortedMicros.length - 3))];
  }

  private void addNodeSample(OutlierRule<Node> rule, Node node, long delayMicros) {
    addSample(rule, slowNodes, node, delayMicros);
    node.samplesRequested |= rule.isSevere(delayMicros);
  }

  private <K> void addSample(
      OutlierRule<K> rule, Exclusions<K> exclusions, K subject, long delayMicros) {
    if (rule.addSample(subject, delayMicros, runtime.getTimeMillis())) {
      exclusions.excludeSubject(
          subject, delayMicros, rule.describeDelay(delayMicros), runtime.getTimeMillis());
      applyExclusions();
    }
  }

  private void updateBaselines() {
    List<Node> busyNodes =
        registry.getNodes().stream().filter(node -> node.isServing() && node.hasTraffic()).toList();
    long[] flushMicros =
        busyNodes.stream()
            .mapToLong(node -> node.load.getFlushP50Micros())
            .filter(micros -> micros > 0)
            .sorted()
            .toArray();
    if (flushMicros.length > 0) {
      // The lower quartile, because one slow node delays the flushes of several heads.
      double currentMicros = (double) flushMicros[flushMicros.length / 4];
      typicalFlushMicros =
          Math.max(
              typicalFlushMicros + FLUSH_SMOOTHING * (currentMicros - typicalFlushMicros),
              Math.min(currentMicros, Math.max(floorMicros, typicalFlushMicros) * FLUSH_GROWTH));
    }
    for (OutlierRule<?> rule : List.of(diskRule, queueRule, networkRule, linkRule)) {
      rule.updateBaseline(
          registry.getCurrentSampleStartMillis(), Math.max(floorMicros, typicalFlushMicros / 2));
    }
    bulkRule.updateBaseline(
        runtime.getTimeMillis() - BULK_SAMPLE_AGE_MILLIS,
        Math.max(floorMicros, BULK_TOLERANCE_MICROS));
    probes.removeExpiredAssignments();
    if (busyNodes.size() < MIN_BUSY_NODE_COUNT
        && (!busyNodes.isEmpty() || registry.getNodes().stream().anyMatch(Node::isSlow))) {
      probes.requestReferenceProbes();
    }
  }

  /** Excludes the slowest subjects up to the limit, and no node that a chain cannot do without. */
  private void applyExclusions() {
    int maxCount =
        maxExcludedPercent == 0
            ? 0
            : Math.max(MIN_EXCLUSION_LIMIT, registry.getNodes().size() * maxExcludedPercent / 100);
    Map<Node, String> reasons = new HashMap<>();
    for (Exclusion<Node> exclusion : slowNodes.listCurrent(runtime.getTimeMillis())) {
      Node node = exclusion.subject();
      if (reasons.size() < maxCount
          && node.isServing()
          && registry.canFormChain(
              other ->
                  other.isServing()
                      && !other.isLeaving()
                      && !other.equals(node)
                      && !reasons.containsKey(other))) {
        reasons.put(node, exclusion.reason());
      }
    }
    registry.getNodes().forEach(node -> setSlowReason(node, reasons.getOrDefault(node, "")));

    List<Exclusion<Link>> previousLinks = excludedLinks;
    excludedLinks =
        slowLinks.listCurrent(runtime.getTimeMillis()).stream().limit(maxCount).toList();
    for (Exclusion<Link> exclusion : excludedLinks) {
      if (!exclusion.subject().slow) {
        runtime.countEvent(LeaderEvent.SLOW_LINK_EXCLUDED);
        logger.warn("The {} is excluded as slow: {}", exclusion.subject(), exclusion.reason());
      }
    }
    previousLinks.forEach(exclusion -> exclusion.subject().slow = false);
    excludedLinks.forEach(exclusion -> exclusion.subject().slow = true);
  }

  private void setSlowReason(Node node, String reason) {
    if (!node.isSlow() && !reason.isEmpty()) {
      runtime.countEvent(LeaderEvent.SLOW_NODE_EVICTED);
      logger.warn("Node {} is excluded as slow: {}", node, reason);
    } else if (node.isSlow() && reason.isEmpty()) {
      runtime.countEvent(LeaderEvent.SLOW_NODE_READMITTED);
      logger.info("Node {} is no longer excluded as slow", node);
      node.readmissionMillis = runtime.getTimeMillis();
    }
    node.slowReason = reason;
  }
}
