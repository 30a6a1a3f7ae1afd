package io.chainfs.metadata.leader.placement;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the three nodes of a new block, a rebuilt pipeline or a recovered block. */
public final class ChainPlanner {
  /**
   * The constraints on a chain.
   *
   * @param holders nodes with a usable replica, in chain order
   * @param excludedNodes nodes that must not be chosen
   * @param suspects nodes to choose only as a last resort, oldest suspicion first
   * @param requiredBytes the space that a new replica needs
   */
  public record Constraints(
      List<Node> holders, List<Node> excludedNodes, List<Node> suspects, long requiredBytes) {
    private boolean isCandidate(Node node) {
      return node.isServing() && !excludedNodes.contains(node);
    }

    private boolean isUsable(Node node) {
      return isCandidate(node) && (node.hasSpace(requiredBytes) || holders.contains(node));
    }

    private boolean isUnsuspected(Node node) {
      return isUsable(node) && node.isResponsive() && !suspects.contains(node);
    }

    private boolean isPreferred(Node node) {
      return node.isHealthy() && isUnsuspected(node);
    }
  }

  private static final int PROPOSAL_COUNT = 3;
  private static final long RECOVERY_COPY_MILLIS = 200;
  private static final int MAX_SUSPECT_COUNT = 64;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final NodeSelector selector;
  private final PlacementPolicy policy;

  public ChainPlanner(
      LeaderRuntime runtime,
      NodeRegistry registry,
      LivenessMonitor liveness,
      NodeSelector selector,
      Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    this.selector = selector;
    // Random placement repairs a dead node from all nodes in place of a few. It is off because it
    // batches worse and loses data in more triple failures; turn it on where repair time matters
    // most. See journal/placement.md.
    policy =
        settings.get(LeaderSettings.PLACEMENT_POLICY).equals("random")
            ? new RandomPolicy(selector)
            : new CopysetPolicy(
                runtime.getRandom(),
                registry,
                selector,
                settings.get(LeaderSettings.PLACEMENT_FANOUT));
  }

  /** Chooses a writer's next pipeline. {@code block} is null for a new block. */
  public List<Node> choosePipeline(
      @Nullable BlockRecord block, long blockSize, AllocatePipelineRequest request)
      throws ChainFsException {
    List<Node> suspects =
        request.getSuspectStorageIdsList().stream()
            .skip(Math.max(0, request.getSuspectStorageIdsCount() - MAX_SUSPECT_COUNT))
            .map(registry::findNode)
            .filter(Objects::nonNull)
            .toList();
    if (!request.getCause().isEmpty()) {
      suspects.forEach(liveness::suspectNode);
    }
    try {
      List<Node> holders = block == null ? List.of() : listHolders(block, request.getAckedLength());
      return chooseChain(new Constraints(holders, List.of(), suspects, blockSize));
    } catch (ChainFsException e) {
      runtime.countEvent(LeaderEvent.PLACEMENT_REFUSED);
      throw e;
    }
  }

  /** Keeps the unsuspected holders and adds the best other nodes. */
  public List<Node> chooseChain(Constraints constraints) throws ChainFsException {
    List<Node> chain = new ArrayList<>();
    for (Node holder : constraints.holders()) {
      if (constraints.isUnsuspected(holder)) {
        addMember(chain, holder);
      }
    }
    if (constraints.holders().isEmpty()) {
      chain.addAll(chooseBestProposal(constraints));
    } else {
      // Replacements ignore the policy, so that one failure's copies spread over the cluster.
      selector.extendChain(
          chain,
          constraints::isPreferred,
          filter -> chooseReplacement(filter, constraints.suspects()));
    }
    if (chain.size() < Limits.REPLICA_COUNT) {
      addFallbackMembers(chain, constraints);
    }
    for (Node member : chain) {
      if (!constraints.holders().contains(member)) {
        member.recordPlacement(member.equals(chain.get(0)));
      }
    }
    return chain;
  }

  /** Avoids the suspects' hosts, whose other nodes may have failed too, and then copying nodes. */
  private @Nullable Node chooseReplacement(Predicate<Node> eligible, List<Node> suspects) {
    Predicate<Node> onOtherHost = eligible.and(node -> !NodeSelector.sharesHost(suspects, node));
    for (Predicate<Node> filter :
        List.of(onOtherHost.and(node -> !node.hasRecoveryCopy()), onOtherHost, eligible)) {
      Node node = selector.findLightlyLoadedNode(filter);
      if (node != null) {
        node.recordRecoveryCopy(RECOVERY_COPY_MILLIS);
        return node;
      }
    }
    return null;
  }

  private List<Node> listHolders(BlockRecord block, long ackedLength) throws ChainFsException {
    List<Node> holders =
        block.getReplicasList().stream()
            .filter(replica -> replica.getState() == ReplicaState.REPLICA_VALID)
            .map(registry::getNode)
            .toList();
    long requiredLength = Math.max(ackedLength, block.getLength());
    if (requiredLength > 0 && holders.stream().noneMatch(Node::isServing)) {
      throw new ChainFsException(
          ErrorCode.BLOCK_UNAVAILABLE,
          "no reachable node holds ackedLength=%d of blockId=%d; its valid replicas are on %s"
              .formatted(requiredLength, block.getBlockId(), holders));
    }
    return holders;
  }

  private List<Node> chooseBestProposal(Constraints constraints) {
    List<Node> bestChain = List.of();
    double bestCost = Double.POSITIVE_INFINITY;
    for (int proposal = 0; proposal < PROPOSAL_COUNT; proposal++) {
      List<Node> chain = policy.proposeChain(constraints::isPreferred);
      if (chain.size() < Limits.REPLICA_COUNT) {
        return chain;
      }
      // A head also serves the client's connection, so heads are balanced separately.
      double cost = chain.get(0).getRecentHeadCount();
      for (Node member : chain) {
        cost += selector.estimateCost(member);
      }
      if (cost < bestCost) {
        bestCost = cost;
        bestChain = chain;
      }
    }
    return bestChain;
  }

  /** Adds slow or leaving nodes, then suspects, then nodes that are late with a probe's answer. */
  private void addFallbackMembers(List<Node> chain, Constraints constraints)
      throws ChainFsException {
    selector.extendChain(chain, constraints::isUnsuspected, selector::findLightlyLoadedNode);
    for (Node suspect : constraints.suspects()) {
      if (constraints.isUsable(suspect) && suspect.isResponsive()) {
        addMember(chain, suspect);
      }
    }
    selector.extendChain(chain, constraints::isUsable, selector::findRandomNode);
    if (chain.size() < Limits.REPLICA_COUNT) {
      throw createShortageError(constraints);
    }
    // Another order avoids a broken link between two working nodes.
    runtime.shuffle(chain);
    runtime.countEvent(LeaderEvent.PLACEMENT_FALLBACK);
  }

  private static void addMember(List<Node> chain, Node node) {
    if (chain.size() < Limits.REPLICA_COUNT && !NodeSelector.sharesHost(chain, node)) {
      chain.add(node);
    }
  }

  private ChainFsException createShortageError(Constraints constraints) {
    List<Node> nodes = registry.getNodes();
    List<Node> candidates = nodes.stream().filter(constraints::isCandidate).toList();
    if (registry.canFormChain(constraints::isCandidate)) {
      return new ChainFsException(
          ErrorCode.NO_SPACE,
          "no space for a block: it needs %d bytes on %d hosts, but %d of the %d available storage nodes are full"
              .formatted(
                  constraints.requiredBytes(),
                  Limits.REPLICA_COUNT,
                  candidates.stream().filter(node -> !constraints.isUsable(node)).count(),
                  candidates.size()));
    }
    List<String> missingAddresses =
        nodes.stream()
            .filter(node -> !constraints.isCandidate(node))
            .limit(Limits.REPLICA_COUNT)
            .map(Node::getAddress)
            .toList();
    return new ChainFsException(
        ErrorCode.INSUFFICIENT_NODES,
        "a block needs storage nodes on %d hosts, but %d of %d registered nodes are available, on %d hosts%s"
            .formatted(
                Limits.REPLICA_COUNT,
                candidates.size(),
                nodes.size(),
                candidates.stream().map(Node::getHost).distinct().count(),
                missingAddresses.isEmpty()
                    ? ""
                    : "; unavailable nodes include " + String.join(", ", missingAddresses)));
  }
}
