package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tells nodes to measure their disk and links where traffic alone gives too few samples. */
final class ProbeAssignments {
  private static final int PEER_COUNT = 3;
  private static final int REFERENCE_COUNT = 3;
  private static final int PEER_SAMPLE_COUNT = 16;
  private static final long DURATION_MILLIS = 2000;

  private static final class Assignment {
    final List<Node> peers = new ArrayList<>();
    long endMillis;
  }

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LinkGraph graph;
  private final Map<Long, Assignment> assignments = new HashMap<>();

  ProbeAssignments(LeaderRuntime runtime, NodeRegistry registry, LinkGraph graph) {
    this.graph = graph;
    this.runtime = runtime;
    this.registry = registry;
  }

  void requestProbes(Node node) {
    assignments.computeIfAbsent(node.getStorageId(), unused -> new Assignment()).endMillis =
        runtime.getTimeMillis() + DURATION_MILLIS;
  }

  /** Has a few idle nodes supply the latencies that the others are compared with. */
  void requestReferenceProbes() {
    registry.getNodes().stream()
        .filter(node -> node.isHealthy() && !node.hasTraffic())
        .limit(REFERENCE_COUNT)
        .forEach(this::requestProbes);
  }

  void removeExpiredAssignments() {
    long nowMillis = runtime.getTimeMillis();
    assignments.values().removeIf(assignment -> assignment.endMillis < nowMillis);
  }

  /** Peers stay the same while they answer, so that probes reuse their connections. */
  void addInstructions(Node node, HeartbeatResponse.Builder response) {
    Assignment assignment = assignments.get(node.getStorageId());
    if (assignment == null) {
      return;
    }
    List<Node> nodes = registry.getNodes();
    List<Node> peers = assignment.peers;
    peers.removeIf(peer -> peer.isDegraded() || !LinkGraph.isUsable(node, peer));
    for (int sample = 0; sample < PEER_SAMPLE_COUNT && peers.size() < PEER_COUNT; sample++) {
      Node peer = nodes.get(runtime.getRandom().nextInt(nodes.size()));
      if (peer.isHealthy()
          && !peer.equals(node)
          && !peers.contains(peer)
          && LinkGraph.isUsable(node, peer)) {
        peers.add(peer);
      }
    }
    response.setRunProbes(true);
    // A node stops probing a failed link after a minute, and the partition would be forgotten.
    for (Node peer :
        Stream.concat(peers.stream(), graph.findSeparatedPeer(node).stream()).toList()) {
      response.addProbePeers(
          runtime
              .getHostCache()
              .addHint(
                  ReplicaLocation.newBuilder()
                      .setStorageId(peer.getStorageId())
                      .setAddress(peer.getAddress())
                      .build()));
    }
  }
}
