package io.chainfs.metadata.leader.placement;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.health.LinkGraph;
import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.ReplacementSelector.Preference;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SuspectLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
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
   * @param spaceTest whether a node has space for a new replica
   */
  public record Constraints(
      List<Node> holders,
      List<Node> excludedNodes,
      List<Node> suspects,
      Predicate<Node> spaceTest) {
    private boolean isCandidate(Node node) {
      return node.isServing() && !excludedNodes.contains(node);
    }

    private boolean isUsable(Node node) {
      return isCandidate(node) && canHoldReplica(node);
    }

    private boolean isUsableWithoutLeader(Node node) {
      return node.isRunningButUnreachable()
          && !excludedNodes.contains(node)
          && canHoldReplica(node);
    }

    private boolean canHoldReplica(Node node) {
      return spaceTest.test(node) || holders.contains(node);
    }

    private boolean isUnsuspected(Node node) {
      return isUsable(node) && node.isResponsive() && !suspects.contains(node);
    }

    private boolean isPreferred(Node node) {
      return node.isHealthy() && isUnsuspected(node);
    }
  }

  private static final int PROPOSAL_COUNT = 3;
  private static final double MAX_SUCCESSOR_COST_RATIO = 1.2;
  private static final int MAX_SUSPECT_COUNT = 64;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final NodeSelector<Node> selector;
  private final LinkGraph graph;
  private final HashRings rings;
  private final ReplacementSelector replacements;
  private final boolean randomPlacement;
  private final int reservePercent;

  public ChainPlanner(
      LeaderRuntime runtime,
      NodeRegistry registry,
      LivenessMonitor liveness,
      LinkGraph graph,
      NodeSelector<Node> selector,
      Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    this.selector = selector;
    this.graph = graph;
    rings = new HashRings(runtime.getContext().getEventLoop(), registry, settings);
    replacements = new ReplacementSelector(registry, selector, rings);
    randomPlacement = settings.get(LeaderSettings.PLACEMENT_POLICY).equals("random");
    reservePercent = settings.get(LeaderSettings.PLACEMENT_RESERVE_PERCENT);
  }

  public void recordSeal(BlockRecord block) {
    if (block.getBlockIndex() == 0) {
      block
          .getReplicasList()
          .forEach(replica -> registry.getNode(replica).recordBytes(block.getLength()));
    }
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
            .filter(node -> request.hasEarly() || !isBehindFailedLink(node, request))
            .toList();
    if (!request.getCause().isEmpty()) {
      suspects.forEach(liveness::suspectNode);
    }
    Set<Long> avoidedHeadIds = recordSuspectLinks(request);
    // A node in its reserve would refuse an unflushed bulk stream after copying its block.
    boolean mayUseReserve =
        (block != null && !request.getBulk()) || request.getFlushing() || reservePercent == 0;
    Predicate<Node> spaceTest =
        node -> node.hasSpace(blockSize + (mayUseReserve ? 0 : getReservedBytes(node)));
    try {
      List<Node> holders =
          block == null || request.getUseDamagedSources()
              ? List.of()
              : listHolders(block, request.getAckedLength());
      Constraints constraints = new Constraints(holders, List.of(), suspects, spaceTest);
      List<Node> chain =
          chooseChain(
              constraints,
              new Preference(listSpares(block, request, constraints), request.getBulk()));
      List<Long> silentIds = request.getEarly().getStorageIdsList();
      if (chain.stream().anyMatch(node -> silentIds.contains(node.getStorageId()))) {
        runtime.countEvent(LeaderEvent.SUSPICION_DECLINED);
        return List.of();
      }
      if (chain.stream()
          .map(Node::getStorageId)
          .allMatch(request.getTriedStorageIdsList()::contains)) {
        return List.of();
      }
      // Most first blocks stay nearly empty, so recordSeal charges those.
      if (block == null && request.getBlockIndex() > 0) {
        chain.forEach(node -> node.recordBytes(blockSize));
      }
      return recordPlacements(orderChain(chain, avoidedHeadIds), holders);
    } catch (ChainFsException e) {
      runtime.countEvent(LeaderEvent.PLACEMENT_REFUSED);
      throw e;
    }
  }

  /** Returns the likely replacement of each member, or none. */
  public List<ReplicaLocation> chooseSpares(Pipeline pipeline, boolean bulk) {
    List<Node> chain = new ArrayList<>();
    for (ReplicaLocation member : pipeline.getMembersList()) {
      Node node = registry.findNode(member.getStorageId());
      if (node == null) {
        return List.of();
      }
      chain.add(node);
    }
    List<ReplicaLocation> locations = new ArrayList<>();
    for (Node spare : replacements.chooseSpares(chain, pipeline.getCapacity(), bulk)) {
      locations.add(
          runtime
              .getView()
              .getLocation(ReplicaRecord.newBuilder().setStorageId(spare.getStorageId()).build()));
    }
    return locations;
  }

  /** Returns the writer's spares, beginning with those of the members that leave. */
  private List<Node> listSpares(
      @Nullable BlockRecord block, AllocatePipelineRequest request, Constraints constraints) {
    List<Node> spares = new ArrayList<>();
    if (block == null || block.getStamp() == 0) {
      return spares;
    }
    List<Node> survivors = listSurvivors(constraints);
    for (int index = 0;
        index < Math.min(Limits.REPLICA_COUNT, request.getSpareStorageIdsCount());
        index++) {
      Node spare = registry.findNode(request.getSpareStorageIds(index));
      if (spare != null) {
        boolean stays = survivors.contains(registry.getNode(block.getReplicas(index)));
        spares.add(stays ? spares.size() : 0, spare);
      }
    }
    return spares;
  }

  /**
   * Chooses the nodes of a recovered block. They form no chain, and need to reach only one of
   * {@code sources}, which hold all its bytes.
   */
  public List<Node> chooseRecoveryNodes(Constraints constraints, List<Node> sources)
      throws ChainFsException {
    for (BiPredicate<Node, Node> linkTest : graph.listLinkTests()) {
      Predicate<Node> reachesSource =
          node ->
              sources.contains(node)
                  || sources.stream().anyMatch(source -> linkTest.test(source, node));
      List<Node> nodes = listSurvivors(constraints);
      nodes.removeIf(reachesSource.negate());
      if (addReplacements(nodes, constraints, reachesSource, Preference.NONE)) {
        return recordPlacements(nodes, constraints.holders());
      }
    }
    return recordPlacements(
        chooseFallbackChain(constraints, /* forWriter= */ false), constraints.holders());
  }

  /** Returns whether a node that is not a suspect could join {@code members}. */
  public boolean hasUnsuspectedNode(Constraints constraints, List<Node> members) {
    return registry.getNodes().stream()
        .anyMatch(
            node ->
                constraints.isUnsuspected(node)
                    && !registry.isVacated(node)
                    && !NodeSelector.sharesHost(members, node));
  }

  /** A writer can only guess which end of a silent link has failed. In a partition, neither has. */
  private boolean isBehindFailedLink(Node suspect, AllocatePipelineRequest request) {
    long storageId = suspect.getStorageId();
    return graph.isConnected(suspect, suspect)
        && request.getSuspectLinksList().stream()
            .anyMatch(
                link ->
                    link.getUpstreamStorageId() == storageId
                        || link.getDownstreamStorageId() == storageId);
  }

  /** Returns the storage IDs of the nodes that the writer itself cannot reach. */
  private Set<Long> recordSuspectLinks(AllocatePipelineRequest request) {
    Set<Long> avoidedHeadIds = new HashSet<>();
    for (SuspectLink link :
        request.getSuspectLinksList().stream().limit(MAX_SUSPECT_COUNT).toList()) {
      Node upstream = registry.findNode(link.getUpstreamStorageId());
      Node downstream = registry.findNode(link.getDownstreamStorageId());
      if (link.getUpstreamStorageId() == 0) {
        avoidedHeadIds.add(link.getDownstreamStorageId());
      } else if (upstream != null
          && downstream != null
          && !upstream.equals(downstream)
          && !request.getCause().isEmpty()) {
        graph.recordFailure(upstream, downstream);
      }
    }
    return avoidedHeadIds;
  }

  /** Keeps as many survivors as a chain can have whose members all reach each other. */
  private List<Node> chooseChain(Constraints constraints, Preference preference)
      throws ChainFsException {
    List<Node> holders = constraints.holders();
    for (BiPredicate<Node, Node> linkTest : graph.listLinkTests()) {
      if (holders.isEmpty()) {
        List<Node> chain = chooseBestProposal(constraints, linkTest, preference.bulk());
        if (!chain.isEmpty()) {
          return chain;
        }
        continue;
      }
      Predicate<Node> reachesHolder =
          node -> holders.stream().anyMatch(holder -> linkTest.test(holder, node));
      for (List<Node> chain : listSubsets(listSurvivors(constraints), linkTest)) {
        if (addReplacements(
            chain,
            constraints,
            reachesHolder.and(node -> reachesAll(node, chain, linkTest)),
            preference)) {
          return chain;
        }
      }
    }
    return chooseFallbackChain(constraints, /* forWriter= */ true);
  }

  private static List<Node> listSurvivors(Constraints constraints) {
    List<Node> survivors = new ArrayList<>();
    constraints.holders().stream()
        .filter(holder -> constraints.isUnsuspected(holder) && !holder.hasHungDisk())
        .forEach(holder -> addMember(survivors, holder));
    return survivors;
  }

  /**
   * Returns the subsets whose nodes reach each other: the largest first, then the best connected.
   */
  private static List<List<Node>> listSubsets(List<Node> nodes, BiPredicate<Node, Node> linkTest) {
    List<List<Node>> subsets = new ArrayList<>();
    subsets.add(new ArrayList<>());
    for (Node node : nodes) {
      for (List<Node> subset : List.copyOf(subsets)) {
        if (reachesAll(node, subset, linkTest)) {
          List<Node> extended = new ArrayList<>(subset);
          extended.add(node);
          subsets.add(extended);
        }
      }
    }
    subsets.sort(
        Comparator.<List<Node>>comparingInt(subset -> -subset.size())
            .thenComparingLong(
                subset -> subset.stream().mapToLong(LinkGraph::countUnusableLinks).sum()));
    return subsets;
  }

  /** A node fails the test with itself if its side of a partition is too small for a chain. */
  private static boolean reachesAll(
      Node node, List<Node> members, BiPredicate<Node, Node> linkTest) {
    return linkTest.test(node, node)
        && members.stream().allMatch(member -> linkTest.test(member, node));
  }

  /** Returns whether the chain is complete. */
  private boolean addReplacements(
      List<Node> chain,
      Constraints constraints,
      Predicate<Node> linkFilter,
      Preference preference) {
    replacements.extendChain(
        chain,
        node -> constraints.isPreferred(node) && linkFilter.test(node),
        constraints.suspects(),
        preference);
    return chain.size() == Limits.REPLICA_COUNT;
  }

  /** Returns the order with the fewest unusable links, and the given order if it is as good. */
  private static List<Node> orderChain(List<Node> chain, Set<Long> avoidedHeadIds) {
    List<Node> bestOrder = chain;
    int bestCount = Integer.MAX_VALUE;
    // Three rotations in each direction are all permutations of three members.
    for (int permutation = 1; permutation <= 2 * chain.size() && bestCount > 0; permutation++) {
      int unusableCount = avoidedHeadIds.contains(chain.get(0).getStorageId()) ? 1 : 0;
      for (int index = 1; index < chain.size(); index++) {
        unusableCount += LinkGraph.isUsable(chain.get(index - 1), chain.get(index)) ? 0 : 1;
      }
      if (unusableCount < bestCount) {
        bestCount = unusableCount;
        bestOrder = List.copyOf(chain);
      }
      Collections.rotate(chain, -1);
      if (permutation == chain.size()) {
        Collections.reverse(chain);
      }
    }
    return bestOrder;
  }

  private static List<Node> recordPlacements(List<Node> chain, List<Node> holders) {
    for (Node member : chain) {
      if (!holders.contains(member)) {
        member.recordPlacement(member.equals(chain.get(0)));
      }
    }
    return chain;
  }

  private List<Node> listHolders(BlockRecord block, long ackedLength) throws ChainFsException {
    List<Node> holders =
        block.getReplicasList().stream()
            .filter(replica -> replica.getState() == ReplicaState.REPLICA_VALID)
            .map(registry::getNode)
            .toList();
    long requiredLength = Math.max(ackedLength, block.getLength());
    // The new members copy from a holder without a call from the leader.
    if (requiredLength > 0
        && holders.stream().noneMatch(node -> node.isServing() || node.isRunningButUnreachable())) {
      throw new ChainFsException(
          ErrorCode.BLOCK_UNAVAILABLE,
          "no reachable node holds ackedLength=%d of blockId=%d; its valid replicas are on %s"
              .formatted(requiredLength, block.getBlockId(), holders));
    }
    return holders;
  }

  private List<Node> chooseBestProposal(
      Constraints constraints, BiPredicate<Node, Node> linkTest, boolean bulk) {
    List<Node> bestChain = List.of();
    double bestCost = Double.POSITIVE_INFINITY;
    for (int proposal = 0; proposal < PROPOSAL_COUNT; proposal++) {
      List<Node> chain = new ArrayList<>();
      int ringIndex = rings.chooseRing(bulk);
      selector.extendChain(
          chain,
          node -> constraints.isPreferred(node) && reachesAll(node, chain, linkTest),
          filter ->
              chain.isEmpty() || randomPlacement
                  ? selector.findRandomNode(filter)
                  : chooseSuccessor(ringIndex, chain.get(chain.size() - 1), filter));
      if (chain.size() < Limits.REPLICA_COUNT) {
        continue;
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

  /** The rack rule makes several nodes of a ring share one successor, which may then be skipped. */
  private @Nullable Node chooseSuccessor(int ringIndex, Node node, Predicate<Node> filter) {
    Node first = rings.findSuccessor(ringIndex, node, filter);
    if (first == null || !registry.canSpanThreeRacks()) {
      return first;
    }
    Node second = rings.findSuccessor(ringIndex, first, filter);
    return second != null
            && selector.estimateCost(first)
                > MAX_SUCCESSOR_COST_RATIO * selector.estimateCost(second)
        ? second
        : first;
  }

  /**
   * Ignores links, and adds slow or leaving nodes, then suspects, then nodes that are late with a
   * probe's answer. A writer also gets running nodes that this leader cannot call, because its
   * stream needs no such call. A recovery gets them if its calls are relayed.
   */
  private List<Node> chooseFallbackChain(Constraints requested, boolean forWriter)
      throws ChainFsException {
    Constraints constraints = excludeStoppableNodes(requested);
    List<Node> chain = listSurvivors(constraints);
    addReplacements(chain, constraints, node -> true, Preference.NONE);
    selector.extendChain(chain, constraints::isUnsuspected, selector::findLightlyLoadedNode);
    for (Node suspect : constraints.suspects()) {
      if (constraints.isUsable(suspect) && suspect.isResponsive()) {
        addMember(chain, suspect);
      }
    }
    selector.extendChain(chain, constraints::isUsable, selector::findRandomNode);
    registry.getNodes().stream()
        .filter(constraints::isUsableWithoutLeader)
        .filter(node -> forWriter || registry.needsRelay(node))
        .forEach(node -> addMember(chain, node));
    if (chain.size() < Limits.REPLICA_COUNT) {
      throw createShortageError(constraints);
    }
    // Another order may avoid a broken link that nobody has reported.
    runtime.shuffle(chain);
    runtime.countEvent(LeaderEvent.PLACEMENT_FALLBACK);
    return chain;
  }

  /** An operator may stop vacated nodes for good, and all nodes in maintenance at once. */
  private Constraints excludeStoppableNodes(Constraints constraints) {
    boolean onlyMaintenance =
        constraints.holders().isEmpty()
            && registry.getNodes().stream()
                .filter(node -> constraints.isUsable(node) && !registry.isVacated(node))
                .allMatch(Node::isInMaintenance);
    List<Node> excludedNodes = new ArrayList<>(constraints.excludedNodes());
    registry.getNodes().stream()
        .filter(node -> registry.isVacated(node) || (onlyMaintenance && node.isInMaintenance()))
        .forEach(excludedNodes::add);
    return new Constraints(
        constraints.holders(), excludedNodes, constraints.suspects(), constraints.spaceTest());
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
          "no space for a block: it needs space on %d hosts, but %d of the %d available storage nodes are full"
              .formatted(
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

  /**
   * Includes recent writes, because a batch job can fill a small reserve between two heartbeats.
   */
  private long getReservedBytes(Node node) {
    return node.getReserveBytes(reservePercent) + node.getRecentBytes();
  }
}
