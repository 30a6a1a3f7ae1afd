package io.chainfs.bench.chaos.fault;

import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import io.chainfs.bench.support.Content;
import io.chainfs.protocol.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans rounds of concurrent faults within the budget of the promises: a round affects at most two
 * storage nodes and one metadata member, unless it only stops processes.
 *
 * <p>Corruption can stay undetected, so it always hits the same storage node, and that node counts
 * as one of the two whose data a round may destroy.
 */
final class FaultPlanner {
  /** One fault of a round. {@code seed} determines its timing and its details. */
  record PlannedFault(FaultKind kind, List<Node> nodes, long seed) {}

  private static final double METADATA_FAULT_PROBABILITY = 0.7;
  private static final double LEADER_PROBABILITY = 0.7;

  private final List<FaultKind> kinds;
  private final List<FaultKind> singleNodeKinds;
  private final Random random;

  // Kinds are drawn without replacement, so that a short run covers as many as possible.
  private final List<FaultKind> remainingStorageKinds = new ArrayList<>();
  private final List<FaultKind> remainingMetadataKinds = new ArrayList<>();

  FaultPlanner(Set<FaultKind> kinds, long seed) {
    this.kinds = kinds.stream().sorted().toList();
    singleNodeKinds = this.kinds.stream().filter(FaultKind::targetsOneNode).toList();
    random = new Random(Content.computeHash(seed));
  }

  /**
   * Plans the next round.
   *
   * @param repaired whether all replicas that earlier rounds destroyed have been replaced
   */
  List<PlannedFault> planRound(List<Node> nodes, Optional<String> leaderName, boolean repaired) {
    List<Node> storageNodes = selectNodes(nodes, NodeRole.STORAGE);
    Node corruptibleNode = storageNodes.get(0);
    Collections.shuffle(storageNodes, random);
    List<PlannedFault> faults = new ArrayList<>();
    FaultKind kind =
        drawKind(remainingStorageKinds, kinds, candidate -> repaired || !candidate.destroysData());
    if (kind == FaultKind.RESTART_CLUSTER) {
      faults.add(createFault(kind, nodes));
      return faults;
    }
    if (kind == FaultKind.OUTAGE) {
      faults.add(
          createFault(kind, storageNodes.subList(Limits.REPLICA_COUNT - 1, storageNodes.size())));
    } else if (kind != null) {
      Node firstNode = kind == FaultKind.CORRUPT ? corruptibleNode : storageNodes.get(0);
      faults.add(createFault(kind, List.of(firstNode)));
      FaultKind secondKind = singleNodeKinds.get(random.nextInt(singleNodeKinds.size()));
      Node secondNode = secondKind.destroysData() ? corruptibleNode : storageNodes.get(1);
      if (random.nextBoolean()
          && !secondNode.equals(firstNode)
          && (repaired || !secondKind.destroysData())) {
        faults.add(createFault(secondKind, List.of(secondNode)));
      }
    }
    if (random.nextDouble() < METADATA_FAULT_PROBABILITY) {
      planMetadataFault(selectNodes(nodes, NodeRole.METADATA), leaderName).ifPresent(faults::add);
    }
    return faults;
  }

  private Optional<PlannedFault> planMetadataFault(
      List<Node> members, Optional<String> leaderName) {
    boolean preferLeader = random.nextDouble() < LEADER_PROBABILITY;
    Node member =
        members.stream()
            .filter(node -> preferLeader && leaderName.equals(Optional.of(node.name())))
            .findFirst()
            .orElse(members.get(random.nextInt(members.size())));
    return Optional.ofNullable(
            drawKind(
                remainingMetadataKinds,
                singleNodeKinds,
                kind -> members.size() > 1 || !kind.destroysData()))
        .map(kind -> createFault(kind, List.of(member)));
  }

  /** Returns null if none of {@code allKinds} is allowed. */
  private @Nullable FaultKind drawKind(
      List<FaultKind> remainingKinds, List<FaultKind> allKinds, Predicate<FaultKind> allowed) {
    if (remainingKinds.stream().noneMatch(allowed)) {
      allKinds.stream().filter(allowed).forEach(remainingKinds::add);
      Collections.shuffle(remainingKinds, random);
    }
    Optional<FaultKind> kind = remainingKinds.stream().filter(allowed).findFirst();
    kind.ifPresent(remainingKinds::remove);
    return kind.orElse(null);
  }

  private PlannedFault createFault(FaultKind kind, List<Node> nodes) {
    return new PlannedFault(kind, nodes, random.nextLong());
  }

  private static List<Node> selectNodes(List<Node> nodes, NodeRole role) {
    return nodes.stream()
        .filter(node -> node.role() == role)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
