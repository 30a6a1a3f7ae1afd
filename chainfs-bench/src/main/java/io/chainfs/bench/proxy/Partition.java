package io.chainfs.bench.proxy;

import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** Blocks the traffic from {@code node} to {@code peers}, the traffic back, or both. */
public record Partition(String node, Set<String> peers, boolean outbound, boolean inbound) {
  /** The name of the endpoint that stands for all clients. */
  public static final String CLIENTS = "clients";

  /** Selects as peers all endpoints, all nodes, the metadata members, or a random subset. */
  public static Partition generate(String node, List<Node> nodes, Random random) {
    Set<String> peers = new TreeSet<>(Set.of(CLIENTS));
    nodes.forEach(peer -> peers.add(peer.name()));
    peers.remove(node);
    switch (random.nextInt(4)) {
      case 0 -> peers.remove(CLIENTS);
      case 1 ->
          peers.retainAll(
              nodes.stream()
                  .filter(peer -> peer.role() == NodeRole.METADATA)
                  .map(Node::name)
                  .toList());
      case 2 -> peers.removeIf(peer -> random.nextBoolean());
      default -> {}
    }
    boolean twoWay = random.nextBoolean();
    boolean outbound = random.nextBoolean();
    return new Partition(node, peers, twoWay || outbound, twoWay || !outbound);
  }

  boolean blocksTraffic(String sender, String receiver) {
    return (outbound && sender.equals(node) && peers.contains(receiver))
        || (inbound && receiver.equals(node) && peers.contains(sender));
  }
}
