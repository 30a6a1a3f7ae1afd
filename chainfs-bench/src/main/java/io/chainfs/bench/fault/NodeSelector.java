package io.chainfs.bench.fault;

import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Resolves fault targets, preferring nodes that no earlier fault has selected. Thread-safe. */
final class NodeSelector {
  private final ClusterControl cluster;
  private final Set<String> selectedAddresses = new HashSet<>();

  /** Listed once, because a listing of 1,000 nodes takes seconds on a saturated host. */
  private final List<Node> allNodes;

  NodeSelector(ClusterControl cluster, List<Node> allNodes) {
    this.cluster = cluster;
    this.allNodes = allNodes;
  }

  synchronized List<Node> selectNodes(Fault fault) throws IOException {
    if (fault.action() == Fault.Action.FREEZE_CLIENT) {
      return List.of();
    }
    List<Node> candidates = new ArrayList<>(listCandidates(fault.target()));
    candidates.sort(Comparator.comparing(node -> selectedAddresses.contains(node.address())));
    List<Node> nodes = new ArrayList<>();
    for (Node node : candidates) {
      if ((fault.count() == 0 || nodes.size() < fault.count()) && cluster.isRunning(node.name())) {
        nodes.add(node);
      }
    }
    if (nodes.isEmpty() || nodes.size() < fault.count()) {
      throw new IOException(
          "--fault count=%d: target=%s has %d running nodes"
              .formatted(fault.count(), fault.target(), nodes.size()));
    }
    nodes.forEach(node -> selectedAddresses.add(node.address()));
    return nodes;
  }

  private List<Node> listCandidates(String target) throws IOException {
    return switch (target) {
      case "all" -> allNodes;
      case "storage" -> allNodes.stream().filter(node -> node.role() == NodeRole.STORAGE).toList();
      case "metadata" ->
          allNodes.stream().filter(node -> node.role() == NodeRole.METADATA).toList();
      case "leader" ->
          findNodes(
              cluster
                  .findLeader()
                  .orElseThrow(() -> new IOException("--fault target=leader: there is no leader")));
      default -> findNodes(target);
    };
  }

  private List<Node> findNodes(String names) throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (String name : names.split("\\+", -1)) {
      List<Node> matches = allNodes.stream().filter(node -> node.name().equals(name)).toList();
      if (matches.isEmpty() || !cluster.isRunning(name)) {
        throw new IOException("--fault target=" + name + " is not a running node");
      }
      nodes.addAll(matches);
    }
    return nodes;
  }
}
