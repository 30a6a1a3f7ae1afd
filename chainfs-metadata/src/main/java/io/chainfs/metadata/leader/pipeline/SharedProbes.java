package io.chainfs.metadata.leader.pipeline;

import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shares probes among suspicions, and measures how long healthy nodes take to answer them. */
final class SharedProbes {
  private static final Logger logger = LoggerFactory.getLogger(SharedProbes.class);

  /** Below the idle timeout of a connection, so that no check waits for a handshake. */
  private static final long REFRESH_NANOS = Duration.ofSeconds(2).toNanos();

  /** For this long, a new leader accepts the connections of all nodes and stalled writers. */
  private static final long STARTUP_NANOS = Duration.ofSeconds(2).toNanos();

  /** A faster probe delays no chain change enough to be worth a repetition. */
  private static final long MIN_SLOW_RESPONSE_NANOS = Duration.ofMillis(25).toNanos();

  /** Halves a peak in about 5 s. */
  private static final double PEAK_DECAY_PER_TICK = 0.986;

  /** A node's two longest recent response times. One pause of the whole cluster raises only one. */
  private record Peaks(long highestNanos, long secondNanos) {
    Peaks addSample(long nanos) {
      return new Peaks(
          Math.max(highestNanos, nanos), Math.max(secondNanos, Math.min(highestNanos, nanos)));
    }

    Peaks applyDecay() {
      return new Peaks(
          (long) (highestNanos * PEAK_DECAY_PER_TICK), (long) (secondNanos * PEAK_DECAY_PER_TICK));
    }
  }

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final Map<Node, Probe> latestProbes = new HashMap<>();
  private final Map<Node, Peaks> peaksByNode = new HashMap<>();
  private final long startNanos;
  private long typicalPeakNanos;

  SharedProbes(LeaderRuntime runtime, NodeRegistry registry, LivenessMonitor liveness) {
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    startNanos = runtime.getContext().getEventLoop().nanoTime();
    runtime.schedulePeriodic(LeaderRuntime.TICK_INTERVAL, this::refreshProbes);
    // The silence of a node that has failed during the election counts from now.
    refreshProbes();
    List<Probe> firstProbes = List.copyOf(latestProbes.values());
    runtime.schedule(LivenessMonitor.PROBE_TIMEOUT, () -> logFirstProbes(firstProbes));
  }

  /**
   * Returns the median of the nodes' second longest recent response times. Overload raises it,
   * because it delays every node now and then, but the pauses of a few nodes do not.
   */
  long getTypicalPeakNanos() {
    return typicalPeakNanos;
  }

  /** All callers share the running probe, and one that ended at most {@code maxAgeNanos} ago. */
  Probe getProbe(Node node, long maxAgeNanos) {
    Probe latest = latestProbes.get(node);
    if (latest != null && node.isServing() && latest.isCurrent(maxAgeNanos)) {
      return latest;
    }
    return startProbe(node);
  }

  /** Returns whether the probe began in the first moments of the leadership, and took long. */
  boolean isSlowStartupProbe(Probe probe) {
    return probe.getStartNanos() - startNanos < STARTUP_NANOS
        && probe.getResponseNanos() >= MIN_SLOW_RESPONSE_NANOS;
  }

  /** Returns the node's latest probe, or a new one if that is {@code earlier}. */
  Probe getLaterProbe(Node node, Probe earlier) {
    Probe latest = latestProbes.get(node);
    return latest == null || latest.equals(earlier) ? startProbe(node) : latest;
  }

  private Probe startProbe(Node node) {
    Probe latest = latestProbes.get(node);
    Probe probe = new Probe(runtime.getContext().getEventLoop());
    if (!node.isServing()) {
      probe.finishCall(/* success= */ false);
      return probe;
    }
    latestProbes.put(node, probe);
    runtime.handleResult(
        liveness.checkRunning(node),
        ready -> {
          probe.finishCall(/* success= */ true);
          // A first probe may include the connection's handshake.
          if (latest != null) {
            peaksByNode.put(
                node,
                peaksByNode
                    .getOrDefault(node, new Peaks(0, 0))
                    .addSample(probe.getResponseNanos()));
          }
        },
        error -> probe.finishCall(/* success= */ false));
    return probe;
  }

  private static void logFirstProbes(List<Probe> probes) {
    long[] responseMicros =
        probes.stream()
            .filter(Probe::isAnswered)
            .mapToLong(probe -> probe.getResponseNanos() / 1000)
            .sorted()
            .toArray();
    if (responseMicros.length > 0) {
      logger.info(
          "First probes of this leadership: nodeCount={} answerCount={} medianMicros={} p90Micros={} maxMicros={}",
          probes.size(),
          responseMicros.length,
          responseMicros[responseMicros.length / 2],
          responseMicros[responseMicros.length * 9 / 10],
          responseMicros[responseMicros.length - 1]);
    }
  }

  private void refreshProbes() {
    latestProbes.keySet().removeIf(node -> !node.isServing());
    peaksByNode.keySet().retainAll(latestProbes.keySet());
    peaksByNode.replaceAll((node, peaks) -> peaks.applyDecay());
    long[] peakNanos =
        peaksByNode.values().stream().mapToLong(Peaks::secondNanos).sorted().toArray();
    typicalPeakNanos = peakNanos.length == 0 ? 0 : peakNanos[(peakNanos.length - 1) / 2];
    for (Node node : registry.getNodes()) {
      if (node.isServing()) {
        getProbe(node, REFRESH_NANOS);
      }
    }
  }
}
