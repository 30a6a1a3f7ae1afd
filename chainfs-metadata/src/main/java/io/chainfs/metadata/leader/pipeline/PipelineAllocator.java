package io.chainfs.metadata.leader.pipeline;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.ChainPlanner;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.standby.StandbyManager;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.StandbyState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides whether a writer gets the pipeline that it asks for. */
public final class PipelineAllocator {
  /** A longer copy takes more time than a new connection, or than a few requests to the leader. */
  private static final long MAX_SHORT_COPY_BYTES = 8 << 20;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final ChainPlanner planner;
  private final StandbyManager standbys;
  private final SuspicionProber suspicions;
  private final BulkMoves bulkMoves;

  public PipelineAllocator(
      LeaderRuntime runtime,
      NodeRegistry registry,
      ChainPlanner planner,
      StandbyManager standbys,
      SuspicionProber suspicions) {
    this.runtime = runtime;
    this.registry = registry;
    this.planner = planner;
    this.standbys = standbys;
    this.suspicions = suspicions;
    bulkMoves = new BulkMoves(runtime);
  }

  /** Returns the request with the suspects that probes confirm, or nothing if they refute them. */
  public CompletableFuture<Optional<AllocatePipelineRequest>> checkSuspicion(
      BlockRecord block, AllocatePipelineRequest request) {
    Node readyStandby = standbys.findCaughtUpNode(block);
    List<Node> peers = new ArrayList<>();
    block.getReplicasList().stream()
        .filter(
            replica ->
                block.getPendingStamp() == 0
                    || block.getPendingReplicaIdsList().contains(replica.getReplicaId()))
        .forEach(replica -> peers.add(registry.getNode(replica)));
    if (readyStandby != null) {
      peers.add(readyStandby);
    }
    return suspicions.checkRequest(request, peers, estimateCost(block, request));
  }

  /** Returns no node if the leader declines the request. */
  public List<Node> choosePipeline(
      @Nullable BlockRecord block, long blockSize, AllocatePipelineRequest request)
      throws ChainFsException {
    if (block == null) {
      return planner.choosePipeline(null, blockSize, request, null);
    }
    boolean longCopy = request.getAckedLength() > MAX_SHORT_COPY_BYTES;
    if (request.getPlanned()
        && request.getBulk()
        && longCopy
        && hasRunningMembers(block)
        && bulkMoves.deferMove(block, request.getAckedLength())) {
      return List.of();
    }
    // The chain of a planned move works, so it stays until the change copies no block.
    boolean deferrable =
        request.getPlanned()
            && !request.getBulk()
            && request.getAckedLength() > Limits.MAX_CHEAP_COPY_BYTES
            && hasRunningMembers(block);
    Node standby =
        Standbys.hasFailedPromotion(block, request) ? null : standbys.findPromotableNode(block);
    boolean ready = standby != null && standbys.findCaughtUpNode(block) != null;
    if (deferrable && !isReadyForMove(block, standby) && standbys.deferMove(block)) {
      return List.of();
    }
    AllocatePipelineRequest.Builder planned =
        (ready ? clearSuspicion(request, standby) : request).toBuilder();
    if (deferrable && ready) {
      keepOneLeavingMember(block, planned);
    }
    if (longCopy) {
      // A node's chains share a few spares, on which their copies would queue.
      planned.clearSpareStorageIds();
    }
    List<Node> chain = planner.choosePipeline(block, blockSize, planned.build(), standby);
    if (deferrable
        && estimateCost(block, request).estimateForChain(chain, List.of()) > 0
        && standbys.deferMove(block)) {
      return List.of();
    }
    if (request.hasEarly() && !justifiesChange(block, request, chain)) {
      runtime.countEvent(LeaderEvent.SUSPICION_DECLINED);
      return List.of();
    }
    if (standby != null && chain.contains(standby)) {
      runtime.countEvent(LeaderEvent.STANDBY_PROMOTED);
    }
    return chain;
  }

  /**
   * A wait for a disk names no silent node, and justifies no copy of a block. The exception is a
   * promoted standby, whose disk no flush has tested.
   */
  private boolean justifiesChange(
      BlockRecord block, AllocatePipelineRequest request, List<Node> chain) {
    List<Long> silentIds = request.getEarly().getStorageIdsList();
    long waitMicros = request.getEarly().getWaitMicros();
    if (Standbys.hasFailedPromotion(block, request) && waitMicros >= ChangeCost.MAX_NANOS / 1000) {
      return true;
    }
    long silenceMicros = silentIds.isEmpty() ? 0 : waitMicros;
    return silenceMicros >= estimateCost(block, request).estimateForChain(chain, silentIds) / 1000;
  }

  private ChangeCost estimateCost(BlockRecord block, AllocatePipelineRequest request) {
    long ackedLength = request.getAckedLength();
    Node readyStandby = standbys.findCaughtUpNode(block);
    return readyStandby != null
        ? new ChangeCost(ackedLength, listHolders(block), readyStandby, ackedLength)
        : new ChangeCost(
            ackedLength,
            listHolders(block),
            standbys.findPromotableNode(block),
            Math.min(ackedLength, standbys.getStandbyLength(block)));
  }

  private boolean isReadyForMove(BlockRecord block, @Nullable Node standby) {
    return standby != null
        && !standby.isSlow()
        && standbys.getState(block) == StandbyState.STANDBY_READY;
  }

  private boolean hasRunningMembers(BlockRecord block) {
    return listHolders(block).stream()
            .filter(node -> node.isResponsive() && !node.hasHungDisk())
            .count()
        == Limits.REPLICA_COUNT;
  }

  private List<Node> listHolders(BlockRecord block) {
    return Blocks.getValidReplicas(block).stream().map(registry::getNode).toList();
  }

  /** The standby replaces one member, preferably one that will stop. Others ask again later. */
  private void keepOneLeavingMember(BlockRecord block, AllocatePipelineRequest.Builder request) {
    List<Long> suspectIds = List.copyOf(request.getSuspectStorageIdsList());
    List<Long> stayingIds =
        listHolders(block).stream()
            .filter(node -> suspectIds.contains(node.getStorageId()))
            .sorted(Comparator.comparing(node -> !node.isDraining()))
            .skip(1)
            .map(Node::getStorageId)
            .toList();
    request
        .clearSuspectStorageIds()
        .addAllSuspectStorageIds(
            suspectIds.stream().filter(id -> !stayingIds.contains(id)).toList());
  }

  /**
   * A writer remembers a demoted member as a suspect. The standby has caught up since, which is
   * newer evidence, unless this request's own probe has found it silent.
   */
  private static AllocatePipelineRequest clearSuspicion(
      AllocatePipelineRequest request, @Nullable Node standby) {
    if (standby == null
        || request.getEarly().getStorageIdsList().contains(standby.getStorageId())) {
      return request;
    }
    long storageId = standby.getStorageId();
    return request.toBuilder()
        .clearSuspectStorageIds()
        .addAllSuspectStorageIds(
            request.getSuspectStorageIdsList().stream().filter(id -> id != storageId).toList())
        .clearSuspectLinks()
        .addAllSuspectLinks(
            request.getSuspectLinksList().stream()
                .filter(link -> link.getDownstreamStorageId() != storageId)
                .toList())
        .build();
  }
}
