package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.transport.config.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Excludes nodes that remain latency outliers, and readmits them once probes look normal. */
final class SlowNodeDetector implements NodeRegistry.Listener {
  private static final Logger logger = LoggerFactory.getLogger(SlowNodeDetector.class);
  private static final Duration EVALUATION_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_SAMPLE_AGE_INTERVALS = 3;

  /** With fewer busy nodes, one slow node can distort the medians. */
  private static final int MIN_BUSY_NODE_COUNT = 6;

  private static final long MIN_PROBATION_MILLIS = 10_000;
  private static final long MAX_PROBATION_MILLIS = 320_000;
  private static final long PROBATION_RESET_MILLIS = 600_000;
  private static final int PROBATION_OUTLIER_WEIGHT = -20;
  private static final double READMISSION_MILLIS = 10_000;

  private static final class History {
    final Node node;
    boolean samplePending;
    OutlierScore score = new OutlierScore();

    /** The time with normal samples that readmission requires; 0 before the first eviction. */
    long probationMillis;

    long normalMillis;
    long readmissionMillis;

    History(Node node) {
      this.node = node;
    }
  }

  private record Candidate(History history, LatencyComparison.Excess excess) {}

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final ProbeAssignments probes;
  private final long floorMicros;
  private final int maxPercent;
  private final Map<Long, History> histories = new LinkedHashMap<>();

  SlowNodeDetector(
      LeaderRuntime runtime, NodeRegistry registry, ProbeAssignments probes, Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    this.probes = probes;
    floorMicros = TimeUnit.MICROSECONDS.convert(settings.get(LeaderSettings.SLOW_NODE_FLOOR));
    maxPercent = settings.get(LeaderSettings.SLOW_NODE_MAX_PERCENT);
    registry.addListener(this);
    if (maxPercent > 0) {
      runtime.schedulePeriodic(EVALUATION_INTERVAL, this::evaluateNodes);
    }
  }

  void recordHeartbeat(Node node) {
    histories.computeIfAbsent(node.getStorageId(), unused -> new History(node)).samplePending =
        true;
  }

  @Override
  public void onNodeRemoved(Node node) {
    histories.remove(node.getStorageId());
  }

  private void evaluateNodes() {
    probes.removeExpiredAssignments();
    int intervalMillis = HeartbeatIntervals.getActiveMillis(registry.getNodes().size());
    long oldestSampleMillis =
        runtime.getTimeMillis() - (long) MAX_SAMPLE_AGE_INTERVALS * intervalMillis;
    List<History> reporters = new ArrayList<>();
    int busyCount = 0;
    int slowCount = 0;
    for (History history : histories.values()) {
      Node node = history.node;
      if (!node.isServing()) {
        continue;
      }
      if (node.heartbeatMillis >= oldestSampleMillis
          && (node.hasTraffic() || node.load.getLinksCount() > 0 || node.isSlow())) {
        reporters.add(history);
      }
      if (node.isSlow()) {
        slowCount++;
        probes.requestProbes(node);
      } else if (node.admissionProbability < 1) {
        node.admissionProbability =
            Math.min(1, (runtime.getTimeMillis() - history.readmissionMillis) / READMISSION_MILLIS);
      }
      busyCount += node.hasTraffic() ? 1 : 0;
    }
    if (busyCount + slowCount > 0 && busyCount < MIN_BUSY_NODE_COUNT) {
      probes.requestReferenceProbes();
    }
    if (!reporters.isEmpty()) {
      compareNodes(reporters, intervalMillis, slowCount);
    }
  }

  /** Evicts at most one node, because its eviction may explain the slow links of others. */
  private void compareNodes(List<History> reporters, int intervalMillis, int slowCount) {
    LatencyComparison comparison =
        new LatencyComparison(
            registry, reporters.stream().map(history -> history.node).toList(), floorMicros);
    double backgroundRate =
        OutlierScore.estimateBackgroundRate(
            reporters.stream().map(history -> history.score).toList());
    List<Candidate> candidates = new ArrayList<>();
    for (History history : reporters) {
      Node node = history.node;
      if (!history.samplePending || comparison.hasBulkLoad(node)) {
        continue;
      }
      history.samplePending = false;
      LatencyComparison.Excess excess = comparison.findExcess(node);
      // The cap keeps one long pause from counting as many samples.
      long sampleMillis = Math.min(intervalMillis, node.load.getIntervalMicros() / 1000);
      if (node.isSlow()) {
        updateProbation(history, excess != null, sampleMillis);
      } else if (excess == null || comparison.isSaturated()) {
        history.score.addNormalSample(sampleMillis, backgroundRate);
      } else {
        history.score.addOutlierSample(sampleMillis, excess.getRatio(), backgroundRate);
        if (history.score.isSignificant(backgroundRate)) {
          candidates.add(new Candidate(history, excess));
        }
      }
      if (!comparison.isSaturated() && comparison.hasSlowLinks(node)) {
        probes.requestProbes(node);
      }
    }
    candidates.stream()
        .filter(candidate -> mayEvict(candidate.history().node, reporters, slowCount))
        .max(Comparator.comparingLong(candidate -> candidate.excess().micros()))
        .ifPresent(this::evictNode);
  }

  private boolean mayEvict(Node node, List<History> reporters, int slowCount) {
    if (slowCount >= Math.max(1, registry.getNodes().size() * maxPercent / 100)) {
      return false;
    }
    // If most scores are elevated, the whole cluster has just become noisy.
    long outlierCount = reporters.stream().filter(history -> history.score.isElevated()).count();
    return 2 * outlierCount <= reporters.size()
        && registry.canFormChain(other -> !other.equals(node) && other.isHealthy());
  }

  private void evictNode(Candidate candidate) {
    History history = candidate.history();
    boolean repeated =
        history.probationMillis > 0
            && runtime.getTimeMillis() - history.readmissionMillis < PROBATION_RESET_MILLIS;
    history.probationMillis =
        repeated
            ? Math.min(MAX_PROBATION_MILLIS, 2 * history.probationMillis)
            : MIN_PROBATION_MILLIS;
    history.normalMillis = 0;
    history.score = new OutlierScore();
    history.node.slowReason = candidate.excess().describe();
    runtime.countEvent(LeaderEvent.SLOW_NODE_EVICTED);
    logger.warn("Node {} is excluded as slow: {}", history.node, history.node.slowReason);
  }

  private void updateProbation(History history, boolean outlier, long sampleMillis) {
    history.normalMillis =
        Math.max(0, history.normalMillis + (outlier ? PROBATION_OUTLIER_WEIGHT : 1) * sampleMillis);
    if (history.normalMillis >= history.probationMillis) {
      history.readmissionMillis = runtime.getTimeMillis();
      history.node.slowReason = "";
      history.node.admissionProbability = 0;
      runtime.countEvent(LeaderEvent.SLOW_NODE_READMITTED);
      logger.info("Node {} is no longer slow", history.node);
    }
  }
}
