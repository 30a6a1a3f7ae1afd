package io.chainfs.metadata.leader.placement;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.health.LinkGraph;
import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.ReplacementSelector.Preference;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SuspectLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the request for a new block, a rebuilt pipeline or a recovered block into {@link
 * Constraints}, and orders and accounts for the nodes that {@link ChainSelector} finds.
 */
public final class ChainPlanner {
  private static final int MAX_SUSPECT_COUNT = 64;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final LinkGraph graph;
  private final ReplacementSelector replacements;
  private final ChainSelector chains;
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
    this.graph = graph;
    HashRings rings = new HashRings(runtime.getContext().getEventLoop(), registry, settings);
    replacements = new ReplacementSelector(registry, selector, rings);
    var fallback = new FallbackSelector(runtime, registry, selector, replacements);
    chains = new ChainSelector(registry, selector, graph, rings, replacements, fallback, settings);
    reservePercent = settings.get(LeaderSettings.PLACEMENT_RESERVE_PERCENT);
  }

  public void recordSeal(BlockRecord block) {
    if (block.getBlockIndex() == 0) {
      block
          .getReplicasList()
          .forEach(replica -> registry.getNode(replica).recordBytes(block.getLength()));
    }
  }

  /**
   * Chooses a writer's next pipeline. Returns none if it would not help the writer.
   *
   * @param block null for a new block
   * @param standby the first choice for a new member
   */
  public List<Node> choosePipeline(
      @Nullable BlockRecord block,
      long blockSize,
      AllocatePipelineRequest writerRequest,
      @Nullable Node standby)
      throws ChainFsException {
    AllocatePipelineRequest request = clearOutageSuspects(block, writerRequest);
    List<Long> silentIds = request.getEarly().getStorageIdsList();
    List<Node> suspects =
        request.getSuspectStorageIdsList().stream()
            .skip(Math.max(0, request.getSuspectStorageIdsCount() - MAX_SUSPECT_COUNT))
            .map(registry::findNode)
            .filter(Objects::nonNull)
            .filter(
                node ->
                    silentIds.contains(node.getStorageId()) || !isBehindFailedLink(node, request))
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
          chains.chooseChain(
              constraints,
              new Preference(listSpares(block, request, constraints), request.getBulk(), standby),
              avoidedHeadIds);
      if (chain.stream().anyMatch(node -> silentIds.contains(node.getStorageId()))) {
        runtime.countEvent(LeaderEvent.SUSPICION_DECLINED);
        return List.of();
      }
      if (chain.stream()
          .map(Node::getStorageId)
          .allMatch(request.getTriedStorageIdsList()::contains)) {
        return List.of();
      }
      List<Node> orderedChain = orderChain(chain, avoidedHeadIds);
      if (request.getPlanned()
          && (holders.containsAll(chain) || !isConnected(orderedChain, avoidedHeadIds))) {
        return List.of();
      }
      // Most first blocks stay nearly empty, so recordSeal charges those.
      if (block == null && request.getBlockIndex() > 0) {
        chain.forEach(node -> node.recordBytes(blockSize));
      }
      return recordPlacements(orderedChain, holders);
    } catch (ChainFsException e) {
      runtime.countEvent(LeaderEvent.PLACEMENT_REFUSED);
      throw e;
    }
  }

  /**
   * An outage makes a client suspect every node that it has used, although those have registered
   * since. The first attempt after it therefore keeps the members, and copies nothing. A writer
   * whose old chain is only silent would discard such a pipeline.
   */
  private static AllocatePipelineRequest clearOutageSuspects(
      @Nullable BlockRecord block, AllocatePipelineRequest request) {
    return block != null
            && block.getPendingStamp() == 0
            && request.getChainEnded()
            && Blocks.hasRestartedMembers(block)
        ? request.toBuilder().clearSuspectStorageIds().clearSuspectLinks().build()
        : request;
  }

  /** Returns whether {@code node} may keep the standby of a block with these members. */
  public boolean allowsStandby(List<Node> members, Node node) {
    return !node.isDead()
        && !node.isDecommissioning()
        && !node.getLoad().getOpenReplicaLimitReached()
        && node.hasSpace(Math.max(1, node.getReserveBytes(reservePercent)))
        && !NodeSelector.sharesHost(members, node);
  }

  /** Returns whether the promotion of a standby on {@code node} could leave a chain in one rack. */
  public boolean risksSingleRackChain(List<Node> members, Node node) {
    return registry.hasSeveralRacks() && ReplacementSelector.countRackPeers(members, node) > 1;
  }

  /** Returns null if no node that matches {@code filter} is suitable, or none of those is idle. */
  public @Nullable Node chooseStandby(
      List<Node> members, long blockSize, Predicate<Node> filter, Predicate<Node> idle) {
    return replacements.chooseStandby(
        members,
        filter.and(
            node ->
                node.hasSentHeartbeat()
                    && node.isWritable(blockSize + getReservedBytes(node))
                    && allowsStandby(members, node)
                    && members.stream().anyMatch(member -> graph.sharesSide(node, member))),
        idle);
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
    List<Node> survivors = constraints.listSurvivors();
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

  /** Chooses the nodes of a recovered block, of which {@code sources} hold all bytes. */
  public List<Node> chooseRecoveryNodes(Constraints constraints, List<Node> sources)
      throws ChainFsException {
    return recordPlacements(
        chains.chooseRecoveryNodes(constraints, sources), constraints.holders());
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

  /** A writer can only guess which end of a silent link has failed. Between sides, neither has. */
  private boolean isBehindFailedLink(Node suspect, AllocatePipelineRequest request) {
    boolean separated = false;
    for (SuspectLink link : request.getSuspectLinksList()) {
      Node upstream = registry.findNode(link.getUpstreamStorageId());
      Node downstream = registry.findNode(link.getDownstreamStorageId());
      if (link.getUpstreamStorageId() == 0 && suspect.equals(downstream)) {
        return false;
      }
      separated |=
          upstream != null
              && downstream != null
              && (suspect.equals(upstream) || suspect.equals(downstream))
              && graph.areSeparated(upstream, downstream);
    }
    return separated && !graph.isCutOff(suspect);
  }

  /** Returns whether no link of the chain, including the writer's, is known to have failed. */
  private boolean isConnected(List<Node> chain, Set<Long> avoidedHeadIds) {
    return !avoidedHeadIds.contains(chain.get(0).getStorageId())
        && IntStream.range(1, chain.size())
            .allMatch(index -> graph.isPresumedWorking(chain.get(index - 1), chain.get(index)));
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
    if (requiredLength == 0 && graph.isPartitioned()) {
      // A block without bytes may move to any side.
      return List.of();
    }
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

  /**
   * Includes recent writes, because a batch job can fill a small reserve between two heartbeats.
   */
  private long getReservedBytes(Node node) {
    return node.getReserveBytes(reservePercent) + node.getRecentBytes();
  }
}
