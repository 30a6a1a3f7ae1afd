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
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Tells which storage nodes can reach each other. Links are presumed to work until one fails
 * between two running nodes. Then all nodes probe peers, and the links that answer divide them into
 * connected components, so that no writer has to try the pairs of a partition one by one.
 */
public final class LinkGraph {
  /** A link about which nothing is reported for this long is presumed to work again. */
  private static final long RETENTION_MILLIS = 10_000;

  private static final long LASTING_FAILURE_MILLIS = 2000;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final Set<Link> links = new LinkedHashSet<>();
  private final Map<Node, Set<Node>> components = new HashMap<>();
  private List<Set<Node>> sides = List.of();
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
      link.failureStartMillis = runtime.getTimeMillis();
      runtime.countEvent(LeaderEvent.LINK_FAILED);
      liveness.suspectNode(peer);
    }
    link.failureMillis = runtime.getTimeMillis();
  }

  public boolean isPartitioned() {
    return partitioned;
  }

  /** Returns the sides of a partition that can hold a chain. */
  public List<Set<Node>> listSides() {
    return sides;
  }

  /** Until then, a side may lack nodes whose probes have not been reported. */
  public boolean areSidesComplete() {
    return partitioned && partitionStartMillis <= registry.getCurrentSampleStartMillis();
  }

  /** Returns whether at least half of the serving nodes belong to {@link #listSides}. */
  public boolean areMostNodesOnSides() {
    return 2L * sides.stream().mapToInt(Set::size).sum()
        >= registry.getNodes().stream().filter(Node::isServing).count();
  }

  /** Returns whether a partition has put the nodes on different sides. */
  public boolean areSeparated(Node node, Node peer) {
    return partitioned && !components.getOrDefault(node, Set.of()).contains(peer);
  }

  /** Returns a serving peer on another side, whose link to {@code node} has failed. */
  Optional<Node> findSeparatedPeer(Node node) {
    return node.links.keySet().stream()
        .filter(peer -> hasFailed(node, peer) && peer.isServing() && areSeparated(node, peer))
        .findFirst();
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

  /** Unlike {@link #isConnected}, accepts a slow link, and needs no partition. */
  public boolean isPresumedWorking(Node node, Node peer) {
    return !hasFailed(node, peer) && sharesSide(node, peer);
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
    partitioned = links.stream().anyMatch(LinkGraph::showsPartition);
    components.clear();
    List<Set<Node>> newSides = new ArrayList<>();
    if (partitioned) {
      long startMillis = Math.max(partitionStartMillis, registry.getCurrentSampleStartMillis());
      for (Node node : registry.getNodes()) {
        Set<Node> component = addComponent(node, startMillis);
        if (component.size() >= Limits.REPLICA_COUNT) {
          newSides.add(component);
        }
      }
    }
    sides = newSides;
  }

  /** A node that hangs or stops explains its failed links, and a slow one explains brief ones. */
  private static boolean showsPartition(Link link) {
    boolean lasting = link.failureMillis - link.failureStartMillis >= LASTING_FAILURE_MILLIS;
    return link.hasFailed()
        && Stream.of(link.first, link.second)
            .allMatch(
                node ->
                    node.isServing()
                        && !node.isProbing()
                        && (lasting || !node.isSlow())
                        && !node.hasHungDisk()
                        && !node.isDraining());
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
   * startMillis}. Returns none if {@code origin} has its component already.
   */
  private Set<Node> addComponent(Node origin, long startMillis) {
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
    return component;
  }
}
