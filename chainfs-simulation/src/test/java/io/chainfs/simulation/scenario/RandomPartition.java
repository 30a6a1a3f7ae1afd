package io.chainfs.simulation.scenario;

import io.chainfs.protocol.Limits;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Divides the storage nodes into sides. The metadata members reach all hosts. */
final class RandomPartition {
  private final SimulatedCluster cluster;
  private final Random random;
  private final boolean oneWay;
  private final List<List<StorageHost>> sides = new ArrayList<>();

  /** The first side can hold a chain. With racks, the sides may follow them. */
  RandomPartition(SimulatedCluster cluster, Random random) {
    this.cluster = cluster;
    this.random = random;
    oneWay = random.nextInt(3) == 0;
    List<StorageHost> nodes = new ArrayList<>(cluster.getStorageHosts());
    Collections.shuffle(nodes, random);
    if (random.nextBoolean()) {
      nodes.sort((first, second) -> first.getRack().compareTo(second.getRack()));
    }
    int sideCount = 1 + random.nextInt(3);
    for (int start = 0; start < nodes.size(); ) {
      int minEnd = start == 0 ? Limits.REPLICA_COUNT : start + 1;
      int end =
          sides.size() == sideCount - 1 ? nodes.size() : random.nextInt(minEnd, nodes.size() + 1);
      sides.add(nodes.subList(start, end));
      start = end;
    }
  }

  void separateSides() {
    for (int index = 0; index < sides.size(); index++) {
      for (List<StorageHost> laterSide : sides.subList(index + 1, sides.size())) {
        sides.get(index).forEach(node -> laterSide.forEach(peer -> cutLink(node, peer)));
      }
    }
  }

  /**
   * Lets the client reach all nodes, one side, or all but up to two nodes. Returns whether a side
   * that it reaches has one of {@code holders} and can hold a chain.
   */
  boolean placeClient(ClientHost client, List<StorageHost> holders) {
    List<StorageHost> unreachableNodes = new ArrayList<>(cluster.getStorageHosts());
    Collections.shuffle(unreachableNodes, random);
    switch (random.nextInt(3)) {
      case 0 -> unreachableNodes.clear();
      case 1 -> unreachableNodes.removeAll(sides.get(random.nextInt(sides.size())));
      default -> unreachableNodes.subList(1 + random.nextInt(2), unreachableNodes.size()).clear();
    }
    unreachableNodes.forEach(node -> cutLink(client, node));
    return sides.stream()
        .anyMatch(
            side ->
                side.size() >= Limits.REPLICA_COUNT
                    && !Collections.disjoint(side, holders)
                    && !unreachableNodes.containsAll(side));
  }

  /** Returns a node whose side can still hold a chain without it. */
  Optional<StorageHost> findExpendableNode() {
    return sides.stream()
        .filter(side -> side.size() > Limits.REPLICA_COUNT)
        .findFirst()
        .map(side -> side.get(random.nextInt(side.size())));
  }

  private void cutLink(SimulatedHost host, SimulatedHost peer) {
    if (!oneWay) {
      cluster.getNetwork().partition(host.getName(), peer.getName());
    } else if (random.nextBoolean()) {
      cluster.getNetwork().block(host.getName(), peer.getName());
    } else {
      cluster.getNetwork().block(peer.getName(), host.getName());
    }
  }
}
