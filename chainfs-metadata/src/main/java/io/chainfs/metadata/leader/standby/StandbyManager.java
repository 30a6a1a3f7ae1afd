package io.chainfs.metadata.leader.standby;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.ChainPlanner;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.SetStandbyCommand;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.StandbyState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a standby to each open block, keeps it following, and replaces it when its node no longer
 * serves the purpose. Readiness is soft state, and affects only the length of a stall. See
 * journal/standby-replica.md.
 */
public final class StandbyManager implements NodeRegistry.Listener {
  /** Small files and the blocks of fast streams end sooner, and get no standby. */
  public static final long MIN_BLOCK_AGE_MILLIS = 2000;

  private static final long RECHECK_MILLIS = 1000;
  private static final long MAX_BACKOFF_MILLIS = 30_000;
  private static final Duration FOLLOW_WAIT = Duration.ofSeconds(1);

  /** How long a planned move waits for a standby that follows, and for one to be assigned. */
  private static final long MAX_MOVE_WAIT_MILLIS = 120_000;

  private static final long MAX_ASSIGNMENT_WAIT_MILLIS = 15_000;

  /** Bounds the share of the serving loop, and the calls that a new leader sends at once. */
  private static final int MAX_CHECKS_PER_TICK = 400;

  /** A node with this many unready standbys gets no further one, unless nodes have many blocks. */
  private static final int MAX_COPIES_PER_NODE = 2;

  /** A node may always copy one in this many of a node's mean number of standbys at a time. */
  private static final int BLOCKS_PER_COPY = 16;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final NodeClient nodeClient;
  private final ChainPlanner planner;
  private final Map<Long, TrackedBlock> blocksById = new LinkedHashMap<>();

  /** The copies that run as of this tick. */
  private final CopyRates copies = new CopyRates();

  public StandbyManager(
      LeaderRuntime runtime, NodeRegistry registry, NodeClient nodeClient, ChainPlanner planner) {
    this.runtime = runtime;
    this.registry = registry;
    this.nodeClient = nodeClient;
    this.planner = planner;
  }

  public void start() {
    registry.addListener(this);
    List<Long> blockIds =
        runtime.getView().getOpenFiles().values().stream()
            .flatMap(file -> file.getBlockIdsList().stream())
            .toList();
    runtime.runAfter(runtime.loadBlocks(blockIds), () -> blockIds.forEach(this::inheritBlock));
    runtime.schedulePeriodic(JobRuntime.TICK_INTERVAL, this::checkBlocks);
  }

  /** A demoted member that runs has all bytes, so its block need not wait for the next tick. */
  public void recordCommit(BlockRecord block) {
    TrackedBlock tracked = trackBlock(block.getBlockId());
    Node demoted = block.hasDemoted() ? registry.getNode(block.getDemoted()) : null;
    if (demoted != null && demoted.isServing() && !demoted.isProbing()) {
      runtime.schedule(
          Duration.ZERO,
          () -> {
            if (tracked.equals(blocksById.get(tracked.blockId)) && !tracked.proposing) {
              checkBlock(tracked);
            }
          });
    }
  }

  /** Takes a block whose pipeline may have been committed. */
  private TrackedBlock trackBlock(long blockId) {
    TrackedBlock tracked =
        blocksById.computeIfAbsent(
            blockId, unused -> new TrackedBlock(blockId, runtime.getTimeMillis()));
    tracked.resetProgress();
    tracked.finishMove();
    return tracked;
  }

  private void inheritBlock(long blockId) {
    if (blocksById.containsKey(blockId)) {
      return;
    }
    TrackedBlock tracked = trackBlock(blockId);
    BlockRecord block = runtime.getView().getBlock(blockId);
    if (block != null) {
      tracked.updateReplicas(block, registry);
      if (tracked.standby != null) {
        tracked.standby.markInherited();
      }
    }
  }

  public void forgetBlock(long blockId) {
    blocksById.remove(blockId);
  }

  /** Returns the node of the block's standby, ready or not. */
  public @Nullable Node findNode(BlockRecord block) {
    ReplicaRecord standby = Standbys.findStandby(block);
    return standby == null ? null : registry.getNode(standby);
  }

  /**
   * Like {@link #findNode}, unless the node is failing or leaving, or has said that it copies
   * nothing.
   */
  public @Nullable Node findPromotableNode(BlockRecord block) {
    Node node = findNode(block);
    TrackedReplica standby = findTrackedStandby(block);
    boolean stopped =
        block.hasStandby() && standby != null && (standby.isBulk() || standby.isRefused());
    return node == null || stopped || !TrackedReplica.canJoinChain(node) ? null : node;
  }

  public StandbyState getState(BlockRecord block) {
    TrackedBlock tracked = blocksById.get(block.getBlockId());
    if (tracked == null || !needsStandby(tracked)) {
      return StandbyState.STANDBY_NOT_NEEDED;
    }
    if (Standbys.findStandby(block) == null) {
      return StandbyState.STANDBY_MISSING;
    }
    TrackedReplica standby = tracked.findStandby(block);
    return standby != null && standby.isReady()
        ? StandbyState.STANDBY_READY
        : StandbyState.STANDBY_NOT_READY;
  }

  /** Like {@link #findNode}, if the standby is ready, or probably is after an election. */
  public @Nullable Node findCaughtUpNode(BlockRecord block) {
    TrackedReplica standby = findTrackedStandby(block);
    return standby != null && standby.isPresumedReady() ? standby.node : null;
  }

  /** Returns how many bytes the standby is known to have. */
  public long getStandbyLength(BlockRecord block) {
    TrackedReplica standby = findTrackedStandby(block);
    return standby == null ? 0 : standby.getDurableLength();
  }

  /**
   * Takes a planned move that would copy the block, and replaces a standby that cannot serve it.
   * Returns whether the move should wait for the standby.
   */
  public boolean deferMove(BlockRecord block) {
    TrackedBlock tracked = blocksById.get(block.getBlockId());
    if (tracked == null || !allowsStandbys() || tracked.isBulk()) {
      return false;
    }
    int streamCount =
        listMembers(block).stream()
            .mapToInt(member -> member.getLoad().getStreamCount())
            .max()
            .orElse(0);
    return tracked.recordMoveRequest(runtime.getTimeMillis(), streamCount)
        < (tracked.standby != null && (tracked.standby.isReady() || tracked.standby.isCopying())
            ? MAX_MOVE_WAIT_MILLIS
            : MAX_ASSIGNMENT_WAIT_MILLIS);
  }

  public long countUnreadyBlocks() {
    return blocksById.values().stream()
        .filter(tracked -> needsStandby(tracked) && !tracked.isReady())
        .count();
  }

  @Override
  public void onNodeRegistered(Node node) {
    blocksById.values().forEach(tracked -> tracked.recordLag(node));
  }

  @Override
  public void onStandbysLagging(Node node, List<Long> blockIds) {
    blockIds.stream()
        .map(blocksById::get)
        .filter(Objects::nonNull)
        .forEach(tracked -> tracked.recordLag(node));
  }

  private @Nullable TrackedReplica findTrackedStandby(BlockRecord block) {
    TrackedBlock tracked = blocksById.get(block.getBlockId());
    return tracked == null ? null : tracked.findStandby(block);
  }

  private boolean needsStandby(TrackedBlock tracked) {
    return allowsStandbys()
        && !tracked.isBulk()
        && (tracked.standby != null
            || runtime.getTimeMillis() - tracked.startMillis >= MIN_BLOCK_AGE_MILLIS);
  }

  private boolean allowsStandbys() {
    return getFeatureLevel().allowsStandbys();
  }

  private FeatureLevel getFeatureLevel() {
    return FeatureLevel.of(runtime.getView().getSummary());
  }

  private void checkBlocks() {
    long nowMillis = runtime.getTimeMillis();
    List<TrackedBlock> dueBlocks = new ArrayList<>();
    copies.clear();
    for (TrackedBlock tracked : blocksById.values()) {
      tracked.forEachReplica(this::countCopy);
      if (nowMillis >= tracked.dueMillis && !tracked.proposing) {
        dueBlocks.add(tracked);
      }
    }
    dueBlocks.sort(
        Comparator.<TrackedBlock, Boolean>comparing(tracked -> !tracked.isMovePending(nowMillis))
            .thenComparingLong(tracked -> tracked.dueMillis));
    dueBlocks.stream().limit(MAX_CHECKS_PER_TICK).forEach(this::checkBlock);
  }

  private void countCopy(TrackedReplica replica) {
    if (replica.isCatchingUp()) {
      copies.addCopy(replica.node, replica.sources);
    }
  }

  private void checkBlock(TrackedBlock tracked) {
    long nowMillis = runtime.getTimeMillis();
    BlockRecord block = runtime.getView().getBlock(tracked.blockId);
    if (block == null || !hasLivePipeline(block)) {
      forgetBlock(tracked.blockId);
      return;
    }
    tracked.dueMillis = nowMillis + addJitter(RECHECK_MILLIS);
    tracked.updateReplicas(block, registry);
    TrackedReplica standby = tracked.standby;
    TrackedReplica successor = tracked.successor;
    if (successor != null) {
      checkSuccessor(tracked, block, successor);
    } else if (standby != null) {
      checkStandby(tracked, block, standby);
    } else if (allowsStandbys() && nowMillis >= tracked.startMillis + MIN_BLOCK_AGE_MILLIS) {
      replaceStandby(tracked, block, node -> true, /* mustLeave= */ false);
    } else if (allowsStandbys()) {
      tracked.dueMillis = tracked.startMillis + MIN_BLOCK_AGE_MILLIS;
    }
    if (!tracked.proposing && block.hasDemoted() && standby != null && standby.answered) {
      proposeChange(tracked, createCommand(block).setKeepStandby(true));
    }
    // After an outage, the commit of the next pipeline would discard the call's result.
    if (!tracked.proposing && !Blocks.hasRestartedMembers(block)) {
      tracked.forEachReplica(replica -> sendFollowCall(tracked, block, replica));
    }
  }

  private void checkStandby(TrackedBlock tracked, BlockRecord block, TrackedReplica standby) {
    List<Node> members = listMembers(block);
    boolean mustLeave = mustLeave(block, members, standby);
    if (mustLeave || isOverdue(tracked, block, members, standby)) {
      replaceStandby(tracked, block, other -> !other.equals(standby.node), mustLeave);
    } else if (block.hasStandby()
        && !(block.hasDemoted() && standby.answered)
        && planner.risksSingleRackChain(members, standby.node)) {
      replaceStandby(
          tracked,
          block,
          other -> !planner.risksSingleRackChain(members, other),
          /* mustLeave= */ false);
    }
  }

  /** The successor takes over once it is ready or the standby fails, unless it is no better. */
  private void checkSuccessor(TrackedBlock tracked, BlockRecord block, TrackedReplica successor) {
    List<Node> members = listMembers(block);
    TrackedReplica standby = tracked.standby;
    boolean standbySuffices =
        standby != null
            && standby.isReady()
            && standby.isHealthy(members)
            && !planner.risksSingleRackChain(members, standby.node);
    if (standbySuffices
        || !planner.allowsStandby(members, successor.node)
        || successor.isOverdue(
            members, /* promoted= */ false, /* needed= */ true, runtime.getTimeMillis())) {
      proposeChange(tracked, createCommand(block).setSuccessor(true));
    } else if (standby == null
        || (successor.isReady() && successor.isHealthy(members))
        || mustLeave(block, members, standby)
        || (isOverdue(tracked, block, members, standby) && !standby.isReady())) {
      proposeChange(tracked, createCommand(block).setStorageId(successor.node.getStorageId()));
    }
  }

  private boolean mustLeave(BlockRecord block, List<Node> members, TrackedReplica standby) {
    return block.hasStandby() && !planner.allowsStandby(members, standby.node);
  }

  private boolean isOverdue(
      TrackedBlock tracked, BlockRecord block, List<Node> members, TrackedReplica standby) {
    long nowMillis = runtime.getTimeMillis();
    return standby.isOverdue(
        members, !block.hasStandby(), tracked.isMovePending(nowMillis), nowMillis);
  }

  /** The replicas of a restored block must stay as they are until its lease has ended. */
  private boolean hasLivePipeline(BlockRecord block) {
    OpenFile file = runtime.getView().getOpenFiles().get(block.getFileId());
    return !block.getSealed()
        && file != null
        && file.getRecoveryStamp() == 0
        && !Blocks.isRestored(block, runtime.getView().getSummary());
  }

  /** Includes the pending members, except for the promoted standby. */
  private List<Node> listMembers(BlockRecord block) {
    ReplicaRecord standby = Standbys.findStandby(block);
    return block.getReplicasList().stream()
        .filter(replica -> !Objects.equals(replica, standby))
        .map(registry::getNode)
        .toList();
  }

  /**
   * A standby that may still recover is better than none, so it stays until another node is found.
   * A ready one also stays while that node copies the block.
   */
  private void replaceStandby(
      TrackedBlock tracked, BlockRecord block, Predicate<Node> filter, boolean mustLeave) {
    long nowMillis = runtime.getTimeMillis();
    TrackedReplica standby = tracked.standby;
    int maxCopyCount =
        Math.max(
            MAX_COPIES_PER_NODE, blocksById.size() / registry.getNodes().size() / BLOCKS_PER_COPY);
    List<Node> holders = listHolders(block);
    Node target = null;
    if (nowMillis >= tracked.retryMillis && holders.stream().anyMatch(Node::isResponsive)) {
      target =
          planner.chooseStandby(
              listMembers(block),
              block.getCapacity(),
              filter,
              node -> copies.countCopiesTo(node) < maxCopyCount);
    }
    if (target != null) {
      copies.addCopy(target, holders);
      runtime.countEvent(LeaderEvent.STANDBY_ASSIGNED);
      boolean successor =
          !mustLeave
              && standby != null
              && standby.isPresumedReady()
              && !standby.node.getHost().equals(target.getHost())
              && getFeatureLevel().allowsStandbySuccessors();
      proposeChange(
          tracked,
          createCommand(block).setStorageId(target.getStorageId()).setSuccessor(successor));
    } else if (mustLeave || (block.hasStandby() && standby != null && standby.isRefused())) {
      proposeChange(tracked, createCommand(block));
    } else {
      tracked.dueMillis = copies.isEmpty() ? tracked.dueMillis : nowMillis + addJitter(200);
      return;
    }
    tracked.recordReplacement(nowMillis, MAX_BACKOFF_MILLIS);
  }

  private List<Node> listHolders(BlockRecord block) {
    return Blocks.getValidReplicas(block).stream().map(registry::getNode).toList();
  }

  private static SetStandbyCommand.Builder createCommand(BlockRecord block) {
    return SetStandbyCommand.newBuilder()
        .setBlockId(block.getBlockId())
        .setStamp(block.getStamp())
        .setPreviousReplicaId(block.getStandby().getReplicaId());
  }

  private void proposeChange(TrackedBlock tracked, SetStandbyCommand.Builder command) {
    tracked.proposing = true;
    runtime.runAfter(
        runtime.propose(Command.newBuilder().setSetStandby(command), RequestClass.NAMESPACE),
        () -> {
          tracked.proposing = false;
          tracked.dueMillis = 0;
          if (tracked.equals(blocksById.get(tracked.blockId)) && command.getStorageId() != 0) {
            followNewStandby(tracked, command.getStorageId());
          }
        });
  }

  /** Counts the copy from now on, so that the next tick assigns its node no further one. */
  private void followNewStandby(TrackedBlock tracked, long storageId) {
    BlockRecord block = runtime.getView().getBlock(tracked.blockId);
    if (block != null
        && (block.getStandby().getStorageId() == storageId
            || block.getSuccessor().getStorageId() == storageId)) {
      checkBlock(tracked);
    }
  }

  private void sendFollowCall(TrackedBlock tracked, BlockRecord block, TrackedReplica replica) {
    if (!replica.needsCall() || !replica.node.isServing()) {
      return;
    }
    replica.sources = listHolders(block);
    if (replica.sources.isEmpty()) {
      return;
    }
    StateView view = runtime.getView();
    FollowReplicaRequest.Builder request =
        FollowReplicaRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplica(view.getLocation(Blocks.getReplica(block, replica.replicaId)))
            .setStamp(block.getStamp())
            .addAllSources(Blocks.getValidReplicas(block).stream().map(view::getLocation).toList())
            .setDemotedReplicaId(
                replica.equals(tracked.standby) ? block.getDemoted().getReplicaId() : 0)
            .setWaitMillis((int) FOLLOW_WAIT.toMillis())
            .setCopyBytesPerSecond(copies.computeBytesPerSecond(replica.node, replica.sources));
    long callId = replica.startCall();
    runtime.handleResult(
        nodeClient.followReplica(replica.node, request),
        response -> tracked.finishCall(replica, callId, response, runtime.getTimeMillis()),
        error -> replica.failCall(callId, error));
  }

  private long addJitter(long millis) {
    return runtime.getRandom().nextLong(millis / 2, millis);
  }
}
