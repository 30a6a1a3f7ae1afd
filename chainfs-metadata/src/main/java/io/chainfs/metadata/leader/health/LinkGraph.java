package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.LinkLatency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Tells which storage nodes can reach each other. Links are presumed to work until one fails
 * between two healthy nodes. Then all nodes probe peers, and the links that answer divide them into
 * connected components, so that no writer has to try the pairs of a partition one by one.
 */
public final class LinkGraph {
  /** A link about which nothing is reported for this long is presumed to work again. */
  private static final long RETENTION_MILLIS = 10_000;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final Set<Link> links = new LinkedHashSet<>();
  private final Map<Node, Set<Node>> components = new HashMap<>();
  private boolean partitioned;
  private long partitionStartMillis;

  public LinkGraph(LeaderRuntime runtime, NodeRegistry registry, LivenessMonitor liveness) {
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    runtime.schedulePeriodic(JobRuntime.TICK_INTERVAL, this::updateComponents);
  }

  /** Returns the tests of whether two nodes may share a chain, strictest first. */
  public List<BiPredicate<Node, Node>> listLinkTests() {
    return partitioned
        ? List.of(this::isConnected, LinkGraph::isUsable)
        : List.of(LinkGraph::isUsable);
  }

  /** Returns whether the node's side of a partition is too small for a chain. */
  public boolean isCutOff(Node node) {
    return partitioned && !isConnected(node, node);
  }

  /** Returns whether the link is not known to be failed or slow. */
  public static boolean isUsable(Node node, Node peer) {
    Link link = node.links.get(peer);
    return link == null || !(link.hasFailed() || link.slow);
  }

  public static boolean hasFailed(Node node, Node peer) {
    Link link = node.links.get(peer);
    return link != null && link.hasFailed();
  }

  /** Ignores the links of degraded nodes, which say nothing about {@code peer}. */
  public static boolean reachesHealthyNodes(Node peer, List<Node> nodes) {
    return nodes.stream().allMatch(node -> node.isDegraded() || isUsable(node, peer));
  }

  public static long countUnusableLinks(Node node) {
    return node.links.keySet().stream().filter(peer -> !isUsable(node, peer)).count();
  }

  /** Takes a node's or a writer's report. A probe shows whether the peer itself has failed. */
  public void recordFailure(Node node, Node peer) {
    Link link = getOrAddLink(node, peer);
    if (!link.hasFailed()) {
      runtime.countEvent(LeaderEvent.LINK_FAILED);
      liveness.suspectNode(peer);
    }
    link.failureMillis = runtime.getTimeMillis();
  }

  boolean isPartitioned() {
    return partitioned;
  }

  /** Applies the node's latest heartbeat, and returns the links that have a new round trip. */
  List<Link> recordHeartbeat(Node node) {
    List<Link> sampledLinks = new ArrayList<>();
    for (LinkLatency latency : node.load.getLinksList()) {
      Node peer = registry.findNode(latency.getPeerStorageId());
      if (peer != null && latency.getSilentMillis() > 0) {
        recordFailure(node, peer);
      } else if (peer != null && latency.getSampleCount() > 0) {
        Link link = getOrAddLink(node, peer);
        link.roundTripMicros = latency.getRoundTripMicros();
        link.sampleMillis = runtime.getTimeMillis();
        // The answer may be as old as the start of the heartbeat's interval.
        link.successMillis =
            Math.max(link.successMillis, link.sampleMillis - node.load.getIntervalMicros() / 1000);
        sampledLinks.add(link);
      }
    }
    return sampledLinks;
  }

  /** Returns whether there is a partition, and one side of it can hold a chain with both nodes. */
  public boolean isConnected(Node node, Node peer) {
    return partitioned && sharesSide(node, peer) && isUsable(node, peer);
  }

  /** Returns false if a partition separates the nodes, or leaves them too few peers for a chain. */
  public boolean sharesSide(Node node, Node peer) {
    Set<Node> component = components.getOrDefault(node, Set.of());
    return !partitioned || (component.size() >= Limits.REPLICA_COUNT && component.contains(peer));
  }

  private Link getOrAddLink(Node node, Node peer) {
    Link link = node.links.computeIfAbsent(peer, unused -> new Link(node, peer));
    if (links.add(link)) {
      peer.links.put(node, link);
    }
    return link;
  }

  private void updateComponents() {
    long nowMillis = runtime.getTimeMillis();
    removeLinksBefore(nowMillis - RETENTION_MILLIS);
    if (!partitioned) {
      partitionStartMillis = nowMillis - JobRuntime.TICK_INTERVAL.toMillis();
    }
    partitioned =
        links.stream()
            .anyMatch(
                link -> link.hasFailed() && link.first.isHealthy() && link.second.isHealthy());
    components.clear();
    if (partitioned) {
      long startMillis = Math.max(partitionStartMillis, registry.getCurrentSampleStartMillis());
      registry.getNodes().forEach(node -> addComponent(node, startMillis));
    }
  }

  private void removeLinksBefore(long startMillis) {
    for (Iterator<Link> iterator = links.iterator(); iterator.hasNext(); ) {
      Link link = iterator.next();
      if (!link.slow && Math.max(link.sampleMillis, link.failureMillis) < startMillis) {
        iterator.remove();
        link.first.links.remove(link.second);
        link.second.links.remove(link.first);
      }
    }
  }

  /**
   * Collects the nodes that {@code origin} reaches over links that worked since {@code
   * startMillis}.
   */
  private void addComponent(Node origin, long startMillis) {
    Set<Node> component = new HashSet<>();
    Queue<Node> queue = new ArrayDeque<>(List.of(origin));
    for (Node node = queue.poll(); node != null; node = queue.poll()) {
      if (components.putIfAbsent(node, component) == null) {
        component.add(node);
        node.links.forEach(
            (peer, link) -> {
              if (link.successMillis >= startMillis && !link.hasFailed()) {
                queue.add(peer);
              }
            });
      }
    }
  }
}
