package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds links that stay slow although neither end is, so that chains can avoid them. */
final class SlowLinkDetector {
  private static final Logger logger = LoggerFactory.getLogger(SlowLinkDetector.class);

  /** Exceeds the time to exclude a node whose links are all slow. */
  private static final long THRESHOLD_MILLIS = 2500;

  /** A link that is slow in less than a third of its samples never reaches the threshold. */
  private static final int DECAY_DIVISOR = 2;

  private static final long EXCLUSION_MILLIS = 30_000;

  private static final class Link {
    long slowMillis;
    long exclusionEndMillis;
  }

  private final LeaderRuntime runtime;

  /** Recently slow links, by the storage IDs of their upstream and downstream ends. */
  private final Map<Long, Map<Long, Link>> linksByNode = new HashMap<>();

  SlowLinkDetector(LeaderRuntime runtime) {
    this.runtime = runtime;
  }

  /** Adds one heartbeat of {@code node}. At most {@code maxExcludedCount} links are excluded. */
  void addSample(
      Node node,
      Map<Long, LatencyComparison.Excess> excessByPeer,
      long sampleMillis,
      int maxExcludedCount) {
    Map<Long, Link> links =
        linksByNode.computeIfAbsent(node.getStorageId(), unused -> new TreeMap<>());
    excessByPeer.keySet().forEach(peer -> links.computeIfAbsent(peer, unused -> new Link()));
    links.forEach(
        (peer, link) -> {
          LatencyComparison.Excess excess = excessByPeer.get(peer);
          long changeMillis = excess == null ? -sampleMillis / DECAY_DIVISOR : sampleMillis;
          link.slowMillis = Math.max(0, Math.min(THRESHOLD_MILLIS, link.slowMillis + changeMillis));
          if (excess == null || link.slowMillis < THRESHOLD_MILLIS) {
            return;
          }
          if (!isExcluded(link)) {
            if (countExcludedLinks() >= maxExcludedCount) {
              return;
            }
            runtime.countEvent(LeaderEvent.SLOW_LINK_EXCLUDED);
            logger.warn(
                "The link from {} to storageId={} is excluded as slow: {}",
                node,
                peer,
                excess.describe());
          }
          link.exclusionEndMillis = runtime.getTimeMillis() + EXCLUSION_MILLIS;
        });
    links.values().removeIf(link -> link.slowMillis == 0 && !isExcluded(link));
  }

  /** Returns the storage IDs of the peers that {@code node} should not forward to. */
  List<Long> listExcludedPeers(Node node) {
    return linksByNode.getOrDefault(node.getStorageId(), Map.of()).entrySet().stream()
        .filter(entry -> isExcluded(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  void removeNode(Node node) {
    linksByNode.remove(node.getStorageId());
  }

  private long countExcludedLinks() {
    return linksByNode.values().stream()
        .flatMap(links -> links.values().stream())
        .filter(this::isExcluded)
        .count();
  }

  private boolean isExcluded(Link link) {
    return link.exclusionEndMillis > runtime.getTimeMillis();
  }
}
