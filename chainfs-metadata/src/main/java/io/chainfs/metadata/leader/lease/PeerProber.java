package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks the sources of copies which nodes they reach. The writers of recovered files are gone, so no
 * traffic may have revealed a partition. Concurrent recoveries share their probes.
 */
public final class PeerProber {
  private static final int CANDIDATE_COUNT = 16;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final long RETENTION_MILLIS = 1000;

  /** The probed peers that each source reaches. */
  record Reachability(Map<Node, Set<Node>> peersBySource) {
    boolean isReached(Node node, List<Node> sources) {
      return sources.contains(node)
          || sources.stream()
              .anyMatch(source -> peersBySource.getOrDefault(source, Set.of()).contains(node));
    }
  }

  private record Link(Node source, Node peer) {}

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final Map<Link, CompletableFuture<Boolean>> probes = new HashMap<>();
  private List<Node> candidates = List.of();
  private long expiryMillis;

  public PeerProber(LeaderRuntime runtime, NodeRegistry registry) {
    this.runtime = runtime;
    this.registry = registry;
  }

  /** Probes {@code targets}, and a sample of the nodes that could replace them. */
  CompletableFuture<Reachability> probePeers(List<Node> sources, List<Node> targets) {
    if (runtime.getTimeMillis() >= expiryMillis) {
      startRound();
    }
    List<Node> peers =
        Stream.of(sources, targets, candidates).flatMap(List::stream).distinct().toList();
    Map<Node, Set<Node>> peersBySource = new HashMap<>();
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (Node source : sources) {
      Set<Node> reachedPeers =
          peersBySource.computeIfAbsent(source, unused -> new LinkedHashSet<>());
      for (Node peer : peers) {
        results.add(
            probes
                .computeIfAbsent(new Link(source, peer), this::probeLink)
                .thenApply(reached -> reached && reachedPeers.add(peer)));
      }
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(probed -> new Reachability(peersBySource));
  }

  private void startRound() {
    probes.clear();
    expiryMillis = runtime.getTimeMillis() + RETENTION_MILLIS;
    List<Node> nodes = new ArrayList<>(registry.getNodes());
    runtime.shuffle(nodes);
    candidates = nodes.stream().filter(Node::isHealthy).limit(CANDIDATE_COUNT).toList();
  }

  private CompletableFuture<Boolean> probeLink(Link link) {
    if (link.source().equals(link.peer())) {
      return CompletableFuture.completedFuture(true);
    }
    ReplicaLocation peer =
        runtime
            .getHostCache()
            .addHint(ReplicaLocation.newBuilder().setAddress(link.peer().getAddress()).build());
    return runtime
        .getContext()
        .getRpcClient()
        .call(link.source().getAddress(), StorageMethods.PING_PEER, peer, CALL_TIMEOUT)
        .handle((pong, error) -> error == null);
  }
}
