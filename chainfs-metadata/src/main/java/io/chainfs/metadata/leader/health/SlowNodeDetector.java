package io.chainfs.metadata.leader.health;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.health.LatencyComparison.Excess;
import io.chainfs.metadata.leader.health.LatencyComparison.Measurement;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private static final long MAX_SATURATION_EXTENSION_MILLIS = 5000;
  private static final long MIN_PROBATION_MILLIS = 10_000;
  private static final long MAX_PROBATION_MILLIS = 320_000;
  private static final long PROBATION_RESET_MILLIS = 600_000;

  /** Keeps out a node that pauses every few seconds. */
  private static final int PROBATION_PAUSE_WEIGHT = -20;

  /** Lower, because a tenth of a healthy disk's samples can be outliers. */
  private static final int PROBATION_OUTLIER_WEIGHT = -3;

  private static final double READMISSION_MILLIS = 10_000;

  /** At the cap, a node with this multiple of an excluded node's latency is excluded instead. */
  private static final int DISPLACEMENT_RATIO = 4;

  private static final class History {
    final Node node;
    boolean samplePending;
    final Map<Measurement, OutlierScore> scores = new EnumMap<>(Measurement.class);

    /** The time with normal samples that readmission requires; 0 before the first eviction. */
    long probationMillis;

    /** The measurement that caused the latest eviction. */
    long evictionMicros;

    long normalMillis;
    long readmissionMillis;

    History(Node node) {
      this.node = node;
    }

    OutlierScore getScore(Measurement measurement) {
      return scores.computeIfAbsent(measurement, unused -> new OutlierScore());
    }
  }

  private record Candidate(History history, Excess excess) {}

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final ProbeAssignments probes;
  private final long floorMicros;
  private final int maxPercent;
  private final Map<Long, History> histories = new LinkedHashMap<>();
  private final SlowLinkDetector slowLinks;

  /** At most one heartbeat per evaluation interval starts an additional evaluation. */
  private boolean evaluatedEarly;

  private long saturationEndMillis;

  SlowNodeDetector(
      LeaderRuntime runtime, NodeRegistry registry, ProbeAssignments probes, Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    this.probes = probes;
    slowLinks = new SlowLinkDetector(runtime);
    floorMicros = TimeUnit.MICROSECONDS.convert(settings.get(LeaderSettings.SLOW_NODE_FLOOR));
    maxPercent = settings.get(LeaderSettings.SLOW_NODE_MAX_PERCENT);
    registry.addListener(this);
    if (maxPercent > 0) {
      runtime.schedulePeriodic(EVALUATION_INTERVAL, this::evaluateNodes);
    }
  }

  void recordHeartbeat(Node node) {
    History history = histories.computeIfAbsent(node.getStorageId(), unused -> new History(node));
    history.samplePending = true;
    // A decision now is in this heartbeat's response, one interval earlier than otherwise.
    if (!evaluatedEarly
        && history.scores.values().stream()
            .anyMatch(score -> score.isNearThreshold(getSampleMillis(node)))) {
      evaluateNodes();
      evaluatedEarly = true;
    }
  }

  List<Long> listSlowPeers(Node node) {
    return slowLinks.listExcludedPeers(node);
  }

  @Override
  public void onNodeRemoved(Node node) {
    histories.remove(node.getStorageId());
    slowLinks.removeNode(node);
  }

  private void evaluateNodes() {
    probes.removeExpiredAssignments();
    evaluatedEarly = false;
    long oldestSampleMillis =
        runtime.getTimeMillis() - (long) MAX_SAMPLE_AGE_INTERVALS * getIntervalMillis();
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
      compareNodes(reporters, slowCount);
    }
  }

  /** Evicts at most one node, because its eviction may explain the slow links of others. */
  private void compareNodes(List<History> reporters, int slowCount) {
    LatencyComparison comparison =
        new LatencyComparison(
            registry, reporters.stream().map(history -> history.node).toList(), floorMicros);
    boolean saturated = updateSaturation(comparison.isSaturated());
    Map<History, Map<Measurement, Excess>> samples = new LinkedHashMap<>();
    for (History history : reporters) {
      Node node = history.node;
      if (!history.samplePending || comparison.hasBulkLoad(node)) {
        continue;
      }
      history.samplePending = false;
      if (node.isSlow()) {
        updateProbation(history, comparison.findExcesses(node).keySet(), getSampleMillis(node));
      } else if (saturated) {
        samples.put(history, comparison.findExtremeExcesses(node));
      } else {
        samples.put(history, comparison.findExcesses(node));
        slowLinks.addSample(
            node, comparison.findSlowLinks(node), getSampleMillis(node), getMaxExcludedCount());
      }
      if (!saturated && comparison.hasSlowLinks(node)) {
        probes.requestProbes(node);
      }
    }
    List<Candidate> candidates = new ArrayList<>();
    for (Measurement measurement : Measurement.values()) {
      candidates.addAll(updateScores(measurement, reporters, samples));
    }
    candidates.stream()
        .filter(candidate -> canReplace(candidate.history().node))
        .max(Comparator.comparingLong(candidate -> candidate.excess().micros()))
        .ifPresent(
            slowCount < getMaxExcludedCount()
                ? this::evictNode
                : this::displaceFastestExcludedNode);
  }

  /** Compares with the latency at eviction, because an excluded node has no load. */
  private void displaceFastestExcludedNode(Candidate candidate) {
    histories.values().stream()
        .filter(history -> history.node.isServing() && history.node.isSlow())
        .min(Comparator.comparingLong(history -> history.evictionMicros))
        .filter(
            history -> DISPLACEMENT_RATIO * history.evictionMicros < candidate.excess().micros())
        .ifPresent(
            history -> {
              logger.info(
                  "Node {} is readmitted, because {} is slower",
                  history.node,
                  candidate.history().node);
              readmitNode(history);
              evictNode(candidate);
            });
  }

  /**
   * Returns whether the cluster counts as saturated. Nodes finish compiling and clear their
   * backlogs at different times, so saturation counts for some time after it has ended.
   */
  private boolean updateSaturation(boolean currentlySaturated) {
    long nowMillis = runtime.getTimeMillis();
    if (currentlySaturated) {
      saturationEndMillis =
          Math.min(
              nowMillis + MAX_SATURATION_EXTENSION_MILLIS,
              Math.max(nowMillis, saturationEndMillis) + 2 * EVALUATION_INTERVAL.toMillis());
    }
    return nowMillis < saturationEndMillis;
  }

  /** Scores each measurement separately, so that noisy disks do not hide a node's pauses. */
  private List<Candidate> updateScores(
      Measurement measurement,
      List<History> reporters,
      Map<History, Map<Measurement, Excess>> samples) {
    List<OutlierScore> scores =
        reporters.stream().map(history -> history.getScore(measurement)).toList();
    OutlierScore.Background background = OutlierScore.estimateBackground(scores);
    List<Candidate> candidates = new ArrayList<>();
    samples.forEach(
        (history, excesses) -> {
          Excess excess = excesses.get(measurement);
          OutlierScore score = history.getScore(measurement);
          score.addSample(getSampleMillis(history.node), excess, background);
          if (excess != null && score.isSignificant(background)) {
            candidates.add(new Candidate(history, excess));
          }
        });
    // If most scores are elevated, the whole cluster has just become noisy.
    long elevatedCount = scores.stream().filter(OutlierScore::isElevated).count();
    return 2 * elevatedCount <= scores.size() ? candidates : List.of();
  }

  private boolean canReplace(Node node) {
    return registry.canFormChain(other -> !other.equals(node) && other.isHealthy());
  }

  private int getMaxExcludedCount() {
    return Math.max(1, registry.getNodes().size() * maxPercent / 100);
  }

  private int getIntervalMillis() {
    return registry.heartbeatIntervals.getActiveMillis(registry.getNodes().size());
  }

  /** The cap keeps one long pause from counting as many samples. */
  private long getSampleMillis(Node node) {
    return Math.min(getIntervalMillis(), node.load.getIntervalMicros() / 1000);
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
    history.evictionMicros = candidate.excess().micros();
    history.scores.values().forEach(OutlierScore::reset);
    history.node.slowReason = candidate.excess().describe();
    runtime.countEvent(LeaderEvent.SLOW_NODE_EVICTED);
    logger.warn("Node {} is excluded as slow: {}", history.node, history.node.slowReason);
  }

  private void updateProbation(History history, Set<Measurement> outliers, long sampleMillis) {
    int weight = outliers.isEmpty() ? 1 : PROBATION_OUTLIER_WEIGHT;
    if (outliers.contains(Measurement.PAUSE_TIME)) {
      weight = PROBATION_PAUSE_WEIGHT;
    }
    history.normalMillis = Math.max(0, history.normalMillis + weight * sampleMillis);
    if (history.normalMillis >= history.probationMillis) {
      logger.info("Node {} is no longer slow", history.node);
      readmitNode(history);
    }
  }

  private void readmitNode(History history) {
    history.readmissionMillis = runtime.getTimeMillis();
    history.node.slowReason = "";
    history.node.admissionProbability = 0;
    runtime.countEvent(LeaderEvent.SLOW_NODE_READMITTED);
  }
}
