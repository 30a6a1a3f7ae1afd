package io.chainfs.bench.fault;

import io.chainfs.bench.ClusterControl;
import io.chainfs.bench.ClusterControl.Node;
import io.chainfs.bench.ClusterControl.NodeRole;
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

  NodeSelector(ClusterControl cluster) {
    this.cluster = cluster;
  }

  synchronized List<Node> selectNodes(Fault fault) throws IOException {
    if (fault.action() == Fault.Action.FREEZE_CLIENT) {
      return List.of();
    }
    List<Node> candidates = listCandidates(fault.target());
    if (candidates.isEmpty() || fault.count() > candidates.size()) {
      throw new IOException(
          "--fault count=%d: target=%s has %d running nodes"
              .formatted(fault.count(), fault.target(), candidates.size()));
    }
    List<Node> nodes =
        candidates.stream()
            .sorted(Comparator.comparing(node -> selectedAddresses.contains(node.address())))
            .limit(fault.count() == 0 ? candidates.size() : fault.count())
            .toList();
    nodes.forEach(node -> selectedAddresses.add(node.address()));
    return nodes;
  }

  private List<Node> listCandidates(String target) throws IOException {
    List<Node> running = cluster.listNodes().stream().filter(Node::running).toList();
    return switch (target) {
      case "all" -> running;
      case "storage" -> running.stream().filter(node -> node.role() == NodeRole.STORAGE).toList();
      case "metadata" -> running.stream().filter(node -> node.role() == NodeRole.METADATA).toList();
      case "leader" ->
          findNodes(
              running,
              cluster
                  .findLeader()
                  .orElseThrow(() -> new IOException("--fault target=leader: there is no leader")));
      default -> findNodes(running, target);
    };
  }

  private static List<Node> findNodes(List<Node> running, String names) throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (String name : names.split("\\+", -1)) {
      nodes.add(
          running.stream()
              .filter(node -> node.name().equals(name))
              .findAny()
              .orElseThrow(
                  () -> new IOException("--fault target=" + name + " is not a running node")));
    }
    return nodes;
  }
}
