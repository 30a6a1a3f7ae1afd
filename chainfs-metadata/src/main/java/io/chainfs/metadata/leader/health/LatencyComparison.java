package io.chainfs.metadata.leader.health;

import io.chainfs.protocol.message.LinkLatency;
import io.chainfs.protocol.message.NodeLoad;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;

/** Compares each node's latest heartbeat with the medians of all current heartbeats. */
final class LatencyComparison {
  /** What a node can be an outlier in. */
  enum Measurement {
    SYNC_LATENCY,
    PAUSE_TIME,
    LINK_ROUND_TRIP
  }

  /** A node's measurement and the median of the same measurement. */
  record Excess(Measurement measurement, long micros, long medianMicros) {
    double getRatio() {
      return (double) micros / Math.max(1, medianMicros);
    }

    boolean isSevere() {
      return getRatio() > SEVERE_RATIO;
    }

    String describe() {
      return String.format(
          Locale.ROOT,
          "%s is %.1f ms, the median %.1f ms",
          measurement.name().toLowerCase(Locale.ROOT).replace('_', ' '),
          micros / 1e3,
          medianMicros / 1e3);
    }
  }

  private static final double OUTLIER_RATIO = 2.5;
  private static final double SEVERE_RATIO = 5;
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final long UNKNOWN = -1;

  /** Garbage collection and scheduling cause shorter pauses on healthy nodes. */
  private static final long PAUSE_FLOOR_MICROS = 50_000;

  /** If the median node pauses for longer per heartbeat, the hosts lack CPU time. */
  private static final long SATURATED_PAUSE_MICROS = 20_000;

  private static final long SATURATED_SYNC_MICROS = 5000;
  private static final long EXTREME_MICROS = 150_000;
  private static final long BULK_BYTES_PER_SECOND = 16 << 20;
  private static final int BULK_RATIO = 3;

  /** An excess below this fraction of the usual flush latency does not justify an eviction. */
  private static final double MIN_FLUSH_FRACTION = 1.0 / 3;

  /** A ping waits for two event loops, so it is noisier than a sync. */
  private static final int LINK_FLOOR_FACTOR = 2;

  /** Round trips by storage ID and peer's storage ID, whichever end measured them. */
  private final Map<Long, Map<Long, Long>> roundTripMicros = new HashMap<>();

  private final NodeRegistry registry;
  private final long floorMicros;
  private final long medianSyncMicros;
  private final long medianPauseMicros;
  private final long medianLinkMicros;
  private final long medianWriteRate;
  private final boolean disksSaturated;

  LatencyComparison(NodeRegistry registry, List<Node> reporters, long minFloorMicros) {
    this.registry = registry;
    for (Node node : reporters) {
      for (LinkLatency link : node.load.getLinksList()) {
        Node peer = registry.findNode(link.getPeerStorageId());
        if (peer != null) {
          addLink(node, peer, link.getRoundTripMicros());
          addLink(peer, node, link.getRoundTripMicros());
        }
      }
    }
    List<NodeLoad> loads = reporters.stream().map(Node::getLoad).toList();
    medianSyncMicros =
        getMedian(
            loads.stream()
                .filter(LatencyComparison::hasSyncSample)
                .mapToLong(NodeLoad::getSyncLatencyMicros));
    medianPauseMicros = getMedian(loads.stream().mapToLong(NodeLoad::getPauseMicros));
    medianLinkMicros = getMedian(roundTripMicros.keySet().stream().mapToLong(this::getLinkMicros));
    medianWriteRate = getMedian(loads.stream().mapToLong(LatencyComparison::getWriteRate));
    // One lagging node among fast ones may have a slow data disk, which only its links reveal.
    long laggingCount = loads.stream().filter(NodeLoad::getWriteBackLagging).count();
    disksSaturated =
        laggingCount > Math.max(1, loads.size() / 10)
            || (laggingCount > 0 && medianSyncMicros > SATURATED_SYNC_MICROS);
    long[] flushMicros =
        loads.stream()
            .mapToLong(NodeLoad::getFlushP50Micros)
            .filter(micros -> micros > 0)
            .sorted()
            .toArray();
    long usualFlushMicros = flushMicros.length == 0 ? 0 : flushMicros[flushMicros.length / 4];
    floorMicros = Math.max(minFloorMicros, (long) (usualFlushMicros * MIN_FLUSH_FRACTION));
  }

  static boolean hasSyncSample(NodeLoad load) {
    return load.getSyncCount() > 0 || load.getSyncLatencyMicros() > 0;
  }

  boolean isSaturated() {
    return disksSaturated || medianPauseMicros > SATURATED_PAUSE_MICROS;
  }

  /** Returns whether the node writes so much more than its peers that latencies do not compare. */
  boolean hasBulkLoad(Node node) {
    return getWriteRate(node.load) > Math.max(BULK_BYTES_PER_SECOND, BULK_RATIO * medianWriteRate);
  }

  boolean hasSlowLinks(Node node) {
    return isOutlier(getLinkExcess(node), LINK_FLOOR_FACTOR * floorMicros);
  }

  /**
   * Returns the node's severely slow links at whose ends no event loop paused, by peer's storage
   * ID.
   */
  Map<Long, Excess> findSlowLinks(Node node) {
    Map<Long, Excess> excessByPeer = new HashMap<>();
    for (LinkLatency link : node.load.getLinksList()) {
      Node peer = registry.findNode(link.getPeerStorageId());
      Excess excess =
          new Excess(Measurement.LINK_ROUND_TRIP, link.getRoundTripMicros(), medianLinkMicros);
      if (peer != null
          && peer.isHealthy()
          && !peer.load.getWriteBackLagging() // Its backpressure is not the link's fault.
          && excess.isSevere()
          && isOutlier(excess, LINK_FLOOR_FACTOR * floorMicros)
          && Math.max(node.load.getPauseMicros(), peer.load.getPauseMicros()) == 0) {
        excessByPeer.put(peer.getStorageId(), excess);
      }
    }
    return excessByPeer;
  }

  /** Returns the measurements in which the node is an outlier. */
  Map<Measurement, Excess> findExcesses(Node node) {
    Map<Measurement, Excess> outliers = new EnumMap<>(Measurement.class);
    Excess sync =
        new Excess(Measurement.SYNC_LATENCY, node.load.getSyncLatencyMicros(), medianSyncMicros);
    if (isOutlier(sync, floorMicros)) {
      outliers.put(sync.measurement(), sync);
    }
    Excess pause =
        new Excess(Measurement.PAUSE_TIME, node.load.getPauseMicros(), medianPauseMicros);
    if (isOutlier(pause, Math.max(floorMicros, PAUSE_FLOOR_MICROS))) {
      outliers.put(pause.measurement(), pause);
    }
    // One slow link does not show which end is at fault.
    if (getLinks(node.getStorageId()).size() > 1 && hasSlowLinks(node)) {
      outliers.put(Measurement.LINK_ROUND_TRIP, getLinkExcess(node));
    }
    return outliers;
  }

  /** Returns only the excesses that a lack of CPU time on all hosts does not explain. */
  Map<Measurement, Excess> findExtremeExcesses(Node node) {
    Map<Measurement, Excess> outliers = findExcesses(node);
    // Pings wait behind a backlog of packets.
    outliers.remove(Measurement.LINK_ROUND_TRIP);
    outliers.values().removeIf(excess -> !excess.isSevere() || excess.micros() < EXTREME_MICROS);
    return outliers;
  }

  /** A link to a node that is known to be faulty says nothing about its other end. */
  private void addLink(Node node, Node peer, long micros) {
    if (peer.isResponsive() && !peer.isSlow()) {
      roundTripMicros
          .computeIfAbsent(node.getStorageId(), unused -> new HashMap<>())
          .merge(peer.getStorageId(), micros, Math::max);
    }
  }

  private Map<Long, Long> getLinks(long storageId) {
    return roundTripMicros.getOrDefault(storageId, Map.of());
  }

  private Excess getLinkExcess(Node node) {
    return new Excess(
        Measurement.LINK_ROUND_TRIP, getLinkMicros(node.getStorageId()), medianLinkMicros);
  }

  /** Returns the round trip that more than two thirds of the node's links reach. */
  private long getLinkMicros(long storageId) {
    long[] micros =
        getLinks(storageId).values().stream().mapToLong(Long::longValue).sorted().toArray();
    return micros.length == 0 ? 0 : micros[(micros.length - 1) / 3];
  }

  private static boolean isOutlier(Excess excess, long floorMicros) {
    return excess.medianMicros() != UNKNOWN
        && excess.micros() - excess.medianMicros() > floorMicros
        && excess.getRatio() > OUTLIER_RATIO;
  }

  private static long getWriteRate(NodeLoad load) {
    return (long) (load.getWrittenBytes() * 1e6 / Math.max(1, load.getIntervalMicros()));
  }

  private static long getMedian(LongStream samples) {
    long[] sorted = samples.sorted().toArray();
    return sorted.length < MIN_SAMPLE_COUNT ? UNKNOWN : sorted[sorted.length / 2];
  }
}
