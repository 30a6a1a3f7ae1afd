package io.chainfs.metadata.leader.standby;

import static java.util.Objects.requireNonNull;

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
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.StandbyState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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

  /** Fills a block of 128 MiB in 11 s. */
  private static final long COPY_BYTES_PER_SECOND = 12 << 20;

  /** Shared by a node's copies, of which there are many after bulk streams have become logs. */
  private static final long NODE_COPY_BYTES_PER_SECOND = 64 << 20;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final NodeClient nodeClient;
  private final ChainPlanner planner;
  private final Map<Long, TrackedBlock> blocksById = new LinkedHashMap<>();

  /** The unready standbys of each node, as of this tick. */
  private final Map<Node, Integer> copyCounts = new HashMap<>();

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

  /** Takes a block whose pipeline may have been committed. */
  public void trackBlock(long blockId) {
    TrackedBlock tracked =
        blocksById.computeIfAbsent(
            blockId, unused -> new TrackedBlock(blockId, runtime.getTimeMillis()));
    tracked.resetProgress();
    tracked.finishMove();
  }

  private void inheritBlock(long blockId) {
    if (blocksById.containsKey(blockId)) {
      return;
    }
    trackBlock(blockId);
    BlockRecord block = runtime.getView().getBlock(blockId);
    ReplicaRecord standby = block == null ? null : Standbys.findStandby(block);
    if (standby != null) {
      requireNonNull(blocksById.get(blockId))
          .inheritStandby(standby.getReplicaId(), registry.getNode(standby));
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
    TrackedBlock tracked = blocksById.get(block.getBlockId());
    boolean stopped =
        block.hasStandby() && tracked != null && (tracked.isBulk() || tracked.isRefused());
    return node == null || stopped || !TrackedBlock.canJoinChain(node) ? null : node;
  }

  public StandbyState getState(BlockRecord block) {
    TrackedBlock tracked = blocksById.get(block.getBlockId());
    if (tracked == null || !needsStandby(tracked)) {
      return StandbyState.STANDBY_NOT_NEEDED;
    }
    ReplicaRecord standby = Standbys.findStandby(block);
    if (standby == null) {
      return StandbyState.STANDBY_MISSING;
    }
    return standby.getReplicaId() == tracked.replicaId && tracked.isReady()
        ? StandbyState.STANDBY_READY
        : StandbyState.STANDBY_NOT_READY;
  }

  /** Like {@link #findNode}, if the standby is ready, or probably is after an election. */
  public @Nullable Node findCaughtUpNode(BlockRecord block) {
    TrackedBlock tracked = blocksById.get(block.getBlockId());
    ReplicaRecord standby = Standbys.findStandby(block);
    return tracked != null
            && standby != null
            && standby.getReplicaId() == tracked.replicaId
            && tracked.isPresumedReady()
        ? tracked.node
        : null;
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
        < (tracked.isReady() || tracked.isCopying()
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

  private boolean needsStandby(TrackedBlock tracked) {
    return allowsStandbys()
        && !tracked.isBulk()
        && (tracked.replicaId != 0
            || runtime.getTimeMillis() - tracked.startMillis >= MIN_BLOCK_AGE_MILLIS);
  }

  private boolean allowsStandbys() {
    return FeatureLevel.of(runtime.getView().getSummary()).allowsStandbys();
  }

  private void checkBlocks() {
    long nowMillis = runtime.getTimeMillis();
    List<TrackedBlock> dueBlocks = new ArrayList<>();
    copyCounts.clear();
    for (TrackedBlock tracked : blocksById.values()) {
      if (tracked.node != null && tracked.isCatchingUp()) {
        copyCounts.merge(tracked.node, 1, Integer::sum);
      }
      if (nowMillis >= tracked.dueMillis && !tracked.proposing) {
        dueBlocks.add(tracked);
      }
    }
    dueBlocks.sort(
        Comparator.<TrackedBlock, Boolean>comparing(tracked -> !tracked.isMovePending(nowMillis))
            .thenComparingLong(tracked -> tracked.dueMillis));
    dueBlocks.stream().limit(MAX_CHECKS_PER_TICK).forEach(this::checkBlock);
  }

  private void checkBlock(TrackedBlock tracked) {
    long nowMillis = runtime.getTimeMillis();
    BlockRecord block = runtime.getView().getBlock(tracked.blockId);
    if (block == null || !hasLivePipeline(block)) {
      forgetBlock(tracked.blockId);
      return;
    }
    tracked.dueMillis = nowMillis + addJitter(RECHECK_MILLIS);
    ReplicaRecord standby = Standbys.findStandby(block);
    if (standby == null) {
      tracked.setStandby(0, null);
      if (allowsStandbys() && nowMillis >= tracked.startMillis + MIN_BLOCK_AGE_MILLIS) {
        replaceStandby(tracked, block, node -> true, /* mustLeave= */ false);
      } else if (allowsStandbys()) {
        tracked.dueMillis = tracked.startMillis + MIN_BLOCK_AGE_MILLIS;
      }
      return;
    }
    Node node = registry.getNode(standby);
    tracked.setStandby(standby.getReplicaId(), node);

    List<Node> members = listMembers(block);
    boolean mustLeave = block.hasStandby() && !planner.allowsStandby(members, node);
    if (mustLeave || tracked.isOverdue(members, !block.hasStandby(), nowMillis)) {
      replaceStandby(tracked, block, other -> !other.equals(node), mustLeave);
    } else if (block.hasDemoted() && tracked.answered) {
      proposeChange(tracked, createCommand(block).setKeepStandby(true));
    } else if (block.hasStandby() && planner.risksSingleRackChain(members, node)) {
      replaceStandby(
          tracked,
          block,
          other -> !planner.risksSingleRackChain(members, other),
          /* mustLeave= */ false);
    }
    // After an outage, the commit of the next pipeline would discard the call's result.
    if (!tracked.proposing
        && tracked.needsCall()
        && node.isServing()
        && !Blocks.hasRestartedMembers(block)) {
      sendFollowCall(tracked, block, standby);
    }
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

  /** A standby that may still recover is better than none, so it stays until it has a successor. */
  private void replaceStandby(
      TrackedBlock tracked, BlockRecord block, Predicate<Node> filter, boolean mustLeave) {
    long nowMillis = runtime.getTimeMillis();

    int maxCopyCount =
        Math.max(
            MAX_COPIES_PER_NODE, blocksById.size() / registry.getNodes().size() / BLOCKS_PER_COPY);
    Node successor = null;
    if (nowMillis >= tracked.retryMillis
        && Blocks.getValidReplicas(block).stream()
            .anyMatch(member -> registry.getNode(member).isResponsive())) {
      successor =
          planner.chooseStandby(
              listMembers(block),
              block.getCapacity(),
              filter,
              node -> copyCounts.getOrDefault(node, 0) < maxCopyCount);
    }
    if (successor != null) {
      copyCounts.merge(successor, 1, Integer::sum);
      runtime.countEvent(LeaderEvent.STANDBY_ASSIGNED);
      proposeChange(tracked, createCommand(block).setStorageId(successor.getStorageId()));
    } else if (mustLeave || (block.hasStandby() && tracked.isRefused())) {
      proposeChange(tracked, createCommand(block));
    } else {
      tracked.dueMillis = copyCounts.isEmpty() ? tracked.dueMillis : nowMillis + addJitter(200);
      return;
    }
    tracked.recordReplacement(nowMillis, MAX_BACKOFF_MILLIS);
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
    if (block != null && block.getStandby().getStorageId() == storageId) {
      checkBlock(tracked);
    }
  }

  private void sendFollowCall(TrackedBlock tracked, BlockRecord block, ReplicaRecord standby) {
    Node node = registry.getNode(standby);
    List<ReplicaLocation> sources =
        Blocks.getValidReplicas(block).stream().map(runtime.getView()::getLocation).toList();
    if (sources.isEmpty()) {
      return;
    }
    FollowReplicaRequest.Builder request =
        FollowReplicaRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplica(runtime.getView().getLocation(standby))
            .setStamp(block.getStamp())
            .addAllSources(sources)
            .setDemotedReplicaId(block.getDemoted().getReplicaId())
            .setWaitMillis((int) FOLLOW_WAIT.toMillis())
            .setCopyBytesPerSecond(
                Math.min(
                    COPY_BYTES_PER_SECOND,
                    NODE_COPY_BYTES_PER_SECOND / copyCounts.getOrDefault(node, 1)));
    long callId = tracked.startCall();
    runtime.handleResult(
        nodeClient.followReplica(node, request),
        response -> tracked.finishCall(callId, response, runtime.getTimeMillis()),
        error -> tracked.failCall(callId, error));
  }

  private long addJitter(long millis) {
    return runtime.getRandom().nextLong(millis / 2, millis);
  }
}
