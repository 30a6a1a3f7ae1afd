package io.chainfs.metadata.leader.admin;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.replica.BlockAssessment;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Counts the missing and under-replicated blocks by their reachable replicas, without asking the
 * nodes or reading all block records.
 */
final class BlockCensus {
  private static final int PAGE_SIZE = 256;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(250);

  private final LeaderRuntime runtime;
  private final StateView view;
  private final NodeRegistry registry;
  private final CyclicCount missingOpenBlocks = new CyclicCount();
  private final CyclicCount underReplicatedOpenBlocks = new CyclicCount();
  private final UnderReplicationScan sealedBlocks;

  /** Blocks whose only replicas do not count, such as those on decommissioning nodes. */
  private final CyclicCount readableUncountedBlocks = new CyclicCount();

  /** The other blocks of the same pass. */
  private final CyclicCount unreadableSealedBlocks = new CyclicCount();

  /** A sum over ascending IDs that is recomputed one page at a time. */
  private static final class CyclicCount {
    long cursor;
    long partialSum;
    long sum;
    boolean complete;

    void addPage(List<Long> ids, LongUnaryOperator counter) {
      for (long id : ids) {
        partialSum += counter.applyAsLong(id);
        cursor = id;
      }
      if (ids.size() < PAGE_SIZE) {
        sum = partialSum;
        partialSum = 0;
        cursor = 0;
        complete = true;
      }
    }
  }

  BlockCensus(LeaderRuntime runtime, NodeRegistry registry, NodeStatusTable statuses) {
    this.runtime = runtime;
    this.registry = registry;
    view = runtime.getView();
    sealedBlocks =
        new UnderReplicationScan(
            runtime.getManagementRuntime(), statuses, block -> isUnderReplicated(statuses, block));
    startWhenLivenessIsKnown();
  }

  /** Returns false while the counts may be too low, as after an election. */
  boolean isComplete() {
    return missingOpenBlocks.complete
        && sealedBlocks.getResult() != null
        && !(hasReadableUncountedNode()
            && view.getRepairCount(0) > readableUncountedBlocks.sum + unreadableSealedBlocks.sum);
  }

  /** Returns the number of blocks without a valid replica on a reachable node. */
  long getMissingCount() {
    long indexedCount = view.getRepairCount(0);
    long foundCount = Math.max(unreadableSealedBlocks.sum, unreadableSealedBlocks.partialSum);
    long inferredCount =
        hasReadableUncountedNode() ? 0 : indexedCount - readableUncountedBlocks.sum;
    return Math.max(Math.min(foundCount, indexedCount), inferredCount) + missingOpenBlocks.sum;
  }

  /** Without such a node, a block that no pass has read yet is missing if no replica counts. */
  private boolean hasReadableUncountedNode() {
    return registry.getNodes().stream()
        .filter(Node::isReachable)
        .anyMatch(
            node ->
                node.isDecommissioning()
                    || node.hasOldDisk()
                    || node.getRecord().getRestoredReplicaId() != 0);
  }

  /** Returns the number of blocks with one or two. */
  long getUnderReplicatedCount() {
    UnderReplicationScan.Result result = sealedBlocks.getResult();
    return underReplicatedOpenBlocks.sum + (result == null ? 0 : result.blockCount());
  }

  boolean isUnderReplicatedCountEstimated() {
    UnderReplicationScan.Result result = sealedBlocks.getResult();
    return result != null && result.estimated();
  }

  private void startWhenLivenessIsKnown() {
    if (registry.isLivenessKnown()) {
      runtime.submitToManagement(sealedBlocks::startPass);
      runtime.schedulePeriodic(
          STEP_INTERVAL,
          () -> runtime.runAfter(runtime.loadBlocks(listUncountedPage()), this::countPages));
    } else {
      runtime.schedule(STEP_INTERVAL, this::startWhenLivenessIsKnown);
    }
  }

  private List<Long> listUncountedPage() {
    return view.listRepairs(0, readableUncountedBlocks.cursor, PAGE_SIZE);
  }

  private void countPages() {
    List<Long> blockIds = listUncountedPage();
    readableUncountedBlocks.addPage(blockIds, blockId -> isMissing(getBlock(blockId)) ? 0 : 1);
    unreadableSealedBlocks.addPage(blockIds, blockId -> isMissing(getBlock(blockId)) ? 1 : 0);
    NavigableMap<Long, OpenFile> files = view.getOpenFiles();
    // A stream of a tail map would first count all of its entries.
    List<Long> fileIds =
        Stream.iterate(
                files.higherKey(missingOpenBlocks.cursor), Objects::nonNull, files::higherKey)
            .limit(PAGE_SIZE)
            .toList();
    missingOpenBlocks.addPage(
        fileIds, fileId -> streamOpenBlocks(fileId).filter(this::isMissing).count());
    underReplicatedOpenBlocks.addPage(
        fileIds,
        fileId ->
            streamOpenBlocks(fileId).filter(block -> isUnderReplicated(registry, block)).count());
  }

  private Stream<BlockRecord> streamOpenBlocks(long fileId) {
    return requireNonNull(view.getOpenFiles().get(fileId)).getBlockIdsList().stream()
        .map(this::getBlock);
  }

  private BlockRecord getBlock(long blockId) {
    return requireNonNull(view.getBlock(blockId));
  }

  /** A block without a committed pipeline holds no data. */
  private boolean isMissing(BlockRecord block) {
    return block.getStamp() != 0 && countReachableReplicas(registry, block) == 0;
  }

  private static boolean isUnderReplicated(NodeSet<?> nodes, BlockRecord block) {
    int replicaCount = countReachableReplicas(nodes, block);
    return replicaCount > 0 && replicaCount < Limits.REPLICA_COUNT;
  }

  private static int countReachableReplicas(NodeSet<?> nodes, BlockRecord block) {
    BlockAssessment assessment = BlockAssessment.assessBlock(nodes, block);
    return assessment.countPlaced(assessment.listReachable());
  }
}
